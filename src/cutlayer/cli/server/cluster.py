"""Commands that create and run servers: init, server, up."""

import asyncio
import gc
import os
import sys
from pathlib import Path

import click

from cutlayer.deployment.directories import AdminDirectory, ServerDirectory, parse_address
from cutlayer.protocol.api import DEFAULT_FAILURE_SECONDS
from cutlayer.system.processes import start_child, watch_stop_signals

_DIRECTORY = click.Path(file_okay=False, path_type=Path)
_device_option = click.option(
    "--device", default="cpu", show_default=True, help="Torch device of the replicas."
)


@click.command("init")
@click.argument("directory", type=_DIRECTORY)
@click.option("--servers", required=True, metavar="HOST:PORT,...", help="Advertised addresses.")
@click.option(
    "--task",
    "task_file",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="Task file. Default: the reference task.",
)
@click.option(
    "--failure-timeout",
    default=DEFAULT_FAILURE_SECONDS,
    show_default=True,
    metavar="SECONDS",
    help="Silence after which servers and clients treat a server as failed.",
)
def init_command(
    directory: Path, servers: str, task_file: Path | None, failure_timeout: float
) -> None:
    """Create DIRECTORY/admin and one directory for each server."""
    from cutlayer.server.setup.initialize import create_cluster_directory

    addresses = [parse_address(text) for text in servers.split(",")]
    create_cluster_directory(directory, addresses, task_file, failure_timeout)
    click.echo(f"{directory / 'admin'}: keep it off the servers")
    for index, address in enumerate(addresses):
        click.echo(f"{directory / f'server-{index}'}: run it at {address}")


@click.command("server")
@click.argument("directory", type=_DIRECTORY)
@click.option("--data-dir", "data_directory", type=_DIRECTORY, help="Default: DIRECTORY/data.")
@click.option("--workers", type=click.IntRange(min=1), help="Replicas. Default: one for each core.")
@click.option("--listen", metavar="HOST", help="Default: all interfaces, or the loopback address.")
@_device_option
def server_command(
    directory: Path,
    data_directory: Path | None,
    workers: int | None,
    listen: str | None,
    device: str,
) -> None:
    """Run one server in the foreground. It uses ports PORT to PORT+3."""
    _limit_library_threads()
    gc.disable()  # Collections free almost nothing during imports, and add a sixth to their time.
    from cutlayer.protocol.jit import compile_in_parallel

    with compile_in_parallel(count_cores()):
        from cutlayer.protocol.tensors import load_kernels
        from cutlayer.server.node.process import run_node

        load_kernels()

    gc.freeze()  # A collection in a forked worker would copy every page of these objects.
    gc.enable()
    server_directory = ServerDirectory(directory)
    data_directory = (data_directory or server_directory.default_data_directory).absolute()
    run_node(server_directory, data_directory, workers or count_cores(), listen, device)


@click.command("up")
@click.argument("directory", type=_DIRECTORY)
@click.option("--workers", type=click.IntRange(min=1), help="For each server. Default: its share.")
@_device_option
def up_command(directory: Path, workers: int | None, device: str) -> None:
    """Run every server of DIRECTORY on this machine."""
    server_count = len(AdminDirectory(directory / "admin").config.servers)
    workers = workers or max(1, count_cores() // server_count)
    options = ["--workers", str(workers), "--device", device, "--"]
    commands = [
        [sys.executable, "-m", "cutlayer", "server", *options, str(directory / f"server-{index}")]
        for index in range(server_count)
    ]
    if not asyncio.run(_run_servers(commands)):
        raise click.ClickException("every server has exited; their errors are above")


async def _run_servers(commands: list[list[str]]) -> bool:
    """Return True if a signal ended the servers. One server's exit leaves the others running."""
    stop_requested = watch_stop_signals()
    processes = [await start_child(command) for command in commands]

    async def stop_servers() -> None:
        await stop_requested.wait()
        for process in processes:
            if process.returncode is None:
                process.terminate()

    stopping = asyncio.create_task(stop_servers())
    await asyncio.gather(*(process.wait() for process in processes))
    return stopping.done()


def count_cores() -> int:
    """Count the cores that the affinity mask and a container's CPU quota leave."""
    import joblib  # It imports NumPy, which must follow _limit_library_threads.

    return int(joblib.cpu_count())


def _limit_library_threads() -> None:
    """Keep OpenMP and OpenBLAS from starting a thread for each core in each process."""
    os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
