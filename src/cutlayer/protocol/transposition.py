"""Converts between the channels-first and channels-last layouts.

NumPy and torch copy one element at a time. Interleaving the quarters of an array moves the first
base-4 digit of each index to the end, and is vectorized. A few such passes transpose a matrix.
"""

import numpy as np

from cutlayer.protocol.jit import compile_kernel
from cutlayer.protocol.tensor_body import Array

_TYPES = ("u1", "u2", "f4")


def make_contiguous(values: Array) -> Array:
    """As `np.ascontiguousarray` of three axes, and faster if the last two are swapped in memory."""
    if values.flags.c_contiguous or not values.mT.flags.c_contiguous:
        return np.ascontiguousarray(values)
    result = np.empty(values.shape, values.dtype)
    _transpose_matrices(values.mT, result)
    return result


@compile_kernel(*(f"void({name}[::1], {name}[::1], i8)" for name in _TYPES))
def _interleave_parts(source: Array, target: Array, part_count: int) -> None:
    parts = source.reshape(part_count, -1)
    if part_count == 4:  # The compiler vectorizes only a constant count.
        for index in range(parts.shape[1]):
            for part in range(4):
                target[4 * index + part] = parts[part, index]
    elif part_count == 2:
        for index in range(parts.shape[1]):
            target[2 * index], target[2 * index + 1] = parts[0, index], parts[1, index]
    else:
        for index in range(parts.shape[1]):
            for part in range(part_count):
                target[np.uint64(part_count * index + part)] = parts[part, index]


@compile_kernel(*(f"void({name}[:, :, ::1], {name}[:, :, ::1])" for name in _TYPES))
def _transpose_matrices(matrices: Array, result: Array) -> None:
    buffers = np.empty((2, matrices[0].size), matrices.dtype)
    for index in range(len(matrices)):
        source, line_count, buffer_index = matrices[index].ravel(), matrices.shape[1], 0
        while line_count > 4 and line_count % 4 == 0:
            _interleave_parts(source, buffers[buffer_index], 4)
            source, line_count = buffers[buffer_index], line_count // 4
            buffer_index = 1 - buffer_index
        _interleave_parts(source, result[index].ravel(), line_count)
