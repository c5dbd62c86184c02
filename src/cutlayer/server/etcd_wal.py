"""Detects an etcd write-ahead log (WAL) that has lost synced records.

etcd takes a truncated or partly zeroed last segment for a torn write, drops the rest and starts.
It would then vote without entries that it has acknowledged (journal/disk-loss.md).
"""

import os
import struct
import zlib
from pathlib import Path

import msgspec

_FRAME_HEADER = struct.Struct("<Q")
_RECORD_SIZE_BITS = 56
_HEADER_FRAME_COUNT = 3  # A checksum seed, the member's ID and an empty snapshot.


class WalWatermark(msgspec.Struct, frozen=True):
    """The first `size` bytes of the file `segment` were synced and had this CRC-32."""

    segment: str = ""
    size: int = 0
    checksum: int = 0


def find_last_segment(wal_directory: Path) -> str:
    """Return the name of the newest segment, or "" if there is none."""
    return max((path.name for path in wal_directory.glob("*.wal")), default="")


def is_header_only(wal_directory: Path) -> bool:
    """Return whether etcd created the WAL and was killed before it saved an entry or a vote."""
    segments = list(wal_directory.glob("*.wal"))
    if len(segments) != 1:
        return False
    with segments[0].open("rb", buffering=0) as file:
        offset = 0
        for _ in range(_HEADER_FRAME_COUNT):
            offset += _read_frame_size(file.fileno(), offset)
        return _read_frame_size(file.fileno(), offset) == 0


def advance_watermark(wal_directory: Path, watermark: WalWatermark) -> WalWatermark:
    """Extend `watermark` over the frames that etcd has completed since. etcd may be running."""
    segment = find_last_segment(wal_directory)
    if segment > watermark.segment:
        watermark = WalWatermark(segment)
    if not segment or segment != watermark.segment:
        return watermark
    with (wal_directory / segment).open("rb", buffering=0) as file:
        # Segments are preallocated with zeros. A frame is complete once another one follows it.
        end = offset = watermark.size
        while frame_size := _read_frame_size(file.fileno(), offset):
            end, offset = offset, offset + frame_size
        if end == watermark.size:
            return watermark
        os.fsync(file.fileno())
        added = os.pread(file.fileno(), end - watermark.size, watermark.size)
    return WalWatermark(segment, end, zlib.crc32(added, watermark.checksum))


def verify_watermark(wal_directory: Path, watermark: WalWatermark) -> bool:
    """Return whether the WAL still holds everything that `watermark` covers."""
    if not watermark.segment:
        return True
    path = wal_directory / watermark.segment
    if not path.exists():
        return find_last_segment(wal_directory) > watermark.segment
    with path.open("rb") as file:
        return zlib.crc32(file.read(watermark.size)) == watermark.checksum


def _read_frame_size(descriptor: int, offset: int) -> int:
    header = os.pread(descriptor, _FRAME_HEADER.size, offset).ljust(_FRAME_HEADER.size, b"\0")
    top_byte, record_size = divmod(int(_FRAME_HEADER.unpack(header)[0]), 1 << _RECORD_SIZE_BITS)
    padding_size = top_byte & 7
    return _FRAME_HEADER.size + record_size + padding_size if record_size else 0
