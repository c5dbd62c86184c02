"""The compiled loops of the format "int4". Callers check every length.

A three-dimensional array is (row, position, channel), so that each inner loop is vectorized across
the channels. A uint16 array holds the bits of bfloat16 values.
"""

import numpy as np

from cutlayer.protocol.bfloat16 import Array, convert_to_float
from cutlayer.protocol.jit import compile_kernel

MAX_CODE = 15
MAX_INLINE_LEVEL = 7
ESCAPE_CODE = 8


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


@compile_kernel(*(f"void({t}[:, :, ::1], u1[:, :, ::1], f8[::1])" for t in _FLOAT_TYPES))
def sum_squares(values: Array, mask: Array, sums: Array) -> None:
    """Accumulate each channel's squares where `mask` is not 0."""
    for row in range(values.shape[0]):
        for position in range(values.shape[1]):
            for channel in range(values.shape[2]):
                weight = np.float32(mask[row, position, channel] != 0)
                value = np.float64(convert_to_float(values[row, position, channel]) * weight)
                sums[channel] += value * value


@compile_kernel(
    *(f"i8({t}[:, :, ::1], u1[:, :, ::1], f4, f4[:, ::1], i2[::1])" for t in _FLOAT_TYPES)
)
def quantize_gradient(
    values: Array, mask: Array, factor: float, remainders: Array, levels: Array
) -> int:
    """Round `values * factor` where `mask` is not 0 into `levels`, and return their count.

    Each position passes its remainder to the next. If `remainders` start uniform in [0, 1), every
    level is unbiased, and the errors of neighbours cancel. `levels` needs one spare element.
    """
    count = np.uint64(0)
    row_levels = np.empty(values.shape[1:], np.int16)
    flat_levels = row_levels.reshape(-1)
    for row in range(values.shape[0]):
        for position in range(values.shape[1]):
            for channel in range(values.shape[2]):
                value = convert_to_float(values[row, position, channel]) * factor
                value *= np.float32(mask[row, position, channel] != 0)
                total = remainders[row, channel] + value
                level = np.floor(total)
                remainders[row, channel] = total - level
                row_levels[position, channel] = np.int32(level)
        flat_mask = mask[row].reshape(-1)
        for index in range(len(flat_mask)):
            levels[count] = flat_levels[index]  # A branch would be unpredictable.
            count += np.uint64(flat_mask[index] != 0)
    return int(count)


@compile_kernel("void(i2[::1], u1[::1], f4, f4[::1])")
def dequantize_gradient(levels: Array, mask: Array, scale: float, values: Array) -> None:
    """Write `levels * scale` where `mask` is not 0, else 0. `levels` needs one spare element."""
    count = np.uint64(0)
    for index in range(len(mask)):
        is_present = mask[index] != 0
        values[index] = np.float32(levels[count] & -np.int32(is_present)) * scale
        count += np.uint64(is_present)


@compile_kernel("void(i2[::1], u1[::1])")
def encode_levels(levels: Array, codes: Array) -> None:
    """Write each level in two's complement, or ESCAPE_CODE if it does not fit."""
    for index in range(len(codes)):
        level = levels[index]
        codes[index] = level & MAX_CODE if abs(level) <= MAX_INLINE_LEVEL else ESCAPE_CODE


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
