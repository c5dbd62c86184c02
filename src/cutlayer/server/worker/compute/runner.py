"""Runs a worker's event loop and its computations in turn, on one thread.

Handing a short computation to another thread costs a tenth of its duration. But any computation can
be slow, and then the loop must send progress frames. So the loop stops for each computation, and a
standby thread runs it until a slow one ends.
"""

import asyncio
import contextlib
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple, TypeVar

import torch
import uvloop

MAX_BLOCKING_SECONDS = 0.1

ResultT = TypeVar("ResultT")


class _Job(NamedTuple):
    compute: Callable[[], Any]
    is_short: bool
    future: asyncio.Future[Any]


async def defer_cancellation(future: asyncio.Future[ResultT]) -> ResultT:
    """Return the result. A cancellation takes effect at the caller's next await.

    A computation cannot be stopped, so its caller must record what it has added to a slot.
    """
    is_cancelled = False
    while not future.done():
        try:
            await asyncio.wait([future])
        except asyncio.CancelledError:
            is_cancelled = True
    if is_cancelled:
        repeat_cancellation()
    try:
        return future.result()
    finally:
        del future  # An exception's traceback holds this frame.


def repeat_cancellation() -> None:
    """Raise the CancelledError that the current task has caught again at its next await."""
    task = asyncio.current_task()
    assert task
    task.uncancel()
    task.cancel()


class ComputeRunner:
    """Computations run one at a time, in order, and to their end even if they are cancelled."""

    def __init__(self) -> None:
        self.loop = uvloop.new_event_loop()
        self._jobs: deque[_Job] = deque()
        # Guards the next three attributes, by which the threads pass the loop to each other.
        self._condition = threading.Condition()
        self._takeover_at = math.inf
        self._is_standby_active = False
        self._is_closed = False

    def run(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        """Run the event loop and the submitted computations until `coroutine` ends.

        The caller is the standby: in the main thread, uvloop sets up signals at every start.
        """
        with (
            contextlib.closing(self.loop),
            ThreadPoolExecutor(1, "compute", initializer=torch.init_num_threads) as thread,
        ):
            future = thread.submit(self._run_task, self.loop.create_task(coroutine))
            self._run_standby()
            return future.result()

    def submit(self, compute: Callable[[], ResultT], *, is_short: bool) -> asyncio.Future[ResultT]:
        """With `is_short`, `compute` stops the loop for about MAX_BLOCKING_SECONDS at most."""
        if not self._jobs:
            self.loop.stop()
        future = self.loop.create_future()
        self._jobs.append(_Job(compute, is_short, future))
        return future

    def get_cpu_seconds(self) -> float:
        """Return the CPU time of the thread that computes. Call this on the event loop."""
        return time.clock_gettime(self._cpu_clock_id)

    def _run_task(self, task: asyncio.Task[ResultT]) -> ResultT:
        self._cpu_clock_id = time.pthread_getcpuclockid(threading.get_ident())
        task.add_done_callback(lambda _: self.loop.stop())
        try:
            while not task.done():
                self.loop.run_forever()
                while self._jobs:
                    self._run_job(self._jobs[0])
                    self._jobs.popleft()
            return task.result()
        finally:
            with self._condition:
                self._is_closed = True
                self._condition.notify()

    def _run_job(self, job: _Job) -> None:
        with self._condition:
            self._takeover_at = time.monotonic() + job.is_short * MAX_BLOCKING_SECONDS
            if not job.is_short:
                self._condition.notify()
        try:
            resolve_future = partial(job.future.set_result, job.compute())
        except Exception as error:
            resolve_future = partial(job.future.set_exception, error)
        finally:
            self._stop_standby()
        if not job.future.cancelled():
            resolve_future()
        # An exception's traceback holds this frame. The cycle would keep the tensors allocated.
        del job, resolve_future

    def _stop_standby(self) -> None:
        with self._condition:
            self._takeover_at = math.inf
            if self._is_standby_active:
                self.loop.call_soon_threadsafe(self.loop.stop)
                self._condition.wait_for(lambda: not self._is_standby_active)

    def _run_standby(self) -> None:
        while self._wait_for_takeover():
            try:
                self.loop.run_forever()
            finally:
                with self._condition:
                    self._is_standby_active = False
                    self._condition.notify()

    def _wait_for_takeover(self) -> bool:
        """Return False once the runner is closed. Polling spares short computations a wake-up."""
        with self._condition:
            while not self._is_closed and (remaining := self._takeover_at - time.monotonic()) > 0:
                self._condition.wait(min(remaining, MAX_BLOCKING_SECONDS))
            self._is_standby_active = not self._is_closed
            return self._is_standby_active
