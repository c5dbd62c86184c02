"""Versions on disk: one snapshot, and one file for each later delta."""

import logging
import os
import struct
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from cutlayer.commit.actions import Write, WriteDelta
from cutlayer.protocol.checked_format import check_format_version
from cutlayer.protocol.errors import FormatVersionError
from cutlayer.state.version import Candidate, Version, is_intact
from cutlayer.system.buffers import Buffer, encode_parts
from cutlayer.system.files import sync_directory, write_atomically

FORMAT_VERSION = 2
MIN_FORMAT_VERSION = 1
"""Format 1 lacks only fields that have defaults. The next snapshot replaces its files."""
_HEADER = struct.Struct(">IQ")
"""Format version, and a checksum of the content that is seeded with the format version."""

_Stored = TypeVar("_Stored")

logger = logging.getLogger(__name__)


class VersionStore:
    """Blocking file access. An OSError means that the node must stop."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)
        self._directory = directory
        self._snapshot_file = directory / "snapshot"

    def load(self) -> tuple[Version | None, list[Candidate]]:
        """Delete the temporary files of a crash, and do `read_files`. Only the owner may."""
        for path in self._directory.glob(".*.tmp"):
            path.unlink()
        return self.read_files()

    def read_files(self) -> tuple[Version | None, list[Candidate]]:
        """Return the snapshot and the deltas. Damaged files are skipped: peers have copies."""
        snapshot = None
        if self._snapshot_file.exists():
            snapshot = self._read_file(self._snapshot_file, _decode_snapshot)
        paths = sorted(self._directory.glob("*.delta"))
        return snapshot, [
            each for path in paths if (each := self._read_file(path, Candidate.decode))
        ]

    def write(self, write: Write) -> None:
        if isinstance(write, WriteDelta):
            candidate = write.candidate
            name = f"{candidate.delta.number:020}.{candidate.digest.hex()}.delta"
            _write_delta_file(self._directory / name, _add_header(candidate.encoded))
            return
        write_atomically(self._snapshot_file, *_add_header(*encode_parts(write.version)))
        for path in self._directory.glob("*.delta"):
            if bytes.fromhex(path.name.split(".")[1]) not in write.kept_digests:
                path.unlink()

    def _read_file(self, path: Path, decode: Callable[[Buffer], _Stored | None]) -> _Stored | None:
        stored = path.read_bytes().ljust(_HEADER.size, b"\0")
        format_version, checksum = _HEADER.unpack_from(stored)
        content = memoryview(stored)[_HEADER.size :]
        value = None
        if checksum == xxhash.xxh3_64_intdigest(content, seed=format_version):
            check_format_version(path, format_version, MIN_FORMAT_VERSION, FORMAT_VERSION)
            try:
                value = decode(content)
            except msgspec.ValidationError as error:
                raise FormatVersionError(
                    f"{path} is from a later release ({error}); upgrade this server"
                ) from error
        if value is None:
            logger.error("%s is damaged or incomplete; skipping it", path)
        return value


def _add_header(*parts: Buffer) -> list[Buffer]:
    checksum = xxhash.xxh3_64(seed=FORMAT_VERSION)
    for part in parts:
        checksum.update(part)
    return [_HEADER.pack(FORMAT_VERSION, checksum.intdigest()), *parts]


def _write_delta_file(path: Path, parts: list[Buffer]) -> None:
    """Write without a rename, which saves 2 ms of a round on a virtual disk.

    A torn file was never acknowledged, and fails its checksum. An existing file may have been
    acknowledged, so it is replaced atomically.
    """
    if path.exists():
        write_atomically(path, *parts)
        return
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.writelines(parts)
        file.flush()
        os.fsync(file.fileno())
    sync_directory(path.parent)


def _decode_snapshot(content: Buffer) -> Version | None:
    snapshot = msgspec.msgpack.decode(content, type=Version)
    return snapshot if is_intact(snapshot) else None
