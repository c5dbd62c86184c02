"""Runs the asynchronous clients for blocking callers, on one background event loop per process."""

import asyncio
import contextlib
import functools
import os
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import Future
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, Self, TypeVar

from cutlayer.protocol.errors import CutlayerError
from cutlayer.transport.background_loop import LoopCall, can_wait_for_loop, get_loop
from cutlayer.transport.finalization import Ending, close_when_unused, record_failed_flush

CLOSE_TIMEOUT_SECONDS = 1.0

ResultT = TypeVar("ResultT")
Parameters = ParamSpec("Parameters")


class _Closeable(Protocol):
    async def close(self) -> None: ...


AsyncT = TypeVar("AsyncT", bound=_Closeable)


def run_blocking(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Return the result of `coroutine`. KeyboardInterrupt cancels it."""
    call = LoopCall(coroutine)
    try:
        return wait_for_result(call.start())
    finally:
        call.cancel()


def wait_for_result(call: LoopCall[ResultT]) -> ResultT:
    """KeyboardInterrupt cancels `call`."""
    try:
        return call.result()
    finally:
        call.cancel()


class InterruptibleCall(Generic[ResultT]):
    """If `coroutine` succeeds but its caller is interrupted, the event loop calls `on_discard`."""

    def __init__(
        self, coroutine: Coroutine[Any, Any, ResultT], on_discard: Callable[[ResultT], None]
    ) -> None:
        self._on_discard = on_discard
        self._results: list[ResultT] = []
        self._is_abandoned = False
        self._coroutine = coroutine

    def start_call(self, on_read: Callable[[], object]) -> Future[ResultT]:
        """Return an ObservedFuture. Cancelling it, or KeyboardInterrupt, discards the result."""
        call = LoopCall(self._run_coroutine())
        call.add_done_callback(self._handle_completion)
        future = ObservedFuture(call, on_read)
        try:
            call.start()
        except BaseException:
            call.cancel()
            get_loop().call_soon_threadsafe(self._discard_result)
            raise
        return future

    def run_call(self) -> ResultT:
        """KeyboardInterrupt discards the result."""
        try:
            return run_blocking(self._run_coroutine())
        except BaseException:
            get_loop().call_soon_threadsafe(self._discard_result)
            raise

    async def _run_coroutine(self) -> ResultT:
        self._results.append(result := await self._coroutine)
        if self._is_abandoned:
            self._discard_result()
        return result

    def _handle_completion(self, call: LoopCall[ResultT]) -> None:
        """The loop calls this before it starts any call that follows the cancellation."""
        if call.cancelled():
            self._discard_result()

    def _discard_result(self) -> None:
        self._is_abandoned = True
        if self._results:
            self._on_discard(self._results.pop())


class ObservedFuture(Future[ResultT]):
    """The Future of `source`. It calls `on_read` whenever the program reads its outcome.

    Only concurrent.futures.wait and as_completed use the state of the base class. Ctrl-C can leave
    their locks held, so a thread other than the loop's sets that state.
    """

    def __init__(self, source: LoopCall[ResultT], on_read: Callable[[], object]) -> None:
        super().__init__()
        self._source = source
        self._on_read = on_read
        source.add_done_callback(self._schedule_copy)

    def done(self) -> bool:
        return self._source.done()

    def cancelled(self) -> bool:
        return self._source.cancelled()

    def cancel(self) -> bool:
        return self._source.cancel()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        error = self._source.exception(timeout)
        self._on_read()
        return error

    def result(self, timeout: float | None = None) -> ResultT:
        self.exception(timeout)
        return self._source.result()

    def add_done_callback(self, fn: Callable[[Future[ResultT]], object]) -> None:
        self._source.add_done_callback(lambda _: fn(self))

    def _schedule_copy(self, _: object) -> None:
        get_loop().run_in_executor(None, self._copy_outcome)

    def _copy_outcome(self) -> None:
        if self._source.cancelled():
            super().cancel()
            self.set_running_or_notify_cancel()
        elif error := self._source.exception():
            self.set_exception(error)
        else:
            self.set_result(self._source.result())


@contextlib.contextmanager
def preserve_interrupt(exception: object) -> Iterator[None]:
    """Report the error of the `close` of a `with` block that `exception`, or None, leaves.

    It does not replace Ctrl-C or a cancellation, but becomes a note of it.
    """
    try:
        yield
    except CutlayerError as error:
        if isinstance(exception, KeyboardInterrupt | asyncio.CancelledError):
            exception.add_note(f"{type(error).__name__}: {error}")
            return
        if isinstance(exception, GeneratorExit):
            # Python ignores the error if the garbage collector has closed the generator.
            record_failed_flush(error)
        raise


async def _close_instance(instance: _Closeable, ending: Ending) -> None:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(instance.close(), CLOSE_TIMEOUT_SECONDS)


class BlockingWrapper(Generic[AsyncT]):
    """Owns one asynchronous client per process, and closes it when collected or at exit."""

    def __init__(
        self,
        create_instance: Callable[[], AsyncT],
        close_instance: Callable[[AsyncT, Ending], Coroutine[Any, Any, None]] = _close_instance,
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
        # Otherwise the instance is closed when it is collected, or was closed at the exit.
        if can_wait_for_loop():
            with preserve_interrupt(exception_info[1]):
                self._close_after_block(exception_info[1])

    def _close_after_block(self, exception: object) -> None:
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
