"""Time bulk enrollment, and a step's latency as the number of enrolled clients grows.

    python -m benchmarks.enrollment [--servers 3] [--clients 600 --clients 10000]

Every client trains one step, so that it has a ledger entry too. The latency is that of one-row
steps sent back to back, which is almost all commit. A second cluster with one client is the
control; the two are timed alternately.
"""

import asyncio
import json
import statistics
import tempfile
import time
from pathlib import Path

import click
import torch

from cutlayer import AsyncClient, Client
from cutlayer.bench.cluster import LocalCluster

CONCURRENT_CLIENT_COUNT = 64


def create_batch():
    return torch.rand(1, 64, 16, 16), torch.randint(10, (1,))


async def train_once_each(state_directories):
    async def train_remaining():
        while state_directories:
            async with AsyncClient(state_directories.pop()) as client:
                await client.train_step(*create_batch())

    await asyncio.gather(*(train_remaining() for _ in range(CONCURRENT_CLIENT_COUNT)))


def measure_seconds(function, *arguments):
    started_at = time.monotonic()
    function(*arguments)
    return time.monotonic() - started_at


def measure_step_ms(client):
    durations = [measure_seconds(client.train_step, *create_batch()) for _ in range(100)]
    return round(1000 * statistics.median(durations), 1)


@click.command(help=__doc__)
@click.option("--servers", "server_count", default=3)
@click.option("--clients", "client_counts", multiple=True, default=(600, 10_000))
def main(server_count, client_counts):
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "measured"), server_count) as cluster,
        LocalCluster(Path(directory, "control"), server_count) as control,
        Client(cluster.join_clients(["probe"])[0]) as probe,
        Client(control.join_clients(["probe"])[0]) as control_probe,
    ):
        enrolled_count = 0
        for client_count in sorted(client_counts):
            started_at = time.monotonic()
            names = [f"clinic-{index}" for index in range(enrolled_count, client_count)]
            state_directories = cluster.join_clients(names)
            enrollment_seconds = time.monotonic() - started_at
            enrolled_count = client_count
            asyncio.run(train_once_each(state_directories))
            assert len(cluster.admin.get_status().clients) == client_count + 1
            pairs = [(measure_step_ms(probe), measure_step_ms(control_probe)) for _ in range(3)]
            report = {
                "clients": client_count,
                "new_clients": len(names),
                "enrollment_seconds": round(enrollment_seconds, 1),
                "median_step_ms": [pair[0] for pair in pairs],
                "control_median_step_ms": [pair[1] for pair in pairs],
                "status_seconds": round(measure_seconds(cluster.admin.get_status), 2),
            }
            click.echo(json.dumps(report))


if __name__ == "__main__":
    main()
