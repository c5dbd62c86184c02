"""Convolutions and their derivatives on channels-last arrays (journal/sample-budget.md)."""

import functools
import math
from abc import abstractmethod
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from cutlayer.protocol.bfloat16 import Array
from cutlayer.tail.cpu import kernels
from cutlayer.tail.cpu.operations import (
    Gradients,
    LayerOperation,
    merge_positions,
    sum_channels,
    view_channels_first,
    view_channels_last,
)
from cutlayer.tail.cpu.workspace import Matrix, Workspace
from cutlayer.tail.segments import Segments

# Fewer patches stay in the CPU's cache, and more share the fixed cost of a matrix product.
PATCHES_PER_PRODUCT = 512

Size = tuple[int, int]


class PatchIndex(NamedTuple):
    """Relates a row's input positions to its patch entries, one for each output position and tap.

    Both are sorted by input position, because the CPU prefetches only sequential accesses.
    See `kernels.gather_patches` for `runs`, and `kernels.sum_patches` for the next two.
    """

    runs: Array
    offsets: Array
    entries: Array
    output_size: Size


class Convolution(LayerOperation):
    """Its input may have several parts, one for each segment, which saves their concatenation."""

    def __init__(self, layer: nn.Conv2d, weight: Tensor, segments: Segments) -> None:
        self.parameters = segments.get_leaves(weight, layer.bias)
        self._layer, self._segments, self._weight_shape = layer, segments, weight.shape

    def compute_outputs(self, inputs: Array) -> Array:
        return self.compute_part_outputs([inputs])

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        return self.compute_part_gradients([inputs], gradient, is_needed)

    @abstractmethod
    def compute_part_outputs(self, parts: Sequence[Array]) -> Array:
        """Return the outputs of all rows of `parts`."""

    def compute_part_gradients(
        self, parts: Sequence[Array], gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        """Return the gradients of each part, of the weight and of the bias."""
        *needs_inputs, needs_weight, needs_bias = is_needed
        ranges = self._segments.list_row_ranges(len(gradient))
        input_gradients = [
            np.empty_like(part) if needs_input else None
            for part, needs_input in zip(parts, needs_inputs, strict=True)
        ]
        weight_gradients = None
        if needs_weight:
            weight_gradients = np.empty((len(ranges), *self._weight_shape), gradient.dtype)
        for segment, rows in enumerate(ranges):
            part, part_rows = (segment, slice(None)) if len(parts) > 1 else (0, rows)
            input_gradient = input_gradients[part]
            self._differentiate_segment(
                parts[part][part_rows],
                gradient[rows],
                None if input_gradient is None else input_gradient[part_rows],
                None if weight_gradients is None else weight_gradients[segment],
            )
        bias_gradients = sum_channels(gradient, ranges) if needs_bias else None
        return *input_gradients, weight_gradients, bias_gradients

    @abstractmethod
    def _differentiate_segment(
        self,
        inputs: Array,
        gradient: Array,
        input_gradient: Array | None,
        weight_gradient: Array | None,
    ) -> None:
        """Write those of the last two arguments that are not None."""


class Float32Convolution(Convolution):
    """oneDNN's channels-last kernels, which reorder no activations."""

    def __init__(self, layer: nn.Conv2d, segments: Segments) -> None:
        super().__init__(layer, layer.weight, segments)
        self._weight = layer.weight.detach().contiguous(memory_format=torch.channels_last)
        self._geometry = layer.stride, layer.padding, layer.dilation

    def compute_part_outputs(self, parts: Sequence[Array]) -> Array:
        arguments: tuple[Any, ...] = self._weight, self._layer.bias, *self._geometry
        outputs = [functional.conv2d(view_channels_first(part), *arguments) for part in parts]
        return view_channels_last(torch.cat(outputs) if len(outputs) > 1 else outputs[0])

    def _differentiate_segment(
        self,
        inputs: Array,
        gradient: Array,
        input_gradient: Array | None,
        weight_gradient: Array | None,
    ) -> None:
        results = torch.ops.aten.convolution_backward.default(
            *(view_channels_first(gradient), view_channels_first(inputs), self._weight, None),
            *(*self._geometry, False, (0, 0), 1),
            [input_gradient is not None, weight_gradient is not None, False],
        )
        if input_gradient is not None:
            input_gradient[:] = view_channels_last(results[0])
        if weight_gradient is not None:
            weight_gradient[:] = results[1].numpy()


class PatchConvolution(Convolution):
    """Products of the input's patches with the bfloat16 `packed_weight`, a few rows at a time."""

    def __init__(
        self, layer: nn.Conv2d, packed_weight: Tensor, segments: Segments, workspace: Workspace
    ) -> None:
        super().__init__(layer, packed_weight, segments)
        self._workspace = workspace
        self._weight = workspace.get_weight(packed_weight)

    def compute_part_outputs(self, parts: Sequence[Array]) -> Array:
        layer, output_count = self._layer, self._weight_shape[0]
        geometry = layer.kernel_size, layer.dilation, layer.padding, layer.stride
        self._index = _build_patch_index(parts[0].shape[1:], *geometry)
        outputs = np.empty(
            (sum(map(len, parts)), *self._index.output_size, output_count), np.uint16
        )
        bias = np.zeros(output_count, np.float32)
        if layer.bias is not None:
            bias = layer.bias.detach().float().numpy()
        remaining_outputs = outputs.reshape(-1, output_count)
        for part in map(merge_positions, parts):
            for rows, patches, product in self._split_rows(len(part)):
                kernels.gather_patches(part[rows], self._index.runs, patches.array)
                torch.mm(patches.tensor, self._weight.transposed, out=product.tensor)
                kernels.add_bias(product.array, bias, remaining_outputs)
                remaining_outputs = remaining_outputs[len(product.array) :]
        return outputs

    def _differentiate_segment(
        self,
        inputs: Array,
        gradient: Array,
        input_gradient: Array | None,
        weight_gradient: Array | None,
    ) -> None:
        """The products for the weight's gradient are summed in float32."""
        index, inputs = self._index, merge_positions(inputs)
        chunks = self._split_rows(len(inputs))
        term = self._workspace.get_matrix("weight gradient", *self._weight.array.shape)
        needs_total = weight_gradient is not None and len(chunks) > 1
        total = np.zeros(term.array.size * needs_total, np.float32)
        for rows, patches, factor in chunks:
            factor.array[:] = gradient[rows].reshape(factor.array.shape)
            if weight_gradient is not None:
                kernels.gather_patches(inputs[rows], index.runs, patches.array)
                torch.mm(factor.transposed, patches.tensor, out=term.tensor)
                if needs_total:
                    kernels.add_rows(term.array.reshape(1, -1), total)
                else:
                    weight_gradient[:] = term.array.reshape(weight_gradient.shape)
            if input_gradient is not None:
                torch.mm(factor.tensor, self._weight.tensor, out=patches.tensor)
                sums = merge_positions(input_gradient[rows])
                kernels.sum_patches(patches.array, index.offsets, index.entries, sums)
        if weight_gradient is not None and needs_total:
            kernels.pack_weights(total.reshape(1, -1, 1), weight_gradient.reshape(1, 1, -1))

    def _split_rows(self, row_count: int) -> list[tuple[slice, Matrix, Matrix]]:
        """Return each product's rows, and matrices for their patches and their outputs."""
        (output_count, patch_size), get_matrix = (
            self._weight.array.shape,
            self._workspace.get_matrix,
        )
        patches_per_row = math.prod(self._index.output_size)
        max_row_count, chunks = max(1, PATCHES_PER_PRODUCT // patches_per_row), []
        for start in range(0, row_count, max_row_count):
            stop = min(row_count, start + max_row_count)
            patch_count = (stop - start) * patches_per_row
            patches = get_matrix("patches", patch_count, patch_size)
            chunks.append(
                (slice(start, stop), patches, get_matrix("outputs", patch_count, output_count))
            )
        return chunks


@functools.lru_cache(maxsize=256)
def _build_patch_index(
    input_shape: tuple[int, int, int],
    kernel_size: Size,
    dilation: Size,
    padding: Size,
    stride: Size,
) -> PatchIndex:
    height, width, channel_count = input_shape
    image = torch.arange(1, height * width + 1, dtype=torch.float64).view(1, height, width)
    kernel = image.new_zeros(1, 1, *kernel_size)
    output_shape = functional.conv2d(image, kernel, None, stride, padding, dilation).shape
    patches = functional.unfold(image, kernel_size, dilation, padding, stride)
    positions = patches.t().flatten().long().numpy() - 1  # Padding is -1.
    is_padding = positions < 0
    continues_run = (np.diff(positions) == ~is_padding[1:]) & (is_padding[1:] == is_padding[:-1])
    starts = np.flatnonzero(np.append(True, ~continues_run))
    runs = np.stack([positions[starts], starts, np.diff(starts, append=len(positions))], axis=1)
    entries = np.argsort(positions, kind="stable")
    return PatchIndex(
        runs=runs[np.argsort(runs[:, 0], kind="stable")] * channel_count,
        offsets=np.searchsorted(positions[entries], np.arange(height * width + 1)).astype(
            np.uint64
        ),
        entries=entries.astype(np.uint64),
        output_size=(output_shape[1], output_shape[2]),
    )
