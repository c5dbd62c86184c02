"""The lossy format "int4": 4-bit codes, compressed with Zstandard (journal/wire-formats.md).

Importing this module loads its compiled kernels, or compiles them on a machine's first use.
"""

import math
from collections.abc import Mapping

import numpy as np
import torch
import zstandard
from blake3 import blake3
from torch import Tensor
from zstandard import ZstdCompressionParameters

from cutlayer.protocol.bfloat16 import Array, view_as_array
from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.formats import int4_kernels as kernels
from cutlayer.protocol.formats.fields import get_vector
from cutlayer.protocol.formats.int4_kernels import ESCAPE_CODE, MAX_CODE

# The activations' scale, in standard deviations within a channel, pooled over all channels.
ACTIVATION_SCALE_RATIO = 0.35
# Its limit in the channel's own standard deviations, so that a large channel erases no small one.
MAX_CHANNEL_SCALE_RATIO = 2.0
# The gradient's scale, relative to its root mean square. The relative error is at most half of it.
GRADIENT_SCALE_RATIO = 0.45
# Smaller rows get smaller scales: fewer errors average out, and their bytes cost little.
REFERENCE_ROW_SIZE = 16384

_MIN_SCALE = float(np.finfo(np.float32).tiny)
_MAX_BFLOAT16_LEVEL = 64  # At larger offsets bfloat16 would merge adjacent codes.
_MAX_LEVEL = 32000
_MAX_SCALE = float(np.finfo(np.float32).max) / _MAX_LEVEL
# Activations repeat where an image is flat. Gradients do not, so they get the smallest match table.
_ACTIVATION_COMPRESSION = ZstdCompressionParameters(compression_level=1, min_match=7, hash_log=16)
_GRADIENT_COMPRESSION = ZstdCompressionParameters(compression_level=1, min_match=7, hash_log=6)


def encode_activations(activations: Tensor) -> dict[str, Tensor]:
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
        "activations_scale": torch.from_numpy(scales),
        "activations_offset": torch.from_numpy(offsets),
    }


def decode_activations(
    tensors: Mapping[str, Tensor], shape: tuple[int, ...], dtype: torch.dtype
) -> tuple[Tensor, Array, float]:
    """Return channels-last activations, their codes, and an upper bound of their magnitude.

    The caller has checked `shape`. `dtype` is float32 or bfloat16; large offsets always give
    float32. Raises InvalidBatchError.
    """
    scales = get_vector(tensors, "activations_scale", torch.float32, shape[1])
    offsets = get_vector(tensors, "activations_offset", torch.float32, shape[1])
    bound = float(np.abs(offsets).max()) + (MAX_CODE - 1) * float(np.abs(scales).max())
    if not math.isfinite(bound):
        raise InvalidBatchError("activations contains NaN or infinity; send finite values only")
    codes = decode_activation_codes(tensors, shape)
    if bound > _MAX_BFLOAT16_LEVEL * float(np.abs(scales).max()):
        dtype = torch.float32
    activations = _create_channels_last_tensor(shape, dtype)
    values = _get_channels_last_array(activations)
    kernels.dequantize_activations(codes.reshape(values.shape), scales, offsets, values)
    return activations, codes, bound * (1 + torch.finfo(dtype).eps)


def decode_activation_codes(tensors: Mapping[str, Tensor], shape: tuple[int, ...]) -> Array:
    """Return one code for each activation. It is 0 exactly where the client's value was zero."""
    return _decompress_codes(tensors, "activations_codes", math.prod(shape))


