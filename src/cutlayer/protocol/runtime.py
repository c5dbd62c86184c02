"""Process-wide tuning for programs that move batches."""

import ctypes
import mmap
import platform

import torch

_M_MXFAST = 1
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_HUGE_HEAP_BYTES = 1 << 27


def tune_process() -> None:
    """Use one torch thread, and keep freed batch-sized buffers in glibc's heap.

    With the default thresholds every batch is mapped, faulted in and unmapped again, which costs
    a third of a core's throughput (journal/transport.md).
    """
    torch.set_num_threads(1)
    if platform.libc_ver()[0] == "glibc":
        libc = ctypes.CDLL(None)
        libc.mallopt(_M_MMAP_THRESHOLD, 1 << 25)  # glibc before 2.35 refuses the next call.
        libc.mallopt(_M_MMAP_THRESHOLD, 1 << 30)
        libc.mallopt(_M_TRIM_THRESHOLD, 1 << 28)
        libc.mallopt(_M_MXFAST, 0)  # Every large allocation would consolidate the fast bins.
        _request_huge_pages(libc)


def _request_huge_pages(libc: ctypes.CDLL) -> None:
    """Grow the heap without touching it, and allow the kernel to back that part by huge pages."""
    libc.malloc.restype = ctypes.c_size_t
    address = libc.malloc(_HUGE_HEAP_BYTES)
    start = ctypes.c_size_t(address - address % mmap.PAGESIZE)
    libc.madvise(start, ctypes.c_size_t(_HUGE_HEAP_BYTES), mmap.MADV_HUGEPAGE)
    libc.free(ctypes.c_size_t(address))
