"""The cache process: its replacement, its restart, and its connections."""

import asyncio
import contextlib
import os
import socket
import stat
import subprocess
import sys

import pytest
import uvloop
from msgspec.structs import replace

from cutlayer import Client, OutcomeUnknownError, UnavailableError
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.bench.cluster.processes import has_exited
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import REFERENCE_TASK_FILE, ReplaySettings
from cutlayer.server.cache.host import ProcessHost
from cutlayer.server.cache.peer_calls import PeerCalls
from cutlayer.server.ipc.channel import MessageChannel, create_listener
from cutlayer.server.ipc.inbox import create_inbox
from cutlayer.server.ipc.peer_listener import serve_peer_port
from cutlayer.server.ipc.supervisor_messages import (
    FromCache,
    NodeUpdate,
    RetireCache,
    ToCache,
    VersionChanges,
)
from cutlayer.server.setup.initialize import create_cluster_directory
from cutlayer.server.worker.cache_link import CacheLink
from cutlayer.state.version import Version
from tests.server.process_roles import list_processes


@pytest.fixture(scope="module")
def directories(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cache-process") / "cluster"
    with reserve_port_block() as first_port, reserve_port_block() as second_port:
        addresses = [ServerAddress("127.0.0.1", port) for port in (first_port, second_port)]
        create_cluster_directory(directory, addresses, None)
        yield [ServerDirectory(directory / f"server-{index}") for index in range(2)]


class EchoCache:
    """A listener on a real ProcessHost at version 5. `node` is the node's end of its channel."""

    async def start(self, directory, inbox, tasks):
        self.servers, self.received = directory.config.servers, []
        node_end, cache_end = socket.socketpair()
        self.node = await MessageChannel.open(node_end, FromCache)
        channel = await MessageChannel.open(cache_end, ToCache)
        self.host = ProcessHost(
            directory, channel, self.create_update(5), inbox.receiving_end, tasks
        )
        self.host.attach_listener(self)
        tasks.create_task(self.host.run(lambda: None))
        return self

    def create_update(self, number):
        changes = VersionChanges(Version(number, b"", {}, self.servers), {}, {}, {})
        return NodeUpdate(changes, ReplaySettings(), self.servers, frozenset())

    def observe_version(self, version, changed):
        pass

    def start_worker(self, serial):
        self.host.send_to_workers(b"keys of version %d" % self.host.version.number, serial)

    def handle_worker_report(self, payload, rows):
        self.received.append(payload)

    async def answer_peer(self, sender, payload):
        self.received.append(payload)
        return payload


@contextlib.asynccontextmanager
async def run_background_tasks():
    """Yield a task group whose tasks are cancelled at the exit."""
    try:
        async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
            yield tasks
            raise EOFError
    except* EOFError:
        pass


def test_the_cache_process_imports_no_torch():
    source = "import sys, cutlayer.server.cache.__main__; sys.exit('torch' in sys.modules)"
    assert subprocess.call([sys.executable, "-c", source]) == 0


def test_a_peer_that_may_have_missed_a_leave_or_was_replaced_delivers_nothing(directories):
    own, peer = directories
    servers, inbox = own.config.servers, create_inbox()

    async def call_cache(listener):
        async with run_background_tasks() as tasks:
            context = own.create_peer_server_context()
            tasks.create_task(serve_peer_port(listener, context, pytest.fail, inbox))
            cache = await EchoCache().start(own, inbox, tasks)
            calls = PeerCalls(peer, servers, 0)
            assert await calls.call_peer(0, b"current", 5, timeout=30) == b"current"
            with pytest.raises(UnavailableError, match="version 4 is behind"):
                await calls.call_peer(0, b"stale", 4, timeout=30)
            calls.generations = {"server-0": 1 << 60}
            with pytest.raises(UnavailableError, match="has been replaced"):
                await calls.call_peer(0, b"to a replaced key", 5, timeout=30)
            calls.generations = {}
            update = cache.create_update(5)
            cache.host._apply_update(replace(update, server_generations={"server-1": 1 << 60}))
            with pytest.raises(OutcomeUnknownError):
                await calls.call_peer(0, b"from a replaced key", 5, timeout=30)
            cache.host._apply_update(update)
            calls.servers = (servers[0], replace(servers[1], host="retired"))
            with pytest.raises(OutcomeUnknownError):
                await calls.call_peer(0, b"replaced", 5, timeout=30)
            assert cache.received == [b"current"]

    with create_listener("127.0.0.1", servers[0].peer_port) as listener:
        uvloop.run(call_cache(listener))


async def test_a_worker_gets_no_keys_from_a_version_before_its_own(directories):
    inbox, messages = create_inbox(), asyncio.Queue()
    async with run_background_tasks() as tasks:
        cache = await EchoCache().start(directories[0], inbox, tasks)
        link = CacheLink(inbox.sending_end)
        tasks.create_task(link.run(6, messages.put_nowait, lambda: None))
        await asyncio.sleep(0.1)
        cache.node.send(cache.create_update(6))
        assert await messages.get() == b"keys of version 6"


async def test_no_row_file_waits_in_the_inbox_where_it_would_outlive_its_worker():
    inbox = create_inbox()
    async with run_background_tasks() as tasks:
        tasks.create_task(CacheLink(inbox.sending_end).run(5, lambda payload: None, lambda: None))
        await asyncio.sleep(0)
        _, descriptors, _, _ = socket.recv_fds(inbox.receiving_end, 256, 8)
    assert [stat.S_IFMT(os.fstat(each).st_mode) for each in descriptors] == [stat.S_IFSOCK]
    os.close(*descriptors)


def test_no_report_of_a_worker_is_lost_in_a_replacement(directories):
    inbox, expected = create_inbox(), [b"%d" % index * 500_000 for index in range(60)]

    async def send_reports(link):
        for payload in expected:
            link.send(payload)
            await asyncio.sleep(0)
        link.close()

    async def replace_cache():
        async with run_background_tasks() as tasks:
            old = await EchoCache().start(directories[0], inbox, tasks)
            link = CacheLink(inbox.sending_end)
            link_task = tasks.create_task(link.run(5, lambda payload: None, lambda: None))
            tasks.create_task(send_reports(link))
            while not old.received:
                await asyncio.sleep(0)
            old.node.send(RetireCache())
            await old.host.wait_until_retired()
            received = list(old.received)
            new = await EchoCache().start(directories[0], inbox, tasks)
            await link_task
            assert new.received and received + new.received == expected

    uvloop.run(replace_cache())


def test_queued_blocks_survive_a_replacement_and_a_killed_process_is_restarted(
    tmp_path, make_batch
):
    changes = {"replay": {"max_replication_mib_per_second": 0.75, "max_samples_per_client": 256}}
    task_file = write_task_variant(REFERENCE_TASK_FILE, tmp_path / "task", changes)
    with LocalCluster(tmp_path, task_file=task_file) as cluster:

        def get_gauge(name):
            return cluster.admin.get_status().servers[0].gauges.get(name, 0)

        def count_cached_rows():
            return sum(client.cached_samples for client in cluster.admin.get_status().clients)

        directories = cluster.join_clients(["stays", "leaves"])
        with Client(directories[0]) as client, Client(directories[1]) as leaving:
            for _ in range(7):
                client.train_step(*make_batch(32))
            wait_until(lambda: get_gauge("cache_queued_bytes"))
            (cache,) = list_processes(cluster, "cache")
            leaving.leave()
            wait_until(lambda: has_exited(cache))
            wait_until(lambda: count_cached_rows() == 7 * 32)

            (cache,) = list_processes(cluster, "cache")
            unreadable_file = cluster.get_data_directory(0) / "cache/blocks/00-00.v999"
            unreadable_file.touch()
            cache.kill()
            wait_until(lambda: "cannot restart" in cluster.get_log_file(0).read_text())
            client.train_step(*make_batch(32), timeout=60)
            unreadable_file.unlink()
            wait_until(lambda: count_cached_rows() == 8 * 32)

        # The same error stops a server that is starting.
        cluster.kill(0)
        unreadable_file.touch()
        cluster.start(0)
        wait_until(lambda: not cluster.is_running(0))
        assert "has format 999" in cluster.get_log_file(0).read_text().splitlines()[-1]
