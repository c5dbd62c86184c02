"""Process-wide tuning for programs that move batches."""

import ctypes
import os
import platform

import torch

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8


def tune_process(*, uses_one_arena: bool = False, max_heap_buffer_bytes: int = 1 << 30) -> None:
    """Use one torch thread, and keep freed batch-sized buffers in glibc's heap.

    With the default thresholds every batch is mapped, faulted in and unmapped again, which costs
    a third of a core's throughput (journal/transport.md). Only the main arena keeps more than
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
