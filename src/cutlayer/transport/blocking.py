"""Runs the asynchronous clients for blocking callers, on one background event loop per process."""

import asyncio
import contextlib
import functools
import os
import sys
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, Self, TypeVar

from cutlayer.protocol.errors import CutlayerError
from cutlayer.transport.background_loop import get_loop, start_coroutine
from cutlayer.transport.finalization import close_when_unused

CLOSE_TIMEOUT_SECONDS = 1.0

_INTERRUPT_POLL_SECONDS = 0.5

ResultT = TypeVar("ResultT")
Parameters = ParamSpec("Parameters")


class _Closeable(Protocol):
    async def close(self) -> None: ...


AsyncT = TypeVar("AsyncT", bound=_Closeable)


def run_blocking(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Return the result of `coroutine`. KeyboardInterrupt cancels it."""
    return wait_for_result(start_coroutine(coroutine))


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
            get_loop().call_soon_threadsafe(self._discard_result)
            raise

    async def _run_coroutine(self) -> ResultT:
        self._results.append(result := await self._coroutine)
        if self._is_abandoned:
            self._discard_result()
        return result

    def _handle_completion(self, future: Future[ResultT]) -> None:
        if future.cancelled():
            get_loop().call_soon_threadsafe(self._discard_result)

    def _discard_result(self) -> None:
        self._is_abandoned = True
        if self._results:
            self._on_discard(self._results.pop())


def preserve_interrupt() -> contextlib.AbstractContextManager[None]:
    """Keep the error of a `close`, which is logged too, from replacing Ctrl-C or a cancellation."""
    is_interrupted = not isinstance(sys.exception(), Exception | SystemExit | None)
    return contextlib.suppress(CutlayerError) if is_interrupted else contextlib.nullcontext()


async def _close_instance(instance: _Closeable, is_failing: bool) -> None:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(instance.close(), CLOSE_TIMEOUT_SECONDS)


class BlockingWrapper(Generic[AsyncT]):
    """Owns one asynchronous client per process, and closes it when collected or at exit."""

    def __init__(
        self,
        create_instance: Callable[[], AsyncT],
        close_instance: Callable[[AsyncT, bool], Coroutine[Any, Any, None]] = _close_instance,
    ) -> None:
        self._close_instance = close_instance
        self._create_instance = create_instance
        self._instances_by_process_id: dict[int, AsyncT] = {}
        self._get_instance()

    def _get_instance(self) -> AsyncT:
        process_id = os.getpid()
        if process_id not in self._instances_by_process_id:
            instance = self._instances_by_process_id.setdefault(process_id, self._create_instance())
            close_when_unused(self, functools.partial(self._close_instance, instance))
        return self._instances_by_process_id[process_id]

    def close(self) -> None:
        """Close the connection after the current call. A later call opens a new one."""
        run_blocking(self._get_instance().close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        with preserve_interrupt():
            self.close()


def make_blocking(
    method: Callable[Concatenate[AsyncT, Parameters], Coroutine[Any, Any, ResultT]],
) -> Callable[Concatenate[BlockingWrapper[AsyncT], Parameters], ResultT]:
    """Return a BlockingWrapper's form of `method`, with the same signature and docstring."""

    @functools.wraps(method)
    def run_method(
        self: BlockingWrapper[AsyncT], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> ResultT:
        return run_blocking(method(self._get_instance(), *args, **kwargs))

    return run_method
