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


@compile_kernel(*(f"void({_FIELDS}, b1[:, ::1], {name}[:, :, :])" for name in _FLOAT_TYPES))
def mix_channels(values: Array, scales: Array, minimums: Array, masks: Array, mixed: Array) -> None:
    """Dequantize (row, channel, position) `values`, whose second half holds the partners.

    A row takes its partner's values at the positions of its mask.
    """
    row_count, channel_count, position_count = mixed.shape
    line = np.empty(position_count, mixed.dtype)
    for row, channel in np.ndindex(row_count, channel_count):
        partner, group = row + row_count, channel % scales.shape[1]
        own_scale, own_minimum = scales[row, group], minimums[row, group]
        other_scale, other_minimum = scales[partner, group], minimums[partner, group]
        for position in range(position_count):
            own = np.float32(values[row, channel, position]) * own_scale + own_minimum
            other = np.float32(values[partner, channel, position]) * other_scale + other_minimum
            value = other if masks[row, position] else own
            if isinstance(line[0], np.uint16):
                line[position] = convert_to_bfloat16(value)
            else:
                line[position] = value
        for position in range(position_count):
            mixed[row, channel, position] = line[position]
