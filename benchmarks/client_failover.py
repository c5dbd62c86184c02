"""Time the slowest step of idle-cluster clients while a minority, then a majority, is paused.

    python -m benchmarks.client_failover [--servers 9] [--clients 18] [--rounds 3]

`cutlayer bench --faults` measures failover under load; this isolates the client's share.
"""

import asyncio
import json
import random
import tempfile
import time
from pathlib import Path

import click
import torch

from cutlayer import AsyncClient
from cutlayer.bench.cluster import LocalCluster


async def measure_slowest_step(clients, action):
    """Start a step on every client right after `action`."""

    async def measure_step(client, batch):
        await client.train_step(*batch)
        return time.monotonic()

    steps = [measure_step(c, (torch.rand(2, 64, 16, 16), torch.randint(10, (2,)))) for c in clients]
    pending = asyncio.gather(*steps)
    await action()
    started_at = time.monotonic()
    return round(max(await pending) - started_at, 2)


async def measure_round(cluster, clients, generator):
    coordinator = await asyncio.to_thread(cluster.get_coordinator)
    others = [index for index in range(cluster.server_count) if index != coordinator]
    generator.shuffle(others)
    minority = [coordinator, *others][: (cluster.server_count - 1) // 2]
    majority = [*minority, others[-1]]

    async def pause_minority():
        for index in minority:
            cluster.pause(index)

    async def interrupt_majority():
        cluster.pause(majority[-1])
        await asyncio.sleep(10)
        for index in majority:
            cluster.resume(index)

    report = {"healthy": await measure_slowest_step(clients, lambda: asyncio.sleep(0))}
    report["minority_paused"] = await measure_slowest_step(clients, pause_minority)
    for client in clients:
        await client.close()
    report["connecting"] = await measure_slowest_step(clients, lambda: asyncio.sleep(0))
    report["after_majority_returns"] = await measure_slowest_step(clients, interrupt_majority)
    await asyncio.to_thread(cluster.wait_until_healthy)
    for client in clients:
        await client.close()
        await client.get_session()
    return report


async def run_rounds(cluster, client_count, round_count):
    directories = cluster.join_clients(f"clinic-{index}" for index in range(client_count))
    clients, generator = list(map(AsyncClient, directories)), random.Random(0)
    for _ in range(round_count):
        click.echo(json.dumps(await measure_round(cluster, clients, generator)))
    for client in clients:
        await client.close()


@click.command(help=__doc__)
@click.option("--servers", "server_count", default=9, type=click.IntRange(min=3))
@click.option("--clients", "client_count", default=18)
@click.option("--rounds", "round_count", default=3)
def main(server_count, client_count, round_count):
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), server_count) as cluster,
    ):
        asyncio.run(run_rounds(cluster, client_count, round_count))


if __name__ == "__main__":
    main()
