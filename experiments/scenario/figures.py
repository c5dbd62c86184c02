"""The figures of a run. Times are seconds from its start."""

import math
from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from cutlayer.bench.history.events import Fault, ServerUsage
from cutlayer.bench.history.summary import Figures, Steps, summarize_history
from cutlayer.reference.model import ACTIVATION_SHAPE
from experiments.scenario.observations import Accuracy, Audit, JoinObservation, Leave
from experiments.scenario.run import OUTAGE_UNCERTAINTY_SECONDS, Run
from experiments.scenario.timeline import UNIMPAIRED_GROUPS

_SAMPLE_BYTES = 4 * math.prod(ACTIVATION_SHAPE)
_SETTLING_SECONDS = 10.0
_IN_FLIGHT_SECONDS = 5.0
# Each phase lasts from _SETTLING_SECONDS after its first event to its second.
_PHASES = {
    "enrolled": ("enrollment", "absence"),
    "peak": ("absence", "region_cut"),
    "region cut off": ("region_cut", "region_return"),
    "region back": ("region_return", "power_loss"),
    "minority down": ("power_loss", "power_return"),
    "minority back": ("power_return", "join"),
    "joiners": ("join", "all_train"),
    "all train": ("all_train", "majority_loss"),
    "majority back": ("majority_return", "end"),
}


def compute_figures(run: Run) -> Figures:
    """Latencies are those of the unimpaired groups, unless a group is named."""
    summary = summarize_history(run.select_history())
    unimpaired = Steps(run.select_history(*UNIMPAIRED_GROUPS))
    sample_count = sum(entry.sample_count for entry in run.final_entries)
    keys = ("clients", "violations", "first_violations", "outcomes")
    return {
        **{key: summary[key] for key in keys},
        "samples": sample_count,
        "activation_gigabytes": sample_count * _SAMPLE_BYTES / 1e9,
        "enrollment_seconds": _measure_enrollment(run),
        "phases": {name: _measure_phase(run, unimpaired, name) for name in _PHASES},
        "all_train_by_group": {
            group: steps.measure_interval(*_get_interval(run, "all train"))
            for group, steps in run.group_steps.items()
            if group != "leaver"
        },
        "region": _measure_reconnection(run, unimpaired),
        "outages": [_measure_outage(run, unimpaired, fault) for fault in run.faults],
        "erasure": _measure_erasure(run),
        "accuracy": _measure_accuracy(run),
        "final_cached_samples": run.statuses[-1].cached_samples,
        "final_cache_mib": _describe(s.cache_bytes / 2**20 for s in run.statuses[-1].servers),
        "servers": {index: _measure_server(run, each) for index, each in group_usages(run).items()},
    }


def group_usages(run: Run) -> dict[int, list[ServerUsage]]:
    usages = defaultdict(list)
    for usage in sorted(run.observations.select(ServerUsage), key=lambda u: (u.index, u.time)):
        usages[usage.index].append(usage)
    return usages


def group_accuracies(run: Run) -> dict[str, dict[str, float]]:
    """Return the accuracy in percent, by event and client."""
    percents = defaultdict(dict)
    for accuracy in run.observations.select(Accuracy):
        percents[accuracy.event][accuracy.client] = accuracy.percent
    return percents


def _describe(values: Iterable[float]) -> Figures:
    if not (array := np.fromiter(values, float)).size:
        return {"count": 0}
    return {"count": array.size, "min": array.min(), "mean": array.mean(), "max": array.max()}


def _get_interval(run: Run, phase: str) -> tuple[float, float]:
    start, end = map(run.timeline.get_time, _PHASES[phase])
    return start + run.timeline.scale_seconds(_SETTLING_SECONDS), end


def _measure_phase(run: Run, unimpaired: Steps, phase: str) -> Figures:
    start, end = _get_interval(run, phase)
    # The steps in flight at the next event would add its outage to this phase's latencies.
    latencies = unimpaired.measure_interval(
        start, end - run.timeline.scale_seconds(_IN_FLIGHT_SECONDS)
    )
    groups = run.group_steps.values()
    return {
        "samples_per_second": sum(
            steps.measure_interval(start, end)["samples_per_second"] for steps in groups
        ),
        "training_clients": sum(
            np.unique(steps.clients[(start <= steps.finished_at) & (steps.finished_at < end)]).size
            for steps in groups
        ),
        **{key: value for key, value in latencies.items() if key.startswith("latency")},
    }


