"""Finds the servers whose link, disk or CPU is much slower than the others'. No I/O.

Every node reaches its verdicts from the same heartbeats. See journal/slow-servers.md.
"""

import statistics
from collections import defaultdict, deque
from collections.abc import Mapping
from typing import NamedTuple

from cutlayer.commit.actions import Context
from cutlayer.commit.messages import Heartbeat, Latencies

WINDOW_SECONDS = 2.0
MIN_SAMPLE_COUNT = 3
SLOW_RATIO = 2.0
ROUND_TRIP_MARGIN_SECONDS = 0.01
WRITE_MARGIN_SECONDS = 0.05
STEP_MARGIN_SECONDS = 0.002
ROW_SECONDS_GAUGE = "compute_row_seconds"
STEP_SECONDS_GAUGE = "compute_step_seconds"
_CLOCK_RESOLUTION_SECONDS = 1e-6


class _RecentDurations:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, float]] = deque(maxlen=64)

    def add_sample(self, started_at: float, now: float) -> None:
        self._samples.append((now, max(now - started_at, _CLOCK_RESOLUTION_SECONDS)))

    def get_median(self, now: float) -> float:
        """Return 0 if the last WINDOW_SECONDS have fewer than MIN_SAMPLE_COUNT samples."""
        while self._samples and self._samples[0][0] < now - WINDOW_SECONDS:
            self._samples.popleft()
        if len(self._samples) < MIN_SAMPLE_COUNT:
            return 0.0
        return statistics.median_low(seconds for _, seconds in self._samples)


class LatencyMeter:
    """Measures this node's writes, and its round trips from the echoes in heartbeats."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._clock_offsets: dict[int, float] = {}
        self._round_trips: dict[int, _RecentDurations] = defaultdict(_RecentDurations)
        self._writes = _RecentDurations()
        self._write_start_times: deque[float] = deque()

    def accept_latencies(self, sender: int, latencies: Latencies) -> None:
        now = self._context.now
        self._clock_offsets[sender] = latencies.sent_at - now
        echo = latencies.echoes.get(self._context.index)
        if echo is not None and echo <= now:  # A later echo is of the clock before a restart.
            self._round_trips[sender].add_sample(echo, now)

    def start_write(self) -> None:
        self._write_start_times.append(self._context.now)

    def finish_write(self) -> None:
        self._writes.add_sample(self._write_start_times.popleft(), self._context.now)

    def get_latencies(self) -> Latencies:
        now, start_times = self._context.now, self._write_start_times
        # The slowest disks complete too few writes for a median.
        backlog_seconds = now - start_times[0] if len(start_times) >= MIN_SAMPLE_COUNT else 0.0
        return Latencies(
            sent_at=now,
            echoes={peer: now + offset for peer, offset in self._clock_offsets.items()},
            round_trips={peer: each.get_median(now) for peer, each in self._round_trips.items()},
            write=self._writes.get_median(now) or backlog_seconds,
        )


class ServerTimes(NamedTuple):
    """Seconds, or 0 if unknown. `round_trip` reaches a majority, as measured by the peers."""

    round_trip: float
    write: float
    row: float
    step: float


class Slowness(NamedTuple):
    """`link_delay` is how many seconds longer a server's round trip is than the median."""

    reason: str
    link_delay: float


def collect_server_times(
    heartbeats: Mapping[int, Heartbeat], majority: int
) -> dict[int, ServerTimes]:
    times = {}
    for index, heartbeat in heartbeats.items():
        observations = (each.latencies.round_trips.get(index) for each in heartbeats.values())
        round_trips = [0.0, *sorted(filter(None, observations))]
        times[index] = ServerTimes(
            round_trip=round_trips[majority - 1] if len(round_trips) >= majority else 0.0,
            write=heartbeat.latencies.write,
            row=heartbeat.gauges.get(ROW_SECONDS_GAUGE, 0.0),
            step=heartbeat.gauges.get(STEP_SECONDS_GAUGE, 0.0),
        )
    return times


def find_slow_servers(times: Mapping[int, ServerTimes]) -> dict[int, Slowness]:
    """Return the servers that take over SLOW_RATIO times the median."""
    median = _get_median_times(times)
    reasons = {index: _describe_slowness(each, median) for index, each in times.items()}
    return {
        index: Slowness(reason, max(0.0, times[index].round_trip - median.round_trip))
        for index, reason in reasons.items()
        if reason
    }


def rank_servers(times: Mapping[int, ServerTimes]) -> list[int]:
    """Sort by the expected duration of a round: two round trips, two fsyncs and a computation."""
    median = _get_median_times(times)

    def estimate_round_seconds(index: int) -> float:
        server = times[index]
        compute_seconds = median.step * (server.row / median.row if server.row else 1.0)
        round_trip = server.round_trip or median.round_trip
        return 2 * (round_trip + (server.write or median.write)) + compute_seconds

    return sorted(sorted(times), key=estimate_round_seconds)


def _get_median_times(times: Mapping[int, ServerTimes]) -> ServerTimes:
    columns = zip(*times.values(), strict=True)
    return ServerTimes(*(statistics.median_low([*filter(None, each)] or [0.0]) for each in columns))


def _describe_slowness(server: ServerTimes, median: ServerTimes) -> str:
    if server.write > SLOW_RATIO * median.write + WRITE_MARGIN_SECONDS:
        subject, seconds, typical = "a write to its disk", server.write, median.write
    # Small batches alone raise the time of a row, and large ones that of a step.
    elif (
        server.row > SLOW_RATIO * median.row
        and server.step > SLOW_RATIO * median.step + STEP_MARGIN_SECONDS
    ):
        subject, seconds, typical = "computing a step", server.step, median.step
    elif server.round_trip > SLOW_RATIO * median.round_trip + ROUND_TRIP_MARGIN_SECONDS:
        subject, seconds, typical = "a round trip to it", server.round_trip, median.round_trip
    else:
        return ""
    return f"{subject} takes {1000 * seconds:.0f} ms; the median is {1000 * typical:.0f} ms"
