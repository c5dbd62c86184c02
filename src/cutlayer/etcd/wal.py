"""Detects an etcd write-ahead log (WAL) that has lost synced records.

etcd takes a truncated or partly zeroed last segment for a torn write, drops the rest and starts.
It would then vote without entries that it has acknowledged.
"""

import os
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

_FRAME_HEADER_SIZE = 8
_RECORD_SIZE_BITS = 56
_HEADER_FRAME_COUNT = 3  # A checksum seed, the member's ID and an empty snapshot.
# Paths of protobuf field numbers in a WAL record, from etcd's record.proto and raft.proto.
_RECORD_TYPE = (1,)
_ENTRY_TERM, _ENTRY_INDEX, _ENTRY_REQUEST = (3, 2), (3, 3), (3, 4)
_SNAPSHOT_INDEX, _SNAPSHOT_TERM = (3, 1), (3, 2)
_ENTRY_RECORD_TYPE, _SNAPSHOT_RECORD_TYPE = 2, 5
_LENGTH_DELIMITED = 2


class WalWatermark(msgspec.Struct, frozen=True):
    """The first `size` bytes of the file `segment` were synced and had this CRC-32."""

    segment: str = ""
    size: int = 0
    checksum: int = 0


class WalEntry(msgspec.Struct, frozen=True):
    """An entry of the Raft log."""

    index: int
    term: int
    request: bytes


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


def read_log_suffix(wal_directory: Path, substring: bytes) -> list[WalEntry]:
    """Return the Raft log's last consecutive entries, from the first occurrence of `substring`.

    Entries that a later leader replaced, with its own or with a snapshot, remain in the WAL and
    are omitted. etcd must not be running.
    """
    entries: list[WalEntry] = []
    for segment in sorted(wal_directory.glob("*.wal")):
        content = segment.read_bytes()
        first_offset = 0 if entries else content.find(substring)
        if first_offset < 0:
            continue
        for record in _read_records(content, first_offset):
            record_type = read_protobuf_integer(record, _RECORD_TYPE)
            if record_type == _ENTRY_RECORD_TYPE:
                index = read_protobuf_integer(record, _ENTRY_INDEX)
                if not index:  # The last record can be torn.
                    break
                while entries and entries[-1].index != index - 1:
                    entries.pop()
                request = read_protobuf_field(record, _ENTRY_REQUEST) or b""
                entries.append(WalEntry(index, read_protobuf_integer(record, _ENTRY_TERM), request))
            elif record_type == _SNAPSHOT_RECORD_TYPE:
                index = read_protobuf_integer(record, _SNAPSHOT_INDEX)
                term = read_protobuf_integer(record, _SNAPSHOT_TERM)
                if not any(entry.index == index and entry.term == term for entry in entries):
                    entries = [entry for entry in entries if entry.index > index]
    return entries


def read_protobuf_field(message: bytes, path: Sequence[int]) -> bytes | None:
    """Return the first value at a path of nested field numbers. A varint stays encoded."""
    if not path:
        return message
    end = 0
    while end < len(message):
        tag, start = _read_varint(message, end)
        value, end = _read_varint(message, start)
        if tag & 7 == _LENGTH_DELIMITED:
            start, end = end, end + value
        if tag >> 3 == path[0]:
            return read_protobuf_field(message[start:end], path[1:])
    return None


def read_protobuf_integer(message: bytes, path: Sequence[int]) -> int:
    return _read_varint(read_protobuf_field(message, path) or b"", 0)[0]


def _read_varint(content: bytes, offset: int) -> tuple[int, int]:
    """Return the value and the offset after it."""
    value = 0
    for index, byte in enumerate(content[offset : offset + 10]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, offset + index + 1
    return 0, len(content)


def _read_records(content: bytes, first_offset: int) -> Iterator[bytes]:
    """Yield a segment's records, from the one that contains `first_offset`."""
    offset = 0
    while True:
        start = offset + _FRAME_HEADER_SIZE
        record_size, frame_size = _parse_frame_header(content[offset:start])
        if not record_size:
            return
        offset += frame_size
        if offset > first_offset:
            yield content[start : start + record_size]


def _read_frame_size(descriptor: int, offset: int) -> int:
    return _parse_frame_header(os.pread(descriptor, _FRAME_HEADER_SIZE, offset))[1]


def _parse_frame_header(header: bytes) -> tuple[int, int]:
    """Return the sizes of the record and of its frame, which are 0 at the end of a segment."""
    top_byte, record_size = divmod(int.from_bytes(header, "little"), 1 << _RECORD_SIZE_BITS)
    padding_size = top_byte & 7
    return record_size, _FRAME_HEADER_SIZE + record_size + padding_size if record_size else 0
