"""Time the cache's fill, its recovery after faults, and the dropping of keys, on 3 local servers.

python -m experiments.cache_recovery [--clients 1000]
"""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import click
import torch

from cutlayer import AsyncClient, CutlayerError
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.protocol.api import StatusReply

SERVER_COUNT = 3


async def send_one_step_each(state_directories: list[Path]) -> None:
    activations, labels = torch.rand(32, 64, 16, 16), torch.arange(32) % 10
    semaphore = asyncio.Semaphore(16)

    async def send_step(state_directory: Path) -> None:
        async with semaphore, AsyncClient(state_directory) as client:
            await client.train_step(activations, labels)

    await asyncio.gather(*map(send_step, state_directories))


def wait_for_status(cluster: LocalCluster, condition: Callable[[StatusReply], bool]) -> StatusReply:
    deadline = time.monotonic() + 600
    while time.monotonic() < deadline:
        with contextlib.suppress(CutlayerError):
            if condition(status := cluster.admin.get_status()):
                return status
        time.sleep(0.1)
    raise click.ClickException("the condition was still false after 600 s")


def measure_cluster(cluster: LocalCluster, client_count: int) -> None:
    def report(event: str, condition: Callable[[StatusReply], bool]) -> StatusReply:
        status = wait_for_status(cluster, condition)
        click.echo(f"{time.monotonic() - started_at:6.1f} s  {event}")
        return status

    def count_keys(status: StatusReply) -> list[float | None]:
        return [server.gauges.get("cache_keys") for server in status.servers]

    state_directories = cluster.join_clients(map(str, range(client_count)))
    started_at = time.monotonic()
    asyncio.run(send_one_step_each(state_directories))
    report("from the first step: every client has sent one", lambda status: True)
    status = report(
        "from the first step: every client is cached on every server",
        lambda status: (
            all(client.cached_samples == 32 for client in status.clients)
            and len({server.cache_bytes for server in status.servers}) == 1
        ),
    )
    byte_count = status.servers[0].cache_bytes
    click.echo(f"{byte_count / 2**20:.0f} MiB on each server")

    for index in range(SERVER_COUNT):
        cluster.kill(index)
    for index in range(SERVER_COUNT):
        cluster.start(index)
    cluster.wait_until_healthy()
    started_at = time.monotonic()
    report(
        "from healthy after a restart of all: every server has every key",
        lambda status: set(count_keys(status)) == {client_count},
    )

    cluster.wipe(0)
    wait_for_status(cluster, lambda status: not status.servers[0].healthy)
    started_at = time.monotonic()
    cluster.start(0)
    report(
        "from a start with an empty disk: the server is healthy and has every block",
        lambda status: status.servers[0].healthy and status.servers[0].cache_bytes == byte_count,
    )

    cluster.kill(1)
    cluster.kill(2)
    started_at = time.monotonic()
    report("from losing the majority: no key is left", lambda status: count_keys(status)[0] == 0)


@click.command(help=__doc__)
@click.option("--clients", "client_count", type=click.IntRange(1, 5000), default=1000)
def main(client_count: int) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), SERVER_COUNT) as cluster,
    ):
        measure_cluster(cluster, client_count)


if __name__ == "__main__":
    main()
