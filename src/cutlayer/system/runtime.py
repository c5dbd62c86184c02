"""Process-wide tuning for programs that move batches."""

import contextlib
import ctypes
import os
import platform

import psutil
import torch

MAX_HEAP_GROWTH_BYTES = 128 << 20
MAX_HEAP_GROWTH_FACTOR = 1.5
"""Passes of mixed sizes reuse a heap this much larger than any one of them needs."""

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8


def tune_process(*, uses_one_arena: bool = False, max_heap_buffer_bytes: int = 1 << 30) -> None:
    """Use one torch thread, and keep freed batch-sized buffers in glibc's heap.

    With the default thresholds every batch is mapped, faulted in and unmapped again, which costs
    a third of a core's throughput. Only the main arena keeps more than
    64 MiB, so pass `uses_one_arena` if another thread moves the batches.
    """
    torch.set_num_threads(1)
    # Each batch size takes a dozen of oneDNN's generated kernels, and the default keeps 1,024.
    os.environ.setdefault("ONEDNN_PRIMITIVE_CACHE_CAPACITY", "4096")
    if platform.libc_ver()[0] == "glibc":
        libc = ctypes.CDLL(None)
        libc.mallopt(_M_MMAP_THRESHOLD, 1 << 25)  # glibc before 2.35 refuses the next call.
        libc.mallopt(_M_MMAP_THRESHOLD, max_heap_buffer_bytes)
        libc.mallopt(_M_TRIM_THRESHOLD, 1 << 28)
        if uses_one_arena:
            libc.mallopt(_M_ARENA_MAX, 1)


def raise_heap_thresholds() -> None:
    """Make glibc keep freed batch-sized buffers, unless the program has set its own thresholds.

    Unlike `tune_process`, a library may call this. glibc raises its default thresholds to the size
    of any mapped buffer that is freed, up to 32 MiB. The pages are never touched.
    """
    torch.empty(31 << 20, dtype=torch.uint8, device="cpu")


class HeapTrimmer:
    """Keeps resident memory in proportion to the most that was ever in use.

    A long-lived object, such as a connection, splits the free block of a batch. The next batch
    then takes new pages, and glibc would keep the old ones.
    Another `transient_bytes` stay resident, because each pass would fault them in again.
    """

    def __init__(self, transient_bytes: int) -> None:
        self._max_growth = MAX_HEAP_GROWTH_BYTES + transient_bytes
        self._libc = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None
        self._process = psutil.Process()
        self._trimmed_size = self._get_private_size()

    def trim_if_grown(self) -> None:
        max_size = MAX_HEAP_GROWTH_FACTOR * self._trimmed_size + self._max_growth
        with contextlib.suppress(OSError):  # Reading the size takes a file descriptor.
            if self._libc and self._get_private_size() > max_size:
                self._libc.malloc_trim(0)
                self._trimmed_size = max(self._trimmed_size, self._get_private_size())

    def _get_private_size(self) -> int:
        memory = self._process.memory_info()
        return int(memory.rss - memory.shared)
