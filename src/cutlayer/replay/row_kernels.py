"""The compiled loops between activations and cached rows. Callers check every length.

Activations are float32 or bfloat16.
"""

import numpy as np

from cutlayer.protocol.bfloat16 import Array, convert_to_bfloat16, convert_to_float
from cutlayer.protocol.jit import compile_kernel

_FLOAT_TYPES = ("f4", "u2")
_FIELDS = "u1[:, :, ::1], f4[:, ::1], f4[:, ::1]"


@compile_kernel(*(f"void({name}[:, :, ::1], {_FIELDS})" for name in _FLOAT_TYPES))
def quantize_groups(activations: Array, values: Array, scales: Array, minimums: Array) -> None:
    """Map each group of (row, index, group) `activations` to the levels 0 to 255.

    The inner loops are vectorized across the groups.
    """
    row_count, group_size, group_count = activations.shape
    maximums, factors = np.empty(group_count, np.float32), np.empty(group_count, np.float32)
    for row in range(row_count):
        minimums[row], maximums[:] = np.inf, -np.inf
        for index in range(group_size):
            for group in range(group_count):
                value = convert_to_float(activations[row, index, group])
                minimums[row, group] = min(minimums[row, group], value)
                maximums[group] = max(maximums[group], value)
        for group in range(group_count):
            scale = np.maximum(maximums[group] / 255 - minimums[row, group] / 255, 1e-30)
            scales[row, group] = scale
            factors[group] = 1 / scales[row, group]
        for index in range(group_size):
            for group in range(group_count):
                value = convert_to_float(activations[row, index, group])
                level = (value - minimums[row, group]) * factors[group]
                values[row, index, group] = np.int32(min(level + np.float32(0.5), np.float32(255)))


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


@compile_kernel(*(f"void(f4[:, ::1], f4[:, ::1], b1[::1], {t}[:, ::1])" for t in _FLOAT_TYPES))
def mix_channels(own: Array, partner: Array, mask: Array, mixed: Array) -> None:
    """Write (channel, position) values: those of `partner` at the positions of `mask`."""
    channel_count, position_count = mixed.shape
    for channel in range(channel_count):
        for position in range(position_count):
            own_value, partner_value = own[channel, position], partner[channel, position]
            value = partner_value if mask[position] else own_value
            if isinstance(mixed[0, 0], np.uint16):
                mixed[channel, position] = convert_to_bfloat16(value)
            else:
                mixed[channel, position] = value
