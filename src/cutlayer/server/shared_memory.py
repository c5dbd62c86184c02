"""Arrays that a node shares with its workers. They vanish with the last process that maps them."""

import mmap
import os
from collections.abc import Callable

import numpy as np
import xxhash

from cutlayer.server.row_file import create_memory_file
from cutlayer.server.worker_messages import WeightsRef
from cutlayer.tail.model import FlatArray

RING_LENGTH = 8
SLOT_BYTES_PER_WORKER = 32 << 20


def create_arrays(array_count: int, size: int) -> int:
    """Return the descriptor of `array_count` float32 arrays. Unused pages take no memory."""
    descriptor = create_memory_file()
    os.ftruncate(descriptor, array_count * size * 4)
    return descriptor


def map_arrays(descriptor: int, size: int) -> FlatArray:
    """Return the arrays as the rows of a matrix."""
    return np.frombuffer(mmap.mmap(descriptor, 0), np.float32).reshape(-1, size)


def get_slot_count(slot_size: int) -> int:
    """Return how many sums of unmerged steps a worker may have."""
    return min(32, max(3, SLOT_BYTES_PER_WORKER // (4 * slot_size)))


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
