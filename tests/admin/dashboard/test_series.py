from collections import Counter

import numpy as np
import pytest

from cutlayer.admin.dashboard.series import RecentSeries
from cutlayer.protocol.latency import get_latency_bucket
from tests.admin.dashboard.statuses import create_server, create_status


def create_latency_status(*latencies_by_server, **fields):
    servers = [
        create_server(index, dict(Counter(map(get_latency_bucket, latencies))))
        for index, latencies in enumerate(latencies_by_server)
    ]
    return create_status(servers=servers, **fields)


@pytest.mark.parametrize("median_seconds", [0.004, 0.06, 0.4, 9.0])
def test_percentiles_are_those_of_the_last_minute(median_seconds):
    """One poll in ten has slow steps, which the p99 of a single poll would mostly miss."""
    generator, series, polls = np.random.default_rng(0), RecentSeries(), []
    for index in range(60):
        factor = (2.5 if index % 10 == 0 else 1) * (5 if index < 30 else 1)
        polls.append(factor * median_seconds * generator.lognormal(0, 0.2, 100))
        latencies = np.concatenate(polls)
        series.add_status(create_latency_status(latencies[::2], latencies[1::2]), 2.0 * index)
    expected = 1000 * np.quantile(polls[30:], [0.5, 0.99], method="inverted_cdf")
    point = series.points[-1]
    assert [point.latency_p50_ms, point.latency_p99_ms] == pytest.approx(expected, rel=0.011)
    assert len(series.points) == 12


def test_restarted_server_counts_from_zero():
    series = RecentSeries()
    series.add_status(create_latency_status([9.0] * 50, sample_count=100), 0.0)
    assert series.points[-1].latency_p99_ms is None
    series.add_status(create_latency_status([0.02] * 60, sample_count=500), 2.0)
    point = series.points[-1]
    assert (point.samples_per_second, point.drift_percent) == (200, 2)
    assert point.latency_p99_ms == pytest.approx(20, rel=0.011)


def test_steps_during_a_missing_report_are_counted():
    series = RecentSeries()
    series.add_status(create_latency_status([0.02]), 0.0)
    series.add_status(create_status(servers=[create_server(0, report=None)], can_commit=False), 2.0)
    assert series.points[-1].samples_per_second is None
    series.add_status(create_latency_status([0.02, 3.0]), 4.0)
    assert series.points[-1].latency_p99_ms == pytest.approx(3000, rel=0.011)


def test_suspension_leaves_a_gap():
    series = RecentSeries()
    series.add_status(create_latency_status([]), 0.0)
    series.add_status(create_latency_status([3.0], sample_count=9000), 1000.0)
    assert [point.drift_percent for point in series.points] == [2, None, 2]
    assert series.points[-1].latency_p99_ms is series.points[-1].samples_per_second is None
