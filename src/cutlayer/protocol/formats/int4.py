"""The lossy encoding "int4": 4-bit codes for rectified feature maps.

Importing this module loads its compiled kernels, or compiles them on a machine's first use.
"""

import math

import numpy as np
import torch
from torch import Tensor
from zstandard import ZstdCompressionParameters

from cutlayer.protocol.bfloat16 import Array, view_as_array
from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.formats import frames, spreads
from cutlayer.protocol.formats import int4_kernels as kernels
from cutlayer.protocol.formats.codec import DecodedActivations, Shape
from cutlayer.protocol.formats.fields import Fields, get_vector, is_masked
from cutlayer.protocol.formats.int4_kernels import ESCAPE_CODE, MAX_CODE, MIN_SCALE
from cutlayer.protocol.formats.layout import has_features_last
from cutlayer.protocol.transposition import make_contiguous

# The activations' scale, in standard deviations within a channel, pooled over all channels.
ACTIVATION_SCALE_RATIO = 0.35
# Its limit in the channel's own standard deviations, so that a large channel erases no small one.
MAX_CHANNEL_SCALE_RATIO = 2.0
# The gradient's scale, relative to its root mean square. The relative error is at most half of it.
GRADIENT_SCALE_RATIO = 0.45
# Limits of the mean absolute error, relative to the spread.
MAX_CHANNEL_ERROR_RATIO = 0.3
MAX_ROW_OR_POSITION_ERROR_RATIO = 0.45

_MAX_BFLOAT16_LEVEL = 64  # At larger offsets bfloat16 would merge adjacent codes.
_MIN_FEATURE_MAP_RANK = 4


def encode_activations(activations: Tensor) -> dict[str, Array] | None:
    """Return None unless `activations` is a non-negative feature map that 15 levels preserve."""
    if activations.dim() < _MIN_FEATURE_MAP_RANK:
        return None
    values = _get_channels_last_array(activations)
    row_count, position_count, channel_count = values.shape
    minima = np.full(channel_count, np.inf, np.float32)
    maxima = -minima
    sums, square_sums = np.zeros((2, channel_count))
    kernels.measure_activations(values, minima, maxima, sums, square_sums)
    if minima.min() < 0 or not np.isfinite(sums).all():
        return None
    means = sums / (row_count * position_count)
    variances = np.maximum(square_sums / (row_count * position_count) - means * means, 0)
    ranges = maxima.astype(np.float64) - minima
    codes, decoded_values = np.empty(values.shape, np.uint8), np.empty_like(values)
    for size_factor in (spreads.get_size_factor(values), 0):  # With 0, all 15 levels are used.
        scales = _choose_scales(variances, ranges, size_factor)
        code_sums, counts = np.zeros((2, channel_count), np.int64)
        kernels.quantize_activations(values, minima, 1 / scales, codes, code_sums, counts)
        # These offsets preserve each channel's mean.
        offsets = ((sums - (code_sums - counts) * scales) / counts.clip(1)).astype(np.float32)
        kernels.dequantize_activations(codes, scales, offsets, decoded_values)
        if _is_error_bounded(values, decoded_values):
            return {
                "activations_codes": _compress_codes(codes.reshape(-1), frames.MATCH_CODING),
                "activations_scale": scales,
                "activations_offset": offsets,
            }
    return None


def _is_error_bounded(values: Array, decoded_values: Array) -> bool:
    """Each slice counts equally whatever its magnitude, so that large ones cannot hide others."""
    errors = spreads.measure_distances(values, decoded_values)
    ratios = np.minimum(errors / np.maximum(spreads.measure_spreads(values), MIN_SCALE), 1)
    row_count, _, channel_count = values.shape
    return bool(
        ratios[:row_count].max() <= MAX_ROW_OR_POSITION_ERROR_RATIO
        and ratios[row_count:-channel_count].mean() <= MAX_ROW_OR_POSITION_ERROR_RATIO
        and ratios[-channel_count:].mean() <= MAX_CHANNEL_ERROR_RATIO
    )


