"""Each process's event loop for blocking callers. It keeps working after the main thread ends."""

import asyncio
import functools
import os
import queue
import sys
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

LOOP_THREAD_NAME = "cutlayer-client"

_EXECUTOR_THREAD_COUNT = 16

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
        # setdefault is atomic, and unlike a lock it cannot be held across a fork.
        if _loops_by_process_id.setdefault(os.getpid(), loop) is loop:
            loop.set_default_executor(_DaemonExecutor())
            threading.Thread(target=loop.run_forever, name=LOOP_THREAD_NAME, daemon=True).start()
        else:
            loop.close()
    return _loops_by_process_id[os.getpid()]


def start_coroutine(coroutine: Coroutine[Any, Any, ResultT]) -> Future[ResultT]:
    return asyncio.run_coroutine_threadsafe(coroutine, get_loop())
