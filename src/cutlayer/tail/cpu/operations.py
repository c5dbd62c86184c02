"""Standard layers and their derivatives on bfloat16 arrays (journal/bfloat16-layers.md).

Images are (row, height, width, channel) and vectors are (row, feature). All are contiguous.
"""

import functools
import itertools
import math
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from cutlayer.protocol.bfloat16 import Array, view_as_array, view_as_tensor
from cutlayer.tail.cpu import kernels
from cutlayer.tail.row_clipping import RowClipper
from cutlayer.tail.segments import Segments

# Fewer patches stay in the CPU's cache, and more share the fixed cost of a matrix product.
PATCHES_PER_PRODUCT = 1024

Gradients = tuple[Array | None, ...]


class PatchIndex(NamedTuple):
    """`positions` has the input position of each output position and tap, or -1 for padding."""

    positions: Array
    output_height: int
    output_width: int


class LayerOperation(ABC):
    """One layer in one pass. With `needs_outputs`, its derivative reads its outputs."""

    parameters: tuple[Tensor | None, ...] = ()
    needs_outputs = False
    row_clipper: RowClipper | None = None

    @abstractmethod
    def compute_outputs(self, inputs: Array) -> Array: ...

    @abstractmethod
    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        """Return the gradients of `inputs` and `parameters`. `is_needed` has the same order.

        A parameter's gradient has a first axis with an entry for each segment.
        """


