"""Random faults for an hour, to show that nothing grows with uptime (P14).

    python -m experiments.faults.soak OUTPUT_DIRECTORY

Server 0 is paused and partitioned like the others but never killed, so a leak in it accumulates.
"""

from pathlib import Path

import click

from cutlayer.bench.cluster.network import restart_in_private_network
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.bench.faults.kinds import CLIENT_FAULTS, SERVER_FAULTS
from cutlayer.bench.history.events import (
    Fault,
    History,
    Phase,
    ServerUsage,
    StepCall,
    write_history,
)
from cutlayer.bench.load.launcher import LoadSettings
from cutlayer.bench.run import ClusterSettings, run_local
from experiments.faults.output import exit_with_violations, print_table

INTERVAL_COUNT = 6
FAULT_FREE_INDEX = 0


def print_trends(history: History) -> None:
    """Print medians and ranges for consecutive parts of the run."""
    (phase,) = history.select(Phase)
    length = (phase.finished_at - phase.started_at) / INTERVAL_COUNT
    rows = {}
    for index in range(INTERVAL_COUNT):
        start = phase.started_at + index * length
        samples = [
            usage
            for usage in history.select(ServerUsage)
            if usage.index == FAULT_FREE_INDEX and start <= usage.time < start + length
        ]
        rows[f"to {(index + 1) * length / 60:.0f}"] = [
            [usage.memory_bytes / 2**20 for usage in samples],
            [usage.disk_bytes / 2**20 for usage in samples],
            [usage.descriptor_count for usage in samples],
            [
                fault.recovery_seconds
                for fault in history.select(Fault)
                if fault.kind in ("kill", "kill-majority", "kill-all")
                and fault.recovery_seconds
                and start <= fault.started_at < start + length
            ],
        ]
    titles = ["Minutes", "Memory, MiB", "Disk, MiB", "Descriptors", "Restart, s"]
    print_table(titles, rows, ".4g")


@click.command(context_settings={"show_default": True})
@click.argument("output_directory", type=click.Path(path_type=Path))
@click.option("--minutes", default=65.0)
@click.option("--rate", default=600.0, help="Samples per second.")
@click.option("--seed", default=0)
def main(output_directory: Path, minutes: float, rate: float, seed: int) -> None:
    restart_in_private_network()
    output_directory.mkdir(parents=True)
    # stale-majority has to kill every server.
    faults = tuple(kind for kind in SERVER_FAULTS if kind != "stale-majority")
    events = run_local(
        ClusterSettings(
            3,
            2,
            COUNTING_TASK_FILE,
            faults=faults,
            fault_interval=8,
            fault_free_index=FAULT_FREE_INDEX,
        ),
        LoadSettings(
            16,
            60 * minutes,
            rates=[rate],
            process_count=1,
            client_faults=CLIENT_FAULTS,
            timeout=2.5,
            seed=seed,
        ),
        output_directory,
        lambda fault: print(fault, flush=True),
    )
    write_history(output_directory / "history.gz", events)
    history = History(events)
    print(f"{len(history.select(StepCall))} calls, {len(history.select(Fault))} server faults")
    print_trends(history)
    exit_with_violations([history])


if __name__ == "__main__":
    main()
