"""The last hour of throughput, latency and drift, computed from consecutive statuses. No I/O."""

from collections import Counter, deque
from collections.abc import Mapping

import msgspec

from cutlayer.protocol.api import StatusReply
from cutlayer.protocol.latency import estimate_latency_ms

POINT_SECONDS = 10.0
LATENCY_WINDOW_SECONDS = 60.0
"""The steps of a shorter window are too few for a p99, and mostly miss the rare slow rounds."""
HISTORY_SECONDS = 3600.0


class Point(msgspec.Struct, frozen=True):
    """The figures at the Unix time `time`. None is a gap in the plot."""

    time: float
    samples_per_second: float | None = None
    latency_p50_ms: float | None = None
    latency_p99_ms: float | None = None
    drift_percent: float | None = None


class RecentSeries:
    """`points` has one point for each POINT_SECONDS. The last is that of the latest status."""

    def __init__(self) -> None:
        self.points: deque[Point] = deque(maxlen=int(HISTORY_SECONDS / POINT_SECONDS))
        self._sample_counts: deque[tuple[float, int]] = deque()
        self._latency_increases: deque[tuple[float, Counter[int]]] = deque()
        self._latency_totals: dict[str, Mapping[int, int]] = {}

    def add_status(self, status: StatusReply, time: float) -> None:
        if self.points and not 0 <= time - self.points[-1].time < LATENCY_WINDOW_SECONDS:
            # This process was suspended, or the clock was set.
            self.points.append(Point(time - POINT_SECONDS))
            self._sample_counts.clear()
            self._latency_increases.clear()
            self._latency_totals.clear()
        latencies = self._count_latencies(status, time)
        point = Point(time)
        if status.can_commit:
            drifts = [100 * server.report.drift for server in status.servers if server.report]
            point = Point(
                time=time,
                samples_per_second=self._compute_throughput(status.sample_count, time),
                latency_p50_ms=estimate_latency_ms(latencies, 0.5),
                latency_p99_ms=estimate_latency_ms(latencies, 0.99),
                drift_percent=max(drifts, default=None),
            )
        if self.points and self.points[-1].time // POINT_SECONDS == time // POINT_SECONDS:
            self.points.pop()
        self.points.append(point)

    def _compute_throughput(self, sample_count: int, time: float) -> float | None:
        counts = self._sample_counts
        counts.append((time, sample_count))
        while counts[0][0] < time - POINT_SECONDS:
            counts.popleft()
        start, start_count = counts[0]
        return max(0, sample_count - start_count) / (time - start) if time > start else None

    def _count_latencies(self, status: StatusReply, time: float) -> Counter[int]:
        """A report that is missing loses no steps, which would be the slowest ones."""
        increases = self._latency_increases
        for server in status.servers:
            if server.report:
                totals = Counter(server.report.latency_histogram)
                previous = Counter(self._latency_totals.get(server.address, totals))
                has_restarted = not previous <= totals
                increases.append((time, totals if has_restarted else totals - previous))
                self._latency_totals[server.address] = totals
        while increases and increases[0][0] <= time - LATENCY_WINDOW_SECONDS:
            increases.popleft()
        return sum((counts for _, counts in increases), Counter[int]())