class Convolution(LayerOperation):
    """`layer` as matrix products of the input's patches with its `packed_weight`."""

    def __init__(self, layer: nn.Conv2d, packed_weight: Tensor, segments: Segments) -> None:
        self.parameters = segments.get_leaves(packed_weight, layer.bias)
        self._segments = segments
        self._weight, self._bias = view_as_array(packed_weight), layer.bias
        self._geometry = layer.kernel_size, layer.dilation, layer.padding, layer.stride

    def compute_outputs(self, inputs: Array) -> Array:
        self._positions, height, width = _build_patch_index(inputs.shape[1:3], *self._geometry)
        weight, bias = self._weight.reshape(len(self._weight), -1), self._bias
        outputs = _allocate_array(len(inputs), height, width, len(weight))
        for rows, patches in self._split_rows(inputs):
            kernels.gather_patches(_merge_positions(inputs[rows]), self._positions, patches)
            _multiply_matrices(patches, weight.T, outputs[rows], bias)
        return outputs

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        needs_input, needs_weight, needs_bias = is_needed
        ranges = self._segments.list_row_ranges(len(inputs))
        input_gradient = weight_gradients = None
        if needs_weight:
            weight_gradients = _allocate_array(len(ranges), *self._weight.shape)
            for rows, result in zip(ranges, weight_gradients, strict=True):
                self._compute_weight_gradient(inputs[rows], gradient[rows], result)
        if needs_input:
            weight = self._weight.reshape(len(self._weight), -1)
            input_gradient = _allocate_array(*inputs.shape)
            for rows, patches in self._split_rows(inputs):
                _multiply_matrices(gradient[rows], weight, patches)
                sums = _merge_positions(input_gradient[rows])
                kernels.sum_patches(patches, self._positions, sums)
        bias_gradients = sum_channels(gradient, ranges) if needs_bias else None
        return input_gradient, weight_gradients, bias_gradients

    def _compute_weight_gradient(self, inputs: Array, gradient: Array, result: Array) -> None:
        """Write one segment's gradient to `result`. Several products are summed in float32."""
        chunks = list(self._split_rows(inputs))
        total = np.zeros(result.size, np.float32) if len(chunks) > 1 else None
        for rows, patches in chunks:
            part = gradient[rows].reshape(-1, len(result))
            kernels.gather_patches(_merge_positions(inputs[rows]), self._positions, patches)
            _multiply_matrices(part.T, patches.reshape(len(part), -1), result)
            if total is not None:
                kernels.add_rows(result.reshape(1, -1), total)
        if total is not None:
            kernels.pack_weights(total.reshape(1, -1, 1), result.reshape(1, 1, -1))

    def _split_rows(self, inputs: Array) -> Iterator[tuple[slice, Array]]:
        """Yield the rows of each matrix product, and the same buffer for their patches."""
        row_count, patches_per_row = len(inputs), len(self._positions) // self._weight.shape[1]
        count = min(row_count, max(1, round(row_count * patches_per_row / PATCHES_PER_PRODUCT)))
        patches = _allocate_array(-(-row_count // count), len(self._positions), inputs.shape[3])
        for start, stop in itertools.pairwise(row_count * i // count for i in range(count + 1)):
            yield slice(start, stop), patches[: stop - start]


class GroupNormalization(LayerOperation):
    def __init__(self, layer: nn.GroupNorm, segments: Segments) -> None:
        self.parameters = segments.get_leaves(layer.weight, layer.bias)
        self._segments = segments
        self._weight, self._bias = layer.weight.detach().numpy(), layer.bias.detach().numpy()
        self._group_size, self._epsilon = layer.num_channels // layer.num_groups, layer.eps
        self._lower_bound = -math.inf

    def include_relu(self) -> None:
        self._lower_bound, self.needs_outputs = 0.0, True

    def compute_outputs(self, inputs: Array) -> Array:
        outputs = _allocate_array(*inputs.shape)
        self._statistics = np.zeros((len(inputs), 2, len(self._weight)), np.float32)
        kernels.normalize_groups(
            _merge_positions(inputs),
            self._weight,
            self._bias,
            self._group_size,
            self._epsilon,
            self._lower_bound,
            self._statistics,
            _merge_positions(outputs),
        )
        return outputs

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        input_gradient = _allocate_array(*inputs.shape)
        ranges = self._segments.list_row_ranges(len(inputs))
        affine_gradients = np.zeros((len(ranges), 2, len(self._weight)), np.float32)
        for rows, sums in zip(ranges, affine_gradients, strict=True):
            kernels.differentiate_groups(
                _merge_positions(inputs[rows]),
                # Without a ReLU any finite array masks nothing.
                _merge_positions((outputs if self.needs_outputs else inputs)[rows]),
                _merge_positions(gradient[rows]),
                self._weight,
                self._group_size,
                self._lower_bound,
                self._statistics[rows],
                _merge_positions(input_gradient[rows]),
                sums,
            )
        return input_gradient, affine_gradients[:, 0], affine_gradients[:, 1]


class Rectification(LayerOperation):
    def compute_outputs(self, inputs: Array) -> Array:
        return _mask_values(inputs, inputs)

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        return (_mask_values(gradient, inputs),)


class Flattening(LayerOperation):
    """Converts images to vectors in PyTorch's order, which has the channel first."""

    def compute_outputs(self, inputs: Array) -> Array:
        return _merge_positions(inputs).mT.copy().reshape(len(inputs), -1)

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        return (gradient.reshape(len(inputs), inputs.shape[3], -1).mT.copy().reshape(inputs.shape),)


class LinearMap(LayerOperation):
    def __init__(self, layer: nn.Linear, packed_weight: Tensor, segments: Segments) -> None:
        self.parameters = segments.get_leaves(packed_weight, layer.bias)
        self._segments = segments
        self._weight, self._bias = view_as_array(packed_weight), layer.bias

    def compute_outputs(self, inputs: Array) -> Array:
        outputs = _allocate_array(len(inputs), len(self._weight))
        _multiply_matrices(inputs, self._weight[:, 0].T, outputs, self._bias)
        return outputs

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        needs_input, needs_weight, needs_bias = is_needed
        ranges = self._segments.list_row_ranges(len(inputs))
        input_gradient = weight_gradients = None
        if needs_input:
            input_gradient = _allocate_array(*inputs.shape)
            _multiply_matrices(gradient, self._weight[:, 0], input_gradient)
        if needs_weight:
            weight_gradients = _allocate_array(len(ranges), *self._weight.shape)
            for rows, result in zip(ranges, weight_gradients, strict=True):
                _multiply_matrices(gradient[rows].T, inputs[rows], result)
        bias_gradients = sum_channels(gradient, ranges) if needs_bias else None
        return input_gradient, weight_gradients, bias_gradients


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


def _allocate_array(*shape: int) -> Array:
    """Unlike NumPy, PyTorch aligns its memory with the cache lines."""
    return torch.empty(shape, dtype=torch.uint16).numpy()


def _merge_positions(images: Array) -> Array:
    return images.reshape(len(images), -1, images.shape[3])


def _multiply_matrices(
    left: Array, right: Array, product: Array, bias: Tensor | None = None
) -> None:
    """Write `left @ right + bias` to `product`. Only `right` must have two axes."""
    result = view_as_tensor(product.reshape(-1, right.shape[1]))
    factors = view_as_tensor(left.reshape(result.shape[0], -1)), view_as_tensor(right)
    if bias is None:
        torch.mm(*factors, out=result)
    else:
        torch.addmm(bias.bfloat16(), *factors, out=result)


def sum_channels(values: Array, ranges: Sequence[slice]) -> Array:
    """Return each row range's float32 sum over all axes but the last."""
    sums = np.zeros((len(ranges), values.shape[-1]), np.float32)
    for rows, result in zip(ranges, sums, strict=True):
        kernels.add_rows(values[rows].reshape(-1, len(result)), result)
    return sums


def _mask_values(values: Array, inputs: Array) -> Array:
    masked = _allocate_array(*inputs.shape)
    kernels.mask_values(values.reshape(-1), inputs.reshape(-1), masked.reshape(-1))
    return masked
