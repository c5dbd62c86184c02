"""How long this server's workers compute, as the gauges by which servers are compared."""

import statistics
from collections import deque
from collections.abc import Sequence

from cutlayer.commit.slowness import ROW_SECONDS_GAUGE, STEP_SECONDS_GAUGE

SAMPLE_COUNT = 30
EXPIRY_SECONDS = 60.0


class ComputeSpeed:
    """The router moves all clients off a slow server, so a measurement outlasts the last step."""

    def __init__(self) -> None:
        self._step_seconds: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._row_counts: deque[int] = deque(maxlen=SAMPLE_COUNT)
        self._expires_at = 0.0

    def record_admission(self, row_count: int, now: float) -> None:
        self._row_counts.append(row_count)
        self._expires_at = now + EXPIRY_SECONDS

    def record_computations(self, seconds: Sequence[float]) -> None:
        self._step_seconds.extend(seconds)

    def get_gauges(self, now: float) -> dict[str, float]:
        """Return the medians of the last SAMPLE_COUNT steps, or 0 if they are unknown."""
        if len(self._step_seconds) < SAMPLE_COUNT or now > self._expires_at:
            return {STEP_SECONDS_GAUGE: 0.0, ROW_SECONDS_GAUGE: 0.0}
        step_seconds = statistics.median(self._step_seconds)
        row_seconds = step_seconds / statistics.median(self._row_counts)
        return {STEP_SECONDS_GAUGE: step_seconds, ROW_SECONDS_GAUGE: row_seconds}
