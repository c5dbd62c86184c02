"""Measure the hardware's ceilings for the training step. See docs/performance.md.

python -m experiments.ceilings machine DIR/server-0       # compute and disk, on a server
python -m experiments.ceilings echo DIR/server-0          # on every server, while it is stopped
python -m experiments.ceilings network DIR/admin          # on every load machine at once
"""

import asyncio
import contextlib
import json
import multiprocessing
import os
import statistics
import tempfile
import time
from pathlib import Path

import click
import uvloop

from cutlayer.deployment.certificates import SERVER_NAME, create_tls_context
from cutlayer.deployment.directories import AdminDirectory, ServerDirectory
from cutlayer.system.files import write_atomically
from cutlayer.system.runtime import tune_process
from experiments.replica_step import create_replica_step

BATCH_SIZE = 32
BODY_SIZE = BATCH_SIZE * 64 * 1024
CORE_COUNT = len(os.sched_getaffinity(0))


@click.group()
def main() -> None:
    tune_process()


def measure_compute(server_directory: Path, row_count: int, seconds: float) -> float:
    directory = ServerDirectory(server_directory)
    take_step = create_replica_step(directory.task, directory.task_directory, "cpu", row_count)
    started_at, sample_count = time.monotonic(), 0
    while time.monotonic() < started_at + seconds:
        take_step()
        sample_count += row_count
    return sample_count / (time.monotonic() - started_at)


@main.command("machine")
@click.argument("server_directory", type=Path)
@click.option("--data-dir", "data_directory", type=Path, help="The disk to measure.")
@click.option("--seconds", default=5.0)
@click.option("--rows", "row_count", default=BATCH_SIZE, help="The rows of each pass.")
def measure_machine(
    server_directory: Path, data_directory: Path | None, seconds: float, row_count: int
) -> None:
    """Train on every core in the task's precision, and time synced writes of 1 MiB."""
    with multiprocessing.Pool(CORE_COUNT) as pool:
        rates = pool.starmap(measure_compute, [(server_directory, row_count, seconds)] * CORE_COUNT)
    durations = []
    with tempfile.TemporaryDirectory(dir=data_directory or server_directory) as scratch:
        content = os.urandom(1 << 20)
        for index in range(200):
            started_at = time.monotonic()
            write_atomically(Path(scratch, str(index)), content)
            durations.append(time.monotonic() - started_at)
    result = {
        "compute_samples_per_second": round(sum(rates)),
        "synced_mib_ms": round(1000 * statistics.median(durations), 1),
        "disk_mib_per_second": round(len(durations) / sum(durations)),
    }
    print(json.dumps(result))


async def serve_echo(directory: ServerDirectory, seconds: float) -> None:
    async def echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while True:
                header = await reader.readexactly(4)
                writer.write(await reader.readexactly(int.from_bytes(header)))
                await writer.drain()

    port = directory.config.servers[directory.config.index].port
    context = directory.create_client_port_context()
    await asyncio.start_server(echo, port=port, ssl=context, reuse_port=True, limit=BODY_SIZE)
    await asyncio.sleep(seconds)


def run_echo(server_directory: Path, seconds: float) -> None:
    uvloop.run(serve_echo(ServerDirectory(server_directory), seconds))


@main.command("echo")
@click.argument("server_directory", type=Path)
@click.option("--seconds", default=60.0)
def start_echo(server_directory: Path, seconds: float) -> None:
    """Echo bodies over TLS on every core, at the server's own port."""
    with multiprocessing.Pool(CORE_COUNT) as pool:
        pool.starmap(run_echo, [(server_directory, seconds)] * CORE_COUNT)


async def send_echoes(admin: AdminDirectory, connection_count: int, seconds: float) -> None:
    context = create_tls_context(
        [admin.server_ca_file], admin.certificate_file, admin.key_file, server_side=False
    )

    async def repeat_echo(host: str, port: int, size: int) -> list[float]:
        reader, writer = await asyncio.open_connection(
            host, port, ssl=context, server_hostname=SERVER_NAME, limit=BODY_SIZE
        )
        request, durations = size.to_bytes(4) + os.urandom(size), []
        while (started_at := time.monotonic()) < measured_from + seconds:
            writer.write(request)
            await reader.readexactly(size)
            if measured_from < time.monotonic() < measured_from + seconds:
                durations.append(time.monotonic() - started_at)
            await asyncio.sleep(0.1 if size == 1 else 0)
        writer.close()
        return durations

    measured_from = time.monotonic() + 2
    servers = admin.config.servers
    round_trips, *echoes = await asyncio.gather(
        repeat_echo(servers[0].host, servers[0].port, 1),
        *(repeat_echo(each.host, each.port, BODY_SIZE) for each in servers * connection_count),
    )
    result = {
        "network_samples_per_second": round(BATCH_SIZE * sum(map(len, echoes)) / seconds),
        "loaded_round_trip_ms": round(1000 * statistics.median(round_trips), 1),
    }
    print(json.dumps(result))


@main.command("network")
@click.argument("admin_directory", type=Path)
@click.option("--connections", "connection_count", default=1, help="To each server.")
@click.option("--seconds", default=10.0)
@click.option("--start-at", default=0.0, help="Unix time, the same on every load machine.")
def measure_network(
    admin_directory: Path, connection_count: int, seconds: float, start_at: float
) -> None:
    """Echo batches of 2 MiB. The ceiling is the sum over the load machines."""
    time.sleep(max(0.0, start_at - time.time()))
    uvloop.run(send_echoes(AdminDirectory(admin_directory), connection_count, seconds))


if __name__ == "__main__":
    main()
