"""Overwrites the copies of activations that a process has freed (P7). See journal/erasure.md.

Freeing a buffer leaves its content in the heap, and overwriting every buffer would slow each step.
So a process overwrites all its free memory, shortly after a client has left.
"""

import asyncio
import contextlib
import ctypes
import gc
import mmap
import socket
from pathlib import Path

# The second pass finds the buffers that were still in use during the first.
ERASURE_DELAYS_SECONDS = (1.0, 10.0)
_M_PERTURB = -6
_UVLOOP_READ_BUFFER_BYTES = 256_000
# Descending, down to each size class for which glibc keeps a separate list of free chunks.
_ALLOCATION_SIZES = (*(1 << exponent for exponent in range(24, 10, -1)), *range(1032, 23, -16))

_libc = ctypes.CDLL(None)
_libc.malloc.restype = ctypes.c_void_p


class MemoryEraser:
    """Call `request_erasure` once the references are dropped. Close requests share their passes."""

    def __init__(self) -> None:
        self._is_requested = asyncio.Event()

    def request_erasure(self) -> None:
        self._is_requested.set()

    async def run(self) -> None:
        """Run until cancelled."""
        while await self._is_requested.wait():
            self._is_requested.clear()
            for delay in ERASURE_DELAYS_SECONDS:
                await asyncio.sleep(delay)
                await _overwrite_read_buffer()
                gc.collect()
                overwrite_free_chunks()


def overwrite_next_allocations() -> None:
    """Zero what is allocated until the event loop's next iteration.

    A lasting buffer would otherwise inherit freed content, which no pass could then reach.
    """
    _libc.mallopt(_M_PERTURB, 0xFF)
    asyncio.get_running_loop().call_soon(_libc.mallopt, _M_PERTURB, 0)


def overwrite_free_chunks() -> None:
    """Zero the free memory of glibc's main arena, which `tune_process` makes the only one.

    malloc_trim discards the whole pages of each free chunk. To reach the partial pages and the
    small chunks, this allocates until the heap would have to grow.
    """
    _libc.malloc_trim(0)
    heap, addresses = _read_heap_range(), []
    for size in _ALLOCATION_SIZES:
        edge_size = min(size, 2 * mmap.PAGESIZE)
        while address := _libc.malloc(size):
            addresses.append(address)
            ctypes.memset(address, 0, edge_size)
            ctypes.memset(address + size - edge_size, 0, edge_size)
            if address not in heap or address + size not in heap:
                break
    for address in addresses:
        _libc.free(ctypes.c_void_p(address))
    _libc.malloc_trim(0)


def _read_heap_range() -> range:
    lines = Path("/proc/self/maps").read_bytes().splitlines()
    spans = [line.split()[0].split(b"-") for line in lines if line.endswith(b"[heap]")]
    return range(int(spans[0][0], 16), int(spans[-1][1], 16)) if spans else range(0)


async def _overwrite_read_buffer() -> None:
    """uvloop reads all unencrypted streams, the workers' too, through one lasting buffer."""
    sender, receiver = socket.socketpair()
    with sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _UVLOOP_READ_BUFFER_BYTES)
        sender.send(bytes(_UVLOOP_READ_BUFFER_BYTES), socket.MSG_DONTWAIT)
    reader, writer = await asyncio.open_connection(sock=receiver)
    with contextlib.closing(writer):
        await reader.read()
