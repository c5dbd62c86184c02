"""Each process's event loop for blocking callers. It keeps working after the main thread ends."""

import asyncio
import functools
import math
import os
import queue
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from typing import Any, Generic, Self, TypeVar

from cutlayer.transport.call import logger

LOOP_THREAD_NAME = "cutlayer-client"

_EXECUTOR_THREAD_COUNT = 16
_INTERRUPT_POLL_SECONDS = 0.5

ResultT = TypeVar("ResultT")

_loops_by_process_id: dict[int, asyncio.AbstractEventLoop] = {}


class _DaemonExecutor(ThreadPoolExecutor):
    """Runs the loop's DNS lookups and file writes. asyncio accepts only a subclass of this base.

    The base class refuses work once the main thread has ended. The threads start at once, because
    Python 3.12 starts none during its exit.
    """

    def __init__(self) -> None:
        super().__init__()
        self._jobs: queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]]] = queue.SimpleQueue()
        for _ in range(_EXECUTOR_THREAD_COUNT):
            threading.Thread(target=self._run_jobs, name="cutlayer-executor", daemon=True).start()

    def submit(
        self, function: Callable[..., ResultT], /, *arguments: Any, **options: Any
    ) -> Future[ResultT]:
        future: Future[ResultT] = Future()
        self._jobs.put((future, functools.partial(function, *arguments, **options)))
        return future

    def _run_jobs(self) -> None:
        while True:
            _run_job(*self._jobs.get())


def _run_job(future: Future[ResultT], function: Callable[[], ResultT]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)


def has_loop() -> bool:
    return os.getpid() in _loops_by_process_id


def can_wait_for_loop() -> bool:
    """A finalizer can run on the loop's thread, or after the interpreter has stopped it."""
    return threading.current_thread().name != LOOP_THREAD_NAME and not sys.is_finalizing()


def get_loop() -> asyncio.AbstractEventLoop:
    if not has_loop():
        loop = asyncio.new_event_loop()
        loop.call_soon(lambda: loop.set_default_executor(_DaemonExecutor()))
        # The thread comes first, so that Ctrl-C cannot leave a registered loop without one.
        threading.Thread(target=_run_loop, args=[loop], name=LOOP_THREAD_NAME, daemon=True).start()
        _loops_by_process_id.setdefault(os.getpid(), loop)
    return _loops_by_process_id[os.getpid()]


def _run_loop(loop: asyncio.AbstractEventLoop) -> None:
    # setdefault is atomic, and unlike a lock it cannot be held across a fork.
    if _loops_by_process_id.setdefault(os.getpid(), loop) is loop:
        loop.run_forever()
    else:
        loop.close()


class LoopCall(Generic[ResultT]):
    """A coroutine on the loop, with the methods of a concurrent.futures.Future.

    KeyboardInterrupt can leave the condition variable of a Future locked, which would block the
    loop forever. Here the loop acquires no lock, and each change of state is one atomic operation.
    """

    def __init__(self, coroutine: Coroutine[Any, Any, ResultT]) -> None:
        self._coroutine = coroutine
        self._task: asyncio.Task[ResultT] | None = None
        # The first entry is the outcome: a result, an error, or None for a cancellation.
        self._outcomes: list[tuple[ResultT] | BaseException | None] = []
        self._callbacks: deque[Callable[[Any], object]] = deque()
        self._unfinished_lock = threading.Lock()
        self._unfinished_lock.acquire()

    def start(self) -> Self:
        get_loop().call_soon_threadsafe(self._create_task)
        return self

    def done(self) -> bool:
        return bool(self._outcomes)

    def cancelled(self) -> bool:
        return self.done() and self._outcomes[0] is None

    def cancel(self) -> bool:
        if not self.done():
            self._outcomes.append(None)
        if self.cancelled():
            get_loop().call_soon_threadsafe(self._cancel_task)
        return self.cancelled()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        outcome = self._wait_for_outcome(timeout)
        return outcome if isinstance(outcome, BaseException) else None

    def result(self, timeout: float | None = None) -> ResultT:
        if isinstance(outcome := self._wait_for_outcome(timeout), BaseException):
            raise outcome
        return outcome[0]

    def add_done_callback(self, callback: Callable[[Self], object]) -> None:
        """The loop runs `callback`, unless the call is already done."""
        if self.done():
            callback(self)
            return
        self._callbacks.append(callback)
        if self.done():
            get_loop().call_soon_threadsafe(self._run_callbacks)

    def _wait_for_outcome(self, timeout: float | None) -> tuple[ResultT] | BaseException:
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        while not self.done():
            if (remaining := deadline - time.monotonic()) <= 0:
                raise TimeoutError
            # Windows delivers Ctrl-C only between waits.
            if self._unfinished_lock.acquire(timeout=min(remaining, _INTERRUPT_POLL_SECONDS)):
                self._unfinished_lock.release()
        if (outcome := self._outcomes[0]) is None:
            raise CancelledError
        return outcome

    def _create_task(self) -> None:
        self._task = asyncio.create_task(self._coroutine)
        self._task.add_done_callback(self._store_outcome)

    def _cancel_task(self) -> None:
        task, self._task = self._task, None
        if task:
            task.cancel()
        self._run_callbacks()

    def _store_outcome(self, task: asyncio.Task[ResultT]) -> None:
        # Freeing a task runs a weak reference's callback, in which Python would ignore Ctrl-C.
        self._task = None
        self._outcomes.append(None if task.cancelled() else task.exception() or (task.result(),))
        self._unfinished_lock.release()
        self._run_callbacks()

    def _run_callbacks(self) -> None:
        while self._callbacks:
            callback = self._callbacks.popleft()
            try:
                callback(self)
            except Exception:
                logger.exception("the callback %r of a future has failed", callback)


def start_coroutine(coroutine: Coroutine[Any, Any, ResultT]) -> LoopCall[ResultT]:
    return LoopCall(coroutine).start()
