"""Time the slowest step of idle-cluster clients while a minority, then a majority, fails.

    python -m experiments.client_failover [--servers 9] [--clients 18] [--rounds 3] [--black-hole]

`cutlayer bench --faults` measures failover under load; this isolates the client's share.
"""

import asyncio
import contextlib
import json
import random
import tempfile
import time
from pathlib import Path

import click
import torch

from cutlayer import AsyncClient
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.network import PrivateNetwork, restart_in_private_network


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


class BlackHole:
    """Like LocalCluster.pause and resume, but drops every packet to and from a server."""

    def __init__(self, network):
        self._network = network

    def pause(self, index):
        everyone = [None, *range(len(self._network.hosts))]
        self._network.drop_packets([([index], everyone), (everyone, [index])])

    def resume(self, index):
        self._network.heal()


async def measure_round(cluster, fault, clients, generator):
    coordinator = await asyncio.to_thread(cluster.get_coordinator)
    others = [index for index in range(cluster.server_count) if index != coordinator]
    generator.shuffle(others)
    minority = [coordinator, *others][: (cluster.server_count - 1) // 2]
    majority = [*minority, others[-1]]

    async def pause_minority():
        for index in minority:
            fault.pause(index)

    async def interrupt_majority():
        fault.pause(majority[-1])
        await asyncio.sleep(10)
        for index in majority:
            fault.resume(index)

    report = {"healthy": await measure_slowest_step(clients, lambda: asyncio.sleep(0))}
    report["minority_failed"] = await measure_slowest_step(clients, pause_minority)
    for client in clients:
        await client.close()
    report["connecting"] = await measure_slowest_step(clients, lambda: asyncio.sleep(0))
    report["after_majority_returns"] = await measure_slowest_step(clients, interrupt_majority)
    await asyncio.to_thread(cluster.wait_until_healthy)
    for client in clients:
        await client.close()
        await client.get_session()
    return report


async def run_rounds(cluster, fault, client_count, round_count):
    directories = cluster.join_clients(f"clinic-{index}" for index in range(client_count))
    clients, generator = list(map(AsyncClient, directories)), random.Random(0)
    for _ in range(round_count):
        click.echo(json.dumps(await measure_round(cluster, fault, clients, generator)))
    for client in clients:
        await client.close()


@click.command(help=__doc__)
@click.option("--servers", "server_count", default=9, type=click.IntRange(min=3))
@click.option("--clients", "client_count", default=18)
@click.option("--rounds", "round_count", default=3)
@click.option("--black-hole", is_flag=True, help="Drop packets instead of pausing processes.")
def main(server_count, client_count, round_count, black_hole):
    with contextlib.ExitStack() as stack:
        options = {}
        if black_hole:
            restart_in_private_network()
            network = stack.enter_context(PrivateNetwork(server_count))
            prefixes = dict(enumerate(network.command_prefixes))
            options = {"hosts": network.hosts, "command_prefixes": prefixes}
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(LocalCluster(directory, server_count, **options))
        fault = BlackHole(network) if black_hole else cluster
        asyncio.run(run_rounds(cluster, fault, client_count, round_count))


if __name__ == "__main__":
    main()
