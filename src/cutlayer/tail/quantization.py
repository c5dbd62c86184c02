"""The compact form of gradients and steps between servers (journal/merge-rule.md).

A vector's first `quantized_count` values are int8 with one float32 scale per block, and the rest
are float32. The bytes hold the scales, the float32 values and the int8 values, in that order.
"""

import numpy as np
import torch

from cutlayer.protocol.tensors import quantize_int8
from cutlayer.tail.model import FlatArray

BLOCK_LENGTH = 128
# Smaller blocks become zero, so that no node computes with subnormal numbers.
MIN_SCALE = 1e-30


def encode_vector(vector: FlatArray, quantized_count: int) -> bytes:
    """A non-finite value makes its whole block non-finite."""
    blocks = np.empty((-(-quantized_count // BLOCK_LENGTH), BLOCK_LENGTH), np.float32)
    blocks.ravel()[:quantized_count] = vector[:quantized_count]
    blocks.ravel()[quantized_count:] = 0
    values, scales = (tensor.numpy() for tensor in quantize_int8(torch.from_numpy(blocks)))
    scales[scales < MIN_SCALE] = 0
    return b"".join([scales.tobytes(), vector[quantized_count:].tobytes(), values.tobytes()])


def decode_vector(data: bytes | memoryview, quantized_count: int, length: int) -> FlatArray:
    """Each value is one IEEE product, so the result is the same on every CPU."""
    block_count = -(-quantized_count // BLOCK_LENGTH)
    floats = np.frombuffer(data, np.float32, block_count + length - quantized_count)
    values = np.frombuffer(data, np.int8)[floats.nbytes :]
    vector = np.empty(max(length, len(values)), np.float32)
    vector[: len(values)] = values
    blocks = torch.from_numpy(vector[: len(values)]).view(block_count, BLOCK_LENGTH)
    blocks *= torch.tensor(floats[:block_count, None])
    vector[quantized_count:length] = floats[block_count:]
    return vector[:length]
