"""Derives the targets of cached rows from a custom loss, whose labels the server cannot read."""

from collections.abc import Callable
from functools import partial

import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map_only

from cutlayer.model.losses import UNDIRECTED_TARGET, Loss
from cutlayer.protocol.tensors import UNKNOWN_LABEL

_PROBE_SHIFTS = (-2.0, 0.0, 2.0)
"""Multiples of the largest output, so that every output passes zero and any target near it."""


def find_custom_targets(
    loss: Loss, outputs: object, labels: Tensor, concatenate: Callable[[object, int], Tensor]
) -> Tensor | None:
    """Return a target for each output value of each row, or None if `loss` fails on a probe.

    It is 1 if the loss only falls as the value rises, 0 if it only rises, UNKNOWN_LABEL if it does
    not depend on the value, and otherwise UNDIRECTED_TARGET.
    """
    # On a GPU, an assertion of the loss would end the process.
    outputs, labels = tree_map_only(Tensor, lambda each: each.detach().cpu(), (outputs, labels))
    try:
        probes = [_compute_gradient(loss, outputs, labels, shift) for shift in _PROBE_SHIFTS]
        gradients = torch.stack([concatenate(each, len(labels)) for each in probes])
        gradients = gradients.reshape(len(probes), len(labels), -1)
    except Exception:  # A probe can lie outside the function's domain, as for probabilities.
        return None
    never_falls, never_rises = (gradients >= 0).all(dim=0), (gradients <= 0).all(dim=0)
    targets = torch.where(never_falls == never_rises, UNDIRECTED_TARGET, never_rises.float())
    return targets.masked_fill(never_falls & never_rises, UNKNOWN_LABEL)


def _compute_gradient(loss: Loss, outputs: object, labels: Tensor, shift: float) -> object:
    """Return the gradient, in the structure of `outputs`, after a `shift` with random signs."""
    generator = torch.Generator().manual_seed(0)
    probe = tree_map_only(Tensor, partial(_shift_values, shift, generator), outputs)
    leaves = [each for each in tree_leaves(probe) if getattr(each, "requires_grad", False)]
    # The function may change its argument in place.
    value = loss.compute(tree_map_only(Tensor, torch.clone, probe), labels, torch.empty(0))
    gradients = dict(
        zip(leaves, torch.autograd.grad(value, leaves, materialize_grads=True), strict=True)
    )
    return tree_map_only(Tensor, lambda each: gradients.get(each, torch.zeros(each.shape)), probe)


def _shift_values(shift: float, generator: torch.Generator, values: Tensor) -> Tensor:
    if not values.is_floating_point():
        return values
    signs = 2 * torch.randint(2, values.shape, generator=generator) - 1
    return (values + shift * values.abs().max() * signs).requires_grad_()
