"""Small convolutions without patches or padding (journal/direct-convolution.md)."""

import functools
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from cutlayer.protocol.bfloat16 import Array
from cutlayer.tail.cpu import direct_kernels
from cutlayer.tail.cpu.operations import (
    Convolution,
    allocate_array,
    build_patch_index,
    merge_positions,
)

MAX_WEIGHT_BYTES = 512 << 10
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
        output_count, tap_count, _ = self._weight.shape
        pairs = _allocate_pairs(tap_count, inputs.shape[3] // 2, output_count)
        np.copyto(pairs, self._weight.view(np.uint32).transpose(1, 2, 0))
        outputs = allocate_array(len(inputs), height, width, output_count)
        left = merge_positions(inputs).view(np.uint32)
        _multiply_pairs(left, pairs, index, merge_positions(outputs), self._bias)
        return outputs

    def _compute_input_gradient(self, gradient: Array, result: Array) -> None:
        left, right = merge_positions(gradient).view(np.uint32), _pair_rows(self._weight)
        _multiply_pairs(left, right.swapaxes(0, 1), self._input_index, merge_positions(result))

    def _compute_weight_gradient(self, inputs: Array, gradient: Array, result: Array) -> None:
        left, right = (_pair_rows(merge_positions(each)) for each in (gradient, inputs))
        _multiply_pairs(left.T, right.swapaxes(0, 1), self._weight_index, result)


def is_direct_faster(packed_weight: Tensor) -> bool:
    return (
        direct_kernels.IS_SUPPORTED
        and packed_weight.nbytes <= MAX_WEIGHT_BYTES
        and not any(count % direct_kernels.TILE_WIDTH for count in packed_weight.shape[::2])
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


def _allocate_pairs(*shape: int) -> Array:
    return torch.empty(shape, dtype=torch.uint32).numpy()


def _pair_rows(values: Array) -> Array:
    """Combine each two entries of the first axis. The gap between them avoids cache conflicts."""
    matrix = values.reshape(len(values), -1)
    pairs = _allocate_pairs((len(matrix) + 1) // 2, matrix.shape[1] + direct_kernels.TILE_WIDTH)
    direct_kernels.pair_rows(matrix, pairs)
    return pairs[:, : matrix.shape[1]].reshape(-1, *values.shape[1:])


def _multiply_pairs(
    left: Array, right: Array, index: TermIndex, result: Array, bias: Tensor | None = None
) -> None:
    initial = np.zeros(result.shape[2], np.float32)
    if bias is not None:
        initial[:] = bias.detach().float().numpy()
    direct_kernels.multiply_sparsely(left, right, *index, initial, result)
