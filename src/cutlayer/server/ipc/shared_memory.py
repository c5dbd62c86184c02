"""Arrays that a node shares with its workers. They vanish with the last process that maps them."""

import mmap
import os
import time
from collections.abc import Callable

import numpy as np

from cutlayer.model.layout import FlatArray
from cutlayer.protocol.checked_format import decode_checked, encode_checked
from cutlayer.server.ipc.row_file import create_memory_file
from cutlayer.server.ipc.worker_messages import WeightsRef

MAX_RING_VERSION_COUNT = 4
RING_BYTES = 192 << 20
POLL_SECONDS = 0.001
SLOT_BYTES_PER_WORKER = 512 << 20
SLOT_BYTES_PER_ACCELERATOR_WORKER = 32 << 20
"""Each submitted slot is copied from the device, and back at every rebase."""

_COUNTER_SIZE = len(encode_checked(bytes(8), 1))
_RESERVED_OFFSET, _WRITTEN_OFFSET = 0, _COUNTER_SIZE
_HEADER_LENGTH = 8


def create_arrays(array_count: int, size: int) -> int:
    """Return the descriptor of `array_count` float32 arrays. Unused pages take no memory."""
    descriptor = create_memory_file()
    os.ftruncate(descriptor, array_count * size * 4)
    return descriptor


def map_arrays(descriptor: int, size: int) -> FlatArray:
    """Return the arrays as the rows of a matrix."""
    return np.frombuffer(mmap.mmap(descriptor, 0), np.float32).reshape(-1, size)


def get_slot_count(slot_size: int, device: str) -> int:
    """Return how many sums of unmerged steps a worker may have."""
    byte_count = SLOT_BYTES_PER_WORKER if device == "cpu" else SLOT_BYTES_PER_ACCELERATOR_WORKER
    return min(32, max(3, byte_count // (4 * slot_size)))


def create_ring(size: int) -> int:
    """Return the descriptor of a WeightsRing. A version takes two arrays, and the header one."""
    version_count = min(MAX_RING_VERSION_COUNT, max(1, RING_BYTES // (8 * size)))
    return create_arrays(2 * version_count + 1, max(size, _HEADER_LENGTH))


class WeightsRing:
    """The node writes without a lock, so that a stuck worker cannot block it.

    Writes are numbered from 1. The header holds the number of the last one that was reserved, and
    of the last one that is complete. System calls access it, so that the CPU does not reorder them
    with the copies.
    """

    def __init__(self, descriptor: int, size: int) -> None:
        self._descriptor = descriptor
        self._arrays = map_arrays(descriptor, max(size, _HEADER_LENGTH))[1:, :size]

    def reserve_array(self) -> WeightsRef:
        """Return a reference that workers may get at once. Call `write` in the same order."""
        reference = WeightsRef(self._load_counter(_RESERVED_OFFSET) + 1)
        self._store_counter(_RESERVED_OFFSET, reference.sequence)
        return reference

    def write(self, reference: WeightsRef, fill: Callable[[FlatArray], None]) -> None:
        """Call `fill` on the array, unless a later version has reserved it."""
        if self._is_current(reference):
            fill(self._arrays[reference.sequence % len(self._arrays)])
        self._store_counter(_WRITTEN_OFFSET, reference.sequence)

    def read(self, reference: WeightsRef, copy: Callable[[FlatArray], None]) -> bool:
        """Call `copy` on the array once it is written. Return False if it was overwritten."""
        while self._load_counter(_WRITTEN_OFFSET) < reference.sequence:
            time.sleep(POLL_SECONDS)
        copy(self._arrays[reference.sequence % len(self._arrays)])
        return self._is_current(reference)

    def _is_current(self, reference: WeightsRef) -> bool:
        return self._load_counter(_RESERVED_OFFSET) < reference.sequence + len(self._arrays)

    def _store_counter(self, offset: int, value: int) -> None:
        os.pwrite(self._descriptor, encode_checked(value.to_bytes(8), 1), offset)

    def _load_counter(self, offset: int) -> int:
        """A read that overlaps a write can be torn, and is repeated."""
        while any(stored := os.pread(self._descriptor, _COUNTER_SIZE, offset)):
            if content := decode_checked(stored, 1, "the ring of weights"):
                return int.from_bytes(content)
        return 0
