"""Closes the blocking clients that a program leaves open: when they are collected, or at its exit.

No caller can receive the error of such a close, so the process then exits with status 120.
"""

import multiprocessing.util
import os
import signal
import sys
import threading
import weakref
from collections.abc import Callable, Coroutine
from typing import Any, TextIO

from cutlayer.protocol.errors import CutlayerError
from cutlayer.transport.background_loop import LOOP_THREAD_NAME, has_loop, start_coroutine
from cutlayer.transport.call import logger

FAILED_FLUSH_EXIT_STATUS = 120

Close = Callable[[bool], Coroutine[Any, Any, None]]
"""Its argument is whether the program is failing with an exception."""


class _FailingStream:
    """Python exits with status 120 if its last flush of sys.stderr fails.

    An exit handler's only other way to set the status is os._exit, which would skip the program's
    remaining handlers and discard its buffered files.
    """

    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> object:
        return getattr(self._stream, name)

    def flush(self) -> None:
        self._stream.flush()
        if sys.is_finalizing():
            raise OSError("pending steps were not acknowledged")


class _OpenClients:
    """The clients of one process. Each stays in `closes` until its close has succeeded."""

    def __init__(self) -> None:
        self.closes: set[Close] = set()
        self._process_id = os.getpid()
        self._has_failed = False

    def register_exit_handler(self) -> None:
        if self._process_id != os.getpid():
            return
        # Unlike an atexit handler, this also runs in the children of multiprocessing.
        finalize = multiprocessing.util.Finalize(None, self._handle_exit, exitpriority=-sys.maxsize)
        if multiprocessing.util.is_exiting():
            finalize()

    def handle_collection(self, close: Close) -> None:
        # Finalizing an inherited connection would close the parent's TLS session.
        if self._process_id == os.getpid():
            self._close_client(close, is_failure(sys.exception()))

    def _close_client(self, close: Close, is_failing: bool) -> None:
        if not has_loop():
            self.closes.discard(close)
            return
        future = start_coroutine(self._run_close(close, is_failing))
        if threading.current_thread().name != LOOP_THREAD_NAME:
            future.result()

    async def _run_close(self, close: Close, is_failing: bool) -> None:
        try:
            await close(is_failing)
        except CutlayerError as error:
            self._has_failed = True
            logger.error(
                "a Client was left open with unknown_step_ids=%s and unapplied_step_ids=%s, so the "
                "exit status will be %d; call flush() or close() to handle this as an error",
                *(error.unknown_step_ids, error.unapplied_step_ids, FAILED_FLUSH_EXIT_STATUS),
            )
        self.closes.discard(close)

    def _handle_exit(self) -> None:
        # An uncaught exception sets sys.last_value before the exit handlers run.
        is_failing = is_failure(sys.exception()) or hasattr(sys, "last_value")
        main_thread = threading.main_thread()
        if main_thread.is_alive() or threading.current_thread() is not main_thread:
            # A child of multiprocessing has not joined its other threads yet.
            threading.Thread(target=self._close_clients, args=[is_failing], daemon=False).start()
        else:
            self._close_clients(is_failing)

    def _close_clients(self, is_failing: bool) -> None:
        try:
            while threads := _list_other_foreground_threads():
                threads[0].join()
            for close in self.closes.copy():
                self._close_client(close, is_failing)
        finally:
            if self._has_failed or self.closes:
                _set_failed_exit_status()


_clients_by_process_id: dict[int, _OpenClients] = {}


def close_when_unused(owner: object, close: Close) -> None:
    """Run `close` when `owner` is collected, or after the last non-daemon thread has ended."""
    clients = _clients_by_process_id.setdefault(os.getpid(), new_clients := _OpenClients())
    if clients is new_clients:
        clients.register_exit_handler()
        # A fork server's child imports the program first, and then discards all handlers.
        multiprocessing.util.register_after_fork(clients, _OpenClients.register_exit_handler)
    clients.closes.add(close)
    weakref.finalize(owner, clients.handle_collection, close).atexit = False


def is_failure(error: object) -> bool:
    """Return whether the exception `error`, or None, may have interrupted the program's work.

    sys.exit(0) has not, unless an exception handler or a signal handler can have called it.
    """
    if not isinstance(error, SystemExit) or error.code or error.__context__:
        return error is not None
    # PyTorch's DataLoader handles SIGCHLD.
    handlers = [signal.getsignal(each) for each in signal.Signals if each.name != "SIGCHLD"]
    return any(callable(each) and each is not signal.default_int_handler for each in handlers)


def _list_other_foreground_threads() -> list[threading.Thread]:
    threads = set(threading.enumerate()) - {threading.current_thread()}
    return [thread for thread in threads if not thread.daemon and thread.is_alive()]


def _set_failed_exit_status() -> None:
    if multiprocessing.parent_process() and multiprocessing.get_start_method() != "spawn":
        # Such a child would do only this, with its own status.
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(FAILED_FLUSH_EXIT_STATUS)
    sys.stderr = _FailingStream(sys.stderr)