def _measure_enrollment(run: Run) -> Figures:
    joiners = {member.name for member in run.timeline.list_members("joiner")}
    durations = defaultdict(list)
    for each in run.observations.select(JoinObservation):
        event = "join" if each.client in joiners else "enrollment"
        durations[event].append(each.finished_at - run.timeline.get_time(event))
    return {event: _describe(values) for event, values in durations.items()}


def _measure_reconnection(run: Run, unimpaired: Steps) -> Figures:
    """Each regional client's longest step around the outage is the one that it interrupted."""
    steps = run.group_steps["region"]
    is_candidate = steps.started_at < run.timeline.get_time("power_loss")
    order = np.argsort((steps.started_at - steps.finished_at) * is_candidate)
    longest = order[np.unique(steps.clients[order], return_index=True)[1]]
    first, last = steps.finished_at[longest].min(), steps.finished_at[longest].max()
    return {
        "interrupted_at": _describe(steps.started_at[longest] - run.timeline.start_at),
        "resumed_at": _describe(steps.finished_at[longest] - run.timeline.start_at),
        "resent_duplicates": int((steps.sample_counts[longest] == 0).sum()),
        "others_p99_ms": unimpaired.measure_interval(first - 1, last + 1)["latency_p99_ms"],
    }


def _measure_outage(run: Run, unimpaired: Steps, fault: Fault) -> Figures:
    start = fault.started_at - 2 * OUTAGE_UNCERTAINTY_SECONDS
    end = fault.finished_at + (fault.recovery_seconds or 0)
    later = unimpaired.finished_at[unimpaired.finished_at > fault.finished_at]
    return {
        "servers": fault.servers,
        "detail": fault.detail,
        "down_at": fault.started_at - run.timeline.start_at,
        "restarted_at": fault.finished_at - run.timeline.start_at,
        "latency_max_ms": unimpaired.measure_interval(start, end)["latency_max_ms"],
        "resume_seconds": later.min() - fault.finished_at if later.size else None,
        "recovery_seconds": fault.recovery_seconds,
    }


def _measure_erasure(run: Run) -> Figures:
    leaves = {leave.client: leave for leave in run.observations.select(Leave)}
    reports = [audit.report for audit in run.observations.select(Audit)]
    addresses = [server.address for server in run.statuses[0].servers]
    restart_times = {
        addresses[index]: fault.finished_at
        for fault in run.faults
        if fault.has_majority
        for index in fault.servers
    }
    running, restarted = [], []
    for report in reports:
        for address, erased_at in report.erased_servers.items():
            if address in restart_times:
                restarted.append(erased_at - restart_times[address])
            elif report.name in leaves:
                running.append(erased_at - leaves[report.name].started_at)
    return {
        "leave_seconds": _describe(each.finished_at - each.started_at for each in leaves.values()),
        "running_server_seconds": _describe(running),
        "seconds_after_restart": _describe(restarted),
        "pending_servers": sum(len(report.pending_servers) for report in reports),
        "cached_samples": sum(report.cached_samples for report in reports),
    }


def _measure_accuracy(run: Run) -> Figures:
    percents = group_accuracies(run)
    figures = {event: _describe(each.values()) for event, each in percents.items()}
    for event in ("absence", "evaluation"):
        figures[f"points_lost_since_{event}"] = _describe(
            percents[event][client] - percent
            for client, percent in percents["last_evaluation"].items()
        )
    return figures


def _measure_server(run: Run, usages: list[ServerUsage]) -> Figures:
    figures = {
        "max_memory_mib": max(usage.memory_bytes for usage in usages) / 2**20,
        "max_disk_mib": max(usage.disk_bytes for usage in usages) / 2**20,
        "max_descriptors": max(usage.descriptor_count for usage in usages),
    }
    for phase in ("peak", "all train"):
        start, end = _get_interval(run, phase)
        if len(within := [usage for usage in usages if start <= usage.time < end]) > 1:
            cpu_seconds = within[-1].cpu_seconds - within[0].cpu_seconds
            figures[f"cores at {phase}"] = cpu_seconds / (within[-1].time - within[0].time)
    return figures
