"""The compiled loops around a tail's matrix products. Callers check every length.

A uint16 array holds the bits of bfloat16 values. Activations are (row, position, channel), so that
each inner loop is vectorized across the channels. Float32 weights are (output, input, tap), as
PyTorch stores them, and packed weights are bfloat16 (output, tap, input).
"""

import math

import numpy as np

from cutlayer.protocol.bfloat16 import Array, convert_like, convert_to_bfloat16, convert_to_float
from cutlayer.protocol.jit import compile_kernel

_BITS = "u2[:, :, ::1]"
_FLOATS = "f4[:, :, ::1]"
_IMAGES = "T[:, :, ::1]"
_VECTOR = "f4[::1]"
_BLOCK_LENGTH = 2048


def _list_signatures(template: str) -> list[str]:
    """Return `template` with float32 and with bfloat16 in place of T."""
    return [template.replace("T", name) for name in ("f4", "u2")]


@compile_kernel(*_list_signatures(f"void({_IMAGES}, i8[:, ::1], T[:, ::1])"))
def gather_patches(inputs: Array, runs: Array, patches: Array) -> None:
    """Copy each row's `runs` of (source, target, length) elements. A negative source is padding."""
    sources, targets = inputs.reshape(len(inputs), -1), patches.reshape(len(inputs), -1)
    for row in range(len(inputs)):
        for run in range(len(runs)):
            source, target, length = runs[run, 0], runs[run, 1], runs[run, 2]
            if source < 0:
                for index in range(length):
                    targets[row, np.uint64(target + index)] = 0
            else:
                for index in range(length):  # Unsigned indexes need no check for wrap-around.
                    value = sources[row, np.uint64(source + index)]
                    targets[row, np.uint64(target + index)] = value


@compile_kernel(*_list_signatures(f"void(T[:, ::1], u8[::1], u8[::1], {_IMAGES})"))
def sum_patches(patches: Array, offsets: Array, entries: Array, outputs: Array) -> None:
    """Compute the adjoint of `gather_patches`, with sums in float32.

    Position `i` is the sum of the patch entries `entries[offsets[i] : offsets[i + 1]]`.
    """
    (row_count, position_count, channel_count), element = outputs.shape, patches[0, 0]
    patches, sums = (
        patches.reshape(row_count, -1, channel_count),
        np.zeros(channel_count, np.float32),
    )
    for row in range(row_count):
        for position in range(position_count):
            start, stop = offsets[position], offsets[position + 1]
            if stop - start == 1:
                first = entries[start]
                for channel in range(channel_count):
                    outputs[row, position, channel] = patches[row, first, channel]
            elif stop - start == 2:
                first, second = entries[start], entries[start + np.uint64(1)]
                for channel in range(channel_count):
                    value = convert_to_float(patches[row, first, channel])
                    value += convert_to_float(patches[row, second, channel])
                    outputs[row, position, channel] = convert_like(value, element)
            else:
                for index in range(start, stop):
                    entry = entries[index]
                    for channel in range(channel_count):
                        sums[channel] += convert_to_float(patches[row, entry, channel])
                for channel in range(channel_count):
                    outputs[row, position, channel] = convert_like(sums[channel], element)
                    sums[channel] = 0


@compile_kernel(*_list_signatures("b1(T[::1])"))
def is_finite(values: Array) -> bool:
    has_other_value = False
    for index in range(len(values)):
        has_other_value |= not abs(convert_to_float(values[index])) < np.float32(np.inf)
    return not has_other_value


@compile_kernel(*_list_signatures(f"void({_VECTOR}, T[::1])"))
def convert_values(values: Array, converted: Array) -> None:
    for index in range(len(values)):
        converted[index] = convert_like(values[index], converted[index])


@compile_kernel(*_list_signatures(f"void(T[:, ::1], {_VECTOR})"))
def add_rows(matrix: Array, sums: Array) -> None:
    for row in range(len(matrix)):
        for column in range(len(sums)):
            sums[column] += convert_to_float(matrix[row, column])


@compile_kernel(*_list_signatures(f"void(T[:, ::1], {_VECTOR}, T[:, ::1])"))
def add_bias(matrix: Array, bias: Array, outputs: Array) -> None:
    """Write `matrix + bias` to the first rows of `outputs`."""
    for row in range(len(matrix)):
        for column in range(len(bias)):
            value = convert_to_float(matrix[row, column]) + bias[column]
            outputs[row, column] = convert_like(value, outputs[row, column])


