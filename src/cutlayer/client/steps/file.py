"""The state directory's `steps` file: a header, then fixed-size slots with one step each.

A slot has its own checksum, lies within one disk sector and is overwritten in place, so a crash
damages no other slot.
"""

import contextlib
import enum
import itertools
import os
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

import filelock
import xxhash

from cutlayer.protocol.errors import FormatVersionError
from cutlayer.protocol.tensors import CONTENT_DIGEST_SIZE
from cutlayer.system.files import write_atomically

# Releases before 0.6.0 write zeros in the last two fields, and ignore them.
_FIELDS = struct.Struct(f">Q16sIId{CONTENT_DIGEST_SIZE}s?")
_CHECKSUM_SIZE = 8
SLOT_SIZE = _FIELDS.size + _CHECKSUM_SIZE
_EMPTY_SLOT = bytes(SLOT_SIZE)
_HEADER_LINE = b"cutlayer steps, format_version 1\n"
_INITIAL_FILE_SIZE = 8192
_LOCK_TIMEOUT_SECONDS = 0.25
_LOCK_POLL_SECONDS = 0.001

# fsync would also commit the modification time to the file system's journal.
_sync_data = getattr(os, "fdatasync", os.fsync)


class StepState(enum.IntEnum):
    """What a step's program has been told: no outcome yet, an unknown one, or the commit."""

    SENT = 1
    UNKNOWN = 2
    ACKNOWLEDGED = 3


class StepKey(NamedTuple):
    step_id: int
    digest: bytes


class StepRecord(NamedTuple):
    """`process_id` and `process_start_time` identify the process that last sent the step.

    With `is_ambiguous`, a call with the same payload must have a step ID.
    """

    state: StepState
    process_id: int
    process_start_time: float
    content_digest: bytes = b""
    is_ambiguous: bool = False


class StepFileLockedError(Exception):
    """Another process holds the file's lock, perhaps because it is stopped."""


