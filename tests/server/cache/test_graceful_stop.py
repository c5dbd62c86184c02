"""SIGTERM loses no cache row, whether it waits in a worker or in the replication queue."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.protocol.task import REFERENCE_TASK_FILE

# The first block uses up the replication limit for about a minute on each server.
SETTINGS = {"replay": {"max_replication_mib_per_second": 0.01}}
ROW_COUNT = 2 * 32 + 5


@pytest.mark.parametrize(
    ("server_count", "thread_count"),
    [(1, 1), (3, 1), (3, 3)],
    ids=["one server", "one after another", "all at once"],
)
def test_stopping_every_server_loses_no_row(tmp_path, make_batch, server_count, thread_count):
    task_file = write_task_variant(REFERENCE_TASK_FILE, tmp_path / "task", SETTINGS)
    with LocalCluster(tmp_path, server_count, task_file) as cluster:
        directories = cluster.join_clients(f"clinic-{index}" for index in range(server_count))
        for directory, address in zip(directories, cluster.addresses, strict=True):
            with Client(directory, addresses=[address] * server_count) as client:
                client.train_step(*make_batch(ROW_COUNT), timeout=60)
        with ThreadPoolExecutor(thread_count) as executor:
            assert not any(executor.map(cluster.stop, range(server_count)))
        for index in range(server_count):
            cluster.start(index)
        clients = cluster.wait_until_healthy().clients
        assert [client.cached_samples for client in clients] == [ROW_COUNT] * server_count