def decode_activations(request: Fields, shape: Shape, dtype: torch.dtype) -> DecodedActivations:
    """Return channels-last activations of `dtype`, or of float32 if their offsets are large."""
    scales = get_vector(request, "activations_scale", "F32", shape[1])
    offsets = get_vector(request, "activations_offset", "F32", shape[1])
    max_scale = kernels.find_max_magnitude(scales)
    bound = kernels.find_max_magnitude(offsets) + (MAX_CODE - 1) * max_scale
    if not math.isfinite(bound):
        raise InvalidBatchError("activations contains NaN or infinity; send finite values only")
    if has_features_last(shape[1:]) and (offsets < -scales).any():
        raise InvalidBatchError(
            f"activations of shape {shape} has 4-bit codes with scales along axis 1, which corrupt "
            'token features; upgrade cutlayer to 0.5.0, or use wire_format "bfloat16", which '
            "`cutlayer train` selects when it is restarted without --wire-format"
        )
    codes = _decompress_codes(request, "activations_codes", math.prod(shape))
    if bound > _MAX_BFLOAT16_LEVEL * max_scale:
        dtype = torch.float32
    activations = _create_channels_last_tensor(shape, dtype)
    values = _get_channels_last_array(activations)
    kernels.dequantize_activations(codes.reshape(values.shape), scales, offsets, values)
    mask = codes if is_masked(request) else None
    return DecodedActivations(activations, mask, bound * (1 + torch.finfo(dtype).eps))


def encode_gradient(gradient: Tensor, mask: Array | None, seed: bytes) -> dict[str, Array]:
    values = _get_channels_last_array(gradient)
    mask = np.ones(values.shape, np.uint8) if mask is None else mask.reshape(values.shape)
    ratio = GRADIENT_SCALE_RATIO * spreads.get_size_factor(values)
    scale = kernels.choose_gradient_scale(values, mask, ratio)
    codes, outliers = kernels.quantize_gradient(values, mask, scale, int.from_bytes(seed[:7]))
    return {
        "gradient_codes": _compress_codes(codes, frames.ENTROPY_CODING),
        "gradient_outliers": outliers,
        "gradient_scale": np.array([scale], np.float32),
    }


def decode_gradient(reply: Fields, request: Fields, shape: Shape) -> Tensor:
    if is_masked(request):
        mask = _decompress_codes(request, "activations_codes", math.prod(shape))
    else:
        mask = np.ones(math.prod(shape), np.uint8)
    [scale] = get_vector(reply, "gradient_scale", "F32", 1)
    codes = _decompress_codes(reply, "gradient_codes", int(np.count_nonzero(mask)))
    levels = np.empty(len(codes) + 1, np.int16)
    kernels.decode_levels(codes, levels)
    indices = np.flatnonzero(codes == ESCAPE_CODE)
    levels[indices] = get_vector(reply, "gradient_outliers", "I16", len(indices))
    values = np.empty((shape[0], math.prod(shape[2:]), shape[1]), np.float32)
    kernels.dequantize_gradient(levels, mask, scale, values.reshape(-1))
    # A head's backward pass may call `view`.
    return torch.from_numpy(make_contiguous(values.mT).reshape(shape))


def _choose_scales(variances: Array, ranges: Array, size_factor: float) -> Array:
    """Equal scales give the least error for the compressed size, but each must span its range."""
    shared_scale = ACTIVATION_SCALE_RATIO * math.sqrt(math.fsum(variances) / len(variances))
    scales = size_factor * np.minimum(shared_scale, MAX_CHANNEL_SCALE_RATIO * np.sqrt(variances))
    return np.asarray(np.maximum(scales, ranges / MAX_CODE).clip(MIN_SCALE), np.float32)


def _create_channels_last_tensor(shape: Shape, dtype: torch.dtype) -> Tensor:
    return torch.empty_permuted(shape, (0, *range(2, len(shape)), 1), dtype=dtype, device="cpu")


def _get_channels_last_array(tensor: Tensor) -> Array:
    """Return (row, position, channel) values. They share the memory of a channels-last tensor."""
    array = view_as_array(tensor)
    return make_contiguous(array.reshape(*array.shape[:2], -1).mT)


def _compress_codes(codes: Array, parameters: ZstdCompressionParameters) -> Array:
    data = np.empty((len(codes) + 1) // 2, np.uint8)
    kernels.pack_codes(codes, data)
    return frames.compress_array(data, parameters)


def _decompress_codes(tensors: Fields, name: str, code_count: int) -> Array:
    data = frames.decompress_field(tensors, name, (code_count + 1) // 2)
    codes = np.empty(code_count, np.uint8)
    kernels.unpack_codes(data, codes)
    return codes