@compile_kernel(*_list_signatures("void(T[::1], T[::1], T[::1])"))
def mask_values(values: Array, inputs: Array, masked: Array) -> None:
    """Copy `values`, with zeros where a ReLU clamps `inputs`. It does not clamp NaN."""
    for index in range(len(masked)):
        value = convert_to_float(values[index])
        is_clamped = convert_to_float(inputs[index]) <= 0
        masked[index] = convert_like(np.float32(0) if is_clamped else value, masked[index])


@compile_kernel(f"void({_VECTOR}, i8, i8)")
def _average_groups(sums: Array, group_size: int, position_count: int) -> None:
    """Replace each channel's sum over its positions with the mean of its group."""
    for start in range(0, len(sums), group_size):
        total = 0.0
        for channel in range(start, start + group_size):
            total += sums[channel]
        for channel in range(start, start + group_size):
            sums[channel] = total / (group_size * position_count)


@compile_kernel(
    *_list_signatures(f"void({_IMAGES}, {_VECTOR}, {_VECTOR}, i8, f4, f4, {_FLOATS}, {_IMAGES})")
)
def normalize_groups(
    inputs: Array,
    weight: Array,
    bias: Array,
    group_size: int,
    epsilon: float,
    lower_bound: float,
    statistics: Array,
    outputs: Array,
) -> None:
    """Compute GroupNorm, clamped to `lower_bound`.

    `statistics` is zero-filled (row, 2, channel), and receives means and reciprocal deviations.
    """
    row_count, position_count, channel_count = inputs.shape
    for row in range(row_count):
        means, scales = statistics[row, 0], statistics[row, 1]
        for position in range(position_count):
            for channel in range(channel_count):
                means[channel] += convert_to_float(inputs[row, position, channel])
        _average_groups(means, group_size, position_count)
        for position in range(position_count):
            for channel in range(channel_count):
                centered = convert_to_float(inputs[row, position, channel]) - means[channel]
                scales[channel] += centered * centered
        _average_groups(scales, group_size, position_count)
        for channel in range(channel_count):
            scales[channel] = 1 / math.sqrt(scales[channel] + epsilon)
        for position in range(position_count):
            for channel in range(channel_count):
                centered = convert_to_float(inputs[row, position, channel]) - means[channel]
                value = centered * scales[channel] * weight[channel] + bias[channel]
                # Unlike `max`, this comparison preserves NaN.
                is_clamped = value <= lower_bound
                outputs[row, position, channel] = convert_like(
                    lower_bound if is_clamped else value, outputs[row, position, channel]
                )


@compile_kernel(
    *_list_signatures(
        f"void({_IMAGES}, {_IMAGES}, {_IMAGES}, {_VECTOR}, i8, f4, {_FLOATS}, "
        f"{_IMAGES}, f4[:, ::1])"
    )
)
def differentiate_groups(
    inputs: Array,
    outputs: Array,
    output_gradient: Array,
    weight: Array,
    group_size: int,
    lower_bound: float,
    statistics: Array,
    input_gradient: Array,
    affine_gradients: Array,
) -> None:
    """Differentiate `normalize_groups`. Add the gradients of weight and bias to the last array."""
    row_count, position_count, channel_count = inputs.shape
    for row in range(row_count):
        means, scales = statistics[row, 0], statistics[row, 1]
        slopes, offsets = np.zeros(channel_count, np.float32), np.zeros(channel_count, np.float32)
        values, unmasked = outputs[row].reshape(-1), output_gradient[row].reshape(-1)
        masked = input_gradient[row].reshape(-1)
        for index in range(len(masked)):
            is_clamped = convert_to_float(values[index]) == lower_bound
            value = convert_to_float(unmasked[index])
            masked[index] = convert_like(np.float32(0) if is_clamped else value, masked[index])
        for position in range(position_count):
            for channel in range(channel_count):
                centered = convert_to_float(inputs[row, position, channel]) - means[channel]
                gradient = convert_to_float(input_gradient[row, position, channel])
                slopes[channel] += gradient * centered * scales[channel]
                offsets[channel] += gradient
        for channel in range(channel_count):
            affine_gradients[0, channel] += slopes[channel]
            affine_gradients[1, channel] += offsets[channel]
            slopes[channel] *= weight[channel] * scales[channel]
            offsets[channel] *= weight[channel]
        _average_groups(slopes, group_size, position_count)
        _average_groups(offsets, group_size, position_count)
        for position in range(position_count):
            for channel in range(channel_count):
                centered = convert_to_float(inputs[row, position, channel]) - means[channel]
                gradient = convert_to_float(input_gradient[row, position, channel])
                value = gradient * weight[channel] - offsets[channel] - centered * slopes[channel]
                input_gradient[row, position, channel] = convert_like(
                    value * scales[channel], input_gradient[row, position, channel]
                )


