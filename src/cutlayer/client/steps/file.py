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
_LOCK_TIMEOUT_SECONDS = 5.0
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


class StepFile:
    """Any number of processes can share the file. The methods raise OSError."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._parsed_slots: dict[bytes, tuple[StepKey, StepRecord] | None] = {}

    def read_records(self) -> dict[StepKey, StepRecord]:
        with self._open_locked_file() as file:
            return self._parse_slots(file.read())[0]

    @contextlib.contextmanager
    def edit_records(self) -> Iterator[dict[StepKey, StepRecord]]:
        """Yield the records under a lock, and write their changes without syncing them."""
        with self._open_locked_file() as file:
            stored_records, offsets = self._parse_slots(file.read())
            records = dict(stored_records)
            yield records
            slots = {offsets.pop(key): _EMPTY_SLOT for key in stored_records.keys() - records}
            free_offsets = itertools.filterfalse(
                set(offsets.values()).__contains__, itertools.count(SLOT_SIZE, SLOT_SIZE)
            )
            for key, record in records.items() - stored_records.items():
                fields = _FIELDS.pack(*key, *record)
                offset = offsets.get(key) or next(free_offsets)
                slots[offset] = fields + xxhash.xxh3_64_digest(fields)
            for offset, slot in slots.items():
                file.seek(offset)
                file.write(slot)

    def sync_records(self) -> None:
        with self.path.open("r+b", buffering=0) as file:
            _sync_data(file.fileno())

    @contextlib.contextmanager
    def _open_locked_file(self) -> Iterator[BinaryIO]:
        if not self.path.exists():
            self._create_file()
        deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
        with self.path.open("r+b", buffering=0) as file:
            while not filelock.lock_descriptor(file.fileno(), blocking=False):
                if time.monotonic() > deadline:
                    raise filelock.Timeout(str(self.path))
                time.sleep(_LOCK_POLL_SECONDS)
            try:
                yield file
            finally:
                filelock.unlock_descriptor(file.fileno())

    def _create_file(self) -> None:
        lock_path = self.path.with_name(f".{self.path.name}.lock")
        with filelock.FileLock(lock_path, _LOCK_TIMEOUT_SECONDS, mode=0o600):
            if not self.path.exists():
                write_atomically(self.path, _HEADER_LINE.ljust(_INITIAL_FILE_SIZE, b"\0"))

    def _parse_slots(self, content: bytes) -> tuple[dict[StepKey, StepRecord], dict[StepKey, int]]:
        """Return the records and their offsets. A torn slot counts as empty."""
        if not content.startswith(_HEADER_LINE):
            raise FormatVersionError(
                f"{self.path} starts with {content[: len(_HEADER_LINE)]!r}; expected "
                f"{_HEADER_LINE!r}. Use the release that wrote it, or delete it if it is damaged"
            )
        records, offsets = {}, {}
        # Few slots change between two reads, and parsing is most of a read's CPU time.
        known_slots, self._parsed_slots = self._parsed_slots, {}
        for offset in range(SLOT_SIZE, len(content.rstrip(b"\0")), SLOT_SIZE):
            slot = content[offset : offset + SLOT_SIZE]
            parsed = known_slots[slot] if slot in known_slots else _parse_slot(slot)
            self._parsed_slots[slot] = parsed
            if parsed:
                key, record = parsed
                records[key], offsets[key] = record, offset
        return records, offsets


def _parse_slot(slot: bytes) -> tuple[StepKey, StepRecord] | None:
    if xxhash.xxh3_64_digest(slot[: _FIELDS.size]) != slot[_FIELDS.size :]:
        return None
    step_id, digest, state, *other_fields = _FIELDS.unpack_from(slot)
    return StepKey(step_id, digest), StepRecord(StepState(state), *other_fields)
