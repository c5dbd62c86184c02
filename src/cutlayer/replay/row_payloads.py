"""The stored forms of a cached row's activations.

A payload's first byte is its version, and any bytes may follow its end. Version 1 holds float32
minimums and scales, and then a level from 0 to 255 for each value. Version 2 is one Zstandard
frame of the levels, exponents and outliers of the encoding "adaptive". Version 3, of a custom loss,
holds twice each target as an int8, and then a payload of version 1 or 2. Version 0 holds float32
values until their block is complete, and is never stored.
"""

import numpy as np
import zstandard

from cutlayer.model.losses import UNDIRECTED_TARGET
from cutlayer.protocol.formats import adaptive, frames, spreads
from cutlayer.protocol.tensor_body import Array, view_as_tensor
from cutlayer.protocol.transposition import make_contiguous
from cutlayer.replay import row_kernels

# Each kind of activations gets about the precision that it has in the default wire format.
RECTIFIED_SCALE_RATIO = 1.4

_EXACT_VERSION = b"\x00"
_UNCOMPRESSED_VERSION = b"\x01"
_COMPRESSED_VERSION = b"\x02"
_TARGETS_VERSION = b"\x03"
_MIN_VALUES_PER_SCALE = 16


def check_payload_version(payload: bytes) -> None:
    if not payload.startswith((_UNCOMPRESSED_VERSION, _COMPRESSED_VERSION)):
        raise ValueError(f"a cached row has payload version {payload[:1]!r}; expected 1 or 2")


def prepend_targets(targets: Array, payload: bytes) -> bytes:
    return _TARGETS_VERSION + bytes((2 * targets).astype(np.int8)) + payload


def split_targets(payload: bytes, target_count: int) -> tuple[Array, bytes]:
    """Undo `prepend_targets`. The rows of releases up to 0.5.0 have no targets."""
    if not payload.startswith(_TARGETS_VERSION):
        return np.full(target_count, UNDIRECTED_TARGET), payload
    return np.frombuffer(payload, np.int8, target_count, offset=1) / 2, payload[1 + target_count :]


def is_uncompressed(payload: bytes) -> bool:
    return payload.startswith(_UNCOMPRESSED_VERSION)


def is_exact(payload: bytes) -> bool:
    return payload.startswith(_EXACT_VERSION)


def create_exact_payload(activations: Array) -> bytes:
    """Return version 0 of one row."""
    return _EXACT_VERSION + view_as_tensor(activations).float().numpy().tobytes()


class PayloadCodec:
    """Converts between payloads and float32 values of shape (channel, position)."""

    def __init__(self, channel_count: int, position_count: int) -> None:
        self.shape = (channel_count, position_count)
        self._value_count = channel_count * position_count
        group_count = channel_count if position_count >= _MIN_VALUES_PER_SCALE else 1
        self._group_shape = (group_count, self._value_count // group_count)
        self.uncompressed_size = 8 * group_count + self._value_count

    def quantize_payloads(self, activations: Array) -> list[bytes]:
        """Return payloads of version 1."""
        values = make_contiguous(activations.reshape(-1, *self._group_shape).mT)
        levels = np.empty(values.shape, np.uint8)
        scales, minimums = np.empty((2, len(values), self._group_shape[0]), np.float32)
        row_kernels.quantize_groups(values, levels, scales, minimums)
        rows = zip(minimums, scales, make_contiguous(levels.mT), strict=True)
        return [_UNCOMPRESSED_VERSION + b"".join(part.data for part in parts) for parts in rows]

    def compress_payloads(self, activations: Array, row_count: int) -> list[bytes]:
        """Return version 2 of the first `row_count` rows. All rows determine the scales."""
        values = view_as_tensor(activations).contiguous().float().numpy().reshape(-1, *self.shape)
        ratio = adaptive.ACTIVATION_SCALE_RATIO if values.min() < 0 else RECTIFIED_SCALE_RATIO
        max_scales, payloads = ratio * spreads.measure_spreads(values), []
        for index in range(row_count):
            row_scales = np.append(max_scales[index], max_scales[len(values) :])
            quantized = adaptive.quantize_values(values[index : index + 1], row_scales)
            content = np.concatenate([array.ravel().view(np.uint8) for array in quantized])
            frame = frames.compress_array(content, frames.ENTROPY_CODING)
            payloads.append(_COMPRESSED_VERSION + frame.data)
        return payloads

    def decode_payload(self, payload: bytes) -> Array:
        if is_exact(payload):
            return np.frombuffer(payload, np.float32, offset=1).reshape(self.shape).copy()
        if is_uncompressed(payload):
            content = np.frombuffer(payload, np.uint8, self.uncompressed_size, offset=1)
            return row_kernels.dequantize_groups(content, *self._group_shape).reshape(self.shape)
        content = np.frombuffer(zstandard.decompress(memoryview(payload)[1:]), np.uint8)
        outlier_offset = self._value_count + 1 + sum(self.shape)
        quantized = adaptive.QuantizedValues(
            levels=content[: self._value_count].view(np.int8).reshape(1, *self.shape),
            exponents=content[self._value_count : outlier_offset],
            outliers=content[outlier_offset:].view(np.float32),
        )
        return adaptive.dequantize_values(quantized).reshape(self.shape)

    def migrate_row(self, content: bytes) -> bytes:
        """Convert a row of release 0.3.0 or 0.4.0, whose header is between scales and levels."""
        start, stop = self.uncompressed_size - self._value_count, -self._value_count
        return content[start:stop] + _UNCOMPRESSED_VERSION + content[:start] + content[stop:]
