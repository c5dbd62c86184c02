"""Small convolutions without patches or padding (journal/direct-convolution.md)."""

import functools
import math
from typing import NamedTuple

import numpy as np
from torch import Tensor, nn

from cutlayer.protocol.bfloat16 import Array
from cutlayer.tail.cpu import direct_kernels
from cutlayer.tail.cpu.operations import (
    Convolution,
    allocate_array,
    build_patch_index,
    merge_positions,
)

MAX_WEIGHT_COUNT = 1 << 18
"""Larger layers gain nothing: their matrix products already outweigh the cost of patches."""


class TermIndex(NamedTuple):
    """The terms of each result, as `multiply_sparsely` takes them."""

    offsets: Array
    terms: Array


class DirectConvolution(Convolution):
    """Each of the three products is a sum over (input position, tap, output position) triples."""

    def compute_outputs(self, inputs: Array) -> Array:
        _, height, width = build_patch_index(inputs.shape[1:3], *self._geometry)
        index, self._input_index, self._weight_index = _build_term_indexes(
            inputs.shape[1:3], *self._geometry
        )
        weight = _view_words(self._weight).transpose(1, 2, 0)
        right = allocate_array(*weight.shape, dtype=weight.dtype)
        np.copyto(right, weight)
        outputs = allocate_array(len(inputs), height, width, weight.shape[2], dtype=inputs.dtype)
        left = _view_words(merge_positions(inputs))
        _sum_products(left, right, index, merge_positions(outputs), self._bias)
        return outputs

    def _compute_input_gradient(self, gradient: Array, result: Array) -> None:
        left, right = _view_words(merge_positions(gradient)), _pack_rows(self._weight)
        _sum_products(left, right.swapaxes(0, 1), self._input_index, merge_positions(result))

    def _compute_weight_gradient(self, inputs: Array, gradient: Array, result: Array) -> None:
        left, right = (_pack_rows(merge_positions(each)) for each in (gradient, inputs))
        _sum_products(left.T, right.swapaxes(0, 1), self._weight_index, result)


def is_direct_faster(layer: nn.Conv2d, in_float32: bool) -> bool:
    return (
        (direct_kernels.SUPPORTS_FLOAT32 if in_float32 else direct_kernels.SUPPORTS_BFLOAT16)
        and layer.weight.numel() <= MAX_WEIGHT_COUNT
        and not any(count % direct_kernels.TILE_WIDTH for count in layer.weight.shape[:2])
    )


@functools.lru_cache(maxsize=256)
def _build_term_indexes(
    input_size: tuple[int, int], *geometry: tuple[int, int]
) -> tuple[TermIndex, TermIndex, TermIndex]:
    """Return the terms of each output position, each input position and each tap."""

    def group_terms(keys: Array, key_count: int, *columns: Array) -> TermIndex:
        order = np.argsort(keys, kind="stable")
        offsets = np.searchsorted(keys[order], np.arange(key_count + 1))
        return TermIndex(offsets, np.column_stack(columns)[order])

    positions, height, width = build_patch_index(input_size, *geometry)
    positions = positions.reshape(height * width, -1)
    outputs, taps = np.nonzero(positions >= 0)
    inputs = positions[outputs, taps]
    return (
        group_terms(outputs, len(positions), inputs, taps),
        group_terms(inputs, input_size[0] * input_size[1], outputs, taps),
        group_terms(taps, positions.shape[1], outputs, inputs),
    )


def _view_words(values: Array) -> Array:
    """Return an operand that is summed over its last axis."""
    return values.view(np.uint32) if values.dtype == np.uint16 else values


def _pack_rows(values: Array) -> Array:
    """Return an operand that is summed over its rows. Gaps between them avoid cache conflicts."""
    matrix = values.reshape(len(values), -1)
    row_count, length = math.ceil(len(matrix) * matrix.itemsize / 4), matrix.shape[1]
    dtype = _view_words(values).dtype
    words = allocate_array(row_count, length + direct_kernels.TILE_WIDTH, dtype=dtype)
    if dtype == np.float32:
        words[:, :length] = matrix
    else:
        direct_kernels.pair_rows(matrix, words)
    return words[:, :length].reshape(-1, *values.shape[1:])


def _sum_products(
    left: Array, right: Array, index: TermIndex, result: Array, bias: Tensor | None = None
) -> None:
    initial = np.zeros(result.shape[2], np.float32)
    if bias is not None:
        initial[:] = bias.detach().float().numpy()
    direct_kernels.multiply_sparsely(left, right, *index, initial, result)
