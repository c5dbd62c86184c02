"""Runs many schedules of the cache: `python -m tests.simulation.cache --count 2000`."""

import logging
import multiprocessing
import sys
from collections import Counter

import click

from tests.simulation.cache.planted_bugs import PLANTED_BUGS
from tests.simulation.cache.world import CacheWorld


def count_events(seed):
    world = CacheWorld(seed)
    try:
        world.run()
    except Exception as error:
        click.echo(f"seed {seed}: {error!r:.300}")
        return Counter(failures=1)
    return world.statistics


@click.command()
@click.option("--count", default=200, show_default=True, help="Number of schedules.")
@click.option("--first-seed", default=0, show_default=True)
@click.option("--plant", type=click.Choice(PLANTED_BUGS), help="Run with this planted bug.")
@click.option("--processes", default=2, show_default=True)
@click.option("--trace", is_flag=True, help="Print the faults and commits of the first seed.")
def main(count, first_seed, plant, processes, trace):
    """Simulate the cache, its keys and erasure. Exits with 1 if any schedule fails."""
    if plant:
        PLANTED_BUGS[plant].plant().start()
    if trace:
        sys.exit(CacheWorld(first_seed, is_tracing=True).run())
    logging.disable()
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        totals = sum(pool.map(count_events, range(first_seed, first_seed + count)), Counter())
    click.echo(f"{count} schedules: {dict(sorted(totals.items()))}")
    sys.exit(totals["failures"] > 0)


if __name__ == "__main__":
    main()
