"""Samples the vectors that a convolution or a linear layer multiplies by its weight."""

import math
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

Convolution = nn.Conv1d | nn.Conv2d | nn.Conv3d
MatrixLayer = Convolution | nn.Linear

_MIN_SAMPLE_COUNT = 512
_MIN_ROW_COUNT = 3


class InputSampler:
    """A forward pre-hook. While `is_requested`, the next training pass sets `samples`.

    It refers to no optimizer, so a copy of the layer gets an independent sampler.
    """

    def __init__(self) -> None:
        self.is_requested = True
        self.samples: Tensor | None = None

    def __call__(self, layer: MatrixLayer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        if self.is_requested and torch.is_grad_enabled():
            inputs = (*args, *kwargs.values())[0].detach()
            if inputs.numel():
                self.samples, self.is_requested = sample_inputs(layer, inputs), False

    def __reduce__(self) -> tuple[type["InputSampler"], tuple[()]]:
        """Keep `samples`, which can be pixels, out of a pickled or copied head."""
        return InputSampler, ()


def sample_inputs(layer: MatrixLayer, inputs: Tensor) -> Tensor:
    """Return copies as (group, sample, column), with the columns of `layer.weight.flatten(1)`."""
    if isinstance(layer, nn.Linear):
        rows = _select_rows(inputs, math.prod(inputs.shape[1:-1])) if inputs.ndim > 1 else inputs
        return rows.reshape(1, -1, inputs.shape[-1]).clone()
    axis_count = len(layer.kernel_size)
    images = inputs if inputs.ndim == axis_count + 2 else inputs[None]
    images = _select_rows(images, math.prod(images.shape[2:]) / math.prod(layer.stride))
    mode = "constant" if layer.padding_mode == "zeros" else layer.padding_mode
    patches = functional.pad(images, layer._reversed_padding_repeated_twice, mode)
    geometry = zip(layer.kernel_size, layer.stride, layer.dilation, strict=True)
    for axis, (size, stride, dilation) in enumerate(geometry, 2):
        patches = patches.unfold(axis, dilation * (size - 1) + 1, stride)[..., ::dilation]
    position_axes, kernel_axes = range(2, 2 + axis_count), range(2 + axis_count, patches.ndim)
    patches = patches.permute(1, *kernel_axes, 0, *position_axes)
    columns = patches.clone(memory_format=torch.contiguous_format).flatten(1 + axis_count)
    return columns.view(layer.groups, -1, columns.shape[-1]).mT


def _select_rows(inputs: Tensor, samples_per_row: float) -> Tensor:
    return inputs[: max(_MIN_ROW_COUNT, math.ceil(_MIN_SAMPLE_COUNT / samples_per_row))]
