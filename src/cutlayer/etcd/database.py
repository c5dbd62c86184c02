"""Detects, before etcd starts, a database that has lost a swap which it claims to have applied.

etcd replays only the WAL entries after the database's `consistent_index`, and the database has no
checksums. As leader, such a member would copy its stale commit record to lagging members in a Raft
snapshot. The file is a bbolt B+ tree, whose layout is the same in every
release that `etcd_process.find_etcd_command` accepts.
"""

import logging
import mmap
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from cutlayer.etcd.contents import FORMAT_VERSION, RECORD_KEY
from cutlayer.etcd.wal import read_log_suffix, read_protobuf_field, read_protobuf_integer
from cutlayer.protocol.checked_format import decode_checked

_PAGE_HEADER = struct.Struct("=8xHH4x")  # flags, element count
_META_PAGE = struct.Struct("=24xI4xQ24xQ")  # page size, root page ID, transaction ID
_BRANCH_ELEMENT = struct.Struct("=8xQ")  # child page ID
_LEAF_ELEMENT = struct.Struct("=4xIII")  # key offset, key size, value size
_BUCKET_HEADER = struct.Struct("=Q8x")  # root page ID, or 0 if the page follows inline
_BRANCH_FLAG = 1
_FILE_HEADER = struct.Struct("=16xII")  # magic number, format version
_BBOLT_FORMAT = (0xED0CDAED, 2)

# Paths of protobuf field numbers, from etcd's kv.proto, raft_internal.proto and rpc.proto.
_STORED_KEY, _STORED_REVISION, _STORED_VALUE = (1,), (3,), (5,)
_SWAP = (6, 2, 4)  # txn.success[0].request_txn
_EXPECTED_VALUE = (*_SWAP, 1, 7)  # compare[0].value
_NEW_VALUE = (*_SWAP, 2, 2, 2)  # success[0].request_put.value
_CREATION = (*_SWAP, 3)  # failure[0], which writes the new value if the key is absent
_ALARM_ACTION, _DEACTIVATE = (10, 1), b"\x02"

logger = logging.getLogger(__name__)


class RecordWatermark(msgspec.Struct, frozen=True):
    """The Raft entries up to `raft_index` wrote the commit record at etcd's `revision` or later."""

    raft_index: int = 0
    revision: int = 0


class _Database(NamedTuple):
    """`applied_term` is 0 under etcd 3.4. `record` is the encoded commit record."""

    applied_index: int
    applied_term: int
    record: bytes | None
    record_revision: int
    has_alarm: bool


def has_lost_swap(
    database_file: Path, wal_directory: Path, watermark: RecordWatermark | None = None
) -> bool:
    """Return whether the applied entries cannot have resulted in the database's record.

    `watermark` covers the swaps that the WAL cannot prove, such as those of a received snapshot.
    Missing evidence and unknown formats give False.
    """
    try:
        applied_index, applied_term, record, revision, has_alarm = _read_database(database_file)
    except (
        FileNotFoundError,
        LookupError,
        ValueError,
        OverflowError,
        RecursionError,
        struct.error,
    ) as error:
        logger.info("cannot compare %s with etcd's write-ahead log: %r", database_file, error)
        return False  # etcd reads such a file, rebuilds it from the WAL, or crashes on it.

    if watermark and applied_index >= watermark.raft_index and revision < watermark.revision:
        return True
    entries = read_log_suffix(wal_directory, record or RECORD_KEY)
    # During an alarm etcd logs swaps but refuses them. etcd 3.4 can store the end of an alarm
    # before it stores that entry's index.
    if has_alarm or any(
        _ends_alarm(entry.request) for entry in entries if entry.index > applied_index
    ):
        return False
    applied = [entry for entry in entries if entry.index <= applied_index]
    # etcd 3.4 stores no term, but it syncs an entry before it applies it.
    if (
        not applied
        or applied[-1].index != applied_index
        or applied_term not in (0, applied[-1].term)
    ):
        return False
    return record in _find_impossible_values(entry.request for entry in applied)


def _ends_alarm(request: bytes) -> bool:
    return read_protobuf_field(request, _ALARM_ACTION) == _DEACTIVATE


def _find_impossible_values(requests: Iterable[bytes]) -> set[bytes | None]:
    """Return values that RECORD_KEY cannot have after `requests`, whatever it had before them.

    None stands for an absent key.
    """
    impossible: set[bytes | None] = set()
    for request in requests:
        if RECORD_KEY not in request:
            if _ends_alarm(request):
                impossible.clear()  # Any earlier swap may have been refused.
            continue
        expected = read_protobuf_field(request, _EXPECTED_VALUE)
        new = read_protobuf_field(request, _NEW_VALUE) or b""
        if expected is None or decode_checked(new, FORMAT_VERSION, "a swap in etcd's WAL") is None:
            impossible.clear()  # A torn or unknown request may have written any value.
            continue
        matching = {expected, None} if read_protobuf_field(request, _CREATION) else {expected}
        if not matching <= impossible:
            impossible |= matching
            impossible.discard(new)
    return impossible


def _read_database(database_file: Path) -> _Database:
    with (
        database_file.open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content,
    ):
        tree = _Tree(content)
        metadata = dict(tree.read_bucket(b"meta"))
        records = (
            revision
            for _, revision in tree.read_bucket(b"key")
            if read_protobuf_field(revision, _STORED_KEY) == RECORD_KEY
        )
        latest = next(records, b"")
        return _Database(
            applied_index=int.from_bytes(metadata[b"consistent_index"]),
            applied_term=int.from_bytes(metadata.get(b"term", b"")),
            record=read_protobuf_field(latest, _STORED_VALUE),
            record_revision=read_protobuf_integer(latest, _STORED_REVISION),
            has_alarm=any(tree.read_bucket(b"alarm")),
        )


class _Tree:
    """The last committed transaction of a bbolt file."""

    def __init__(self, content: mmap.mmap) -> None:
        if (file_format := _FILE_HEADER.unpack_from(content)) != _BBOLT_FORMAT:
            raise ValueError(f"unknown bbolt magic number and version {file_format}")
        self._content = content
        self._page_size: int = _META_PAGE.unpack_from(content)[0]
        meta_pages = (_META_PAGE.unpack_from(content, offset) for offset in (0, self._page_size))
        root_page_id = max(meta_pages, key=lambda meta_page: meta_page[2])[1]
        self._buckets = dict(self._walk_page(root_page_id * self._page_size))

    def read_bucket(self, name: bytes) -> Iterator[tuple[bytes, bytes]]:
        """Yield the keys and values in descending order of the keys."""
        offset = self._buckets[name].start
        (page_id,) = _BUCKET_HEADER.unpack_from(self._content, offset)
        page_offset = page_id * self._page_size or offset + _BUCKET_HEADER.size
        for key, value_range in self._walk_page(page_offset):
            yield key, self._content[value_range]

    def _walk_page(self, page_offset: int) -> Iterator[tuple[bytes, slice]]:
        flags, element_count = _PAGE_HEADER.unpack_from(self._content, page_offset)
        for index in reversed(range(element_count)):
            offset = page_offset + _PAGE_HEADER.size + index * _LEAF_ELEMENT.size
            if flags == _BRANCH_FLAG:
                (page_id,) = _BRANCH_ELEMENT.unpack_from(self._content, offset)
                yield from self._walk_page(page_id * self._page_size)
            else:
                key_offset, key_size, value_size = _LEAF_ELEMENT.unpack_from(self._content, offset)
                value_offset = offset + key_offset + key_size
                key = self._content[offset + key_offset : value_offset]
                yield key, slice(value_offset, value_offset + value_size)
