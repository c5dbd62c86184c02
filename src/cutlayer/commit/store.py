"""Versions on disk: one snapshot, and one file for each later delta."""

import logging
import struct
from pathlib import Path

import msgspec
import xxhash

from cutlayer.commit.actions import Write, WriteDelta
from cutlayer.commit.version import Candidate, Version
from cutlayer.protocol.errors import FormatVersionError
from cutlayer.protocol.files import sync_directory, write_atomically

FORMAT_VERSION = 1
_HEADER = struct.Struct(">IQ")
"""Format version, and a checksum of the content that is seeded with the format version."""

logger = logging.getLogger(__name__)


class VersionStore:
    """Blocking file access. An OSError means that the node must stop."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)
        self._directory = directory
        self._snapshot_file = directory / "snapshot"

    def load(self) -> tuple[Version | None, list[Candidate]]:
        """Return the snapshot and the deltas. Damaged files are skipped: peers have copies."""
        for path in self._directory.glob(".*.tmp"):
            path.unlink()
        content = self._read(self._snapshot_file) if self._snapshot_file.exists() else None
        snapshot = None if content is None else msgspec.msgpack.decode(content, type=Version)
        contents = map(self._read, sorted(self._directory.glob("*.delta")))
        return snapshot, [Candidate.decode(content) for content in contents if content is not None]

    def write(self, write: Write) -> None:
        if isinstance(write, WriteDelta):
            candidate = write.candidate
            name = f"{candidate.delta.number:020}.{candidate.digest.hex()}.delta"
            self._write(self._directory / name, candidate.encoded)
            return
        self._write(self._snapshot_file, msgspec.msgpack.encode(write.version))
        for path in self._directory.glob("*.delta"):
            if bytes.fromhex(path.name.split(".")[1]) not in write.kept_digests:
                path.unlink()

    def _write(self, path: Path, content: bytes) -> None:
        checksum = xxhash.xxh3_64_intdigest(content, seed=FORMAT_VERSION)
        write_atomically(path, _HEADER.pack(FORMAT_VERSION, checksum) + content)

    def _read(self, path: Path) -> bytes | None:
        stored = path.read_bytes().ljust(_HEADER.size, b"\0")
        format_version, checksum = _HEADER.unpack_from(stored)
        content = stored[_HEADER.size :]
        if checksum != xxhash.xxh3_64_intdigest(content, seed=format_version):
            logger.error("%s is damaged; its version will be fetched from a peer", path)
            return None
        if format_version != FORMAT_VERSION:
            raise FormatVersionError(
                f"{path} has format version {format_version}; this release reads {FORMAT_VERSION}"
            )
        return content
