"""Convolutions and their derivatives on channels-last arrays."""

import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from cutlayer.protocol.bfloat16 import Array
from cutlayer.protocol.transposition import make_contiguous
from cutlayer.tail.cpu import kernels
from cutlayer.tail.cpu.operations import Gradients, LayerOperation, merge_positions, sum_channels
from cutlayer.tail.cpu.workspace import Matrix, Workspace, create_matrix, multiply_matrices
from cutlayer.tail.segments import Segments

# Fewer patches stay in the CPU's cache, and more share the fixed cost of a matrix product.
PATCHES_PER_PRODUCT = 512  # In bfloat16. Float32 takes half as many.
# Each product also reads the whole weight, so wider layers take up to 4 times as many patches.
MAX_NARROW_CHANNEL_COUNT = 128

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
    """Products of the input's patches with `weight`, a few rows at a time.

    `weight` is that of `layer`, or its packed copy. The input may have several parts, one for each
    segment, which saves their concatenation.
    """

    def __init__(
        self, layer: nn.Conv2d, weight: Tensor, segments: Segments, workspace: Workspace
    ) -> None:
        self.parameters = segments.get_leaves(weight, layer.bias)
        self._layer, self._segments, self._workspace = layer, segments, workspace
        self._is_packed = weight is not layer.weight
        weight = weight.detach() if self._is_packed else weight.detach().flatten(2).mT.contiguous()
        self._weight = create_matrix(weight.flatten(1))

    def compute_outputs(self, inputs: Array) -> Array:
        return self.compute_part_outputs([inputs])

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        return self.compute_part_gradients([inputs], gradient, is_needed)

    def compute_part_outputs(self, parts: Sequence[Array]) -> Array:
        """Return the outputs of all rows of `parts`."""
        layer, output_count = self._layer, len(self._weight.array)
        geometry = layer.kernel_size, layer.dilation, layer.padding, layer.stride
        self._index = index = _build_patch_index(parts[0].shape[1:], *geometry)
        outputs = np.empty((sum(map(len, parts)), *index.output_size, output_count), parts[0].dtype)
        bias = np.zeros(output_count, np.float32)
        if layer.bias is not None:
            bias = layer.bias.detach().float().numpy()
        remaining_outputs, weight = outputs.reshape(-1, output_count), self._weight.transpose()
        for part in map(merge_positions, parts):
            for rows, patches, buffer in self._split_rows(len(part)):
                kernels.gather_patches(part[rows], index.runs, patches.array)
                product = multiply_matrices(patches, weight, buffer)
                kernels.add_bias(product, bias, remaining_outputs)
                remaining_outputs = remaining_outputs[len(product) :]
        return outputs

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
            weight_gradients = np.empty((len(ranges), self._weight.array.size), gradient.dtype)
        for segment, rows in enumerate(ranges):
            part, part_rows = (segment, slice(None)) if len(parts) > 1 else (0, rows)
            input_gradient = input_gradients[part]
            self._differentiate_segment(
                merge_positions(parts[part][part_rows]),
                gradient[rows],
                None if input_gradient is None else merge_positions(input_gradient[part_rows]),
                None if weight_gradients is None else weight_gradients[segment],
            )
        if weight_gradients is not None and not self._is_packed:
            shape = (len(ranges) * gradient.shape[3], -1, parts[0].shape[3])
            weight_gradients = make_contiguous(weight_gradients.reshape(shape).mT)
        bias_gradients = sum_channels(gradient, ranges) if needs_bias else None
        return *input_gradients, weight_gradients, bias_gradients

    def _differentiate_segment(
        self,
        inputs: Array,
        gradient: Array,
        input_gradient: Array | None,
        weight_gradient: Array | None,
    ) -> None:
        """Write those of the last two arguments that are not None. Sums are in float32."""
        index, chunks = self._index, self._split_rows(len(inputs))
        buffer = self._workspace.get_matrix("weight gradient", *self._weight.array.shape)
        needs_total = weight_gradient is not None and len(chunks) > 1
        total = np.zeros(buffer.array.size * needs_total, np.float32)
        for rows, patches, factor in chunks:
            factor.array[:] = gradient[rows].reshape(factor.array.shape)
            if weight_gradient is not None:
                kernels.gather_patches(inputs[rows], index.runs, patches.array)
                term = multiply_matrices(factor.transpose(), patches, buffer).reshape(1, -1)
                if needs_total:
                    kernels.add_rows(term, total)
                else:
                    weight_gradient[:] = term
            if input_gradient is not None:
                product = multiply_matrices(factor, self._weight, patches)
                kernels.sum_patches(product, index.offsets, index.entries, input_gradient[rows])
        if weight_gradient is not None and needs_total:
            kernels.convert_values(total, weight_gradient)

    def _split_rows(self, row_count: int) -> list[tuple[slice, Matrix, Matrix]]:
        """Return each product's rows, and matrices for their patches and their outputs."""
        output_count, patch_size = self._weight.array.shape
        patches_per_row = math.prod(self._index.output_size)
        multiple = min(4, math.ceil(output_count / MAX_NARROW_CHANNEL_COUNT))
        max_patch_count = multiple * PATCHES_PER_PRODUCT * 2 // self._weight.array.itemsize
        max_row_count, chunks = max(1, max_patch_count // patches_per_row), []
        for start in range(0, row_count, max_row_count):
            stop = min(row_count, start + max_row_count)
            patch_count = (stop - start) * patches_per_row
            patches = self._workspace.get_matrix("patches", patch_count, patch_size)
            outputs = self._workspace.get_matrix("outputs", patch_count, output_count)
            chunks.append((slice(start, stop), patches, outputs))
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
