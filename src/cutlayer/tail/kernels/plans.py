"""Index tables that express a convolution's three products, or a matrix product, for the kernel.

Images are channels-last here. Positions are grouped by the kernel taps that reach them, so no
product is spent on padding, and a strided backward pass needs no zero insertion.
"""

import functools
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cutlayer.tail.kernels.codegen import TILE_ROW_COUNT

Indices = NDArray[np.int64]


class Group(NamedTuple):
    """Rows that sum the same terms. All four are element offsets, of any shape."""

    left_rows: ArrayLike
    output_rows: ArrayLike
    left_terms: ArrayLike
    right_terms: ArrayLike


class Plan:
    """The first four arguments of the `multiply` kernel, and the tables that they point to."""

    def __init__(self, groups: Iterable[Group], column_count: int) -> None:
        tiles, terms = [], []
        first_term = self.iteration_count = 0
        for group in groups:
            left_rows, output_rows, left_terms, right_terms = map(np.ravel, group)
            # A partial tile repeats its last row, and so stores the same values again.
            rows = np.arange(0, len(left_rows), TILE_ROW_COUNT)[:, None] + np.arange(TILE_ROW_COUNT)
            rows = rows.clip(max=len(left_rows) - 1)
            term_range = np.tile([first_term, first_term + len(left_terms)], (len(rows), 1))
            tiles.append(np.hstack([term_range, left_rows[rows], output_rows[rows]]))
            terms.append(np.stack([left_terms, right_terms], axis=1))
            first_term += len(left_terms)
            self.iteration_count += len(rows) * len(left_terms) * -(-column_count // 64)
        self._tiles = np.concatenate(tiles).astype(np.int32)
        self._terms = np.concatenate(terms).astype(np.int32)
        self.arguments = (
            self._tiles.ctypes.data,
            len(self._tiles),
            self._terms.ctypes.data,
            column_count,
        )


class Geometry(NamedTuple):
    """A convolution and the size of its input. The pairs are (height, width)."""

    input_channels: int
    output_channels: int
    input_size: tuple[int, ...]
    output_size: tuple[int, ...]
    kernel_size: tuple[int, ...]
    stride: tuple[int, ...]
    padding: tuple[int, ...]
    dilation: tuple[int, ...]


class ConvolutionPlans(NamedTuple):
    forward: Plan  # inputs x weights as (input channel, tap, output channel)
    input_gradient: Plan  # output gradient x weights as (output channel, tap, input channel)
    weight_gradient: Plan  # inputs x output gradient, giving (input channel, tap, output channel)


@functools.lru_cache(maxsize=4096)
def plan_matrix_product(shape: tuple[int, ...], strides: tuple[int, ...], width: int) -> Plan:
    """Plan (a matrix of `shape` and `strides`) @ (a row-major matrix of `width` columns)."""
    rows, terms = map(np.arange, shape)
    group = Group(rows * strides[0], rows * width, terms * strides[1], terms * width)
    return Plan([group], width)


@functools.lru_cache(maxsize=1024)
def plan_convolution(geometry: Geometry, sample_count: int) -> ConvolutionPlans:
    input_channels, output_channels = geometry.input_channels, geometry.output_channels
    sources = _find_sources(geometry)
    tap_count, input_area = sources.shape[1], int(np.prod(geometry.input_size))
    targets = np.full((input_area, tap_count), -1)
    samples, channels = np.arange(sample_count)[:, None], np.arange(input_channels)
    weight_groups = []
    for tap in range(tap_count):
        outputs = np.flatnonzero(sources[:, tap] >= 0)
        inputs = sources[outputs, tap]
        targets[inputs, tap] = outputs
        weight_groups.append(
            Group(
                channels,
                (channels * tap_count + tap) * output_channels,
                (samples * input_area + inputs) * input_channels,
                (samples * len(sources) + outputs) * output_channels,
            )
        )
    return ConvolutionPlans(
        _plan_gather(sources, samples, input_area, input_channels, output_channels),
        _plan_gather(targets, samples, len(sources), output_channels, input_channels),
        Plan(weight_groups, output_channels),
    )


def _find_sources(geometry: Geometry) -> Indices:
    """Return the input position of each (output position, tap), or -1 in the padding."""
    rows, columns = (
        np.arange(output_size)[:, None] * stride + np.arange(kernel_size) * dilation - padding
        for output_size, kernel_size, stride, padding, dilation in zip(*geometry[3:], strict=True)
    )
    rows, columns = rows[:, None, :, None], columns[None, :, None, :]
    height, width = geometry.input_size
    is_inside = (rows >= 0) & (rows < height) & (columns >= 0) & (columns < width)
    sources: Indices = np.where(is_inside, rows * width + columns, -1)
    return sources.reshape(np.prod(geometry.output_size), -1)


def _plan_gather(
    sources: Indices, samples: Indices, source_area: int, source_channels: int, width: int
) -> Plan:
    """Plan output[position] = the sum over taps of source[sources[position, tap]] @ weights."""
    area, tap_count = sources.shape
    positions_by_taps = defaultdict(list)
    for position, is_valid in enumerate(sources >= 0):
        positions_by_taps[tuple(np.flatnonzero(is_valid))].append(position)
    channels = np.arange(source_channels)
    groups = []
    for taps, positions in positions_by_taps.items():
        # Within a group, the sources of every position lie at the same distances from each other.
        origins = sources[positions].max(axis=1)
        tap_indices = np.array(taps, np.int64)[:, None]
        distances = sources[positions[0], tap_indices] - origins[0]
        groups.append(
            Group(
                (samples * source_area + origins) * source_channels,
                (samples * area + positions) * width,
                distances * source_channels + channels,
                (channels * tap_count + tap_indices) * width,
            )
        )
    return Plan(groups, width)
