"""Stop signals, core dumps, and child processes that never outlive their parent."""

import asyncio
import contextlib
import ctypes
import functools
import gc
import os
import platform
import signal
import sys
import traceback
from asyncio.subprocess import DEVNULL, Process
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

NODE_WATCHDOG_SECONDS = 60
_PR_SET_PDEATHSIG = 1
_PR_SET_DUMPABLE = 4
_SYS_PROCESS_MRELEASE = 448  # From Linux 5.15, on every architecture but Alpha.
_EXIT_SECONDS = 1.0
_LIBC = ctypes.CDLL(None)


def watch_stop_signals() -> asyncio.Event:
    """Return an event that SIGINT or SIGTERM sets."""
    stop_requested = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop_requested.set)
    return stop_requested


def disable_core_dumps() -> None:
    """Keep this process's memory out of core dumps, and from other processes of its user.

    RLIMIT_CORE has no effect under a piped `core_pattern`. `exec` resets this flag.
    """
    _LIBC.prctl(_PR_SET_DUMPABLE, ctypes.c_ulong(0))


def prepare_child() -> None:
    """Call this first in a child process of the node."""
    disable_core_dumps()
    # Ctrl-C reaches the whole process group. The node drains first, and then ends its children.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)


def reset_node_watchdog() -> None:
    """Have the kernel kill this child unless it calls this again within NODE_WATCHDOG_SECONDS.

    A hung node would not replace it after a leave, and so never erase its memory.
    """
    signal.alarm(NODE_WATCHDOG_SECONDS)


async def start_child(
    arguments: Sequence[str | Path],
    *,
    pass_fds: Sequence[int] = (),
    environment: Mapping[str, str] | None = None,
    stderr: int | None = None,
) -> Process:
    """Start a process in this process group. Linux kills it when the calling thread ends."""
    return await asyncio.create_subprocess_exec(
        *map(str, arguments),
        stdin=DEVNULL,
        stderr=stderr,
        env=environment,
        pass_fds=pass_fds,
        preexec_fn=functools.partial(_set_parent_death_signal, os.getpid()),
    )


class ForkedChild:
    """Calls `function` in a copy of this process, under the same rules as `start_child`."""

    def __init__(self, function: Callable[[], None]) -> None:
        self.returncode: int | None = None
        parent_pid = os.getpid()
        self.pid = os.fork()
        if self.pid == 0:
            # The child must never unwind into the stack that it shares with its parent.
            try:
                _set_parent_death_signal(parent_pid)
                function()
                os._exit(0)
            except BaseException:
                traceback.print_exc()
            finally:
                os._exit(1)

    def kill(self) -> None:
        if self.returncode is None:
            os.kill(self.pid, signal.SIGKILL)

    async def wait(self) -> None:
        _, status = await asyncio.to_thread(os.waitpid, self.pid, 0)
        self.returncode = os.waitstatus_to_exitcode(status)


async def stop_child(process: Process | ForkedChild) -> None:
    """Kill `process` and wait for it. Children are crash-safe, so none needs a grace period."""
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    timer = asyncio.get_running_loop().call_later(_EXIT_SECONDS, _release_memory, process.pid)
    try:
        await process.wait()
    finally:
        timer.cancel()


def _release_memory(pid: int) -> None:
    """Free the heap of a killed process, which keeps it while a thread waits for a failed disk."""
    with contextlib.suppress(OSError):
        descriptor = os.pidfd_open(pid)
        _LIBC.syscall(_SYS_PROCESS_MRELEASE, descriptor, 0)
        os.close(descriptor)


def _set_parent_death_signal(parent_pid: int) -> None:
    if sys.platform == "linux":
        _LIBC.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent_pid:
        os._exit(1)


def finish_start_up() -> None:
    """Return the memory that building the tail has freed, and exempt the rest from collections.

    A full collection of torch's objects would pause every request for tens of milliseconds.
    """
    gc.freeze()
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).malloc_trim(0)
