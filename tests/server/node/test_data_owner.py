"""A server that is given the data directory of a stopped cluster of one server."""

import pytest

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.node.node import Node
from cutlayer.server.setup.initialize import create_cluster_directory
from tests.task.task_harness import TASK_FILE, read_weight, train_step


@pytest.fixture(scope="module")
def pilot(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("pilot"), 1, TASK_FILE) as cluster:
        with Client(*cluster.join_clients(["clinic"])) as client:
            train_step(client)
        cluster.trained_weight = read_weight(cluster)
        cluster.stop(0)
        yield cluster


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def assert_refused(pilot, directory, addresses):
    create_cluster_directory(directory, addresses, TASK_FILE)
    data_directory = pilot.get_data_directory(0)
    expected = read_files(data_directory)
    with pytest.raises(ConfigurationError, match="belongs to"):
        Node(ServerDirectory(directory / "server-0"), data_directory, "127.0.0.1", "cpu")
    assert read_files(data_directory) == expected


def list_addresses(count):
    return [ServerAddress("127.0.0.2", 7400 + 4 * index) for index in range(count)]


def test_another_cluster_is_refused_even_at_the_same_address(pilot, tmp_path):
    assert_refused(pilot, tmp_path / "single", pilot.addresses)
    assert_refused(pilot, tmp_path / "replicated", list_addresses(3))


def test_a_directory_from_before_the_owner_file_opens_only_for_its_own_server(pilot, tmp_path):
    owner_file = pilot.get_data_directory(0) / "owner"
    owner_file.unlink(missing_ok=True)
    assert_refused(pilot, tmp_path / "single", list_addresses(1))
    assert_refused(pilot, tmp_path / "replicated", list_addresses(3))

    pilot.start(0)
    pilot.wait_until_healthy()
    assert read_weight(pilot) == pilot.trained_weight
    pilot.stop(0)
    assert owner_file.exists()
