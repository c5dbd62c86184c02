"""Time what a step adds to its state directory, for many clients that share one disk."""

import asyncio
import itertools
import os
import random
import tempfile
import time
from pathlib import Path

import click
import numpy as np

from cutlayer.client.state import StateDirectory
from cutlayer.client.steps.file import StepKey
from cutlayer.client.steps.unresolved import UnresolvedSteps


async def record_step(steps: UnresolvedSteps, step_id: int) -> float:
    """Make the calls of one `train_step`, and return their duration in seconds."""
    started_at, key = time.perf_counter(), StepKey(step_id, os.urandom(16))
    steps.record_call(key.digest)
    for _ in range(2):
        steps.find_repeated_id(key.digest, b"", None)
    steps.record_send(key, b"", step_id - 1)
    await steps.sync_records()
    steps.record_commit(key)
    steps.record_return(key)
    steps.record_report(key)
    return time.perf_counter() - started_at


async def measure_steps(directory: Path, client_count: int, rate: float, duration: float) -> None:
    async def run_client(steps: UnresolvedSteps) -> None:
        for step_id in itertools.count(2):
            await asyncio.sleep(random.expovariate(rate / client_count))
            durations.append(await record_step(steps, step_id))

    states = [StateDirectory(tempfile.mkdtemp(dir=directory)) for _ in range(client_count)]
    clients = [UnresolvedSteps(state) for state in states]
    for steps in clients:
        await record_step(steps, 1)
    durations: list[float] = []
    cpu_started_at = time.process_time()
    await asyncio.wait(
        [asyncio.create_task(run_client(each)) for each in clients], timeout=duration
    )
    cpu_milliseconds = 1000 * (time.process_time() - cpu_started_at) / len(durations)
    median, p99 = 1000 * np.percentile(durations, [50, 99])
    click.echo(
        f"{len(durations) / duration:.0f} steps/s: median {median:.2f} ms, p99 {p99:.2f} ms, "
        f"CPU time {cpu_milliseconds:.2f} ms a step"
    )


@click.command(help=__doc__)
@click.option("--clients", "client_count", default=400, type=click.IntRange(1))
@click.option("--rate", default=625.0, type=click.FloatRange(1), help="Steps/s of all clients.")
@click.option("--duration", default=4.0, type=click.FloatRange(1), help="Seconds.")
def main(client_count: int, rate: float, duration: float) -> None:
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_steps(Path(directory), client_count, rate, duration))


if __name__ == "__main__":
    main()
