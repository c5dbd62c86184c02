"""Runs many schedules: `python -m tests.simulation --count 100000 --processes 10`."""

import multiprocessing
import sys
import time
from collections import Counter
from functools import partial

import click

from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.world import World


def run_seed(options, seed):
    world = World(seed, **options)
    try:
        world.run()
    except Exception as error:
        return seed, f"{type(error).__name__}: {error}", world.statistics, 0.0
    return seed, "", world.statistics, world.recovery_seconds


@click.command()
@click.option("--first-seed", default=0, show_default=True)
@click.option("--count", default=1000, show_default=True, help="Number of schedules.")
@click.option("--processes", default=2, show_default=True)
@click.option("--trace", is_flag=True, help="Print every action of the first seed's schedule.")
@click.option("--plant", type=click.Choice(PLANTED_BUGS), help="Run with this planted bug.")
@click.option("--relay", "uses_relay", is_flag=True, help="Relay proposals, on 4 to 11 servers.")
@click.option(
    "--change-clients", "changes_clients", is_flag=True, help="Keep changing their records."
)
def main(first_seed, count, processes, trace, plant, **options):
    """Simulate the commit protocol under faults. Exits with 1 if any schedule fails."""
    if plant:
        PLANTED_BUGS[plant].plant().start()
    if trace:
        World(first_seed, is_tracing=True, **options).run()
        return
    started_at = time.monotonic()
    totals, recovery_times, failure_count = Counter(), [], 0
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        seeds = range(first_seed, first_seed + count)
        results = pool.imap_unordered(partial(run_seed, options), seeds, 20)
        for seed, failure, statistics, seconds in results:
            totals += statistics
            recovery_times.append((round(seconds, 2), seed))
            if failure:
                failure_count += 1
                click.echo(f"seed {seed}: {failure[:300]}")
    recovery_times.sort()
    click.echo(", ".join(f"{name} {total}" for name, total in sorted(totals.items())))
    click.echo(
        f"simulated seconds until every client trains again: median {recovery_times[count // 2][0]}"
        f", p99 {recovery_times[count * 99 // 100][0]}"
        f", maximum {recovery_times[-1][0]} (seed {recovery_times[-1][1]})"
    )
    click.echo(f"{count} schedules, {failure_count} failed, {time.monotonic() - started_at:.0f} s")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
