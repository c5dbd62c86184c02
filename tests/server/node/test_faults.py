import shutil

import pytest

from cutlayer import Client, OutcomeUnknownError, UnavailableError
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.server.process_roles import list_processes


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("node-faults"), worker_count=2) as cluster:
        yield cluster


def list_workers(cluster):
    wait_until(lambda: cluster.admin.get_status().servers[0].gauges["workers"] == 2)
    return list_processes(cluster, "worker")


def test_steps_continue_with_a_hung_worker_and_a_killed_one(own_cluster, client_name, make_batch):
    with Client(own_cluster.join_clients([client_name])[0]) as client:
        step_ids = [client.train_step(*make_batch()).step_id]
        for worker in list_workers(own_cluster):
            worker.suspend()
            step_ids.append(client.train_step(*make_batch(), timeout=60).step_id)
            worker.resume()
            list_workers(own_cluster)
        for worker in list_workers(own_cluster):
            worker.kill()
        step_ids.append(client.train_step(*make_batch(), timeout=60).step_id)
        assert step_ids == [1, 2, 3, 4]
        assert client.get_session().sample_count == 16


@pytest.mark.parametrize("method_name", ["train_step", "submit_step"])
def test_client_fails_over_from_a_hung_node_with_old_limits(tmp_path, make_batch, method_name):
    with LocalCluster(tmp_path, 3) as cluster, Client(*cluster.join_clients(["a"])) as client:
        send_step = getattr(client, method_name)
        for step_id, magnitude in [(1, 1.0), (3, 2e6)]:
            cluster.wait_until_healthy()
            send_step(*make_batch(), step_id=step_id)
            client.flush()
            (node,) = list_processes(cluster, "node", client.server_index)
            node.suspend()
            if magnitude > 1:
                cluster.admin.configure({"task.max_activation": 1e7}, timeout=60)
            activations, labels = make_batch()
            activations[0, 0, 0, 0] = magnitude
            send_step(activations, labels, step_id=step_id + 1, timeout=30)
            client.flush()
            node.resume()
        assert client.get_session().sample_count == 16


def test_a_failed_write_stops_the_server_unacknowledged(own_cluster, client_name, make_batch):
    versions = own_cluster.get_data_directory(0) / "versions"
    with Client(own_cluster.join_clients([client_name])[0]) as client:
        client.train_step(*make_batch())
        versions.rename(versions.with_name("unmounted"))
        batch = make_batch()
        with pytest.raises((OutcomeUnknownError, UnavailableError)):
            client.train_step(*batch, timeout=3)
        wait_until(lambda: not own_cluster.is_running(0))
        versions.with_name("unmounted").rename(versions)
        own_cluster.start(0)
        result = client.train_step(*batch, timeout=60)
        assert (result.step_id, result.duplicate) == (2, False)


def test_a_receipt_exposes_a_rolled_back_server(own_cluster, client_name, make_batch, tmp_path):
    state_directory = own_cluster.join_clients([client_name])[0]
    data_directory = own_cluster.get_data_directory(0)
    own_cluster.kill(0)
    shutil.copytree(data_directory, tmp_path / "copy")
    own_cluster.start(0)
    with Client(state_directory) as client:
        for _ in range(5):
            client.train_step(*make_batch(), timeout=60)
    own_cluster.wipe(0)
    shutil.copytree(tmp_path / "copy", data_directory)
    own_cluster.start(0)
    own_cluster.wait_until_healthy()
    with Client(state_directory) as client, pytest.raises(UnavailableError, match="ALARM"):
        client.train_step(*make_batch(), timeout=3)
    assert "ALARM" in own_cluster.admin.get_status().problem
