"""Files in memory, and the one that carries cache rows."""

import contextlib
import ctypes
import mmap
import os
from collections.abc import Iterator

_MFD_CLOEXEC = 1
_LIBC = ctypes.CDLL(None, use_errno=True)


def create_memory_file() -> int:
    """Return the descriptor of an empty file in memory.

    A Python that was built against an old C library, such as conda-forge's, lacks os.memfd_create.
    """
    descriptor: int = _LIBC.memfd_create(b"cutlayer", _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), "memfd_create")
    return descriptor


class RowFile:
    """Carries cache rows from a worker to the cache process, whose heap holds no plaintext (P7).

    It is a sparse file in memory: the worker appends, and the reader discards what it has read.
    """

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._end = 0

    def append(self, content: bytes) -> int:
        """Return the offset of `content`."""
        offset = self._end
        self._end += len(content) + -len(content) % mmap.PAGESIZE
        os.pwrite(self._descriptor, content, offset)
        return offset

    @contextlib.contextmanager
    def consume_rows(self, offset: int, byte_count: int) -> Iterator[memoryview]:
        pages = mmap.mmap(self._descriptor, byte_count, offset=offset)
        try:
            yield memoryview(pages)
        finally:
            pages.madvise(mmap.MADV_REMOVE)

    def close(self) -> None:
        os.close(self._descriptor)
