"""The compiled loops of the encoding "adaptive". Callers check every length.

A three-dimensional array is (row, line, column). `scales` has one element for each row, then for
each line, then for each column, and a value's scale is the smallest of its three.
"""

import numpy as np

from cutlayer.protocol.jit import compile_kernel
from cutlayer.protocol.tensor_body import Array

MAX_LEVEL = 127
ESCAPE_LEVEL = -128


@compile_kernel("void(f4[:, :, ::1], f4[:, :, ::1], i8, f8[::1])")
def sum_distances(values: Array, others: Array, row_shift: int, sums: Array) -> None:
    """Add up `abs(values - others)` for each slice, in the order of `scales`.

    Row `i` is compared with row `i + row_shift` of `others`, modulo its length.
    """
    row_count, line_count, column_count = values.shape
    # Both accumulators have the column axis, so that the inner loop is vectorized.
    by_row = np.zeros((row_count, column_count), np.float32)
    by_line = np.zeros((line_count, column_count), np.float32)
    for row in range(row_count):
        other = others[(row + row_shift) % len(others)]
        for line in range(line_count):
            for column in range(column_count):
                distance = abs(values[row, line, column] - other[line, column])
                by_row[row, column] += distance
                by_line[line, column] += distance
    for column in range(column_count):
        for row in range(row_count):
            sums[row] += by_row[row, column]
            sums[row_count + line_count + column] += by_row[row, column]
    for line in range(line_count):
        sums[row_count + line] += by_line[line].sum()


@compile_kernel("void(f4[:, :, ::1], f4[::1], f4[:, ::1], f4[::1], i1[:, :, ::1])")
def quantize_values(
    values: Array, scales: Array, line_dither: Array, column_dither: Array, levels: Array
) -> None:
    """Write `floor(value / scale + dither)`. The dither is the sum of its two parts, modulo 1."""
    row_count, line_count, column_count = values.shape
    column_scales = scales[row_count + line_count :]
    for row, line in np.ndindex(row_count, line_count):
        line_scale, offset = min(scales[row], scales[row_count + line]), line_dither[row, line]
        for column in range(column_count):
            value, dither = values[row, line, column], offset + column_dither[column]
            ratio = value / min(line_scale, column_scales[column]) if value else np.float32(0)
            level = np.floor(ratio + (dither - np.floor(dither)))
            level = level if abs(level) <= np.float32(MAX_LEVEL) else np.float32(ESCAPE_LEVEL)
            levels[row, line, column] = np.int32(level)


@compile_kernel("void(Array(i1, 3, 'C', readonly=True), f4[::1], f4[:, :, ::1])")
def dequantize_values(levels: Array, scales: Array, values: Array) -> None:
    row_count, line_count, column_count = values.shape
    column_scales = scales[row_count + line_count :]
    for row, line in np.ndindex(row_count, line_count):
        line_scale = min(scales[row], scales[row_count + line])
        for column in range(column_count):
            scale = min(line_scale, column_scales[column])
            values[row, line, column] = np.float32(levels[row, line, column]) * scale
