"""A server's release files. Each is named by its SHA-256, and never changes."""

import errno
import hashlib
import shutil
import time
from pathlib import Path

from cutlayer.system.buffers import Buffer
from cutlayer.system.files import sync_directory, write_atomically

MIN_FREE_BYTES = 16 << 20
"""A file must leave this much free, and its own size, because a full disk ends the node."""
REHASH_SECONDS = 6 * 3600.0
"""A file is hashed again after this long, and whenever its size or change time differs."""


class ReleaseStore:
    """Every method blocks on the disk."""

    def __init__(self, parent_directory: Path) -> None:
        self.directory = parent_directory / "releases"
        self._results: dict[tuple[str, int, int], bool] = {}
        self._results_expire_at = 0.0

    def is_intact(self, digest: str) -> bool:
        if time.monotonic() > self._results_expire_at:
            self._results, self._results_expire_at = {}, time.monotonic() + REHASH_SECONDS
        results = self._results
        try:
            status = (self.directory / digest).stat()
            if (key := (digest, status.st_size, status.st_ctime_ns)) not in results:
                with (self.directory / digest).open("rb") as file:
                    results[key] = hashlib.file_digest(file, "sha256").hexdigest() == digest
                sync_directory(self.directory)  # A crash may have interrupted `write_file`.
        except OSError:
            return False
        return results[key]

    def read_chunk(self, digest: str, offset: int, size: int) -> bytes:
        with (self.directory / digest).open("rb") as file:
            file.seek(offset)
            return file.read(size)

    def read_file(self, digest: str) -> bytes | None:
        """Return None if the file is missing or damaged."""
        try:
            content = (self.directory / digest).read_bytes()
        except OSError:
            return None
        return content if has_digest(content, digest) else None

    def write_file(self, digest: str, content: Buffer | bytearray) -> None:
        self.directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(self.directory.parent)
        required_bytes = len(content) + max(len(content), MIN_FREE_BYTES)
        if (free_bytes := shutil.disk_usage(self.directory).free) < required_bytes:
            message = f"{free_bytes:,} bytes are free, and a release needs {required_bytes:,}"
            raise OSError(errno.ENOSPC, message, str(self.directory))
        write_atomically(self.directory / digest, content)

    def list_files(self) -> list[Path]:
        """The temporary files of interrupted writes are among them."""
        return list(self.directory.iterdir()) if self.directory.is_dir() else []


def has_digest(content: Buffer | bytearray, digest: str) -> bool:
    return hashlib.sha256(content).hexdigest() == digest
