"""Convolution and GroupNorm on channels-last bfloat16 tensors (journal/bfloat16-layers.md)."""

import functools
import itertools
import math
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.autograd.function import once_differentiable
from torch.nn import functional

from cutlayer.protocol.bfloat16 import Array, view_as_array
from cutlayer.tail.cpu import kernels

# Fewer patches stay in the CPU's cache, and more share the fixed cost of a matrix product.
PATCHES_PER_PRODUCT = 1024


class PatchIndex(NamedTuple):
    """`positions` has the input position of each output position and tap, or -1 for padding."""

    positions: Array
    output_height: int
    output_width: int


def convert_to_channels_last(tensor: Tensor) -> Tensor:
    return tensor.bfloat16().contiguous(memory_format=torch.channels_last)


class Convolution(torch.autograd.Function):
    """`layer` as matrix products of the input's patches with its packed weight."""

    @staticmethod
    def forward(
        context: Any, inputs: Tensor, weight: Tensor, bias: Tensor | None, layer: nn.Conv2d
    ) -> Tensor:
        positions, height, width = _build_patch_index(
            inputs.shape[2:], layer.kernel_size, layer.dilation, layer.padding, layer.stride
        )
        outputs = create_channels_last_tensor((len(inputs), len(weight), height, width))
        output_matrix, weight_matrix = _view_as_matrix(outputs), weight.flatten(1).t()
        input_bits = get_position_bits(inputs)
        for rows, patch_range in _split_rows(len(inputs), height * width):
            patches = _gather_patches(input_bits[rows], positions, len(weight_matrix))
            if bias is None:
                torch.mm(patches, weight_matrix, out=output_matrix[patch_range])
            else:
                torch.addmm(bias.bfloat16(), patches, weight_matrix, out=output_matrix[patch_range])
        context.save_for_backward(inputs, weight)
        context.positions = positions
        return outputs

    @staticmethod
    @once_differentiable
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        (inputs, weight), positions = context.saved_tensors, context.positions
        needs_input, needs_weight, needs_bias, _ = context.needs_input_grad
        matrix = _view_as_matrix(convert_to_channels_last(gradient))
        input_bits, weight_matrix = get_position_bits(inputs), weight.flatten(1)
        input_gradient = create_channels_last_tensor(inputs.shape) if needs_input else None
        weight_gradient = None
        for rows, patch_range in _split_rows(len(inputs), math.prod(gradient.shape[2:])):
            part = matrix[patch_range]
            if needs_weight:
                patches = _gather_patches(input_bits[rows], positions, weight_matrix.shape[1])
                addend = torch.mm(part.t(), patches).view(weight.shape)
                weight_gradient = (
                    addend if weight_gradient is None else weight_gradient.float().add_(addend)
                )
            else:
                patches = part.new_empty(len(part), weight_matrix.shape[1])
            if input_gradient is not None:
                torch.mm(part, weight_matrix, out=patches)
                patch_bits = view_as_array(patches).reshape(-1, len(positions), inputs.shape[1])
                kernels.sum_patches(patch_bits, positions, get_position_bits(input_gradient)[rows])
        return input_gradient, weight_gradient, matrix.sum(0) if needs_bias else None, None


class GroupNormalization(torch.autograd.Function):
    """`layer`, clamped to `lower_bound`: 0 includes a ReLU, and -inf does not."""

    @staticmethod
    def forward(
        context: Any,
        inputs: Tensor,
        weight: Tensor,
        bias: Tensor,
        layer: nn.GroupNorm,
        lower_bound: float,
    ) -> Tensor:
        outputs = create_channels_last_tensor(inputs.shape)
        group_size = layer.num_channels // layer.num_groups
        statistics = np.zeros((len(inputs), 2, layer.num_channels), np.float32)
        kernels.normalize_groups(
            get_position_bits(inputs),
            weight.detach().numpy(),
            bias.detach().numpy(),
            group_size,
            layer.eps,
            lower_bound,
            statistics,
            get_position_bits(outputs),
        )
        # Without a ReLU any finite tensor masks nothing, and the next layer may work in place.
        context.save_for_backward(inputs, outputs if lower_bound == 0 else inputs, weight)
        context.arguments = group_size, lower_bound, statistics
        return outputs

    @staticmethod
    @once_differentiable
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        inputs, outputs, weight = context.saved_tensors
        group_size, lower_bound, statistics = context.arguments
        input_gradient = create_channels_last_tensor(inputs.shape)
        affine_gradients = np.zeros((2, len(weight)), np.float32)
        kernels.differentiate_groups(
            get_position_bits(inputs),
            get_position_bits(outputs),
            get_position_bits(convert_to_channels_last(gradient)),
            weight.detach().numpy(),
            group_size,
            lower_bound,
            statistics,
            get_position_bits(input_gradient),
            affine_gradients,
        )
        return input_gradient, *map(torch.from_numpy, affine_gradients), None, None


@functools.lru_cache(maxsize=256)
def _build_patch_index(
    input_size: tuple[int, int],
    kernel_size: tuple[int, int],
    dilation: tuple[int, int],
    padding: tuple[int, int],
    stride: tuple[int, int],
) -> PatchIndex:
    image = torch.arange(1, math.prod(input_size) + 1, dtype=torch.float64).view(1, *input_size)
    kernel = image.new_zeros(1, 1, *kernel_size)
    _, height, width = functional.conv2d(image, kernel, None, stride, padding, dilation).shape
    patches = functional.unfold(image, kernel_size, dilation, padding, stride)
    return PatchIndex(patches.t().flatten().long().numpy() - 1, height, width)


def _split_rows(row_count: int, patches_per_row: int) -> list[tuple[slice, slice]]:
    """Return the rows and the patches of each matrix product."""
    part_count = min(row_count, max(1, round(row_count * patches_per_row / PATCHES_PER_PRODUCT)))
    bounds = (row_count * index // part_count for index in range(part_count + 1))
    return [
        (slice(start, stop), slice(start * patches_per_row, stop * patches_per_row))
        for start, stop in itertools.pairwise(bounds)
    ]


def _gather_patches(input_bits: Array, positions: Array, patch_size: int) -> Tensor:
    row_count, _, channel_count = input_bits.shape
    patches = torch.empty(row_count, len(positions), channel_count, dtype=torch.bfloat16)
    kernels.gather_patches(input_bits, positions, view_as_array(patches))
    return patches.view(-1, patch_size)


def create_channels_last_tensor(shape: tuple[int, ...]) -> Tensor:
    return torch.empty(shape, dtype=torch.bfloat16, memory_format=torch.channels_last)


def _view_as_matrix(tensor: Tensor) -> Tensor:
    return tensor.permute(0, 2, 3, 1).view(-1, tensor.shape[1])


def get_position_bits(tensor: Tensor) -> Array:
    """Return the (row, position, channel) view of a channels-last tensor."""
    bits = view_as_array(tensor)
    return bits.transpose(0, 2, 3, 1).reshape(len(bits), -1, bits.shape[1])
