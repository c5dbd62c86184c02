"""The operator's commands, and a recorded load that lasts as long as they take."""

import asyncio
import contextlib
import functools
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

from click.testing import CliRunner

from cutlayer import AsyncClient
from cutlayer.bench.cluster.local import wait_until
from cutlayer.bench.cluster.monitor import observe_digests
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.bench.history.checker import check_history
from cutlayer.bench.history.events import ACKNOWLEDGED, History, Participant, StepCall
from cutlayer.bench.load.launcher import read_final_entries
from cutlayer.bench.load.recorded_client import RecordedClient
from cutlayer.bench.load.workload import BatchSource
from cutlayer.cli.main import main
from cutlayer.protocol.task import load_task
from cutlayer.storage.backup import Backup

COUNTING_TASK = load_task(COUNTING_TASK_FILE).task
UNCHECKED_ROW = 1000
_seeds = itertools.count(1)


def run_command(cluster, command, *arguments, exit_code=0):
    """Return the output of an admin's command."""
    arguments = [command, "--admin", cluster.admin_directory, *arguments]
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result.output


def recover_cluster(cluster, backup_file, directory):
    """Follow the recovery procedure of docs/operations.md."""
    for index in range(cluster.server_count):
        cluster.kill(index)
    run_command(cluster, "recover", backup_file, directory)
    for index in range(cluster.server_count):
        shutil.rmtree(cluster.get_server_directory(index))
        (directory / f"server-{index}").rename(cluster.get_server_directory(index))
        cluster.start(index)
    cluster.wait_until_healthy()


def read_backup(cluster, path):
    run_command(cluster, "backup", path)
    return Backup.decode(path.read_bytes(), cluster.admin.async_admin.directory.config.cluster_id)


def make_counting_batch(row=UNCHECKED_ROW):
    return BatchSource(COUNTING_TASK, seed=next(_seeds)).make_batch(row, 0, 4)[1:]


def get_client_status(cluster, name):
    return next(client for client in cluster.admin.get_status().clients if client.name == name)


class BackgroundLoad:
    """Clients that train the counting tail from a thread until the context exits."""

    def __init__(self, cluster, rows):
        self.cluster = cluster
        self.participants = [Participant(f"load-{row}", row, timeout=120.0) for row in rows]
        self.state_directories = cluster.join_clients(each.name for each in self.participants)
        self.events = list(self.participants)
        self._stop = threading.Event()

    @contextlib.contextmanager
    def run(self):
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(asyncio.run, self._run_clients())
            try:
                self.wait_for_steps()
                yield self
                self.wait_for_steps()
            finally:
                self._stop.set()
            future.result()

    def list_calls(self):
        return [event for event in self.events if isinstance(event, StepCall)]

    def wait_for_steps(self):
        """Wait until each client has started and finished a step after this call."""
        start = len(self.list_calls())

        def has_each_trained():
            names = [call.client for call in self.list_calls()[start:]]
            return all(names.count(each.name) >= 2 for each in self.participants)

        wait_until(has_each_trained, timeout=120)
        self.events += observe_digests(self.cluster.admin)

    def assert_no_step_failed(self):
        assert [call for call in self.list_calls() if call.outcome != ACKNOWLEDGED] == []

    def assert_promises_hold(self):
        self.assert_no_step_failed()
        final_events = read_final_entries(self.cluster.admin, self.participants, is_counting=True)
        assert check_history(History(self.events + final_events)) == []

    async def _run_clients(self):
        source = BatchSource(COUNTING_TASK, seed=0)

        async def train(participant, directory):
            open_client = functools.partial(AsyncClient, directory)
            client = RecordedClient(participant, open_client, source, self.events.append)
            while not self._stop.is_set():
                await client.send_batch(client.make_batch(4))
                await asyncio.sleep(0.05)
            await client.close()

        await asyncio.gather(*map(train, self.participants, self.state_directories))
