"""The lossy encoding "adaptive": it bounds each value's error, with as many bits as that takes.

It assumes nothing about what the axes mean. Importing this module
loads its compiled kernels, or compiles them on a machine's first use.
"""

import math
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from cutlayer.protocol.formats import adaptive_kernels as kernels
from cutlayer.protocol.formats import frames, spreads
from cutlayer.protocol.formats.adaptive_kernels import ESCAPE_LEVEL
from cutlayer.protocol.formats.codec import DecodedActivations, Shape
from cutlayer.protocol.formats.fields import Fields, get_vector
from cutlayer.protocol.tensor_body import Array

# The largest scale, relative to the smallest spread of a value's slices. The error is at most half.
ACTIVATION_SCALE_RATIO = 0.7
# The largest scale, relative to the smallest mean magnitude of a value's slices.
GRADIENT_SCALE_RATIO = 1.4

_MANTISSA_BIT_COUNT = 23
_MAX_SCALE = 2.0**120  # Its product with every level is finite.
_SCALES = (np.arange(256, dtype=np.uint32) << _MANTISSA_BIT_COUNT).view(np.float32)


class QuantizedValues(NamedTuple):
    """int8 `levels`, the float32 exponent of each slice's scale, and the values without a level."""

    levels: Array
    exponents: Array
    outliers: Array


def quantize_values(
    values: Array, max_scales: Array, generator: np.random.Generator | None = None
) -> QuantizedValues:
    """Round three-dimensional `values` to nearest, or stochastically with a `generator`.

    Scales are powers of two, so that bfloat16 holds every rounded value exactly.
    """
    scales = np.minimum(np.fmax(max_scales * spreads.get_size_factor(values), 0), _MAX_SCALE)
    exponents = (scales.astype(np.float32).view(np.uint32) >> _MANTISSA_BIT_COUNT).astype(np.uint8)
    line_dither, column_dither = (
        generator.random(shape, np.float32) if generator else np.full(shape, 0.25, np.float32)
        for shape in (values.shape[:2], values.shape[2:])
    )
    levels = np.empty(values.shape, np.int8)
    kernels.quantize_values(values, _SCALES.take(exponents), line_dither, column_dither, levels)
    return QuantizedValues(levels, exponents, values[levels == ESCAPE_LEVEL])


def dequantize_values(quantized: QuantizedValues) -> Array:
    """Return float32 values. The caller has checked the lengths of the arrays."""
    values = np.empty(quantized.levels.shape, np.float32)
    kernels.dequantize_values(quantized.levels, _SCALES.take(quantized.exponents), values)
    if len(quantized.outliers):
        values[quantized.levels == ESCAPE_LEVEL] = quantized.outliers
    return values


def encode_activations(activations: Tensor) -> dict[str, Array] | None:
    """Return None for values that do not compress."""
    values = _get_array(activations)
    quantized = quantize_values(values, ACTIVATION_SCALE_RATIO * spreads.measure_spreads(values))
    tensors = _write_tensors("activations", quantized)
    return tensors if sum(each.nbytes for each in tensors.values()) < values.nbytes else None


def decode_activations(request: Fields, shape: Shape, dtype: torch.dtype) -> DecodedActivations:
    return DecodedActivations(_read_tensor("activations", request, shape))


def encode_gradient(gradient: Tensor, mask: Array | None, seed: bytes) -> dict[str, Array]:
    values, generator = _get_array(gradient), np.random.default_rng(int.from_bytes(seed))
    max_scales = GRADIENT_SCALE_RATIO * spreads.measure_magnitudes(values)
    return _write_tensors("gradient", quantize_values(values, max_scales, generator))


def decode_gradient(reply: Fields, request: Fields, shape: Shape) -> Tensor:
    return _read_tensor("gradient", reply, shape)


def _get_array(tensor: Tensor) -> Array:
    return tensor.float().contiguous().numpy().reshape(*tensor.shape[:2], -1)


def _write_tensors(name: str, quantized: QuantizedValues) -> dict[str, Array]:
    return {
        f"{name}_levels": frames.compress_array(quantized.levels, frames.ENTROPY_CODING),
        f"{name}_exponents": quantized.exponents,
        f"{name}_outliers": quantized.outliers,
    }


def _read_tensor(name: str, tensors: Fields, shape: Shape) -> Tensor:
    levels = frames.decompress_field(tensors, f"{name}_levels", math.prod(shape))
    levels = levels.view(np.int8).reshape(*shape[:2], -1)
    exponents = get_vector(tensors, f"{name}_exponents", "U8", sum(levels.shape))
    outlier_count = int(np.count_nonzero(levels == ESCAPE_LEVEL))
    outliers = get_vector(tensors, f"{name}_outliers", "F32", outlier_count)
    values = dequantize_values(QuantizedValues(levels, exponents, outliers))
    return torch.from_numpy(values).view(shape)
