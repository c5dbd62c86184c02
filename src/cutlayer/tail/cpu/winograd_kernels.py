"""The compiled transforms of `winograd`. Callers check every length.

A transform multiplies both axes of a square window by one matrix of 4 rows, and its adjoint by that
matrix's transpose. Images are (row, position, channel), and tiles are (16, row and tile, channel).
`windows` is (tile, 4, 4) and holds positions; the number of positions stands for padding.

Each matrix gets its own machine code, without the terms whose coefficient is zero. The outputs of
one loop are far apart, since LLVM does not vectorize it if their enclosing ranges overlap.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from cutlayer.protocol.bfloat16 import Array, convert_like, convert_to_float
from cutlayer.protocol.jit import compile_kernel

# The adjoint reads this many consecutive values of each of the 16 matrices, for the prefetcher.
_RUN_LENGTH = 4096

Kernel = Callable[[Array, Array, Array], None]


class Transform(NamedTuple):
    """`write_tiles(images, windows, tiles)` and its adjoint `write_images`, in the same order."""

    write_tiles: Kernel
    write_images: Kernel


@compile_kernel("f4(UniTuple(f4, 4), UniTuple(f4, 4))")
def _combine_values(coefficients: Any, values: Any) -> Any:
    total = np.float32(-0.0)  # The compiler removes additions of this value, but not of 0.0.
    for index in range(4):
        if coefficients[index]:
            total += coefficients[index] * values[index]
    return total


@compile_kernel("UniTuple(f4, 4)(UniTuple(UniTuple(f4, 4), 4), f4, f4, f4, f4)")
def _multiply_vector(matrix: Any, first: Any, second: Any, third: Any, fourth: Any) -> Any:
    values = first, second, third, fourth
    return (
        _combine_values(matrix[0], values),
        _combine_values(matrix[1], values),
        _combine_values(matrix[2], values),
        _combine_values(matrix[3], values),
    )


def compile_transform(name: str, rows: Sequence[Sequence[float]], element_type: str) -> Transform:
    """`element_type` is "f4", or "u2" for bfloat16. Only windows of 4x4 positions may overlap."""
    size = len(rows[0])
    padded = np.pad(np.array(rows, np.float32), [(0, 0), (0, 4 - size)])
    matrix, adjoint = tuple(map(tuple, padded)), tuple(map(tuple, padded.T))

    def write_tiles(images: Array, windows: Array, tiles: Array) -> None:
        (row_count, position_count, channel_count), element = images.shape, images[0, 0, 0]
        image = np.zeros((position_count + 1, channel_count), images.dtype)
        flat_image, flat_images = image.reshape(-1), images.reshape(row_count, -1)
        half = np.empty((4, 4, channel_count), np.float32)
        for row in range(row_count):
            for index in range(flat_images.shape[1]):
                flat_image[index] = flat_images[row, index]
            for tile in range(len(windows)):
                for y in range(size):
                    first, second, third, fourth = windows[tile, y]
                    for c in range(channel_count):
                        values = _multiply_vector(
                            matrix,
                            convert_to_float(image[first, c]),
                            convert_to_float(image[second, c]),
                            convert_to_float(image[third, c]),
                            convert_to_float(image[fourth, c]),
                        )
                        half[0, y, c], half[1, y, c], half[2, y, c], half[3, y, c] = values
                target = row * len(windows) + tile
                for x in range(4):
                    for c in range(channel_count):
                        values = _multiply_vector(
                            matrix, half[x, 0, c], half[x, 1, c], half[x, 2, c], half[x, 3, c]
                        )
                        for y in range(4):
                            tiles[4 * y + x, target, c] = convert_like(values[y], element)

    def write_images(images: Array, windows: Array, tiles: Array) -> None:
        (row_count, position_count, channel_count), element = images.shape, images[0, 0, 0]
        run_tile_count = max(1, _RUN_LENGTH // channel_count)
        half = np.empty((4, 4, run_tile_count, channel_count), np.float32)
        flat_half, flat_tiles = half.reshape(4, 4, -1), tiles.reshape(4, 4, -1)
        sums = np.zeros((position_count, channel_count), np.float32)
        flat_sums, flat_images = sums.reshape(-1), images.reshape(row_count, -1)
        for source in range(tiles.shape[1]):
            run_index = source % run_tile_count
            if run_index == 0:
                start = np.uint64(source * channel_count)
                length = min(run_tile_count, tiles.shape[1] - source) * channel_count
                for x in range(4):
                    for index in range(np.uint64(length)):
                        values = _multiply_vector(
                            adjoint,
                            convert_to_float(flat_tiles[0, x, start + index]),
                            convert_to_float(flat_tiles[1, x, start + index]),
                            convert_to_float(flat_tiles[2, x, start + index]),
                            convert_to_float(flat_tiles[3, x, start + index]),
                        )
                        for y in range(size):
                            flat_half[y, x, index] = values[y]
            row, tile = divmod(source, len(windows))
            for y in range(size):
                for x in range(size):
                    position = windows[tile, y, x]
                    if position == position_count:
                        continue
                    first, second, third, fourth = adjoint[x]
                    for c in range(channel_count):
                        value = first * half[y, 0, run_index, c] + second * half[y, 1, run_index, c]
                        value += (
                            third * half[y, 2, run_index, c] + fourth * half[y, 3, run_index, c]
                        )
                        if size == 4:
                            sums[position, c] += value
                        else:
                            images[row, position, c] = convert_like(value, element)
            if size == 4 and tile == len(windows) - 1:
                for index in range(len(flat_sums)):
                    flat_images[row, index] = convert_like(flat_sums[index], element)
                    flat_sums[index] = 0

    for function in (write_tiles, write_images):
        # Cached kernels of one name can have the same symbol, and then replace each other.
        function.__name__ = function.__qualname__ = f"{function.__name__}_of_{name}"
    signature = f"void({element_type}[:, :, ::1], u4[:, :, ::1], {element_type}[:, :, ::1])"
    return Transform(*map(compile_kernel(signature), (write_tiles, write_images)))
