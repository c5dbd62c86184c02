"""The plots of a run: what the clients saw, and what the servers did."""

from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from cutlayer.bench.history.summary import Steps
from experiments.scenario.figures import group_accuracies, group_usages
from experiments.scenario.run import Run
from experiments.scenario.timeline import UNIMPAIRED_GROUPS

_BIN_COUNT = 360
_MARKED_EVENTS = ("absence", "region_cut", "region_return", "leave", "join", "all_train", "end")


def draw_plots(run: Run, directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for name, draw in (("clients", _draw_clients), ("servers", _draw_servers)):
        figure = Figure(figsize=(11, 10), layout="constrained")
        panels = list(figure.subplots(4, sharex=True))
        draw(run, *panels)
        _mark_events(run, panels)
        figure.savefig(directory / f"scale-{name}.png", dpi=85)


def _draw_clients(
    run: Run, throughput: Axes, latency: Axes, progress: Axes, accuracy: Axes
) -> None:
    start_at = run.timeline.start_at
    edges = np.linspace(start_at, run.timeline.get_time("end"), _BIN_COUNT + 1)
    seconds = edges[1:] - start_at
    rates = [
        np.histogram(steps.finished_at, edges, weights=steps.sample_counts)[0] / np.diff(edges)
        for steps in run.group_steps.values()
    ]
    throughput.stackplot(seconds, rates, labels=list(run.group_steps))
    throughput.set_ylabel("acknowledged samples/s")

    unimpaired = Steps(run.select_history(*UNIMPAIRED_GROUPS))
    intervals = list(map(unimpaired.measure_interval, edges, edges[1:]))
    for name in ("p50", "p99", "max"):
        values = np.array([interval[f"latency_{name}_ms"] for interval in intervals], float)
        latency.semilogy(seconds, values, label=name, linewidth=1)
    latency.set_title("step latency in ms on unimpaired links, by the time of sending")

    for group, steps in run.group_steps.items():
        step_counts = np.bincount(steps.clients.astype(int), minlength=steps.client_count)
        times = np.sort(steps.finished_at[steps.clients == step_counts.argmin()])
        progress.plot(seconds, np.searchsorted(times, edges[1:]), label=group)
    progress.set_title("steps of each group's slowest client")

    percents = group_accuracies(run)
    events = ("absence", "evaluation", "last_evaluation")
    times = [run.timeline.get_time(event) - start_at for event in events]
    curves = [[percents[e].get(client, np.nan) for e in events] for client in percents["absence"]]
    accuracy.plot(times, np.transpose(curves), color="gray", alpha=0.3, linewidth=0.5)
    accuracy.plot(times, np.nanmean(curves, axis=0), "o-", label="mean")
    accuracy.set_title("absent clients' accuracy, %")


def _draw_servers(run: Run, cpu: Axes, memory: Axes, cache: Axes, shares: Axes) -> None:
    start_at = run.timeline.start_at
    seconds = [status.time - start_at for status in run.statuses]
    for index, usages in group_usages(run).items():
        times = np.array([usage.time - start_at for usage in usages])
        cores = np.diff([usage.cpu_seconds for usage in usages]) / np.diff(times)
        is_restart = np.diff([usage.uptime_seconds for usage in usages]) < 0
        memory_mib = [usage.memory_bytes / 2**20 for usage in usages[1:]]
        cache_mib = [status.servers[index].cache_bytes / 2**20 for status in run.statuses]
        style = {"label": f"server {index}", "linewidth": 0.8}
        # A replaced worker takes its CPU time out of the sum.
        cpu.plot(times[1:], np.where(is_restart | (cores < 0), np.nan, cores), **style)
        memory.plot(times[1:], np.where(is_restart, np.nan, memory_mib), **style)
        cache.plot(seconds, cache_mib, **style)
    for group in run.group_steps:
        ranges = [status.cached_samples.get(group, [np.nan] * 3) for status in run.statuses]
        minimum, mean, maximum = np.transpose(ranges)
        shares.plot(seconds, mean, label=group)
        shares.fill_between(seconds, minimum, maximum, alpha=0.1)
    cpu.set_ylabel("busy cores")
    memory.set_title("sum of resident sets, MiB")
    cache.set_title("cache on disk, MiB")
    shares.set_title("cached samples a client: mean, range")


def _mark_events(run: Run, panels: list[Axes]) -> None:
    start_at = run.timeline.start_at
    marks = {run.timeline.get_time(e) - start_at: e.replace("_", " ") for e in _MARKED_EVENTS}
    for panel in panels:
        for seconds in marks:
            panel.axvline(seconds, color="black", linestyle=":", linewidth=0.8)
        for fault in run.faults:
            span = (fault.started_at - start_at, fault.finished_at - start_at)
            panel.axvspan(*span, color="red", alpha=0.12)
        panel.grid(alpha=0.3, axis="y")
        panel.legend(loc="upper left", bbox_to_anchor=(1, 1), fontsize="small")
    marks |= {fault.started_at - start_at: f"{len(fault.servers)} down" for fault in run.faults}
    panels[0].secondary_xaxis("top").set_xticks(list(marks), marks.values(), rotation=45, ha="left")
    panels[-1].set(xlabel="seconds", xlim=(0, run.timeline.get_time("deadline") - start_at))
