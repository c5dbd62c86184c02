"""What reconnect storms cost the other clients, from the histories of separate load machines.

    python -m experiments.faults.storm_report 'history-*.gz' 'storm-*.gz'

docs/benchmarking.md has the commands that write the files.
"""

import glob
from pathlib import Path

import click

from cutlayer.bench.history.events import History, Phase, read_events
from cutlayer.bench.history.summary import merge_phases
from experiments.faults.interference import (
    BASELINE_INTERVAL,
    INTERVALS,
    RECOVERY_SECONDS,
    print_results,
)
from experiments.faults.output import exit_with_violations


@click.command()
@click.argument("others_pattern")
@click.argument("storm_pattern")
def main(others_pattern: str, storm_pattern: str) -> None:
    others, storm = (
        History(read_events(map(Path, glob.glob(pattern))))
        for pattern in (others_pattern, storm_pattern)
    )
    interval = INTERVALS["storm-second"]
    schedule, phases = [], []

    def add_baseline_interval(start: float) -> None:
        schedule.append(BASELINE_INTERVAL)
        phases.append(Phase(len(phases), start, start + BASELINE_INTERVAL.seconds))

    for phase in merge_phases(storm.select(Phase)):
        baseline_end = phase.started_at - interval.gap_seconds - RECOVERY_SECONDS
        add_baseline_interval(baseline_end - BASELINE_INTERVAL.seconds)
        schedule.append(interval._replace(seconds=round(phase.finished_at - phase.started_at)))
        phases.append(phase)
    add_baseline_interval(phases[-1].finished_at + RECOVERY_SECONDS + BASELINE_INTERVAL.gap_seconds)
    print_results({None: others, interval.disturbance: storm}, schedule, phases)
    exit_with_violations([others, storm])


if __name__ == "__main__":
    main()
