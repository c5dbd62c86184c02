"""The compact form of gradients, momentum and steps."""

import functools
from collections.abc import Sequence
from typing import Literal

import numpy as np
import torch
from numpy.typing import NDArray

from cutlayer.model.layout import FlatArray
from cutlayer.system.buffers import Buffer
from cutlayer.tail.merge.quantization_kernels import BLOCK_LENGTH, add_blocks, quantize_blocks

# Short enough for a span's temporaries to stay in the CPU's cache.
SPAN_LENGTH = 1024 * BLOCK_LENGTH
_DITHER_LENGTH = 32 * BLOCK_LENGTH
_NO_DITHER = np.zeros(BLOCK_LENGTH, np.float32)


def split_span(span: slice, max_length: int) -> list[slice]:
    starts = range(span.start, span.stop, max(1, max_length))
    return [slice(start, min(start + max_length, span.stop)) for start in starts]


@functools.lru_cache(maxsize=1)
def create_dither(seed: int) -> FlatArray:
    """Return offsets with which rounding is unbiased."""
    return np.random.default_rng(seed).random(_DITHER_LENGTH, np.float32) - np.float32(0.5)


class VectorFormat:
    """A vector whose leading `quantized_spans` are integers, with one float32 scale per block.

    Each of those spans is padded to whole blocks. The bytes hold the scales, the other values as
    `float_type`, and the integers, in that order. A method's `span` is one of `quantized_spans`,
    or any range after them.
    """

    def __init__(
        self,
        quantized_spans: Sequence[slice],
        length: int,
        bit_count: Literal[4, 8] = 8,
        float_type: Literal["float32", "bfloat16"] = "float32",
    ) -> None:
        self._block_ranges: dict[int, slice] = {}
        block_count = self._float_start = 0
        for span in quantized_spans:
            first_block = block_count
            block_count += -((span.start - span.stop) // BLOCK_LENGTH)
            self._block_ranges[span.start] = slice(first_block, block_count)
            self._float_start = span.stop
        self.spans = [*quantized_spans, *split_span(slice(self._float_start, length), SPAN_LENGTH)]
        self._float_size = 4 if float_type == "float32" else 2
        self._floats_offset = 4 * block_count
        self._codes_offset = self._floats_offset + self._float_size * (length - self._float_start)
        self._block_size = BLOCK_LENGTH * bit_count // 8
        self.byte_count = self._codes_offset + block_count * self._block_size

    def encode_span(
        self, values: FlatArray, span: slice, output: memoryview, dither: FlatArray = _NO_DITHER
    ) -> None:
        """Write the `values` of `span`. A non-finite value makes its block non-finite."""
        if span.start < self._float_start:
            quantize_blocks(_pad_to_blocks(values), dither, *self._view_blocks(output, span))
        elif self._float_size == 4:
            np.frombuffer(self._view_floats(output, span), np.float32)[:] = values
        else:
            floats = torch.frombuffer(self._view_floats(output, span), dtype=torch.bfloat16)
            floats.copy_(torch.from_numpy(values))

    def add_span(self, data: Buffer, span: slice, factor: float, total: FlatArray) -> None:
        """Add `factor` times the values of `span` to `total`, with the same result on every CPU."""
        if span.start < self._float_start:
            blocks = _pad_to_blocks(total)
            add_blocks(*self._view_blocks(data, span), factor, blocks)
            if blocks.size > len(total):
                total[:] = blocks.ravel()[: len(total)]
        elif self._float_size == 4:
            total += factor * np.frombuffer(self._view_floats(data, span), np.float32)
        else:
            bits = np.frombuffer(self._view_floats(data, span), np.uint16)
            total += factor * np.left_shift(bits, 16, dtype=np.uint32).view(np.float32)

    def sum_span(self, vectors: Sequence[Buffer], span: slice, factor: float = 1.0) -> FlatArray:
        """Return `factor` times the sum of the encoded `vectors` in `span`."""
        total = np.zeros(span.stop - span.start, np.float32)
        for data in vectors:
            self.add_span(data, span, factor, total)
        return total

    def _view_floats(self, data: Buffer, span: slice) -> memoryview:
        offset = self._floats_offset + self._float_size * (span.start - self._float_start)
        return memoryview(data)[offset : offset + self._float_size * (span.stop - span.start)]

    def _view_blocks(self, data: Buffer, span: slice) -> tuple[FlatArray, NDArray[np.int8]]:
        if len(data) != self.byte_count:
            raise ValueError(f"the encoded vector has {len(data)} bytes, not {self.byte_count}")
        scales = np.frombuffer(data, np.float32, self._floats_offset // 4)
        codes = np.frombuffer(data, np.int8)[self._codes_offset :].reshape(-1, self._block_size)
        blocks = self._block_ranges[span.start]
        return scales[blocks], codes[blocks]


def _pad_to_blocks(values: FlatArray) -> FlatArray:
    if padding_count := -len(values) % BLOCK_LENGTH:
        values = np.concatenate([values, np.zeros(padding_count, np.float32)])
    return values.reshape(-1, BLOCK_LENGTH)
