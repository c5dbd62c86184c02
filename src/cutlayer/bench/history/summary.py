"""Turns a history into throughput, latency and resource figures."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Any

import numpy as np

from cutlayer.bench.history.checker import check_history
from cutlayer.bench.history.events import (
    ACKNOWLEDGED,
    Fault,
    GeneratorUsage,
    History,
    NetworkUsage,
    Participant,
    Phase,
    ServerUsage,
    StepCall,
    Workload,
)
from cutlayer.protocol.errors import ConfigurationError

LATENCY_TARGET_MS = 500.0
_SATURATED_CPU_SHARE = 0.9
_SATURATED_LAG_SECONDS = 0.025
_LISTED_VIOLATION_COUNT = 20

Figures = dict[str, Any]


class Steps:
    """The acknowledged batches, each from its first send to its first acknowledgement.

    A batch that was only ever answered as a duplicate has a latency, but adds no samples.
    """

    def __init__(self, history: History) -> None:
        rows = []
        batches_by_client = history.group_batches()
        self.client_count = len(batches_by_client)
        for client_index, batches in enumerate(batches_by_client.values()):
            for calls in batches:
                if replies := [call for call in calls if call.outcome == ACKNOWLEDGED]:
                    sample_count = max(0 if r.duplicate else r.sample_count for r in replies)
                    finished_at = min(reply.finished_at for reply in replies)
                    gradient_at = min(call.gradient_at or finished_at for call in calls)
                    started_at = calls[0].started_at
                    rows.append((client_index, sample_count, started_at, gradient_at, finished_at))
        columns = np.array(rows, np.float64).reshape(-1, 5).T
        self.clients, self.sample_counts = columns[:2]
        self.started_at, self.gradient_at, self.finished_at = columns[2:]

    def measure_interval(self, start: float, end: float) -> Figures:
        """Return the throughput of the steps finished, and the latency of those started, within."""
        is_finished = (start <= self.finished_at) & (self.finished_at < end)
        is_started = (start <= self.started_at) & (self.started_at < end)
        latencies = (self.finished_at - self.started_at)[is_started]
        gradient_latencies = (self.gradient_at - self.started_at)[is_started]
        clients, sample_counts = (
            self.clients[is_finished].astype(int),
            self.sample_counts[is_finished],
        )
        step_counts = np.bincount(clients, None, self.client_count)
        client_rates = np.bincount(clients, sample_counts, self.client_count) / (end - start)
        return {
            "samples_per_second": float(sample_counts.sum() / (end - start)),
            **_compute_percentiles("latency", latencies),
            **_compute_percentiles("gradient", gradient_latencies),
            "steps": int(is_finished.sum()),
            "min_client_steps": int(step_counts.min()),
            "median_client_samples_per_second": float(np.median(client_rates)),
            "max_client_samples_per_second": float(client_rates.max()),
        }


def _compute_percentiles(prefix: str, seconds: np.ndarray) -> Figures:
    values = np.percentile(1000 * seconds, [50, 99, 100]).tolist() if seconds.size else [None] * 3
    names = (f"{prefix}_{name}_ms" for name in ("p50", "p99", "max"))
    return dict(zip(names, values, strict=True))


def summarize_history(history: History, *, with_series: bool = False) -> Figures:
    """Check and summarize `history`.

    The top-level figures are those of the fastest phase that meets the latency target, or of the
    fastest phase if none does.
    """
    phases = merge_phases(history.select(Phase))
    names = [participant.name for participant in history.select(Participant)]
    if not phases or not names or len(set(names)) < len(names):
        raise ConfigurationError("the histories must cover one run, and each of its clients once")
    steps = Steps(history)
    results = [_summarize_phase(history, steps, phase) for phase in phases]
    best = max(results, key=lambda r: (r["meets_latency_target"], r["samples_per_second"]))
    violations = check_history(history)
    calls = history.select(StepCall)
    summary = {
        **best,
        "clients": len(names),
        "loads": sorted({f"{w.load} ({w.wire_format})" for w in history.select(Workload)}),
        "violations": len(violations),
        "violations_by_promise": dict(Counter(violation.promise for violation in violations)),
        "first_violations": [": ".join(v) for v in violations[:_LISTED_VIOLATION_COUNT]],
        "outcomes": dict(Counter("duplicate" if c.duplicate else c.outcome for c in calls)),
        "phases": results,
        "faults": [_summarize_fault(steps, fault) for fault in history.select(Fault)],
    }
    if with_series:
        start = math.floor(min((call.started_at for call in calls), default=phases[0].started_at))
        summary["series"] = [
            {"time": second, **steps.measure_interval(second, second + 1)}
            for second in range(start, math.floor(phases[-1].finished_at))
        ]
    return summary


def merge_phases(phases: Sequence[Phase]) -> list[Phase]:
    """Combine the phases of several load machines: rates add up, and intervals intersect."""
    merged = []
    for number in sorted({phase.number for phase in phases}):
        parts = [phase for phase in phases if phase.number == number]
        rates = [part.rate for part in parts if part.rate is not None]
        start, end = max(p.started_at for p in parts), min(p.finished_at for p in parts)
        if start >= end:
            raise ConfigurationError("the histories do not overlap in time; use --start-at")
        merged.append(Phase(number, start, end, sum(rates) if len(rates) == len(parts) else None))
    return merged


def _summarize_phase(history: History, steps: Steps, phase: Phase) -> Figures:
    figures = steps.measure_interval(phase.started_at, phase.finished_at)
    rate = figures["samples_per_second"]
    duration = phase.finished_at - phase.started_at
    figures = {
        "offered_samples_per_second": phase.rate,
        **figures,
        "mean_batch_size": rate * duration / max(figures["steps"], 1),
        "meets_latency_target": (figures["latency_p99_ms"] or math.inf) <= LATENCY_TARGET_MS,
    }
    return figures | _measure_generator(history, phase, rate) | _measure_cost(history, phase, rate)


def _measure_generator(history: History, phase: Phase, rate: float) -> Figures:
    samples = defaultdict(list)
    for usage in history.select(GeneratorUsage):
        if phase.started_at < usage.time <= phase.finished_at:
            samples[usage.process].append((usage.cpu_share, usage.lag_seconds))
    means = np.array([np.mean(values, axis=0) for values in samples.values()] or [(0.0, 0.0)])
    cpu_share, lag_seconds = means.max(axis=0).tolist()
    return {
        "generator_limited": cpu_share > _SATURATED_CPU_SHARE
        or lag_seconds > _SATURATED_LAG_SECONDS,
        "generator_max_cpu_share": cpu_share,
        "generator_max_lag_ms": 1000 * lag_seconds,
        "generator_cpu_ms_per_sample": 1000 * float(means[:, 0].sum()) / rate if rate else None,
    }


def _measure_cost(history: History, phase: Phase, rate: float) -> Figures:
    """Return the local servers' resources per sample; nothing for a remote cluster."""
    start, end = phase.started_at, phase.finished_at
    network = [usage for usage in history.select(NetworkUsage) if start <= usage.time <= end]
    if len(network) < 2 or not rate:
        return {}
    duration = network[-1].time - network[0].time
    # Each network sample is followed at once by one sample of each server.
    start, end = network[0].time, network[-1].time + 0.5
    servers = [usage for usage in history.select(ServerUsage) if start <= usage.time <= end]
    cpu_seconds = written_bytes = 0.0
    for old, new in itertools.pairwise(sorted(servers, key=lambda u: (u.index, u.time))):
        if old.index == new.index:
            cpu_seconds += max(0, new.cpu_seconds - old.cpu_seconds)
            written_bytes += max(0, (new.written_bytes or 0) - (old.written_bytes or 0))
    has_written_bytes = all(usage.written_bytes is not None for usage in servers)
    sample_count = rate * duration
    return {
        "server_cores": cpu_seconds / duration,
        "server_cpu_ms_per_sample": 1000 * cpu_seconds / sample_count,
        "network_bytes_per_sample": (network[-1].sent_bytes - network[0].sent_bytes) / sample_count,
        "disk_bytes_per_sample": written_bytes / sample_count if has_written_bytes else None,
    }


def _summarize_fault(steps: Steps, fault: Fault) -> Figures:
    """Return the slowest step that overlapped `fault`, and how soon after it training went on."""
    end = fault.finished_at + (fault.recovery_seconds or 0)
    is_affected = (steps.started_at < end) & (steps.finished_at > fault.started_at)
    latencies = (steps.finished_at - steps.started_at)[is_affected]
    later = steps.finished_at[steps.finished_at > fault.finished_at]
    return {
        "kind": fault.kind,
        "detail": fault.detail,
        "servers": fault.servers,
        "has_majority": fault.has_majority,
        "time": fault.started_at,
        "duration_seconds": fault.finished_at - fault.started_at,
        "latency_max_ms": 1000 * float(latencies.max()) if latencies.size else None,
        "resume_seconds": float(later.min() - fault.finished_at) if later.size else None,
        "recovery_seconds": fault.recovery_seconds,
    }
