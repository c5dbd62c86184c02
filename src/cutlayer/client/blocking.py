"""Runs the asynchronous clients for blocking callers, on one background event loop per process."""

import asyncio
import contextlib
import ctypes
import os
import sys
import threading
import weakref
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from contextvars import ContextVar
from typing import Any, Generic, Protocol, Self, TypeVar

from cutlayer.protocol.errors import CutlayerError

FLUSH_ON_CLOSE_SECONDS = 30.0
FLUSH_ON_FAILURE_SECONDS = 3.0

_CLOSE_TIMEOUT_SECONDS = 1.0
_INTERRUPT_POLL_SECONDS = 0.5

ResultT = TypeVar("ResultT")

is_caller_failing = ContextVar("is_caller_failing", default=False)
"""Tells a `close` coroutine that the blocking caller's thread is handling an exception."""


class _Closeable(Protocol):
    async def close(self) -> None: ...


AsyncT = TypeVar("AsyncT", bound=_Closeable)

_loops_by_process_id: dict[int, asyncio.AbstractEventLoop] = {}


def _get_loop() -> asyncio.AbstractEventLoop:
    process_id = os.getpid()
    if process_id not in _loops_by_process_id:
        loop = asyncio.new_event_loop()
        # setdefault is atomic, and unlike a lock it cannot be held across a fork.
        if _loops_by_process_id.setdefault(process_id, loop) is loop:
            threading.Thread(target=loop.run_forever, name="cutlayer-client", daemon=True).start()
        else:
            loop.close()
    return _loops_by_process_id[process_id]


def run_blocking(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Return the result of `coroutine`. KeyboardInterrupt cancels it."""
    return wait_for_result(start_coroutine(coroutine))


def start_coroutine(coroutine: Coroutine[Any, Any, ResultT]) -> Future[ResultT]:
    return asyncio.run_coroutine_threadsafe(coroutine, _get_loop())


def wait_for_result(future: Future[ResultT]) -> ResultT:
    """KeyboardInterrupt cancels `future`."""
    try:
        # Windows delivers Ctrl-C only between waits.
        while not future.done():
            with contextlib.suppress(TimeoutError):
                future.exception(_INTERRUPT_POLL_SECONDS)
        return future.result()
    finally:
        future.cancel()


class InterruptibleCall(Generic[ResultT]):
    """If `coroutine` succeeds but its caller is interrupted, the event loop calls `on_discard`."""

    def __init__(
        self, coroutine: Coroutine[Any, Any, ResultT], on_discard: Callable[[ResultT], None]
    ) -> None:
        self._on_discard = on_discard
        self._results: list[ResultT] = []
        self._is_abandoned = False
        self._coroutine = coroutine

    def start_call(self) -> Future[ResultT]:
        """Cancelling the future discards the result."""
        future = start_coroutine(self._run_coroutine())
        future.add_done_callback(self._handle_completion)
        return future

    def run_call(self) -> ResultT:
        """KeyboardInterrupt discards the result."""
        try:
            return wait_for_result(self.start_call())
        except BaseException:
            _get_loop().call_soon_threadsafe(self._discard_result)
            raise

    async def _run_coroutine(self) -> ResultT:
        self._results.append(result := await self._coroutine)
        if self._is_abandoned:
            self._discard_result()
        return result

    def _handle_completion(self, future: Future[ResultT]) -> None:
        if future.cancelled():
            _get_loop().call_soon_threadsafe(self._discard_result)

    def _discard_result(self) -> None:
        self._is_abandoned = True
        if self._results:
            self._on_discard(self._results.pop())


def preserve_interrupt() -> contextlib.AbstractContextManager[None]:
    """Keep the error of a `close`, which is logged too, from replacing Ctrl-C or a cancellation."""
    is_interrupted = not isinstance(sys.exception(), Exception | SystemExit | None)
    return contextlib.suppress(CutlayerError) if is_interrupted else contextlib.nullcontext()


def run_close(close: Coroutine[Any, Any, None]) -> None:
    """Run a `close` coroutine with `is_caller_failing` set for this thread."""
    run_blocking(_close_instance(close, sys.exception() is not None))


async def _close_instance(close: Coroutine[Any, Any, None], has_exception: bool) -> None:
    is_caller_failing.set(has_exception)
    await close


def _release(instance: _Closeable, process_id: int) -> None:
    if process_id != os.getpid():
        # Finalizing an inherited connection would close the parent's TLS session. Leak it.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(instance))
    elif loop := _loops_by_process_id.get(process_id):
        # An uncaught exception sets sys.last_value before the finalizers run.
        has_exception = sys.exception() is not None or hasattr(sys, "last_value")
        close = _close_instance(instance.close(), has_exception)
        future = asyncio.run_coroutine_threadsafe(close, loop)
        if threading.current_thread().name != "cutlayer-client":
            flush_seconds = FLUSH_ON_CLOSE_SECONDS * bool(getattr(instance, "pending_step_ids", ()))
            with contextlib.suppress(TimeoutError):
                future.result(_CLOSE_TIMEOUT_SECONDS + flush_seconds)


class BlockingWrapper(Generic[AsyncT]):
    """Owns one asynchronous client per process, and closes it when collected or at exit."""

    def __init__(self, create_instance: Callable[[], AsyncT]) -> None:
        self._create_instance = create_instance
        self._instances_by_process_id: dict[int, AsyncT] = {}
        self._get_instance()

    def _get_instance(self) -> AsyncT:
        process_id = os.getpid()
        if process_id not in self._instances_by_process_id:
            instance = self._instances_by_process_id.setdefault(process_id, self._create_instance())
            weakref.finalize(self, _release, instance, process_id)
        return self._instances_by_process_id[process_id]

    def close(self) -> None:
        """Close the connection after the current call. A later call opens a new one."""
        run_close(self._get_instance().close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        with preserve_interrupt():
            self.close()
