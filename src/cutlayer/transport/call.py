"""What one library call knows about its attempts, and the error that this knowledge allows."""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from cutlayer.protocol.errors import (
    ConfigurationError,
    CutlayerError,
    OutcomeUnknownError,
    UnavailableError,
)

DEFAULT_TIMEOUT_SECONDS = 600.0

_MAX_UNLOGGED_TIMEOUT_SECONDS = 15.0
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 1.0

logger = logging.getLogger("cutlayer.client")


def generate_backoff_delays() -> Iterator[float]:
    """Yield jittered delays in seconds that grow to at most _MAX_BACKOFF_SECONDS."""
    limit = _MIN_BACKOFF_SECONDS
    while True:
        yield draw_uniform(limit / 2, limit)
        limit = min(1.5 * limit, _MAX_BACKOFF_SECONDS)


draw_uniform = random.SystemRandom().uniform
"""Independent of random.seed: clients that seed alike must not retry in lockstep."""


@dataclass(eq=False)
class Call:
    """`may_be_applied` stays false only while every attempt was certainly not applied.

    `avoided_indexes` are the servers that pass their probes, but at which this call stalls.
    """

    description: str
    timeout: float
    may_be_applied: bool = False
    failures_by_server: dict[str, str] = field(default_factory=dict)
    is_warning_due: bool = True
    timer: asyncio.Timeout | None = None
    is_ended_by_close: bool = False
    avoided_indexes: set[int] = field(default_factory=set)

    def restart_timeout(self) -> None:
        if self.timer and self.timer.when() is not None and not self.is_ended_by_close:
            self._reschedule_timer(self.timeout)

    def expire_timeout(self) -> None:
        """Make the call raise its timeout error now, because its client is being closed."""
        self.is_ended_by_close = True
        self._reschedule_timer(0)

    def _reschedule_timer(self, seconds: float) -> None:
        if self.timer and not self.timer.expired():
            self.timer.reschedule(asyncio.get_running_loop().time() + seconds)

    def describe_limit(self) -> str:
        if self.is_ended_by_close:
            return "before the client was closed"
        return f"within timeout={self.timeout:g} s"

    def describe_failures(self) -> str:
        failures = sorted(self.failures_by_server.items())
        return "; ".join(f"{server}: {text}" for server, text in failures) or "no reply yet"

    def warn_once(self) -> None:
        if self.is_warning_due:
            self.is_warning_due = False
            logger.warning(
                "%s is delayed (%s); retrying with timeout=%g s",
                *(self.description, self.describe_failures(), self.timeout),
            )

    def create_unusable_reply_error(self) -> CutlayerError:
        message = (
            f"{self.description} repeatedly got an unusable reply ({self.describe_failures()}); "
            "ask the operator to check the servers' logs and release"
        )
        if self.may_be_applied:
            return OutcomeUnknownError(f"{message}. It may have been applied")
        return CutlayerError(f"{message}. Nothing was applied")

    def create_timeout_error(self) -> CutlayerError:
        detail = f"{self.describe_limit()} ({self.describe_failures()})"
        if self.may_be_applied:
            return OutcomeUnknownError(
                f"{self.description} was not acknowledged {detail}. "
                "It may have been applied; send it again unchanged"
            )
        return UnavailableError(
            f"{self.description} found no available server {detail}. Nothing was applied"
        )


def get_remaining_timeout(timeout: float | None, started_at: float) -> float:
    """Return the timeout of the next request of a call. `started_at` is of time.monotonic()."""
    timeout = DEFAULT_TIMEOUT_SECONDS if timeout is None else timeout
    return max(0, started_at + timeout - time.monotonic())


def check_timeout(timeout: float) -> None:
    if not timeout >= 0:
        raise ConfigurationError(f"timeout is {timeout}; use seconds from 0 to math.inf, or None")


@contextlib.asynccontextmanager
async def limit_call(
    description: str,
    timeout: float | None,
    create_timeout_error: Callable[[Call], CutlayerError] = Call.create_timeout_error,
) -> AsyncIterator[Call]:
    """Cancel the body after `timeout` seconds, and raise the error that its Call allows."""
    call = Call(description, DEFAULT_TIMEOUT_SECONDS if timeout is None else timeout)
    check_timeout(call.timeout)
    # A caller that chose a short timeout gets the error instead of a warning.
    call.is_warning_due = call.timeout > _MAX_UNLOGGED_TIMEOUT_SECONDS
    try:
        async with asyncio.timeout(
            None if math.isinf(call.timeout) else call.timeout
        ) as call.timer:
            yield call
    except TimeoutError:
        raise create_timeout_error(call) from None


def discard_task(task: asyncio.Task[Any]) -> bool:
    """Cancel `task` and ignore its exception. Returns whether it already has a result."""
    if task.cancel():
        task.add_done_callback(discard_task)
        return False
    return not task.cancelled() and task.exception() is None