class StepFile:
    """Any number of processes can share the file. The methods raise OSError.

    They run on an event loop, so they block for at most _LOCK_TIMEOUT_SECONDS, and not again
    until they have had the lock. Then they raise StepFileLockedError.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self._parsed_slots: dict[bytes, tuple[StepKey, StepRecord] | None] = {}
        self.damaged_offsets: set[int] = set()
        self._lock_timeout = _LOCK_TIMEOUT_SECONDS
        # The records at the last access, and the same with the changes that are not written yet.
        self._stored_records: dict[StepKey, StepRecord] = {}
        self._deferred_records: dict[StepKey, StepRecord] | None = None

    @property
    def has_deferred_changes(self) -> bool:
        return self._deferred_records is not None

    def read_records(self) -> dict[StepKey, StepRecord]:
        """It also writes the deferred changes. A read-only file is read without the lock."""
        if not self.has_deferred_changes and self._is_read_only():
            return self._parse_slots(self.path.read_bytes())[0]
        with self.edit_records() as records:
            return dict(records)

    @contextlib.contextmanager
    def edit_or_defer_records(self) -> Iterator[dict[StepKey, StepRecord]]:
        """Like `edit_records`, but while the file is locked, keep the changes for the next access.

        A deferred change is dropped if another process has changed that record.
        """
        try:
            with self.edit_records() as records:
                yield records
        except StepFileLockedError:
            if self._deferred_records is None:
                # The file pads a short content digest, so compare with the parsed form.
                self._stored_records = {
                    key: record._replace(
                        content_digest=record.content_digest.ljust(CONTENT_DIGEST_SIZE, b"\0")
                    )
                    for key, record in self._stored_records.items()
                }
                self._deferred_records = dict(self._stored_records)
            yield self._deferred_records

    @contextlib.contextmanager
    def edit_records(self) -> Iterator[dict[StepKey, StepRecord]]:
        """Yield the records under a lock, and write their changes without syncing them."""
        with self._open_locked_file() as file:
            stored_records, offsets = self._parse_slots(file.read())
            records = self._apply_deferred_changes(stored_records)
            yield records
            slots = {offsets.pop(key): _EMPTY_SLOT for key in stored_records.keys() - records}
            used_offsets = self.damaged_offsets.union(offsets.values())
            free_offsets = itertools.filterfalse(
                used_offsets.__contains__, itertools.count(SLOT_SIZE, SLOT_SIZE)
            )
            for key, record in records.items() - stored_records.items():
                fields = _FIELDS.pack(*key, *record)
                offset = offsets.get(key) or next(free_offsets)
                slots[offset] = fields + xxhash.xxh3_64_digest(fields)
            for offset, slot in slots.items():
                file.seek(offset)
                file.write(slot)
            self._stored_records, self._deferred_records = records, None

    def sync_records(self) -> None:
        with self.path.open("r+b", buffering=0) as file:
            _sync_data(file.fileno())

    def _is_read_only(self) -> bool:
        return not os.access(self.path, os.W_OK) and self.path.exists()

    def _apply_deferred_changes(
        self, stored_records: dict[StepKey, StepRecord]
    ) -> dict[StepKey, StepRecord]:
        records = dict(stored_records)
        if (deferred_records := self._deferred_records) is not None:
            for key in deferred_records.keys() | self._stored_records.keys():
                if stored_records.get(key) == self._stored_records.get(key):
                    records.pop(key, None)
                    if key in deferred_records:
                        records[key] = deferred_records[key]
        return records

    @contextlib.contextmanager
    def _open_locked_file(self) -> Iterator[BinaryIO]:
        timeout, self._lock_timeout = self._lock_timeout, 0
        if not self.path.exists():
            self._create_file(timeout)
        deadline = time.monotonic() + timeout
        with self.path.open("r+b", buffering=0) as file:
            while not filelock.lock_descriptor(file.fileno(), blocking=False):
                if time.monotonic() >= deadline:
                    raise StepFileLockedError
                time.sleep(_LOCK_POLL_SECONDS)
            self._lock_timeout = _LOCK_TIMEOUT_SECONDS
            try:
                yield file
            finally:
                filelock.unlock_descriptor(file.fileno())

    def _create_file(self, timeout: float) -> None:
        lock_path = self.path.with_name(f".{self.path.name}.lock")
        try:
            with filelock.FileLock(lock_path, timeout, mode=0o600):
                if not self.path.exists():
                    write_atomically(self.path, _HEADER_LINE.ljust(_INITIAL_FILE_SIZE, b"\0"))
        except filelock.Timeout:
            raise StepFileLockedError from None

    def _parse_slots(self, content: bytes) -> tuple[dict[StepKey, StepRecord], dict[StepKey, int]]:
        """Return the records and their offsets. It also sets `damaged_offsets`."""
        if not content.startswith(_HEADER_LINE):
            raise FormatVersionError(
                f"{self.path} starts with {content[: len(_HEADER_LINE)]!r}; expected "
                f"{_HEADER_LINE!r}. Use the release that wrote it, or delete it if it is damaged"
            )
        records, offsets, self.damaged_offsets = {}, {}, set()
        # Few slots change between two reads, and parsing is most of a read's CPU time.
        known_slots, self._parsed_slots = self._parsed_slots, {}
        for offset in range(SLOT_SIZE, len(content.rstrip(b"\0")), SLOT_SIZE):
            slot = content[offset : offset + SLOT_SIZE]
            parsed = known_slots[slot] if slot in known_slots else _parse_slot(slot)
            self._parsed_slots[slot] = parsed
            if parsed:
                key, record = parsed
                records[key], offsets[key] = record, offset
            elif any(slot):
                self.damaged_offsets.add(offset)
        return records, offsets


def _parse_slot(slot: bytes) -> tuple[StepKey, StepRecord] | None:
    if xxhash.xxh3_64_digest(slot[: _FIELDS.size]) != slot[_FIELDS.size :]:
        return None
    step_id, digest, state, *other_fields = _FIELDS.unpack_from(slot)
    return StepKey(step_id, digest), StepRecord(StepState(state), *other_fields)
