"""The points that the dashboard plots, each computed from two consecutive statuses. No I/O."""

import bisect
import itertools
import statistics
from collections.abc import Sequence

import msgspec

from cutlayer.protocol.api import LATENCY_BOUNDS_SECONDS, StatusReply


class Point(msgspec.Struct, frozen=True):
    """One interval, which ended at the Unix time `time`. None is a gap in the plot."""

    time: float
    samples_per_second: float | None = None
    latency_p50_ms: float | None = None
    latency_p99_ms: float | None = None
    loss: float | None = None
    drift_percent: float | None = None


def compute_point(
    previous: StatusReply, current: StatusReply, time: float, seconds: float
) -> Point:
    if not (previous.can_commit and current.can_commit):
        return Point(time)
    step_ids = {client.name: client.last_step_id for client in previous.clients}
    losses = [
        each.loss for each in current.clients if each.last_step_id > step_ids.get(each.name, 0)
    ]
    increases = [
        [
            new - old
            for old, new in zip(a.report.latency_counts, b.report.latency_counts, strict=True)
        ]
        for a, b in zip(previous.servers, current.servers, strict=False)
        if a.report and b.report
    ]
    # A server whose counts fell has restarted.
    counts = [
        sum(column) for column in zip(*(row for row in increases if min(row) >= 0), strict=True)
    ]
    drifts = [100 * server.report.drift for server in current.servers if server.report]
    return Point(
        time=time,
        samples_per_second=max(0, current.sample_count - previous.sample_count) / seconds,
        latency_p50_ms=estimate_latency_ms(counts, 0.5),
        latency_p99_ms=estimate_latency_ms(counts, 0.99),
        loss=statistics.fmean(losses) if losses else None,
        drift_percent=max(drifts, default=None),
    )


def estimate_latency_ms(counts: Sequence[int], quantile: float) -> float | None:
    """Interpolate within a bucket. The last bucket is unbounded and gives its lower bound."""
    if not any(counts):
        return None
    totals = list(itertools.accumulate(counts))
    rank = quantile * totals[-1]
    index = bisect.bisect_left(totals, rank)
    bounds = (0.0, *LATENCY_BOUNDS_SECONDS[:-1], LATENCY_BOUNDS_SECONDS[-2])
    lower, upper = bounds[index : index + 2]
    return 1000 * (upper - (upper - lower) * (totals[index] - rank) / counts[index])
