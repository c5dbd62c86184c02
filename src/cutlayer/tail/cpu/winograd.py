"""3x3 convolutions by Winograd's F(2x2, 3x3), with 16 products for each tile instead of 36."""

import functools
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from cutlayer.protocol.bfloat16 import Array, view_as_array, view_as_tensor
from cutlayer.protocol.transposition import make_contiguous
from cutlayer.tail.cpu.operations import reject_second_derivative, sum_channels
from cutlayer.tail.cpu.winograd_kernels import Transform, compile_transform
from cutlayer.tail.segments import Segments

# Below these sizes the transforms cost more than the products save.
MIN_CHANNEL_COUNT = 128
MIN_POSITION_COUNT = 256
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

    def apply_map(self, images: Array) -> Tensor:
        tiles = view_as_tensor(images).new_empty(
            16, len(images) * len(self.windows), images.shape[2]
        )
        self.transform.write_tiles(images, self.windows, view_as_array(tiles))
        return tiles

    def apply_adjoint(self, tiles: Tensor, images: Array) -> None:
        self.transform.write_images(images, self.windows, view_as_array(tiles))


class WinogradConvolution(torch.autograd.Function):
    """Takes channels-last inputs, and the leaves of a weight and a bias.

    With bfloat16 inputs the weight is the packed one. With float32 inputs it is the layer's own.
    """

    @staticmethod
    def forward(
        context: Any, inputs: Tensor, weight: Tensor, bias: Tensor | None, segments: Segments
    ) -> Tensor:
        context.ranges = segments.list_row_ranges(len(inputs))
        context.shapes = weight.shape, None if bias is None else bias.shape
        if segments.count > 1:
            weight, bias = weight[0], bias if bias is None else bias[0]
        taps = view_as_array(weight.flatten(2))
        taps = taps if inputs.dtype == torch.bfloat16 else make_contiguous(taps.mT)
        of_inputs, of_weights, of_outputs = _build_tilings(inputs.dtype, *inputs.shape[2:])
        weight_tiles = of_weights.apply_map(taps)
        products = torch.bmm(of_inputs.apply_map(_view_positions(inputs)), weight_tiles.mT)
        shape = (len(inputs), len(weight), *inputs.shape[2:])
        outputs = torch.empty(shape, dtype=inputs.dtype, memory_format=torch.channels_last)
        of_outputs.apply_adjoint(products, _view_positions(outputs))
        context.save_for_backward(inputs, weight_tiles)
        return outputs if bias is None else outputs.add_(bias.to(inputs.dtype).view(-1, 1, 1))

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        reject_second_derivative()
        inputs, weight_tiles = context.saved_tensors
        needs_input, needs_weight, needs_bias, _ = context.needs_input_grad
        weight_shape, bias_shape = context.shapes
        of_inputs, of_weights, of_outputs = _build_tilings(inputs.dtype, *inputs.shape[2:])
        values = _view_positions(gradient.contiguous(memory_format=torch.channels_last))
        tiles = of_outputs.apply_map(values)
        input_gradient = weight_gradient = bias_gradient = None
        if needs_input:
            input_gradient = torch.empty_like(inputs, memory_format=torch.channels_last)
            products = torch.bmm(tiles, weight_tiles)
            of_inputs.apply_adjoint(products, _view_positions(input_gradient))
        if needs_weight:
            images, row_tiles = _view_positions(inputs), tiles.view(16, len(values), -1)
            output_count, input_count = weight_tiles.shape[1:]
            results = view_as_array(
                inputs.new_empty(len(context.ranges), output_count, 9, input_count)
            )
            for rows, result in zip(context.ranges, results, strict=True):
                part = row_tiles[:, rows].contiguous().view(16, -1, output_count)
                products = torch.bmm(part.mT, of_inputs.apply_map(images[rows]))
                of_weights.apply_adjoint(products, result)
            if inputs.dtype != torch.bfloat16:
                results = make_contiguous(results.reshape(-1, 9, input_count).mT)
            weight_gradient = view_as_tensor(results).view(weight_shape)
        if needs_bias:
            bias_gradient = torch.from_numpy(sum_channels(values, context.ranges)).view(bias_shape)
        return input_gradient, weight_gradient, bias_gradient, None


def apply_convolution(
    inputs: Tensor, weight: Tensor, bias: Tensor | None, segments: Segments
) -> Tensor:
    """Return channels-last outputs in the dtype of `weight`."""
    inputs = inputs.to(weight.dtype).contiguous(memory_format=torch.channels_last)
    function: Any = WinogradConvolution
    outputs: Tensor = function.apply(inputs, *segments.get_leaves(weight, bias), segments)
    return outputs


def is_winograd_candidate(layer: nn.Conv2d) -> bool:
    return (
        layer.kernel_size == (3, 3)
        and layer.stride == layer.padding == layer.dilation == (1, 1)
        and min(layer.in_channels, layer.out_channels) >= MIN_CHANNEL_COUNT
    )


def is_winograd_faster(layer: nn.Conv2d, inputs: Tensor, dtype: torch.dtype) -> bool:
    """Products in float32 take twice as long, so half as many positions suffice."""
    row_count, _, height, width = inputs.shape
    return (
        is_winograd_candidate(layer)
        and min(height, width) >= MIN_IMAGE_SIZE
        and row_count * height * width * dtype.itemsize >= 2 * MIN_POSITION_COUNT
    )


@functools.cache
def load_transforms(dtype: torch.dtype) -> list[Transform]:
    """The first call on a machine compiles for seconds, so it must precede the first batch."""
    element_type = "u2" if dtype == torch.bfloat16 else "f4"
    return [compile_transform(name, matrix, element_type) for name, matrix in _MATRICES.items()]


@functools.lru_cache(maxsize=64)
def _build_tilings(dtype: torch.dtype, height: int, width: int) -> tuple[Tiling, Tiling, Tiling]:
    """Return the tilings of the inputs, the weights and the outputs."""
    of_inputs, of_weights, of_outputs = load_transforms(dtype)
    return (
        Tiling(of_inputs, _list_windows(height, width, padding=1)),
        Tiling(of_weights, _list_windows(3, 3, padding=0)[:1]),
        Tiling(of_outputs, _list_windows(height, width, padding=0)),
    )


def _view_positions(images: Tensor) -> Array:
    """Return the (row, position, channel) view of a channels-last tensor."""
    return view_as_array(images).transpose(0, 2, 3, 1).reshape(len(images), -1, images.shape[1])


def _list_windows(height: int, width: int, padding: int) -> Array:
    """Return the 4x4 positions from every second row and column of the padded image."""
    image = np.arange(height * width, dtype=np.uint32).reshape(height, width)
    padded = np.pad(image, (padding, 3 - padding), constant_values=image.size)
    windows = np.lib.stride_tricks.sliding_window_view(padded, (4, 4))[::2, ::2]
    return windows.reshape(-1, 4, 4).copy()
