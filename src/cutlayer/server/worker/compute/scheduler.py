"""Decides in which order a worker's computations use its replica, and which share a pass."""

import asyncio
import heapq
import itertools
import time
from collections.abc import Callable
from typing import Generic, NamedTuple, TypeVar

from cutlayer.protocol.errors import UnavailableError
from cutlayer.server.worker.compute.runner import repeat_cancellation

IO_ITERATIONS_PER_COMPUTATION = 6

MemberT = TypeVar("MemberT")

_OVERDUE_MESSAGE = "not applied: this worker is computing an unexpectedly slow batch"


class _Waiter(NamedTuple, Generic[MemberT]):
    due_at: float
    arrival_index: int
    grant: asyncio.Future[bool]
    is_retryable: bool
    member: MemberT | None


class ReplicaScheduler(Generic[MemberT]):
    """A lock that is granted by due time. Its holder may take the next waiters into its group."""

    def __init__(self) -> None:
        self.is_overdue = False
        self._waiting: list[_Waiter[MemberT]] = []
        self._arrivals = itertools.count()
        self._is_locked = False

    async def acquire(
        self, delay_seconds: float, is_retryable: bool, member: MemberT | None = None
    ) -> bool:
        """Return True with the lock, or False if its holder has taken `member`.

        With `is_retryable`, raises UnavailableError instead of waiting for an overdue computation.
        """
        if self.is_overdue and is_retryable:
            raise UnavailableError(_OVERDUE_MESSAGE)
        if not self._is_locked:
            self._is_locked = True
            return True
        grant: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        due_at = time.monotonic() + delay_seconds
        waiter = _Waiter(due_at, next(self._arrivals), grant, is_retryable, member)
        heapq.heappush(self._waiting, waiter)
        try:
            return await grant
        except asyncio.CancelledError:
            if grant.cancelled() or grant.exception():
                raise
            if grant.result():
                self.release(0)
                raise
            repeat_cancellation()  # The pass includes `member`, so the caller must record it.
            return False
        finally:
            del grant, waiter  # An exception's traceback holds this frame.

    def release(self, iteration_count: int = IO_ITERATIONS_PER_COMPUTATION) -> None:
        """Let the event loop run first: replies and uploads each need several iterations."""
        if iteration_count:
            asyncio.get_running_loop().call_soon(self.release, iteration_count - 1)
        elif self._get_next_waiter():
            heapq.heappop(self._waiting).grant.set_result(True)
        else:
            self._is_locked = False

    def take_group(
        self, first: MemberT, is_allowed: Callable[[list[MemberT]], bool]
    ) -> list[MemberT]:
        """Return `first` and the next waiters' members. None of them passes another waiter."""
        group = [first]
        while (waiter := self._get_next_waiter()) and waiter.member:
            if not is_allowed([*group, waiter.member]):
                break
            group.append(waiter.member)
            heapq.heappop(self._waiting).grant.set_result(False)
        return group

    def refuse_waiters(self) -> None:
        """Refuse retryable callers until `is_overdue` is reset."""
        self.is_overdue = True
        for waiter in self._waiting:
            if waiter.is_retryable and not waiter.grant.done():
                waiter.grant.set_exception(UnavailableError(_OVERDUE_MESSAGE))
        self._waiting = sorted(each for each in self._waiting if not each.grant.done())

    def _get_next_waiter(self) -> _Waiter[MemberT] | None:
        while self._waiting and self._waiting[0].grant.done():
            heapq.heappop(self._waiting)
        return self._waiting[0] if self._waiting else None
