"""Finds the servers whose link, disk or CPU is much slower than the others'. No I/O.

Every node classifies the servers from the same heartbeats.
"""

import statistics
from collections import defaultdict, deque
from collections.abc import Mapping
from typing import NamedTuple

from cutlayer.commit.actions import Context
from cutlayer.commit.chain import MAX_PENDING_WRITES
from cutlayer.commit.messages import Heartbeat, Latencies

WINDOW_SECONDS = 2.0
EXPIRY_SECONDS = 15.0
MIN_SAMPLE_COUNT = 3
SLOW_RATIO = 2.0
ROUND_TRIP_MARGIN_SECONDS = 0.01
WRITE_MARGIN_SECONDS = 0.05
STEP_MARGIN_SECONDS = 0.002
STALL_MARGIN_FRACTION = 0.08
STALL_WINDOW_SECONDS = 4.0
MIN_STALL_SECONDS = 0.02
STALL_GAUGE = "stall_fraction"
ROW_SECONDS_GAUGE = "compute_row_seconds"
STEP_SECONDS_GAUGE = "compute_step_seconds"
_CLOCK_RESOLUTION_SECONDS = 1e-6


class _RecentDurations:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, float]] = deque(maxlen=64)

    def add_sample(self, started_at: float, now: float) -> None:
        self._samples.append((now, max(now - started_at, _CLOCK_RESOLUTION_SECONDS)))

    def get_median(self, now: float) -> float:
        """Use the last WINDOW_SECONDS, but MIN_SAMPLE_COUNT samples at least. 0 is unknown."""
        while len(self._samples) > MIN_SAMPLE_COUNT and self._samples[0][0] < now - WINDOW_SECONDS:
            self._samples.popleft()
        if len(self._samples) < MIN_SAMPLE_COUNT or self._samples[0][0] < now - EXPIRY_SECONDS:
            return 0.0
        return statistics.median_low(seconds for _, seconds in self._samples)


class LatencyMeter:
    """Measures this node's writes, and its round trips from the echoes in heartbeats."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._clock_offsets: dict[int, float] = {}
        self._round_trips: dict[int, _RecentDurations] = defaultdict(_RecentDurations)
        self._writes = _RecentDurations()
        self._pending_write_count = 0
        self._write_started_at = 0.0

    def accept_latencies(self, sender: int, latencies: Latencies) -> None:
        now = self._context.now
        self._clock_offsets[sender] = latencies.sent_at - now
        echo = latencies.echoes.get(self._context.index)
        if echo is not None and echo <= now:  # A later echo is of the clock before a restart.
            self._round_trips[sender].add_sample(echo, now)

    def start_write(self) -> None:
        if not self._pending_write_count:
            self._write_started_at = self._context.now
        self._pending_write_count += 1

    def finish_write(self) -> None:
        """The wait for earlier writes is excluded, so that one snapshot is one long sample."""
        self._writes.add_sample(self._write_started_at, self._context.now)
        self._write_started_at = self._context.now
        self._pending_write_count -= 1

    @property
    def pending_write_seconds(self) -> float:
        return self._context.now - self._write_started_at if self._pending_write_count else 0.0

    def get_latencies(self) -> Latencies:
        # A stuck disk completes no write, so it yields no sample.
        now, is_queue_full = self._context.now, self._pending_write_count >= MAX_PENDING_WRITES
        return Latencies(
            sent_at=now,
            echoes={peer: now + offset for peer, offset in self._clock_offsets.items()},
            round_trips={peer: each.get_median(now) for peer, each in self._round_trips.items()},
            write=max(self._writes.get_median(now), is_queue_full * (now - self._write_started_at)),
        )


class StallMeter:
    """Measures repeated stalls of a process, which are too rare to change any median duration."""

    def __init__(self) -> None:
        self._stalls: deque[tuple[float, float]] = deque()

    def add_delay(self, seconds: float, now: float) -> None:
        """`seconds` is a timer's delay, less the CPU time that the process used meanwhile."""
        if seconds > MIN_STALL_SECONDS:
            self._stalls.append((now, seconds))
        while self._stalls and self._stalls[0][0] < now - STALL_WINDOW_SECONDS:
            self._stalls.popleft()

    def get_fraction(self) -> float:
        """The longest stall is left out, since one pause does not predict another."""
        durations = sorted(seconds for _, seconds in self._stalls)
        return min(1.0, sum(durations[:-1]) / STALL_WINDOW_SECONDS)


class ServerTimes(NamedTuple):
    """Durations in seconds, or 0 if unknown. `round_trip` reaches a majority, as peers see it."""

    round_trip: float
    write: float
    row: float
    step: float
    stall_fraction: float


class Slowness(NamedTuple):
    """`link_delay` is how many seconds longer a server's round trip is than the median."""

    reason: str
    link_delay: float
    has_slow_disk: bool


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
            stall_fraction=heartbeat.gauges.get(STALL_GAUGE, 0.0),
        )
    return times


def find_slow_servers(times: Mapping[int, ServerTimes]) -> dict[int, Slowness]:
    """Return the servers that take over SLOW_RATIO times the median."""
    median = _get_median_times(times)
    results = {index: _find_slowness(each, median) for index, each in times.items()}
    return {index: slowness for index, slowness in results.items() if slowness}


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
    known = ServerTimes(
        *(statistics.median_low([*filter(None, each)] or [0.0]) for each in columns)
    )
    fractions = (each.stall_fraction for each in times.values())
    return known._replace(stall_fraction=statistics.median_low(fractions))


def _find_slowness(server: ServerTimes, median: ServerTimes) -> Slowness | None:
    has_slow_disk = server.write > SLOW_RATIO * median.write + WRITE_MARGIN_SECONDS
    if has_slow_disk:
        subject, seconds, typical = "a write to its disk", server.write, median.write
    # Small batches alone raise the time of a row, and large ones that of a step.
    elif (
        server.row > SLOW_RATIO * median.row
        and server.step > SLOW_RATIO * median.step + STEP_MARGIN_SECONDS
    ):
        subject, seconds, typical = "computing a step", server.step, median.step
    elif server.round_trip > SLOW_RATIO * median.round_trip + ROUND_TRIP_MARGIN_SECONDS:
        subject, seconds, typical = "a round trip to it", server.round_trip, median.round_trip
    elif server.stall_fraction > SLOW_RATIO * median.stall_fraction + STALL_MARGIN_FRACTION:
        subject = "waiting for a CPU, in each second,"
        seconds, typical = server.stall_fraction, median.stall_fraction
    else:
        return None
    reason = f"{subject} takes {1000 * seconds:.0f} ms; the median is {1000 * typical:.0f} ms"
    return Slowness(reason, max(0.0, server.round_trip - median.round_trip), has_slow_disk)
