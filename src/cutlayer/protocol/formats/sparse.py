"""The lossless format "sparse": a bitmap of the non-zero values, and those values as float32."""

import math

import numpy as np
import torch
from torch import Tensor

from cutlayer.protocol.formats.fields import Fields, get_vector
from cutlayer.protocol.tensor_body import Array


def encode_tensor(name: str, tensor: Tensor) -> dict[str, Array]:
    """Encode a contiguous float32 `tensor`. It compares bits, so -0.0 keeps its sign."""
    values = tensor.numpy().reshape(-1)
    is_present = values.view(np.uint32) != 0
    return {
        f"{name}_bitmap": np.packbits(is_present, bitorder="little"),
        f"{name}_values": values.compress(is_present),
    }


def decode_tensor(name: str, tensors: Fields, shape: tuple[int, ...]) -> Tensor:
    """Return a tensor of `shape`, which the caller has checked. Raises InvalidBatchError."""
    value_count = math.prod(shape)
    bitmap = get_vector(tensors, f"{name}_bitmap", "U8", (value_count + 7) // 8)
    indices = np.flatnonzero(np.unpackbits(bitmap, count=value_count, bitorder="little").view(bool))
    values = np.zeros(value_count, np.float32)
    values[indices] = get_vector(tensors, f"{name}_values", "F32", len(indices))
    return torch.from_numpy(values).view(shape)
