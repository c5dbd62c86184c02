"""Erasure and health while the cache process cannot start, or while its node hangs (P7)."""

import contextlib
import os
import time
from pathlib import Path

import pytest

from cutlayer import Client, OutcomeUnknownError
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.processes import has_exited
from cutlayer.replay.owned_files import get_owner_tag
from tests.import_path import create_import_prefix
from tests.server.process_roles import list_processes

KEY_RETENTION_SECONDS = 5
SHORT_INTERVALS_SOURCE = f"""
from cutlayer.server.ipc import cache_messages
from cutlayer.system import processes
cache_messages.KEY_RETENTION_SECONDS = processes.NODE_WATCHDOG_SECONDS = {KEY_RETENTION_SECONDS}
from cutlayer.server.cache import service as cache_service
cache_service.CONFIRMATION_INTERVAL_SECONDS = 0.5
"""


@pytest.fixture
def fast_cluster(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SHORT_INTERVALS_SOURCE)
    with LocalCluster(tmp_path, command_prefixes={0: create_import_prefix(tmp_path)}) as cluster:
        yield cluster


def prevent_cache_start(cluster):
    (path := cluster.get_data_directory(0) / "cache/blocks/00-00.v999").touch()
    return path


def wait_for_start_failure(cluster):
    wait_until(lambda: "has format 999" in "".join(cluster.admin.get_status().warnings))


def read_memory_files(process):
    content = b""
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "memfd:" in os.readlink(descriptor):
                content += descriptor.read_bytes()
    return content


@pytest.mark.skipif(os.geteuid() != 0, reason="only root reads non-dumpable processes")
def test_no_key_stays_in_the_handover_file_if_the_successor_cannot_start(tmp_path, make_batch):
    with LocalCluster(tmp_path) as cluster:
        directories = cluster.join_clients(["stays", "leaves"])
        with Client(directories[0]) as client:
            client.train_step(*make_batch(32))
        wait_until(lambda: cluster.admin.get_status().servers[0].cache_bytes)
        (share_file,) = cluster.get_data_directory(0).glob(f"*/shares/{get_owner_tag('stays')}-*")
        key = share_file.read_bytes()[:16]  # A single server's share is the key.

        unreadable_file = prevent_cache_start(cluster)
        with Client(directories[1]) as client, pytest.raises(OutcomeUnknownError):
            client.leave(timeout=3)
        wait_until(lambda: "cannot restart" in cluster.get_log_file(0).read_text())
        (node,) = list_processes(cluster, "node")
        wait_until(lambda: key not in read_memory_files(node), timeout=20)
        wait_for_start_failure(cluster)
        assert not cluster.admin.get_status().servers[0].healthy
        assert cluster.get_log_file(0).read_text().count("cache process was replaced") == 1

        unreadable_file.unlink()
        assert cluster.wait_until_healthy().servers[0].cache_bytes
        with Client(directories[1]) as client:
            assert client.leave(timeout=60).unrecoverable_at


def test_workers_are_not_replaced_because_the_cache_cannot_start(fast_cluster):
    workers = list_processes(fast_cluster, "worker")
    prevent_cache_start(fast_cluster)
    list_processes(fast_cluster, "cache")[0].kill()
    time.sleep(2 * KEY_RETENTION_SECONDS + 1)
    # A new cache process resembles a worker between its fork and its exec.
    wait_until(lambda: list_processes(fast_cluster, "worker") == workers, timeout=5)


def test_children_of_a_hung_node_exit_and_are_restarted(fast_cluster, make_batch):
    (node,), children = list_processes(fast_cluster, "node"), list_processes(fast_cluster, "cache")
    node.suspend()
    wait_until(lambda: all(map(has_exited, children)), timeout=20)
    node.resume()
    fast_cluster.wait_until_healthy()
    with Client(*fast_cluster.join_clients(["clinic"])) as client:
        client.train_step(*make_batch(32))
    wait_until(lambda: fast_cluster.admin.get_status().clients[0].cached_samples == 32)
