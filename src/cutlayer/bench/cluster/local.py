"""A cluster of real server processes on this machine, for tests, demos and benchmarks."""

import asyncio
import contextlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

import psutil

from cutlayer.admin.client import Admin
from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.bench.cluster.processes import (
    has_exited,
    list_process_tree,
    signal_group,
    start_process,
)
from cutlayer.client.async_client import AsyncClient
from cutlayer.protocol.api import StatusReply
from cutlayer.protocol.errors import CutlayerError, UnavailableError
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.setup.initialize import create_cluster_directory

_CONCURRENT_JOIN_COUNT = 64


def wait_until(condition: Callable[[], object], timeout: float = 60.0) -> None:
    """Poll `condition` until it is true. Raises TimeoutError after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} was still false after {timeout} s")
        time.sleep(0.02)


def join_clients(admin: Admin, names: Iterable[str], directory: Path) -> list[Path]:
    """Invite and join `names`. Returns their state directories, which are new in `directory`."""
    names = list(names)
    invitations = admin.invite(names)
    directory.mkdir(parents=True, exist_ok=True)

    async def join_client(name: str, semaphore: asyncio.Semaphore) -> Path:
        state_directory = Path(tempfile.mkdtemp(dir=directory, prefix="client-"))
        async with semaphore:
            client = await AsyncClient.join(invitations[name], state_directory)
            await client.close()
        return state_directory

    async def join_all() -> list[Path]:
        semaphore = asyncio.Semaphore(_CONCURRENT_JOIN_COUNT)
        return await asyncio.gather(*(join_client(name, semaphore) for name in names))

    # A separate thread, because the caller's may be running an event loop.
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, join_all()).result()


class LocalCluster:
    """Runs `cutlayer server` for each server of a new cluster directory.

    Entering the context returns once every server is healthy. No server outlives the context or
    this process. `hosts` replaces 127.0.0.1, and `command_prefixes[index]` goes before that
    server's command line: for example `taskset`, `nsenter` or `env`.
    """

    def __init__(
        self,
        directory: Path,
        server_count: int = 1,
        task_file: Path | None = None,
        worker_count: int = 1,
        *,
        device: str = "cpu",
        hosts: Sequence[str] = (),
        command_prefixes: Mapping[int, Sequence[str]] | None = None,
    ) -> None:
        self.directory = directory
        self.server_count = server_count
        self.worker_count = worker_count
        self.admin_directory = directory / "cluster" / "admin"
        self.command_prefixes = dict(command_prefixes or {})
        self._task_file = task_file
        self._device = device
        self._hosts = hosts or ["127.0.0.1"] * server_count
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            self.addresses = [
                ServerAddress(host, stack.enter_context(reserve_port_block()))
                for host in self._hosts
            ]
            self.directory.mkdir(parents=True, exist_ok=True)
            create_cluster_directory(self.admin_directory.parent, self.addresses, self._task_file)
            for index in range(self.server_count):
                stack.callback(self.kill, index)
                self.start(index)
            self.admin = Admin(self.admin_directory)
            stack.callback(self.admin.close)
            self.wait_until_healthy()
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._exit_stack.close()

    def get_server_directory(self, index: int) -> Path:
        return self.admin_directory.with_name(f"server-{index}")

    def get_data_directory(self, index: int) -> Path:
        return self.get_server_directory(index) / "data"

    def get_log_file(self, index: int) -> Path:
        """Return the file that collects the output of all runs of server `index`."""
        return self.directory / f"server-{index}.log"

    def list_processes(self, index: int) -> list[psutil.Process]:
        """Return the node process of server `index`, followed by its descendants."""
        return list_process_tree(self._processes[index].pid) if self.is_running(index) else []

    def is_running(self, index: int) -> bool:
        return index in self._processes and self._processes[index].poll() is None

    def join_clients(self, names: Iterable[str]) -> list[Path]:
        """Invite and join `names`, and return their state directories."""
        return join_clients(self.admin, names, self.directory / "clients")

    def start(self, index: int) -> None:
        """Start server `index` unless it is running. Does not wait for it."""
        if self.is_running(index):
            return
        command = [
            *self.command_prefixes.get(index, ()),
            *(sys.executable, "-m", "cutlayer", "server", str(self.get_server_directory(index))),
            *("--workers", str(self.worker_count), "--listen", self.addresses[index].host),
            *("--device", self._device),
        ]
        with self.get_log_file(index).open("ab") as log_file:
            self._processes[index] = start_process(
                command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )

    def kill(self, index: int) -> None:
        """Send SIGKILL to every process of server `index`, and wait for them to exit."""
        if processes := self.list_processes(index):
            signal_group(self._processes[index], signal.SIGKILL)
            self._processes[index].wait()
            wait_until(lambda: all(map(has_exited, processes)))

    def stop(self, index: int) -> int:
        """Send SIGTERM to the node of server `index`, and return its exit code."""
        self._processes[index].terminate()
        return self._processes[index].wait(60)

    def pause(self, index: int) -> None:
        signal_group(self._processes[index], signal.SIGSTOP)

    def resume(self, index: int) -> None:
        signal_group(self._processes[index], signal.SIGCONT)

    def wipe(self, index: int) -> None:
        """Kill server `index` and delete its data directory."""
        self.kill(index)
        if self.get_data_directory(index).exists():
            shutil.rmtree(self.get_data_directory(index))

    def get_coordinator(self) -> int:
        """Return the coordinator's index, waiting for one if necessary."""
        status = self._wait_for_status(lambda s: any(server.coordinator for server in s.servers))
        return [server.coordinator for server in status.servers].index(True)

    def wait_until_available(self, timeout: float = 120.0) -> StatusReply:
        """Wait until the cluster can commit."""
        return self._wait_for_status(lambda status: True, timeout)

    def wait_until_healthy(self, timeout: float = 120.0) -> StatusReply:
        """Wait until the cluster can commit and every running server is healthy."""
        return self._wait_for_status(
            lambda status: all(
                server.healthy or not self.is_running(index)
                for index, server in enumerate(status.servers)
            ),
            timeout,
        )

    def _wait_for_status(
        self, condition: Callable[[StatusReply], bool], timeout: float = 120.0
    ) -> StatusReply:
        deadline = time.monotonic() + timeout
        reason = "no server is running"
        while time.monotonic() < deadline and any(map(self.is_running, self._processes)):
            try:
                status = self.admin.get_status()
                if status.can_commit and condition(status):
                    return status
                reason = status.problem or str(status.servers)
            except CutlayerError as error:
                reason = str(error)
            time.sleep(0.1)
        logs = "".join(
            f"\n{path}:\n{path.read_text(errors='replace')[-2000:]}"
            for path in map(self.get_log_file, self._processes)
        )
        raise UnavailableError(f"the local cluster did not become ready: {reason}{logs}")
