"""The compiled loops of `quantization`. Each row of a matrix is one block. Callers check shapes.

A byte of int4 codes holds value `i` of the block in its low half, and value `i + 64` in its high.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cutlayer.protocol.jit import compile_kernel

BLOCK_LENGTH = 128
HALF_LENGTH = BLOCK_LENGTH // 2
# Smaller blocks become zero, so that no node computes with subnormal numbers.
MIN_SCALE = 1e-30

Array = NDArray[Any]


def _get_input_type(name: str, rank: int) -> str:
    return f"Array({name}, {rank}, 'C', readonly=True, aligned=False)"


_BLOCKS, _VECTOR = _get_input_type("f4", 2), _get_input_type("f4", 1)


@compile_kernel(f"void({_BLOCKS}, {_VECTOR}, f4[::1], i1[:, ::1])")
def quantize_blocks(values: Array, dither: Array, scales: Array, codes: Array) -> None:
    """Add a window of `dither` before rounding. A non-finite value makes its scale non-finite."""
    is_int4 = codes.shape[1] == HALF_LENGTH
    max_level = np.float32(7 if is_int4 else 127)
    bits, levels = values.view(np.int32), np.empty(BLOCK_LENGTH, np.int32)
    for block in range(len(values)):
        # Magnitudes order as their bits do, with NaN last.
        max_bits = np.int32(0)
        for index in range(values.shape[1]):
            max_bits = max(max_bits, np.int32(bits[block, index] & 0x7FFFFFFF))
        scale = np.int32(max_bits).view(np.float32) / max_level
        scales[block] = 0 if scale < MIN_SCALE else scale
        if not MIN_SCALE <= scale < np.inf:
            codes[block] = 0
            continue
        factor = np.float32(1) / scale
        window = dither[block * (BLOCK_LENGTH + 3) % (len(dither) - BLOCK_LENGTH + 1) :]
        for index in range(values.shape[1]):
            level = np.rint(values[block, index] * factor + window[index])
            levels[index] = np.int32(min(max(level, -max_level), max_level))
        if is_int4:
            for index in range(codes.shape[1]):
                codes[block, index] = (levels[index] & 15) | (levels[index + HALF_LENGTH] << 4)
        else:
            for index in range(codes.shape[1]):
                codes[block, index] = levels[index]


@compile_kernel(f"void({_VECTOR}, {_get_input_type('i1', 2)}, f4, f4[:, ::1])")
def add_blocks(scales: Array, codes: Array, factor: float, total: Array) -> None:
    """total += (factor * scale) * code, in three separately rounded float32 operations."""
    for block in range(len(total)):
        scale = factor * scales[block]
        if codes.shape[1] == HALF_LENGTH:
            for index in range(codes.shape[1]):
                total[block, index] += scale * np.float32(np.int8(codes[block, index] << 4) >> 4)
            for index in range(codes.shape[1]):
                total[block, index + HALF_LENGTH] += scale * np.float32(codes[block, index] >> 4)
        else:
            for index in range(codes.shape[1]):
                total[block, index] += scale * np.float32(codes[block, index])
