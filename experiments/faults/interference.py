"""What slow, stalled, duplicating and reconnecting clients cost the others (P12).

    python -m experiments.faults.interference slow-link stalled-connections every-server
    python -m experiments.faults.interference storm-minute storm-second --rate 2000

Baseline and disturbed intervals alternate in one run, and each disturbed one is compared with the
mean of its two neighbors. Every reply and the ledger are checked.
"""

import contextlib
import dataclasses
import os
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

import click

from cutlayer.admin.client import Admin
from cutlayer.bench.cluster.cpus import parse_cpu_list, split_cpus
from cutlayer.bench.faults.disturbances import (
    STALL_SETUP_SECONDS,
    STALLED_CONNECTIONS_PER_CLIENT,
    STORM_CUT_SECONDS,
)
from cutlayer.bench.history.events import History, Phase
from cutlayer.bench.history.summary import Steps
from cutlayer.bench.load.launcher import LoadGenerator, LoadSettings
from cutlayer.bench.run import ClusterSettings, start_local_cluster
from experiments.faults.output import exit_with_violations, print_table

WARMUP_SECONDS = 20.0
RECOVERY_SECONDS = 2.0


class Interval(NamedTuple):
    """The others are measured during the disturbance and `RECOVERY_SECONDS` after it."""

    disturbance: str | None
    seconds: float
    gap_seconds: float = 2.0


CLIENT_COUNTS = {
    "slow-link": 1,
    "every-server": 1,
    "stalled-connections": 500 // STALLED_CONNECTIONS_PER_CLIENT,
    "reconnect-storm": 200,
}
BASELINE_INTERVAL = Interval(None, 10)
INTERVALS = {
    "slow-link": Interval("slow-link", 45),
    "stalled-connections": Interval("stalled-connections", 10, STALL_SETUP_SECONDS),
    "every-server": Interval("every-server", 10),
    "storm-minute": Interval("reconnect-storm", 60, STORM_CUT_SECONDS),
    "storm-second": Interval("reconnect-storm", 1, STORM_CUT_SECONDS),
}


def run_schedule(
    admin: Admin, settings: LoadSettings, schedule: list[Interval], directory: Path
) -> tuple[dict[str | None, History], list[Phase]]:
    """Return the history of each disturbance (None: the other clients), and the phases."""
    with contextlib.ExitStack() as stack:
        # Separate cores keep the disturbance from delaying the other clients' own processes.
        # One core is too little for those.
        cpus = settings.cpus or sorted(os.sched_getaffinity(0))
        other_cpus, disturbance_cpus = (cpus[::2], cpus[1::2]) if len(cpus) >= 4 else (cpus, cpus)
        loads = {}
        for kind in dict.fromkeys(interval.disturbance for interval in schedule):
            changes: dict[str, Any] = {"name_prefix": f"{settings.name_prefix}{kind or ''}-"}
            changes["cpus"] = disturbance_cpus if kind else other_cpus
            if kind:
                changes |= {"disturbance": kind, "client_count": CLIENT_COUNTS[kind]}
            load_settings = dataclasses.replace(settings, **changes)
            load = LoadGenerator(admin, load_settings, directory / str(kind))
            loads[kind] = stack.enter_context(load)

        start = time.time()
        end = start + WARMUP_SECONDS
        phases = []
        for number, interval in enumerate(schedule):
            end += interval.gap_seconds
            phases.append(Phase(number, end, end + interval.seconds))
            end += interval.seconds + RECOVERY_SECONDS
        for kind, load in loads.items():
            own_phases = [phase for phase in phases if schedule[phase.number].disturbance == kind]
            load.start(start, own_phases if kind else [Phase(0, start, end, *settings.rates)])
        for load in loads.values():
            load.wait()
        return {kind: History(load.collect_events()) for kind, load in loads.items()}, phases


def print_results(
    histories: dict[str | None, History], schedule: list[Interval], phases: list[Phase]
) -> None:
    steps = {kind: Steps(history) for kind, history in histories.items()}
    bounds = [(phase.started_at, phase.finished_at + RECOVERY_SECONDS) for phase in phases]
    others = [steps[None].measure_interval(*interval_bounds) for interval_bounds in bounds]
    results = defaultdict(list)
    for index, (kind, seconds, _) in enumerate(schedule):
        if kind:
            row = []
            for key in ("samples_per_second", "latency_p99_ms"):
                baseline = (others[index - 1][key] + others[index + 1][key]) / 2
                row += [baseline, 100 * others[index][key] / baseline]
            row.append(steps[kind].measure_interval(*bounds[index])["steps"])
            results[f"{kind}, {seconds} s"].append(row)
    titles = ["Baseline samples/s", "Disturbed, %", "Baseline p99, ms", "Disturbed, %", "Own steps"]
    columns = {name: zip(*rows, strict=True) for name, rows in results.items()}
    print_table(["Disturbance", *titles], columns, ",.0f")


@click.command(context_settings={"show_default": True})
@click.argument("names", nargs=-1, required=True, type=click.Choice(list(INTERVALS)))
@click.option("--admin", type=click.Path(path_type=Path), help="Use this running cluster.")
@click.option("--servers", default=3)
@click.option("--server-cpus", help="Cores of the local servers, such as 0-7.")
@click.option("--clients", default=200, help="The other clients.")
@click.option("--rate", type=float, help="Their samples per second. Unpaced by default.")
@click.option("--repeats", default=3)
def main(
    names: tuple[str, ...],
    admin: Path | None,
    servers: int,
    server_cpus: str | None,
    clients: int,
    rate: float | None,
    repeats: int,
) -> None:
    schedule = [BASELINE_INTERVAL]
    for name in names * repeats:
        schedule += [INTERVALS[name], BASELINE_INTERVAL]
    settings = LoadSettings(clients, rates=[rate])
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cutlayer-")))
        if admin is None:
            cpus, load_cpus = split_cpus(parse_cpu_list(server_cpus) if server_cpus else None)
            settings = dataclasses.replace(settings, cpus=load_cpus)
            local_cluster = start_local_cluster(ClusterSettings(servers, cpus=cpus), directory)
            admin = stack.enter_context(local_cluster)[0].admin_directory
        connection = stack.enter_context(contextlib.closing(Admin(admin)))
        histories, phases = run_schedule(connection, settings, schedule, directory)
    print_results(histories, schedule, phases)
    exit_with_violations(histories.values())


if __name__ == "__main__":
    main()
