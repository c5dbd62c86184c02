"""Versions on disk: one snapshot, and one file for each later delta, and the tip.

The tip is an empty file whose name says what the other files must rebuild, so that a missing
file is noticed. It is renamed before each write's directory sync, and so costs no fsync. That
needs a file system that keeps the renames in one directory in order, as ext4 and XFS do.
"""

import logging
import re
import struct
from collections.abc import Callable
from pathlib import Path

import msgspec
import xxhash

from cutlayer.commit.actions import Write, WriteDelta
from cutlayer.commit.version import Candidate, Tip, Version
from cutlayer.protocol.errors import FormatVersionError
from cutlayer.protocol.files import replace_file, sync_directory

FORMAT_VERSION = 1
_HEADER = struct.Struct(">IQ")
"""Format version, and a checksum of the content that is seeded with the format version."""
_TIP_NAME = re.compile(r"(?P<number>[0-9]+)\.(?P<digest>[0-9a-f]{64})\.(?P<identity>.*)\.tip")

logger = logging.getLogger(__name__)


class VersionStore:
    """Blocking file access. An OSError means that the node must stop.

    `get_identity` returns a text that differs between a file and any copy of it.
    """

    def __init__(self, directory: Path, get_identity: Callable[[Path], str] = lambda _: "") -> None:
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)
        self._directory = directory
        self._snapshot_file = directory / "snapshot"
        self._get_identity = get_identity
        self._tip_file: Path | None = None

    def load_tip(self, *, is_copy_trusted: bool = False) -> Tip | None:
        """Return None if the tip is missing, or was copied from somewhere."""
        paths = list(self._directory.glob("*.tip"))
        if len(paths) != 1 or not (match := _TIP_NAME.fullmatch(paths[0].name)):
            return None
        if match["identity"] != self._get_identity(paths[0]) and not is_copy_trusted:
            return None
        return Tip(int(match["number"]), bytes.fromhex(match["digest"]))

    def remove_tip(self) -> None:
        for path in self._directory.glob("*.tip"):
            path.unlink()
        self._tip_file = None
        sync_directory(self._directory)

    def write_tip(self, tip: Tip) -> None:
        """Make `tip` and every earlier rename durable."""
        if self._tip_file is None:
            self._tip_file, *others = *self._directory.glob("*.tip"), self._directory / "new.tip"
            for path in others:
                path.unlink(missing_ok=True)
            self._tip_file.touch(0o600)
        name = f"{tip.number}.{tip.digest.hex()}.{self._get_identity(self._tip_file)}.tip"
        self._tip_file = self._tip_file.rename(self._directory / name)
        sync_directory(self._directory)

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
            self._write(self._directory / name, candidate.encoded, write.tip)
            return
        self._write(self._snapshot_file, msgspec.msgpack.encode(write.version), write.tip)
        for path in self._directory.glob("*.delta"):
            if bytes.fromhex(path.name.split(".")[1]) not in write.kept_digests:
                path.unlink()

    def _write(self, path: Path, content: bytes, tip: Tip) -> None:
        checksum = xxhash.xxh3_64_intdigest(content, seed=FORMAT_VERSION)
        replace_file(path, _HEADER.pack(FORMAT_VERSION, checksum) + content)
        self.write_tip(tip)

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
