"""3x3 convolutions by Winograd's F(2x2, 3x3), with 16 products for each tile instead of 36."""

import functools
import math
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.autograd.function import once_differentiable

from cutlayer.protocol.bfloat16 import Array, view_as_array
from cutlayer.tail.cpu import kernels
from cutlayer.tail.cpu.functions import (
    convert_to_channels_last,
    create_channels_last_tensor,
    get_position_bits,
)
from cutlayer.tail.cpu.operations import sum_channels
from cutlayer.tail.segments import Segments

# Below these sizes the transforms cost more than the products save (journal/bfloat16-layers.md).
MIN_CHANNEL_COUNT = 128
MIN_POSITION_COUNT = 448
MIN_IMAGE_SIZE = 4

_INPUT_MATRIX = np.array([[1, 0, -1, 0], [0, 1, 1, 0], [0, -1, 1, 0], [0, 1, 0, -1]])
_WEIGHT_MATRIX = np.array([[1, 0, 0], [0.5, 0.5, 0.5], [0.5, -0.5, 0.5], [0, 0, 1]])
_OUTPUT_MATRIX = np.array([[1, 0], [1, 1], [1, -1], [0, -1]])


class SparseMatrix(NamedTuple):
    """Compressed sparse rows."""

    offsets: Array
    columns: Array
    values: Array


class Transform:
    """A map from (row, position, channel) to (16, tile and row, channel), and its adjoint."""

    def __init__(self, vertical: Array, horizontal: Array) -> None:
        """Each argument is the (4, tile, position) map of one axis."""
        entries = np.nonzero(vertical), np.nonzero(horizontal)
        indexes = [
            each for first, second in zip(*entries, strict=True) for each in np.ix_(first, second)
        ]
        shape = np.column_stack([vertical.shape, horizontal.shape]).ravel().tolist()
        row_count, column_count = math.prod(shape[:4]), math.prod(shape[4:])
        rows, columns = np.divmod(np.ravel_multi_index(indexes, shape).ravel(), column_count)
        values = np.outer(vertical[entries[0]], horizontal[entries[1]]).ravel().astype(np.float32)
        self._matrix = _compress_rows(rows, columns, values, row_count)
        self._adjoint = _compress_rows(columns, rows, values, column_count)

    def apply_map(self, bits: Array) -> Tensor:
        row_count, _, channel_count = bits.shape
        shape = (len(self._matrix.offsets) - 1, row_count, channel_count)
        tiles = torch.empty(shape, dtype=torch.bfloat16)
        kernels.combine_positions(bits, *self._matrix, False, view_as_array(tiles))
        return tiles.view(16, -1, channel_count)

    def apply_adjoint(self, tiles: Tensor, output_bits: Array) -> None:
        bits = view_as_array(tiles).reshape(-1, len(output_bits), output_bits.shape[2])
        kernels.combine_positions(bits, *self._adjoint, True, output_bits)


class WinogradConvolution(torch.autograd.Function):
    """Takes channels-last bfloat16 inputs and the leaves of a packed weight and a bias."""

    @staticmethod
    def forward(
        context: Any, inputs: Tensor, weight: Tensor, bias: Tensor | None, segments: Segments
    ) -> Tensor:
        context.ranges, context.weight_shape = segments.list_row_ranges(len(inputs)), weight.shape
        if segments.count > 1:
            weight, bias = weight[0], bias if bias is None else bias[0]
        of_inputs, of_weights, of_outputs = _build_transforms(*inputs.shape[2:])
        weight_tiles = of_weights.apply_map(view_as_array(weight))
        products = torch.bmm(of_inputs.apply_map(get_position_bits(inputs)), weight_tiles.mT)
        outputs = create_channels_last_tensor((len(inputs), len(weight), *inputs.shape[2:]))
        of_outputs.apply_adjoint(products, get_position_bits(outputs))
        context.save_for_backward(inputs, weight_tiles)
        return outputs if bias is None else outputs.add_(bias.bfloat16().view(-1, 1, 1))

    @staticmethod
    @once_differentiable
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        inputs, weight_tiles = context.saved_tensors
        needs_input, needs_weight, needs_bias, _ = context.needs_input_grad
        of_inputs, of_weights, of_outputs = _build_transforms(*inputs.shape[2:])
        bits = get_position_bits(convert_to_channels_last(gradient))
        tiles = of_outputs.apply_map(bits)
        input_gradient = weight_gradient = bias_gradient = None
        if needs_input:
            input_gradient = create_channels_last_tensor(inputs.shape)
            products = torch.bmm(tiles, weight_tiles)
            of_inputs.apply_adjoint(products, get_position_bits(input_gradient))
        if needs_weight:
            weight_gradient = inputs.new_empty(context.weight_shape)
            results = view_as_array(weight_gradient).reshape(-1, *context.weight_shape[-3:])
            row_tiles, input_bits = tiles.view(16, -1, *bits.shape[::2]), get_position_bits(inputs)
            for rows, result in zip(context.ranges, results, strict=True):
                part = row_tiles[:, :, rows].flatten(1, 2)
                products = torch.bmm(part.mT, of_inputs.apply_map(input_bits[rows]))
                of_weights.apply_adjoint(products, result)
        if needs_bias:
            sums = sum_channels(bits, context.ranges)
            bias_gradient = torch.from_numpy(sums).view(context.weight_shape[:-2])
        return input_gradient, weight_gradient, bias_gradient, None


def is_winograd_candidate(layer: nn.Conv2d) -> bool:
    return (
        layer.kernel_size == (3, 3)
        and layer.stride == layer.padding == layer.dilation == (1, 1)
        and min(layer.in_channels, layer.out_channels) >= MIN_CHANNEL_COUNT
    )


def is_winograd_faster(layer: nn.Conv2d, inputs: Tensor) -> bool:
    row_count, _, height, width = inputs.shape
    return (
        is_winograd_candidate(layer)
        and min(height, width) >= MIN_IMAGE_SIZE
        and row_count * height * width >= MIN_POSITION_COUNT
    )


@functools.lru_cache(maxsize=64)
def _build_transforms(height: int, width: int) -> tuple[Transform, Transform, Transform]:
    """Return the transforms of the inputs, the weights and the outputs."""
    return (
        Transform(*(_repeat_matrix(_INPUT_MATRIX, size, padding=1) for size in (height, width))),
        Transform(_WEIGHT_MATRIX[:, None], _WEIGHT_MATRIX[:, None]),
        Transform(*(_repeat_matrix(_OUTPUT_MATRIX, size, padding=0) for size in (height, width))),
    )


def _repeat_matrix(matrix: Array, size: int, padding: int) -> Array:
    """Return the (4, tile, position) map that applies `matrix` at every second position."""
    tiles = np.zeros((4, (size + 1) // 2, size + 3))
    for tile in range(tiles.shape[1]):
        tiles[:, tile, 2 * tile : 2 * tile + matrix.shape[1]] = matrix
    return tiles[:, :, padding : padding + size]


def _compress_rows(rows: Array, columns: Array, values: Array, row_count: int) -> SparseMatrix:
    order = np.argsort(rows, kind="stable")
    offsets = np.searchsorted(rows[order], np.arange(row_count + 1))
    return SparseMatrix(offsets, columns[order], values[order])
