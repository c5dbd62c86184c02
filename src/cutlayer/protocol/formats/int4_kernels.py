"""The compiled loops of the format "int4". Callers check every length.

A three-dimensional array is (row, position, channel), so that each inner loop is vectorized across
the channels. A uint16 array holds the bits of bfloat16 values.
"""

from typing import Any

import numpy as np

from cutlayer.protocol.bfloat16 import Array, convert_to_float
from cutlayer.protocol.jit import compile_kernel

MAX_CODE = 15
MAX_INLINE_LEVEL = 7
ESCAPE_CODE = 8
MIN_SCALE = float(np.finfo(np.float32).tiny)


_MAX_LEVEL = 32000
_MAX_MEAN_SQUARE_RATIO = 4
_MAX_SCALE = float(np.finfo(np.float32).max) / _MAX_LEVEL
_FLOAT_TYPES = ("f4", "u2")
_READ_ONLY_BYTES = "Array(u1, 1, 'C', readonly=True)"


@compile_kernel("void(f4[:, :, ::1], f4[::1], f4[::1], f8[::1], f8[::1])")
def measure_activations(
    values: Array, minima: Array, maxima: Array, sums: Array, square_sums: Array
) -> None:
    """Accumulate each channel's statistics. `minima` and `maxima` ignore zeros."""
    for row in range(values.shape[0]):
        for position in range(values.shape[1]):
            for channel in range(values.shape[2]):
                value = values[row, position, channel]
                minima[channel] = min(minima[channel], value if value else np.float32(np.inf))
                maxima[channel] = max(maxima[channel], value if value else np.float32(-np.inf))
                sums[channel] += value
                square_sums[channel] += np.float64(value) * value


@compile_kernel("void(f4[:, :, ::1], f4[::1], f4[::1], u1[:, :, ::1], i8[::1], i8[::1])")
def quantize_activations(
    values: Array, minima: Array, factors: Array, codes: Array, code_sums: Array, counts: Array
) -> None:
    """Write `codes`, and accumulate each channel's sum and count of non-zero codes."""
    for row in range(values.shape[0]):
        for position in range(values.shape[1]):
            for channel in range(values.shape[2]):
                value = values[row, position, channel]
                level = min((value - minima[channel]) * factors[channel], np.float32(MAX_CODE - 1))
                code = np.int32(level + np.float32(1) if value else np.float32(0))
                codes[row, position, channel] = code
                code_sums[channel] += code
                counts[channel] += code != 0


@compile_kernel(*(f"void(u1[:, :, ::1], f4[::1], f4[::1], {t}[:, :, ::1])" for t in _FLOAT_TYPES))
def dequantize_activations(codes: Array, scales: Array, offsets: Array, values: Array) -> None:
    for row in range(codes.shape[0]):
        for position in range(codes.shape[1]):
            for channel in range(codes.shape[2]):
                code = np.float32(codes[row, position, channel])
                value = (code - np.float32(1)) * scales[channel] + offsets[channel]
                value = value if code else np.float32(0)
                if isinstance(values[0, 0, 0], np.uint16):
                    bits = np.float32(value).view(np.uint32)  # Round to nearest, ties to even.
                    values[row, position, channel] = (bits + 0x7FFF + (bits >> 16 & 1)) >> 16
                else:
                    values[row, position, channel] = value


@compile_kernel("f8(f4[::1])")
def find_max_magnitude(values: Array) -> float:
    """Return infinity if any value is NaN."""
    maximum = 0.0
    for value in values:
        maximum = max(maximum, np.inf if np.isnan(value) else abs(value))
    return maximum


@compile_kernel(*(f"f8({t}[:, :, ::1], u1[:, :, ::1], f8)" for t in _FLOAT_TYPES))
def choose_gradient_scale(values: Array, mask: Array, ratio: float) -> float:
    """Return `ratio` times the root mean square where `mask` is not 0. Every level fits int16."""
    sums, counts = np.zeros(values.shape[2]), np.zeros(values.shape[2], np.int32)
    for row in range(values.shape[0]):
        for position in range(values.shape[1]):
            for channel in range(values.shape[2]):
                is_present = mask[row, position, channel] != 0
                value = convert_to_float(values[row, position, channel]) * np.float32(is_present)
                sums[channel] += np.float64(value) * value
                counts[channel] += is_present
    mean_square = sums.sum() / max(counts.sum(), 1)
    if mean_square > 0:  # A few large channels must not set the scale of all the others.
        median = np.median((sums / counts)[sums > 0])
        mean_square = min(mean_square, _MAX_MEAN_SQUARE_RATIO * median)
    scale = ratio * np.sqrt(mean_square)
    if scale * _MAX_LEVEL < np.sqrt(sums.max()):  # Only then can a level overflow.
        for index in np.ndindex(values.shape):
            if mask[index]:
                scale = max(scale, abs(convert_to_float(values[index])) / _MAX_LEVEL)
    return float(min(max(scale, MIN_SCALE), _MAX_SCALE))


