"""Tells a merge or an apply that has stalled from one that is as slow as usual."""

import contextlib
import time
from collections import deque
from collections.abc import Callable, Iterator

DURATION_COUNT = 8


class ComputationWatchdog:
    """The timeout is at least twice the longest recent duration, so that any tail can commit."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time
        self._start_times: list[float] = []
        self._durations = deque([0.0], maxlen=DURATION_COUNT)

    @contextlib.contextmanager
    def watch_computation(self) -> Iterator[None]:
        self._start_times.append(started_at := self._get_time())
        try:
            yield
        finally:
            self._start_times.remove(started_at)
            self._durations.append(self._get_time() - started_at)

    def is_overdue(self, min_timeout: float) -> bool:
        timeout = max(min_timeout, 2 * max(self._durations))
        return any(self._get_time() > started_at + timeout for started_at in self._start_times)
