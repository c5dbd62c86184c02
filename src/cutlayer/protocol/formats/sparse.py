"""The lossless format "sparse": a bitmap of the non-zero values, and those values as float32."""

import math

import numpy as np
import torch
from torch import Tensor

from cutlayer.protocol.formats.codec import DecodedActivations, Shape
from cutlayer.protocol.formats.fields import Fields, get_vector, is_masked
from cutlayer.protocol.tensor_body import Array


def encode_activations(activations: Tensor) -> dict[str, Array]:
    return _encode_values("activations", activations.contiguous().numpy())


def decode_activations(request: Fields, shape: Shape, dtype: torch.dtype) -> DecodedActivations:
    activations = _decode_tensor("activations", request, shape)
    mask = (activations.numpy() != 0).view(np.uint8) if is_masked(request) else None
    return DecodedActivations(activations, mask)


def encode_gradient(gradient: Tensor, mask: Array | None, seed: bytes) -> dict[str, Array]:
    values = gradient.float().contiguous().numpy()
    if mask is not None:
        # The product of floats would be -0.0 for half of them, which this format preserves.
        values = (values.view(np.int32) * mask).view(np.float32)
    return _encode_values("gradient", values)


def decode_gradient(reply: Fields, request: Fields, shape: Shape) -> Tensor:
    return _decode_tensor("gradient", reply, shape)


def _encode_values(name: str, values: Array) -> dict[str, Array]:
    """Encode float32 `values`. It compares bits, so -0.0 keeps its sign."""
    values = values.reshape(-1)
    is_present = values.view(np.uint32) != 0
    return {
        f"{name}_bitmap": np.packbits(is_present, bitorder="little"),
        f"{name}_values": values.compress(is_present),
    }


def _decode_tensor(name: str, tensors: Fields, shape: Shape) -> Tensor:
    value_count = math.prod(shape)
    bitmap = get_vector(tensors, f"{name}_bitmap", "U8", (value_count + 7) // 8)
    indices = np.flatnonzero(np.unpackbits(bitmap, count=value_count, bitorder="little").view(bool))
    values = np.zeros(value_count, np.float32)
    values[indices] = get_vector(tensors, f"{name}_values", "F32", len(indices))
    return torch.from_numpy(values).view(shape)
