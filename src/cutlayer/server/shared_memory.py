"""Arrays that a node shares with its workers. They vanish with the last process that maps them."""

import contextlib
import ctypes
import mmap
import os
from collections.abc import Callable, Iterator

import numpy as np
import xxhash

from cutlayer.server.worker_messages import WeightsRef
from cutlayer.tail.model import FlatArray

RING_LENGTH = 8
SLOT_BYTES_PER_WORKER = 1 << 30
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


def create_arrays(array_count: int, size: int) -> int:
    """Return the descriptor of `array_count` float32 arrays. Unused pages take no memory."""
    descriptor = create_memory_file()
    os.ftruncate(descriptor, array_count * size * 4)
    return descriptor


def map_arrays(descriptor: int, size: int) -> FlatArray:
    """Return the arrays as the rows of a matrix."""
    return np.frombuffer(mmap.mmap(descriptor, 0), np.float32).reshape(-1, size)


def get_slot_count(slot_size: int) -> int:
    """Return how many unmerged steps a worker may have."""
    return min(128, max(4, SLOT_BYTES_PER_WORKER // (4 * slot_size)))


class RowFile:
    """Carries cache rows from a worker to its node, whose heap thus holds no plaintext (P7).

    It is a sparse file in memory: the worker appends, and the node discards what it has read.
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
    def take(self, offset: int, byte_count: int) -> Iterator[memoryview]:
        pages = mmap.mmap(self._descriptor, byte_count, offset=offset)
        try:
            yield memoryview(pages)
        finally:
            pages.madvise(mmap.MADV_REMOVE)

    def close(self) -> None:
        os.close(self._descriptor)


class WeightsRing:
    """The node writes without a lock, so that a stuck worker cannot block it."""

    def __init__(self, descriptor: int, size: int) -> None:
        self._arrays = map_arrays(descriptor, size)
        self._next_index = 0

    def write(self, weights: FlatArray) -> WeightsRef:
        index, self._next_index = self._next_index, (self._next_index + 1) % RING_LENGTH
        self._arrays[index] = weights
        return WeightsRef(index, xxhash.xxh3_64_intdigest(self._arrays[index].data))

    def read(self, reference: WeightsRef, copy: Callable[[FlatArray], None]) -> bool:
        """Call `copy` on the array. Return False if a later version has overwritten it."""
        array = self._arrays[reference.index]
        copy(array)
        return xxhash.xxh3_64_intdigest(array.data) == reference.checksum