def encode_gradient(gradient: Tensor, mask: Array | None, seed: bytes) -> dict[str, Tensor]:
    """Encode a finite float32 or bfloat16 `gradient` where the codes in `mask` are not 0."""
    values = _get_channels_last_array(gradient)
    mask = np.ones(values.shape, np.uint8) if mask is None else mask.reshape(values.shape)
    level_count = int(np.count_nonzero(mask))
    square_sums = np.zeros(values.shape[2])
    kernels.sum_squares(values, mask, square_sums)
    norm = math.sqrt(square_sums.sum())
    scale = GRADIENT_SCALE_RATIO * _get_size_factor(values) * norm / math.sqrt(level_count or 1)
    scale = min(max(scale, norm / _MAX_LEVEL, _MIN_SCALE), _MAX_SCALE)
    remainders = _draw_uniform(seed, values.shape[::2])
    levels, codes = np.empty(level_count + 1, np.int16), np.empty(level_count, np.uint8)
    kernels.quantize_gradient(values, mask, 1 / scale, remainders, levels)
    kernels.encode_levels(levels, codes)
    return {
        "gradient_codes": _compress_codes(codes, _GRADIENT_COMPRESSION),
        "gradient_outliers": torch.from_numpy(levels.compress(codes == ESCAPE_CODE)),
        "gradient_scale": torch.from_numpy(np.array([scale], np.float32)),
    }


def decode_gradient(
    tensors: Mapping[str, Tensor], shape: tuple[int, ...], mask: Array | None
) -> Tensor:
    """Return the channels-last float32 gradient. Raises InvalidBatchError."""
    mask = np.ones(math.prod(shape), np.uint8) if mask is None else mask.reshape(math.prod(shape))
    [scale] = get_vector(tensors, "gradient_scale", torch.float32, 1)
    codes = _decompress_codes(tensors, "gradient_codes", int(np.count_nonzero(mask)))
    levels = np.empty(len(codes) + 1, np.int16)
    kernels.decode_levels(codes, levels)
    indices = np.flatnonzero(codes == ESCAPE_CODE)
    levels[indices] = get_vector(tensors, "gradient_outliers", torch.int16, len(indices))
    gradient = _create_channels_last_tensor(shape, torch.float32)
    kernels.dequantize_gradient(levels, mask, scale, _get_channels_last_array(gradient).reshape(-1))
    return gradient


def _choose_scales(variances: Array, ranges: Array, size_factor: float) -> Array:
    """Equal scales give the least error for the compressed size, but each must span its range."""
    shared_scale = ACTIVATION_SCALE_RATIO * math.sqrt(math.fsum(variances) / len(variances))
    scales = size_factor * np.minimum(shared_scale, MAX_CHANNEL_SCALE_RATIO * np.sqrt(variances))
    return np.asarray(np.maximum(scales, ranges / MAX_CODE).clip(_MIN_SCALE), np.float32)


def _draw_uniform(seed: bytes, shape: tuple[int, ...]) -> Array:
    """Return float32 values in [0, 1). Seeding a NumPy generator for each batch is slower."""
    integers = np.frombuffer(blake3(seed).digest(4 * math.prod(shape)), np.uint32)
    return (integers >> 8).astype(np.float32).reshape(shape) / (1 << 24)


def _get_size_factor(values: Array) -> float:
    return math.sqrt(min(1, values[0].size / REFERENCE_ROW_SIZE))


def _create_channels_last_tensor(shape: tuple[int, ...], dtype: torch.dtype) -> Tensor:
    return torch.empty((shape[0], *shape[2:], shape[1]), dtype=dtype, device="cpu").movedim(-1, 1)


def _get_channels_last_array(tensor: Tensor) -> Array:
    """Return (row, position, channel) values. They share the memory of a channels-last tensor."""
    values = tensor.movedim(1, -1).contiguous().view(len(tensor), -1, tensor.shape[1])
    return view_as_array(values)


def _compress_codes(codes: Array, parameters: ZstdCompressionParameters) -> Tensor:
    data = np.empty((len(codes) + 1) // 2, np.uint8)
    kernels.pack_codes(codes, data)
    frame = zstandard.ZstdCompressor(compression_params=parameters).compress(data.data)
    return torch.frombuffer(bytearray(frame), dtype=torch.uint8)


def _decompress_codes(tensors: Mapping[str, Tensor], name: str, code_count: int) -> Array:
    frame, expected_size = get_vector(tensors, name, torch.uint8).data, (code_count + 1) // 2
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
