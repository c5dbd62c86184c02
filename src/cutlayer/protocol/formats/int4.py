"""The lossy format "int4": 4-bit codes, compressed with Zstandard (journal/wire-formats.md).

Importing this module loads its compiled kernels, or compiles them on a machine's first use.
"""

import math

import numpy as np
import torch
import zstandard
from torch import Tensor
from zstandard import ZstdCompressionParameters

from cutlayer.protocol.bfloat16 import Array, view_as_array
from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.formats import int4_kernels as kernels
from cutlayer.protocol.formats.fields import Fields, get_vector
from cutlayer.protocol.formats.int4_kernels import ESCAPE_CODE, MAX_CODE, MIN_SCALE

# The activations' scale, in standard deviations within a channel, pooled over all channels.
ACTIVATION_SCALE_RATIO = 0.35
# Its limit in the channel's own standard deviations, so that a large channel erases no small one.
MAX_CHANNEL_SCALE_RATIO = 2.0
# The gradient's scale, relative to its root mean square. The relative error is at most half of it.
GRADIENT_SCALE_RATIO = 0.45
# Smaller rows get smaller scales: fewer errors average out, and their bytes cost little.
REFERENCE_ROW_SIZE = 16384

_MAX_BFLOAT16_LEVEL = 64  # At larger offsets bfloat16 would merge adjacent codes.
# Activations repeat where an image is flat. Gradients do not, so they get the smallest match table.
_ACTIVATION_COMPRESSION = ZstdCompressionParameters(compression_level=1, min_match=7, hash_log=16)
_GRADIENT_COMPRESSION = ZstdCompressionParameters(compression_level=1, min_match=7, hash_log=6)


def encode_activations(activations: Tensor) -> dict[str, Array]:
    """Encode float32 `activations` on the CPU. The bytes depend on the values alone.

    A non-finite value makes an offset non-finite, so it cannot pass for a finite one.
    """
    values = _get_channels_last_array(activations)
    row_count, position_count, channel_count = values.shape
    minima = np.full(channel_count, np.inf, np.float32)
    maxima = -minima
    sums, square_sums = np.zeros((2, channel_count))
    kernels.measure_activations(values, minima, maxima, sums, square_sums)
    codes = np.empty(values.shape, np.uint8)
    code_sums, counts = np.zeros((2, channel_count), np.int64)
    with np.errstate(all="ignore"):
        means = sums / (row_count * position_count)
        variances = np.maximum(square_sums / (row_count * position_count) - means * means, 0)
        ranges = maxima.astype(np.float64) - minima
        scales = _choose_scales(variances, ranges, _get_size_factor(values))
        kernels.quantize_activations(values, minima, 1 / scales, codes, code_sums, counts)
        # These offsets preserve each channel's mean.
        offsets = ((sums - (code_sums - counts) * scales) / counts.clip(1)).astype(np.float32)
    return {
        "activations_codes": _compress_codes(codes.reshape(-1), _ACTIVATION_COMPRESSION),
        "activations_scale": scales,
        "activations_offset": offsets,
    }


def decode_activations(
    tensors: Fields, shape: tuple[int, ...], dtype: torch.dtype
) -> tuple[Tensor, Array, float]:
    """Return channels-last activations, their codes, and an upper bound of their magnitude.

    The caller has checked `shape`. `dtype` is float32 or bfloat16; large offsets always give
    float32. Raises InvalidBatchError.
    """
    scales = get_vector(tensors, "activations_scale", "F32", shape[1])
    offsets = get_vector(tensors, "activations_offset", "F32", shape[1])
    max_scale = kernels.find_max_magnitude(scales)
    bound = kernels.find_max_magnitude(offsets) + (MAX_CODE - 1) * max_scale
    if not math.isfinite(bound):
        raise InvalidBatchError("activations contains NaN or infinity; send finite values only")
    codes = decode_activation_codes(tensors, shape)
    if bound > _MAX_BFLOAT16_LEVEL * max_scale:
        dtype = torch.float32
    activations = _create_channels_last_tensor(shape, dtype)
    values = _get_channels_last_array(activations)
    kernels.dequantize_activations(codes.reshape(values.shape), scales, offsets, values)
    return activations, codes, bound * (1 + torch.finfo(dtype).eps)


