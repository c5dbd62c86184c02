"""Closes the blocking clients that a program leaves open: when they are collected, or at its exit.

No caller can receive the error of such a close, so the process then exits with status 120.
"""

import enum
import multiprocessing.util
import os
import sys
import threading
import weakref
from collections.abc import Callable, Coroutine
from typing import Any, TextIO

from cutlayer.protocol.errors import CutlayerError
from cutlayer.transport.background_loop import can_wait_for_loop, has_loop, start_coroutine
from cutlayer.transport.call import logger

FAILED_FLUSH_EXIT_STATUS = 120


class Ending(enum.Enum):
    """Whether a program had done its work when its client was closed."""

    NORMAL = "normal"
    FAILURE = "failure"
    AMBIGUOUS = "ambiguous"


Close = Callable[[Ending], Coroutine[Any, Any, None]]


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
        self.checks: set[Callable[[Ending], None]] = set()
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
            self._close_client(close, Ending.AMBIGUOUS)

    def record_failure(self, error: CutlayerError) -> None:
        self._has_failed = True
        logger.error(
            "a client has abandoned steps, so the exit status will be %d: %s (unknown_step_ids=%s, "
            "unapplied_step_ids=%s); call flush() or read each future to handle this as an error",
            *(FAILED_FLUSH_EXIT_STATUS, error, error.unknown_step_ids, error.unapplied_step_ids),
        )

    def _close_client(self, close: Close, ending: Ending) -> None:
        if not has_loop():
            self.closes.discard(close)
            return
        future = start_coroutine(self._run_close(close, ending))
        if can_wait_for_loop():
            future.result()

    async def _run_close(self, close: Close, ending: Ending) -> None:
        try:
            await close(ending)
        except CutlayerError as error:
            self.record_failure(error)
        self.closes.discard(close)

    def _handle_exit(self) -> None:
        # An uncaught exception sets sys.last_value, which an interactive session never resets.
        # A handler sees neither the exit status nor an exception that was caught.
        has_crashed = hasattr(sys, "last_value") and not hasattr(sys, "ps1")
        is_failing = has_crashed or get_ending(sys.exception()) is Ending.FAILURE
        ending = Ending.FAILURE if is_failing else Ending.AMBIGUOUS
        main_thread = threading.main_thread()
        if main_thread.is_alive() or threading.current_thread() is not main_thread:
            # A child of multiprocessing has not joined its other threads yet.
            threading.Thread(target=self._close_clients, args=[ending], daemon=False).start()
        else:
            self._close_clients(ending)

    def _close_clients(self, ending: Ending) -> None:
        try:
            while threads := _list_other_foreground_threads():
                threads[0].join()
            for close in self.closes.copy():
                self._close_client(close, ending)
            for check in self.checks.copy():
                try:
                    check(ending)
                except CutlayerError as error:
                    self.record_failure(error)
        finally:
            if self._has_failed or self.closes:
                _set_failed_exit_status()


_clients_by_process_id: dict[int, _OpenClients] = {}


def close_when_unused(owner: object, close: Close) -> None:
    """Run `close` when `owner` is collected, or after the last non-daemon thread has ended."""
    clients = _get_open_clients()
    clients.closes.add(close)
    weakref.finalize(owner, clients.handle_collection, close).atexit = False


def add_exit_check(check: Callable[[Ending], None]) -> None:
    """Exit with FAILED_FLUSH_EXIT_STATUS if `check` raises CutlayerError after the last close.

    It does nothing for a blocking client, whose own close reports its steps.
    """
    if can_wait_for_loop():
        _get_open_clients().checks.add(check)


def remove_exit_check(check: Callable[[Ending], None]) -> None:
    _get_open_clients().checks.discard(check)


def record_failed_flush(error: CutlayerError) -> None:
    """Log `error`, which may reach no caller, and exit with FAILED_FLUSH_EXIT_STATUS later."""
    _get_open_clients().record_failure(error)


def get_ending(error: object) -> Ending:
    """Return how the exception `error`, or None, ends a program's work."""
    if error is None:
        return Ending.NORMAL
    # Each of these can end a complete loop, or one that a signal handler or a consumer aborts.
    if isinstance(error, GeneratorExit | StopIteration | StopAsyncIteration):
        return Ending.AMBIGUOUS
    return Ending.AMBIGUOUS if isinstance(error, SystemExit) and not error.code else Ending.FAILURE


def _get_open_clients() -> _OpenClients:
    clients = _clients_by_process_id.setdefault(os.getpid(), new_clients := _OpenClients())
    if clients is new_clients:
        clients.register_exit_handler()
        # A fork server's child imports the program first, and then discards all handlers.
        multiprocessing.util.register_after_fork(clients, _OpenClients.register_exit_handler)
    return clients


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
