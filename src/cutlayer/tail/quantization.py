"""The compact form of gradients and steps between servers (journal/merge-rule.md)."""

from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from cutlayer.protocol.tensors import quantize_int8
from cutlayer.tail.model import FlatArray

BLOCK_LENGTH = 128
# Short enough for a span's temporaries to stay in the CPU's cache.
SPAN_LENGTH = 2048 * BLOCK_LENGTH
# Smaller blocks become zero, so that no node computes with subnormal numbers.
MIN_SCALE = 1e-30


class VectorFormat:
    """A vector whose first `quantized_count` values are int8, with one float32 scale per block.

    The other values are float32. The bytes hold the scales, the float32 values and the int8
    values, in that order. `spans` divide the vector into parts that decode independently.
    """

    def __init__(self, quantized_count: int, length: int) -> None:
        self.float_span = slice(quantized_count, length)
        self.spans = [
            slice(start, min(start + SPAN_LENGTH, quantized_count))
            for start in range(0, quantized_count, SPAN_LENGTH)
        ] + [self.float_span]
        self._block_count = _count_blocks(quantized_count)
        self._float_count = self._block_count + length - quantized_count

    def encode(self, vector: FlatArray) -> bytes:
        """Ignores values beyond the length. A non-finite value makes its block non-finite."""
        scales, integers = [], []
        for span in self.spans[:-1]:
            blocks = torch.from_numpy(_pad_to_blocks(vector[span]))
            span_integers, span_scales = (tensor.numpy() for tensor in quantize_int8(blocks))
            span_scales[span_scales < MIN_SCALE] = 0
            scales.append(span_scales.data)
            integers.append(span_integers.data)
        return b"".join([*scales, vector[self.float_span].data, *integers])

    def add_to(self, total: FlatArray, encoded_vectors: Sequence[memoryview]) -> None:
        """Add all the vectors to `total`. The rounding may differ between CPUs."""
        for span in self.spans[:-1]:
            blocks = torch.zeros(_count_blocks(span.stop - span.start), BLOCK_LENGTH)
            for data in encoded_vectors:
                blocks.addcmul_(*self._load_blocks(data, span))
            total[span] += blocks.numpy().ravel()[: span.stop - span.start]
        for data in encoded_vectors:
            total[self.float_span] += self.decode_span(data, self.float_span)

    def decode_span(self, data: bytes | memoryview, span: slice) -> FlatArray:
        """Each value is one IEEE product, so the result is the same on every CPU."""
        if span == self.float_span:
            return np.frombuffer(data, np.float32, self._float_count)[self._block_count :]
        blocks, scales = self._load_blocks(data, span)
        return blocks.mul_(scales).numpy().ravel()[: span.stop - span.start]

    def _load_blocks(self, data: bytes | memoryview, span: slice) -> tuple[Tensor, Tensor]:
        """Return float32 copies of the span's int8 values and scales, with one block in a row."""
        floats = np.frombuffer(data, np.float32, self._float_count)
        integers = np.frombuffer(data, np.int8)[floats.nbytes :].reshape(-1, BLOCK_LENGTH)
        rows = slice(span.start // BLOCK_LENGTH, _count_blocks(span.stop))
        blocks, scales = integers[rows].astype(np.float32), floats[rows, None].copy()
        return torch.from_numpy(blocks), torch.from_numpy(scales)


def _count_blocks(value_count: int) -> int:
    return -(-value_count // BLOCK_LENGTH)


def _pad_to_blocks(values: FlatArray) -> FlatArray:
    if padding_count := -len(values) % BLOCK_LENGTH:
        values = np.concatenate([values, np.zeros(padding_count, np.float32)])
    return values.reshape(-1, BLOCK_LENGTH)
