"""The state directory's `acknowledged` file: a header, then a ring of hashes of applied steps.

It is the evidence for a resent step whose digest the ledger has dropped. Without it that resend
raises StepExpiredError, so the file needs neither fsync nor a lock.
"""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import xxhash

from cutlayer.client.steps.file import StepKey
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.records import SHORT_DIGEST_SIZE, find_short_digest

SLOT_COUNT = 1 << 16
_SLOT_SIZE = 8
# Part of every hash, so that a file of another format matches no step.
_FORMAT_VERSION = 1


def store_acknowledgement(path: Path, key: StepKey, servers_revision: int) -> None:
    """Raises OSError."""
    with _open_file(path, servers_revision) as file:
        _write_slot(file, key)


def store_session_digests(path: Path, session: SessionReply) -> None:
    """Store the ledger's steps, whose replies may have been lost. Raises OSError."""
    digests, step_id = bytes.fromhex(session.recent_digests), session.last_step_id
    with _open_file(path, session.servers_revision) as file:
        while digest := find_short_digest(digests, session.last_step_id, step_id):
            _write_slot(file, StepKey(step_id, digest))
            step_id -= 1


def was_acknowledged(path: Path, key: StepKey, servers_revision: int) -> bool:
    with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
        if file.read(_SLOT_SIZE) == _hash_revision(servers_revision):
            file.seek(_get_offset(key))
            return file.read(_SLOT_SIZE) == _hash_key(key)
    return False


@contextlib.contextmanager
def _open_file(path: Path, servers_revision: int) -> Iterator[BinaryIO]:
    """A recovery reuses step IDs and raises `servers_revision`, so a new one empties the ring."""
    with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b", buffering=0) as file:
        if file.read(_SLOT_SIZE) != (header := _hash_revision(servers_revision)):
            file.seek(0)
            file.truncate()
            file.write(header)
        yield file


def _hash_revision(servers_revision: int) -> bytes:
    return xxhash.xxh3_64_digest(b"%d" % servers_revision)


def _write_slot(file: BinaryIO, key: StepKey) -> None:
    file.seek(_get_offset(key))
    file.write(_hash_key(key))


def _get_offset(key: StepKey) -> int:
    return (1 + key.step_id % SLOT_COUNT) * _SLOT_SIZE


def _hash_key(key: StepKey) -> bytes:
    fields = (_FORMAT_VERSION, key.step_id, key.digest[:SHORT_DIGEST_SIZE])
    return xxhash.xxh3_64_digest(b"%d:%d:%s" % fields)
