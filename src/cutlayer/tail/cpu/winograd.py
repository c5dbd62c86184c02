"""3x3 convolutions by Winograd's F(2x2, 3x3), with 16 products for each tile instead of 36."""

import functools
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.autograd.function import once_differentiable

from cutlayer.protocol.bfloat16 import Array, view_as_array
from cutlayer.tail.cpu.functions import (
    convert_to_channels_last,
    create_channels_last_tensor,
    get_position_bits,
)
from cutlayer.tail.cpu.operations import sum_channels
from cutlayer.tail.cpu.winograd_kernels import Transform, compile_transform
from cutlayer.tail.segments import Segments

# Below these sizes the transforms cost more than the products save.
MIN_CHANNEL_COUNT = 128
MIN_POSITION_COUNT = 448
MIN_IMAGE_SIZE = 4

_MATRICES: dict[str, list[list[float]]] = {
    "inputs": [[1, 0, -1, 0], [0, 1, 1, 0], [0, -1, 1, 0], [0, 1, 0, -1]],
    "weights": [[1, 0, 0], [0.5, 0.5, 0.5], [0.5, -0.5, 0.5], [0, 0, 1]],
    "outputs": [[1, 0], [1, 1], [1, -1], [0, -1]],
}


class Tiling(NamedTuple):
    """A map from (row, position, channel) to (16, row and tile, channel), and its adjoint."""

    transform: Transform
    windows: Array

    def apply_map(self, bits: Array) -> Tensor:
        shape = (16, len(bits) * len(self.windows), bits.shape[2])
        tiles = torch.empty(shape, dtype=torch.bfloat16)
        self.transform.write_tiles(bits, self.windows, view_as_array(tiles))
        return tiles

    def apply_adjoint(self, tiles: Tensor, output_bits: Array) -> None:
        self.transform.write_images(output_bits, self.windows, view_as_array(tiles))


class WinogradConvolution(torch.autograd.Function):
    """Takes channels-last bfloat16 inputs and the leaves of a packed weight and a bias."""

    @staticmethod
    def forward(
        context: Any, inputs: Tensor, weight: Tensor, bias: Tensor | None, segments: Segments
    ) -> Tensor:
        context.ranges, context.weight_shape = segments.list_row_ranges(len(inputs)), weight.shape
        if segments.count > 1:
            weight, bias = weight[0], bias if bias is None else bias[0]
        of_inputs, of_weights, of_outputs = _build_tilings(*inputs.shape[2:])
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
        of_inputs, of_weights, of_outputs = _build_tilings(*inputs.shape[2:])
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
            row_tiles, input_bits = (
                tiles.view(16, len(bits), -1, bits.shape[2]),
                get_position_bits(inputs),
            )
            for rows, result in zip(context.ranges, results, strict=True):
                part = row_tiles[:, rows].flatten(1, 2).contiguous()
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


@functools.cache
def load_transforms() -> list[Transform]:
    """The first call on a machine compiles for seconds, so it must precede the first batch."""
    return [compile_transform(name, matrix) for name, matrix in _MATRICES.items()]


@functools.lru_cache(maxsize=64)
def _build_tilings(height: int, width: int) -> tuple[Tiling, Tiling, Tiling]:
    """Return the tilings of the inputs, the weights and the outputs."""
    of_inputs, of_weights, of_outputs = load_transforms()
    return (
        Tiling(of_inputs, _list_windows(height, width, padding=1)),
        Tiling(of_weights, _list_windows(3, 3, padding=0)[:1]),
        Tiling(of_outputs, _list_windows(height, width, padding=0)),
    )


def _list_windows(height: int, width: int, padding: int) -> Array:
    """Return the 4x4 positions from every second row and column of the padded image."""
    image = np.arange(height * width, dtype=np.uint32).reshape(height, width)
    padded = np.pad(image, (padding, 3 - padding), constant_values=image.size)
    windows = np.lib.stride_tricks.sliding_window_view(padded, (4, 4))[::2, ::2]
    return windows.reshape(-1, 4, 4).copy()