@compile_kernel(f"void({_FLOATS}, {_BITS})")
def pack_weights(weights: Array, packed: Array) -> None:
    output_count, input_count, tap_count = weights.shape
    flat_weights = weights.reshape(output_count, -1)
    for output in range(output_count):
        if tap_count == 1:
            for index in range(input_count):
                packed[output, 0, index] = convert_to_bfloat16(flat_weights[output, index])
            continue
        bits = np.empty(input_count * tap_count, np.uint16)
        for index in range(len(bits)):
            bits[index] = convert_to_bfloat16(flat_weights[output, index])
        matrix = bits.reshape(input_count, tap_count)
        for tap in range(tap_count):
            for index in range(input_count):
                packed[output, tap, index] = matrix[index, tap]


@compile_kernel("f8(u2[:, ::1])")
def sum_squares(matrix: Array) -> float:
    sums = np.zeros(matrix.shape[1], np.float32)
    for row in range(len(matrix)):
        for column in range(len(sums)):
            value = convert_to_float(matrix[row, column])
            sums[column] += value * value
    return float(sums.sum())


@compile_kernel(f"void(Array(f4, 1, 'C', readonly=True), f4, {_VECTOR})")
def subtract_step(step: Array, rate: float, weights: Array) -> None:
    """Repeat a step of `apply_gradients`, with the same rounding."""
    for index in range(len(weights)):
        weights[index] -= rate * step[index]


@compile_kernel(*_list_signatures(f"void(T[:, ::1], {_VECTOR}, i8, {_VECTOR})"))
def _sum_segments(gradients: Array, factors: Array, start: int, step: Array) -> None:
    """Write `factors @ gradients[:, start:]` to `step`, up to its length."""
    for segment, factor in enumerate(factors):
        values = gradients[segment, start:]
        for index in range(len(step)):
            term = factor * convert_to_float(values[index])
            step[index] = step[index] + term if segment else term


@compile_kernel(f"void({_VECTOR}, f4, b1, {_VECTOR}, {_VECTOR})")
def _apply_step(step: Array, rate: float, accumulate: bool, sums: Array, weights: Array) -> None:
    for index in range(len(step)):
        sums[index] = sums[index] + step[index] if accumulate else step[index]
        weights[index] -= rate * step[index]


@compile_kernel(f"void(f4[:, ::1], {_VECTOR}, f4, b1, {_VECTOR}, {_VECTOR})")
def apply_gradients(
    gradients: Array, factors: Array, rate: float, accumulate: bool, sums: Array, weights: Array
) -> None:
    """Write or add `factors @ gradients` to `sums`, and subtract `rate` times it from `weights`."""
    block = np.empty(_BLOCK_LENGTH, np.float32)
    for start in range(0, len(weights), _BLOCK_LENGTH):
        step = block[: len(weights) - start]
        _sum_segments(gradients, factors, start, step)
        _apply_step(step, rate, accumulate, sums[start:], weights[start:])


@compile_kernel(f"void(u2[:, ::1], {_VECTOR}, f4, b1, {_VECTOR}, {_VECTOR}, {_BITS})")
def apply_packed_gradients(
    gradients: Array,
    factors: Array,
    rate: float,
    accumulate: bool,
    sums: Array,
    weights: Array,
    packed: Array,
) -> None:
    """Run `apply_gradients` and `pack_weights` on one output at a time, within the CPU's cache."""
    output_count, tap_count, input_count = packed.shape
    packed_step = np.empty(input_count * tap_count, np.float32)
    step = packed_step if tap_count == 1 else np.empty_like(packed_step)
    packed_matrix = packed_step.reshape(tap_count, input_count)
    matrix = step.reshape(input_count, tap_count)
    for output in range(output_count):
        start, stop = output * len(step), (output + 1) * len(step)
        _sum_segments(gradients, factors, start, packed_step)
        if tap_count > 1:
            for tap in range(tap_count):
                for index in range(input_count):
                    matrix[index, tap] = packed_matrix[tap, index]
        _apply_step(step, rate, accumulate, sums[start:], weights[start:])
        updated = weights[start:stop].reshape(1, input_count, tap_count)
        pack_weights(updated, packed[output : output + 1])
