"""Chooses the wire format of a split model by its measured effect on the gradient."""

import math
from typing import get_args

import torch
from torch import Tensor
from torch.nn import functional

from cutlayer.pretrained.cutting import SplitModel
from cutlayer.protocol.task import TaskSettings, WireFormat
from cutlayer.protocol.tensors import decode_batch, encode_batch

MAX_GRADIENT_ERROR = 0.07
"""Relative, on random images. Other images can have 1.4 times their error."""


def choose_wire_format(model: SplitModel) -> WireFormat:
    """Return the format with the smallest request whose rounding is within MAX_GRADIENT_ERROR.

    Rounded activations switch ReLUs in the tail, so a bound on their own error is not enough. The
    rounding of the reply is not counted, because it is small or has no bias.
    """
    tail, activations = model.tail.build_module(), model.activations
    settings = TaskSettings("tail:build", activations.shape[1:], 2, max_activation=math.inf)

    def compute_gradient(inputs: Tensor) -> Tensor:
        inputs = inputs.clone(memory_format=torch.contiguous_format).requires_grad_()
        return torch.autograd.grad(functional.softplus(tail(inputs)).sum(), inputs)[0]

    expected = compute_gradient(activations)
    bodies: dict[WireFormat, bytes] = {
        wire_format: encode_batch(activations, None, wire_format, approximate=True)
        for wire_format in get_args(WireFormat)
    }
    for wire_format in sorted(bodies, key=lambda each: len(bodies[each])):
        received = decode_batch(bodies[wire_format], settings, labeled=False).activations
        if compute_gradient(received).dist(expected) <= MAX_GRADIENT_ERROR * expected.norm():
            return wire_format
    return "float32"
