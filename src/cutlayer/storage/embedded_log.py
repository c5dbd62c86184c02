"""The commit log of a single server: one file, and one fsync per swap."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from cutlayer.commit.log import CommitRecord
from cutlayer.protocol.checked_format import decode_checked, encode_checked
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.system.files import sync_directory, write_atomically

FORMAT_VERSION = 1
PAGE_SIZE = 4096
_CONTENT_SIZE = PAGE_SIZE - len(encode_checked(b"", FORMAT_VERSION))


class EmbeddedLog:
    """A CommitLog in `directory`.

    Every swap writes the record to two pages. A power loss tears at most the sector that is being
    written, and then the other page holds the old or the new record. Damage to one page after the
    fsync loses nothing. If both pages are invalid, the constructor raises ConfigurationError.
    """

    def __init__(self, directory: Path, initial: CommitRecord) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        sync_directory(directory.parent)
        self._path = directory / "commit-record"
        self._sequence, self._record = _read_file(self._path) or (0, initial)
        # The previous process may have written this record and crashed before its fsync.
        write_atomically(self._path, _encode_page(self._sequence, self._record) * 2)
        self._file = self._path.open("r+b", buffering=0)
        self._write_error: OSError | None = None
        # One thread keeps swaps in order even when their callers are cancelled.
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="commit-log")

    async def compare_and_swap(self, expected: CommitRecord, new: CommitRecord) -> CommitRecord:
        """See CommitLog. After one failed write or fsync, every call raises OSError."""
        return await asyncio.wrap_future(self._executor.submit(self._swap_record, expected, new))

    async def close(self) -> None:
        await asyncio.to_thread(self._executor.shutdown)
        self._file.close()

    def _swap_record(self, expected: CommitRecord, new: CommitRecord) -> CommitRecord:
        if self._write_error is not None:
            raise self._write_error
        if self._record == expected != new:
            content = _encode_page(self._sequence + 1, new) * 2
            try:
                if os.pwrite(self._file.fileno(), content, 0) != len(content):
                    raise OSError(f"short write to {self._path}")
                os.fsync(self._file.fileno())
            except OSError as error:
                self._write_error = error
                raise
            self._sequence, self._record = self._sequence + 1, new
        return self._record


def _encode_page(sequence: int, record: CommitRecord) -> bytes:
    content = msgspec.json.encode((sequence, record)).ljust(_CONTENT_SIZE)
    return encode_checked(content, FORMAT_VERSION)


def _read_file(path: Path) -> tuple[int, CommitRecord] | None:
    """Return the newest valid page's sequence number and record, or None without a file."""
    if not path.exists():
        return None
    pages = path.read_bytes()
    entries = [
        msgspec.json.decode(content, type=tuple[int, CommitRecord])
        for page in (pages[:PAGE_SIZE], pages[PAGE_SIZE:])
        if (content := decode_checked(page, FORMAT_VERSION, path))
    ]
    if not entries:
        raise ConfigurationError(
            f"the commit log {path} is damaged: both copies of its record fail their checksum; "
            "restore the cluster from a backup"
        )
    return max(entries, key=lambda entry: entry[0])