def decode_activation_codes(tensors: Fields, shape: tuple[int, ...]) -> Array:
    """Return one code for each activation. It is 0 exactly where the client's value was zero."""
    return _decompress_codes(tensors, "activations_codes", math.prod(shape))


def encode_gradient(gradient: Tensor, mask: Array | None, seed: bytes) -> dict[str, Array]:
    """Encode a finite float32 or bfloat16 `gradient` where the codes in `mask` are not 0."""
    values = _get_channels_last_array(gradient)
    mask = np.ones(values.shape, np.uint8) if mask is None else mask.reshape(values.shape)
    ratio = GRADIENT_SCALE_RATIO * _get_size_factor(values)
    scale = kernels.choose_gradient_scale(values, mask, ratio)
    codes, outliers = kernels.quantize_gradient(values, mask, scale, int.from_bytes(seed[:7]))
    return {
        "gradient_codes": _compress_codes(codes, _GRADIENT_COMPRESSION),
        "gradient_outliers": outliers,
        "gradient_scale": np.array([scale], np.float32),
    }


def decode_gradient(tensors: Fields, shape: tuple[int, ...], mask: Array | None) -> Tensor:
    """Return the float32 gradient. Raises InvalidBatchError."""
    mask = np.ones(math.prod(shape), np.uint8) if mask is None else mask.reshape(math.prod(shape))
    [scale] = get_vector(tensors, "gradient_scale", "F32", 1)
    codes = _decompress_codes(tensors, "gradient_codes", int(np.count_nonzero(mask)))
    levels = np.empty(len(codes) + 1, np.int16)
    kernels.decode_levels(codes, levels)
    indices = np.flatnonzero(codes == ESCAPE_CODE)
    levels[indices] = get_vector(tensors, "gradient_outliers", "I16", len(indices))
    gradient = _create_channels_last_tensor(shape, torch.float32)
    kernels.dequantize_gradient(levels, mask, scale, _get_channels_last_array(gradient).reshape(-1))
    return gradient.contiguous()  # A head's backward pass may call `view`.


def _choose_scales(variances: Array, ranges: Array, size_factor: float) -> Array:
    """Equal scales give the least error for the compressed size, but each must span its range."""
    shared_scale = ACTIVATION_SCALE_RATIO * math.sqrt(math.fsum(variances) / len(variances))
    scales = size_factor * np.minimum(shared_scale, MAX_CHANNEL_SCALE_RATIO * np.sqrt(variances))
    return np.asarray(np.maximum(scales, ranges / MAX_CODE).clip(MIN_SCALE), np.float32)


def _get_size_factor(values: Array) -> float:
    return math.sqrt(min(1, values.size / len(values) / REFERENCE_ROW_SIZE))


def _create_channels_last_tensor(shape: tuple[int, ...], dtype: torch.dtype) -> Tensor:
    return torch.empty_permuted(shape, (0, *range(2, len(shape)), 1), dtype=dtype, device="cpu")


def _get_channels_last_array(tensor: Tensor) -> Array:
    """Return (row, position, channel) values. They share the memory of a channels-last tensor."""
    array = view_as_array(tensor)
    return np.ascontiguousarray(array.reshape(*array.shape[:2], -1).mT)


def _compress_codes(codes: Array, parameters: ZstdCompressionParameters) -> Array:
    data = np.empty((len(codes) + 1) // 2, np.uint8)
    kernels.pack_codes(codes, data)
    frame = zstandard.ZstdCompressor(compression_params=parameters).compress(data.data)
    return np.frombuffer(frame, np.uint8)


def _decompress_codes(tensors: Fields, name: str, code_count: int) -> Array:
    frame, expected_size = get_vector(tensors, name, "U8").data, (code_count + 1) // 2
    try:
        if (size := zstandard.frame_content_size(frame)) != expected_size:
            raise InvalidBatchError(
                f"{name} declares a content size of {size} bytes; expected {expected_size}"
            )
        data = zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise InvalidBatchError(f"{name} is not one valid Zstandard frame: {error}") from error
    codes = np.empty(code_count, np.uint8)
    kernels.unpack_codes(np.frombuffer(data, np.uint8, expected_size), codes)
    return codes
