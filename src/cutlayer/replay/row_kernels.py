"""The compiled loops between activations and cached rows. Callers check every length.

Activations are float32 or bfloat16, and have any strides.
"""

import numpy as np

from cutlayer.protocol.bfloat16 import Array, convert_to_bfloat16, convert_to_float
from cutlayer.protocol.jit import compile_kernel

_FLOAT_TYPES = ("f4", "u2")
_FIELDS = "u1[:, :, ::1], f4[:, ::1], f4[:, ::1]"


@compile_kernel(*(f"void({name}[:, :, :], {_FIELDS})" for name in _FLOAT_TYPES))
def quantize_groups(activations: Array, values: Array, scales: Array, minimums: Array) -> None:
    """Map each group of (row, group, index) `activations` to the levels 0 to 255."""
    for row, group in np.ndindex(scales.shape):
        minimum, maximum = np.float32(np.inf), np.float32(-np.inf)
        for index in range(values.shape[2]):
            value = convert_to_float(activations[row, group, index])
            minimum, maximum = min(minimum, value), max(maximum, value)
        scale = np.float32(np.maximum(maximum / 255 - minimum / 255, 1e-30))
        minimums[row, group], scales[row, group], factor = minimum, scale, np.float32(1 / scale)
        for index in range(values.shape[2]):
            level = (convert_to_float(activations[row, group, index]) - minimum) * factor
            values[row, group, index] = min(level + np.float32(0.5), np.float32(255))


@compile_kernel("f4[:, ::1](Array(u1, 1, 'C', readonly=True), i8, i8)")
def dequantize_groups(content: Array, group_count: int, group_size: int) -> Array:
    """Decode the float32 minimums, the float32 scales and the levels that `content` starts with."""
    parameters = content[: 8 * group_count].copy().view(np.float32)
    values = np.empty((group_count, group_size), np.float32)
    for group in range(group_count):
        minimum, scale = parameters[group], parameters[group_count + group]
        levels = content[8 * group_count + group * group_size :]
        for index in range(group_size):
            values[group, index] = np.float32(levels[index]) * scale + minimum
    return values


@compile_kernel(*(f"void(f4[:, ::1], f4[:, ::1], b1[::1], {name}[:, :])" for name in _FLOAT_TYPES))
def mix_channels(own: Array, partner: Array, mask: Array, mixed: Array) -> None:
    """Write (channel, position) values: those of `partner` at the positions of `mask`.

    `mixed` is float32 or bfloat16, and has any strides.
    """
    channel_count, position_count = mixed.shape
    line = np.empty(position_count, mixed.dtype)
    for channel in range(channel_count):
        for position in range(position_count):
            own_value, partner_value = own[channel, position], partner[channel, position]
            value = partner_value if mask[position] else own_value
            if isinstance(line[0], np.uint16):
                line[position] = convert_to_bfloat16(value)
            else:
                line[position] = value
        for position in range(position_count):
            mixed[channel, position] = line[position]