@compile_kernel("f4(u8)")
def _hash_to_uniform(key: Any) -> Any:
    """Return a value in [0, 1) from the SplitMix64 hash of `key`."""
    key *= np.uint64(0x9E3779B97F4A7C15)
    key = (key ^ key >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    key = (key ^ key >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return (key >> np.uint64(40)) / (1 << 24)


@compile_kernel("UniTuple(i8, 2)(i2[::1], u1[::1], u1[::1], i2[::1])")
def _encode_levels(levels: Array, mask: Array, codes: Array, outliers: Array) -> tuple[int, int]:
    """Encode `levels` where `mask` is not 0. Return the numbers of codes and outliers written."""
    selected_levels, count = np.empty_like(levels), np.uint64(0)
    for index in range(len(mask)):
        selected_levels[count] = levels[index]  # A branch would be unpredictable.
        count += np.uint64(mask[index] != 0)
    has_outliers, outlier_count = False, 0
    for index in range(np.int64(count)):
        is_outlier = abs(selected_levels[index]) > MAX_INLINE_LEVEL
        codes[index] = ESCAPE_CODE if is_outlier else selected_levels[index] & MAX_CODE
        has_outliers |= is_outlier
    for index in range(np.int64(count) if has_outliers else 0):
        if codes[index] == ESCAPE_CODE:
            outliers[outlier_count] = selected_levels[index]
            outlier_count += 1
    return int(count), outlier_count


@compile_kernel(
    *(f"Tuple((u1[::1], i2[::1]))({t}[:, :, ::1], u1[:, :, ::1], f8, i8)" for t in _FLOAT_TYPES)
)
def quantize_gradient(values: Array, mask: Array, scale: float, seed: int) -> tuple[Array, Array]:
    """Round `values / scale` where `mask` is not 0, and return the codes and the outliers.

    Each position passes its remainder to the next. The first remainder is uniform in [0, 1), so
    every level is unbiased, and the errors of neighbours cancel.
    """
    codes, outliers = np.empty(values.size, np.uint8), np.empty(values.size, np.int16)
    levels, remainders = np.empty(values.shape[1:], np.int16), np.empty(values.shape[2], np.float32)
    factor, code_count, outlier_count = np.float32(1 / scale), 0, 0
    for row in range(values.shape[0]):
        for channel in range(values.shape[2]):
            remainders[channel] = _hash_to_uniform(
                np.uint64(seed + row * values.shape[2] + channel)
            )
        for position in range(values.shape[1]):
            for channel in range(values.shape[2]):
                weight = factor * np.float32(mask[row, position, channel] != 0)
                value = convert_to_float(values[row, position, channel]) * weight
                total = remainders[channel] + value
                level = np.floor(total)
                remainders[channel] = total - level
                levels[position, channel] = np.int32(level)
        counts = _encode_levels(
            levels.ravel(), mask[row].ravel(), codes[code_count:], outliers[outlier_count:]
        )
        code_count, outlier_count = code_count + counts[0], outlier_count + counts[1]
    return codes[:code_count], outliers[:outlier_count].copy()


@compile_kernel("void(i2[::1], u1[::1], f4, f4[::1])")
def dequantize_gradient(levels: Array, mask: Array, scale: float, values: Array) -> None:
    """Write `levels * scale` where `mask` is not 0, else 0. `levels` needs one spare element."""
    count = np.uint64(0)
    for index in range(len(mask)):
        is_present = mask[index] != 0
        values[index] = np.float32(levels[count] & -np.int32(is_present)) * scale
        count += np.uint64(is_present)


@compile_kernel("void(u1[::1], i2[::1])")
def decode_levels(codes: Array, levels: Array) -> None:
    for index in range(len(codes)):
        levels[index] = (np.int32(codes[index]) ^ 8) - 8


@compile_kernel("void(u1[::1], u1[::1])")
def pack_codes(codes: Array, data: Array) -> None:
    """Write two codes to each byte, the first in its low bits."""
    for index in range(len(codes) // 2):
        data[index] = codes[2 * index] | codes[2 * index + 1] << 4
    if len(codes) % 2:
        data[-1] = codes[-1]


@compile_kernel(f"void({_READ_ONLY_BYTES}, u1[::1])")
def unpack_codes(data: Array, codes: Array) -> None:
    for index in range(len(codes) // 2):
        codes[2 * index], codes[2 * index + 1] = data[index] & MAX_CODE, data[index] >> 4
    if len(codes) % 2:
        codes[-1] = data[-1] & MAX_CODE
