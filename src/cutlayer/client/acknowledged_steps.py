"""The state directory's `acknowledged` file: a ring of hashes of acknowledged IDs and payloads.

It is the evidence for a resent step whose digest the ledger has dropped. Without it that resend
raises StepExpiredError, so the file needs neither fsync nor a lock.
"""

import contextlib
import os
from pathlib import Path

import xxhash

from cutlayer.client.step_file import StepKey

SLOT_COUNT = 1 << 16
_SLOT_SIZE = 8
# Part of every hash, so that a file of another format matches no step.
_FORMAT_VERSION = 1


def store_acknowledgement(path: Path, key: StepKey) -> None:
    """Raises OSError."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
        file.seek(key.step_id % SLOT_COUNT * _SLOT_SIZE)
        file.write(_hash_key(key))


def was_acknowledged(path: Path, key: StepKey) -> bool:
    with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
        file.seek(key.step_id % SLOT_COUNT * _SLOT_SIZE)
        return file.read(_SLOT_SIZE) == _hash_key(key)
    return False


def _hash_key(key: StepKey) -> bytes:
    return xxhash.xxh3_64_digest(b"%d:%d:%s" % (_FORMAT_VERSION, *key))
