"""Time bulk enrollment, and a step's latency as the number of enrolled clients grows.

    python -m experiments.enrollment [--servers 3] [--clients 600 --clients 10000]

Every client trains one step, so that it has a ledger entry and a cache block. The latency is that
of one-row steps sent back to back, which is almost all commit. A second cluster with one client is
the control; the two are timed alternately.
"""

import asyncio
import json
import multiprocessing
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import torch

from cutlayer import AsyncClient, Client
from cutlayer.bench.cluster.local import LocalCluster

PROCESS_COUNT = 4
CONCURRENT_CLIENT_COUNT = 32


def create_batch():
    return torch.rand(1, 64, 16, 16), torch.randint(10, (1,))


async def join_client(invitation, state_directory):
    await AsyncClient.join(invitation, state_directory)


async def train_client(invitation, state_directory):
    async with AsyncClient(state_directory) as client:
        await client.train_step(*create_batch())


def run_clients(action, clients):
    async def run_remaining():
        while clients:
            await action(*clients.pop())

    async def run_all():
        await asyncio.gather(*(run_remaining() for _ in range(CONCURRENT_CLIENT_COUNT)))

    asyncio.run(run_all())


def run_in_processes(executor, action, clients):
    shares = [clients[index::PROCESS_COUNT] for index in range(PROCESS_COUNT)]
    list(executor.map(run_clients, [action] * PROCESS_COUNT, shares))


def measure_seconds(function, *arguments):
    started_at = time.monotonic()
    function(*arguments)
    return time.monotonic() - started_at


def measure_step_ms(*clients):
    """Return each client's median. They take turns step by step, so other load affects all."""
    rows = [[measure_seconds(c.train_step, *create_batch()) for c in clients] for _ in range(200)]
    return [round(1000 * statistics.median(column), 1) for column in zip(*rows, strict=True)]


@click.command(help=__doc__)
@click.option("--servers", "server_count", default=3)
@click.option("--clients", "client_counts", multiple=True, default=(600, 10_000))
def main(server_count, client_counts):
    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor,
        LocalCluster(Path(directory, "measured"), server_count) as cluster,
        LocalCluster(Path(directory, "control"), server_count) as control,
        Client(cluster.join_clients(["probe"])[0]) as probe,
        Client(control.join_clients(["probe"])[0]) as control_probe,
    ):
        run_in_processes(executor, join_client, [])  # Starts the processes.
        enrolled_count = 0
        for client_count in sorted(client_counts):
            started_at = time.monotonic()
            names = [f"clinic-{index}" for index in range(enrolled_count, client_count)]
            invitations = cluster.admin.invite(names)
            clients = [(invitations[name], Path(directory, name)) for name in names]
            run_in_processes(executor, join_client, clients)
            enrollment_seconds = time.monotonic() - started_at
            enrolled_count = client_count
            run_in_processes(executor, train_client, clients)
            backlog_step_ms = measure_step_ms(probe)[0]
            while (
                sum(c.cached_samples > 0 for c in cluster.admin.get_status().clients) < client_count
            ):
                time.sleep(2)
            pairs = [measure_step_ms(probe, control_probe) for _ in range(3)]
            report = {
                "clients": client_count,
                "new_clients": len(names),
                "enrollment_seconds": round(enrollment_seconds, 1),
                "median_step_ms_while_cache_fills": backlog_step_ms,
                "median_step_ms": [pair[0] for pair in pairs],
                "control_median_step_ms": [pair[1] for pair in pairs],
                "status_seconds": round(measure_seconds(cluster.admin.get_status), 2),
            }
            click.echo(json.dumps(report))


if __name__ == "__main__":
    main()
