"""Decides in which order a worker's computations use its replica, and which share a pass."""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from cutlayer.protocol.errors import UnavailableError
from cutlayer.server.worker.compute.runner import repeat_cancellation

IO_ITERATIONS_PER_COMPUTATION = 6

MemberT = TypeVar("MemberT")

_OVERDUE_MESSAGE = "not applied: this worker is computing an unexpectedly slow batch"


@dataclass(eq=False)
class _Waiter(Generic[MemberT]):
    tag: float
    due_at: float
    grant: asyncio.Future[bool]
    is_retryable: bool
    member: MemberT | None


class ReplicaScheduler(Generic[MemberT]):
    """A lock that goes to the lowest tag. Its holder may take the next waiters into its group."""

    def __init__(self) -> None:
        self.is_overdue = False
        self._waiting: list[_Waiter[MemberT]] = []
        self._is_locked = False

    async def acquire(
        self,
        tag: float,
        is_retryable: bool,
        member: MemberT | None = None,
        max_wait_seconds: float = math.inf,
    ) -> bool:
        """Return True with the lock, or False if its holder has taken `member`.

        After `max_wait_seconds` the tag becomes 0, which precedes that of every batch.
        With `is_retryable`, raises UnavailableError instead of waiting for an overdue computation.
        """
        if self.is_overdue and is_retryable:
            raise UnavailableError(_OVERDUE_MESSAGE)
        if not self._is_locked:
            self._is_locked = True
            return True
        grant: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        waiter = _Waiter(tag, time.monotonic() + max_wait_seconds, grant, is_retryable, member)
        self._waiting.append(waiter)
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
            self._waiting.remove(waiter)
            del grant, waiter  # An exception's traceback holds this frame.

    def release(self, iteration_count: int = IO_ITERATIONS_PER_COMPUTATION) -> None:
        """Let the event loop run first: replies and uploads each need several iterations."""
        if iteration_count:
            asyncio.get_running_loop().call_soon(self.release, iteration_count - 1)
        elif waiter := self._get_next_waiter():
            waiter.grant.set_result(True)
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
            waiter.grant.set_result(False)
        return group

    def refuse_waiters(self) -> None:
        """Refuse retryable callers until `is_overdue` is reset."""
        self.is_overdue = True
        for waiter in self._waiting:
            if waiter.is_retryable and not waiter.grant.done():
                waiter.grant.set_exception(UnavailableError(_OVERDUE_MESSAGE))

    def _get_next_waiter(self) -> _Waiter[MemberT] | None:
        now, waiters = time.monotonic(), (each for each in self._waiting if not each.grant.done())
        return min(waiters, key=lambda each: each.tag if now < each.due_at else 0, default=None)
