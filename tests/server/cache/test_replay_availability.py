"""A server that cannot replay refuses batches while a peer can."""

import pytest

from cutlayer import Client, UnavailableError
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.import_path import create_import_prefix
from tests.server.process_roles import list_processes

FAILING_LOG_SOURCE = """
import os
from cutlayer.etcd.log import EtcdLog
from cutlayer.protocol.errors import OutcomeUnknownError

compare_and_swap = EtcdLog.compare_and_swap

async def fail_or_swap(log, expected, new):
    if os.path.exists(os.path.join(os.path.dirname(__file__), "fault")):
        raise OutcomeUnknownError("no member answered")
    return await compare_and_swap(log, expected, new)

EtcdLog.compare_and_swap = fail_or_swap
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replay-availability")
    (directory / "sitecustomize.py").write_text(FAILING_LOG_SOURCE)
    with LocalCluster(directory, 3, command_prefixes={2: create_import_prefix(directory)}) as each:
        yield each


def wait_for_warning(cluster, text):
    wait_until(lambda: any(text in warning for warning in cluster.admin.get_status().warnings))


def test_server_that_cannot_read_the_commit_log_refuses_batches(cluster, client_name, make_batch):
    (directory,), batch = cluster.join_clients([client_name]), make_batch()
    cluster.wait_until_healthy()
    with Client(directory, addresses=[cluster.addresses[2]] * 3) as client:
        client.train_step(*batch, timeout=60)
        (fault_file := cluster.directory / "fault").touch()
        try:
            wait_for_warning(cluster, "to its peers, because it cannot read the commit log")
            with pytest.raises(UnavailableError):
                client.train_step(*batch, timeout=3)
        finally:
            fault_file.unlink()
        assert client.train_step(*batch, timeout=60).step_id == 2


def test_training_goes_on_if_no_server_can_replay(cluster, client_name, make_batch):
    (directory,) = cluster.join_clients([client_name])
    cluster.wait_until_healthy()
    processes = [list_processes(cluster, "cache", index)[0] for index in range(3)]
    processes[0].suspend()
    wait_for_warning(cluster, "to its peers, because the cache process has stalled")
    for process in processes[1:]:
        process.suspend()
    with Client(directory, addresses=[cluster.addresses[0]] * 3) as client:
        assert client.train_step(*make_batch(), timeout=60).step_id == 1
    for process in filter(lambda process: process.is_running(), processes):
        process.resume()
