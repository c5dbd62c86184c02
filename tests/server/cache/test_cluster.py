"""The cache and replay on real servers (P1, P10).

The tail is linear without a bias, and each client has its own input features. So the weights of an
absent client's features change only when its rows are replayed.
"""

import itertools

import pytest
import safetensors.torch
import torch
from click.testing import CliRunner

from cutlayer import Client, StepConflictError
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.cli.main import main
from cutlayer.replay.owned_files import get_owner_tag
from tests.server.process_roles import list_processes

FEATURE_COUNT = 16
QUOTA = 40
TASK = f"""
[task]
tail = "linear_tail:build_tail"
loss = "{{loss}}"
activation_shape = [{FEATURE_COUNT}]
class_count = 3
[merge]
rule = "sum"
learning_rate = 0.1
[replay]
max_samples_per_client = {QUOTA}
"""
MODULE = f"""
import torch

def build_tail():
    return torch.nn.Linear({FEATURE_COUNT}, 3, bias=False)

def compute_loss(outputs, labels):
    return (outputs.sum(1) - labels).square().mean()
"""


class CachingClinics:
    def __init__(self, cluster, loss):
        self.cluster = cluster
        self.loss = loss
        self.features = itertools.count()
        self.generator = torch.Generator().manual_seed(0)
        self.busy = self.join()

    def join(self):
        feature = next(self.features)
        client = Client(self.cluster.join_clients([f"client-{feature}"])[0])
        client.feature = feature
        return client

    def train(self, client, row_count=32, features=None, step_id=None, label=None):
        activations = torch.zeros(row_count, FEATURE_COUNT)
        activations[:, features or [client.feature]] = 1 + torch.rand(1, generator=self.generator)
        labels = torch.randint(3, (row_count,), generator=self.generator)
        if label is not None:
            labels.fill_(label)
        if self.loss == "multilabel":
            labels = torch.randint(-1, 2, (row_count, 3), generator=self.generator).float()
        return client.train_step(activations, labels, step_id=step_id, timeout=60)

    def wait_for_rows(self, client, row_count):
        def count_rows():
            clients = self.cluster.admin.get_status().clients
            return next(each.cached_samples for each in clients if each.name == client.name)

        wait_until(lambda: count_rows() == row_count)

    def is_replayed(self, feature):
        before = self.export_weights()[:, feature]
        for _ in range(4):
            self.train(self.busy, 128)
        return not torch.equal(self.export_weights()[:, feature], before)

    def run_admin_command(self, *arguments):
        result = CliRunner().invoke(
            main, [*arguments, "--admin", str(self.cluster.admin_directory)]
        )
        assert result.exit_code == 0, result.output

    def export_weights(self):
        return safetensors.torch.load(self.cluster.admin.export())["weight"]

    def read_files(self, index, client):
        directory = self.cluster.get_data_directory(index)
        paths = directory.glob(f"cache/*/{get_owner_tag(client.name)}-*")
        return {path: path.read_bytes() for path in paths}

    def add_absent_client(self):
        """Return a client whose one block and whose share are on every server."""
        client = self.join()
        self.train(client)
        self.wait_for_rows(client, 32)
        for index in range(self.cluster.server_count):
            wait_until(lambda i=index: sum(map(bool, self.read_files(i, client).values())) == 2)
        return client


def run_network(directory, server_count, loss):
    (directory / "linear_tail.py").write_text(MODULE)
    (directory / "task.toml").write_text(TASK.format(loss=loss))
    with LocalCluster(directory / "run", server_count, directory / "task.toml") as cluster:
        yield CachingClinics(cluster, loss)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    yield from run_network(tmp_path_factory.mktemp("cache"), 3, "cross_entropy")


@pytest.fixture
def isolated_network(tmp_path):
    """In `network`, an earlier test's leave can still replace the cache processes."""
    yield from run_network(tmp_path, 3, "cross_entropy")


@pytest.fixture(params=["multilabel", "linear_tail:compute_loss"])
def other_network(tmp_path, request):
    yield from run_network(tmp_path, 1, request.param)


def test_batches_of_1_and_of_200_get_the_same_quota(network):
    small, large, brief = network.join(), network.join(), network.join()
    network.train(brief, 3)
    network.train(large, 200)
    for _ in range(QUOTA):
        network.train(small, 1)
    for client, row_count in [(small, QUOTA), (large, QUOTA), (brief, 3)]:
        network.wait_for_rows(client, row_count)


def test_absent_client_is_replayed_unless_it_is_suspended_or_has_left(network):
    client = network.add_absent_client()
    wait_until(lambda: network.is_replayed(client.feature))
    network.run_admin_command("suspend", client.name)
    wait_until(lambda: not network.is_replayed(client.feature))
    network.run_admin_command("resume", client.name)
    wait_until(lambda: network.is_replayed(client.feature))
    client.leave()
    wait_until(lambda: not client.leave().pending_servers)
    assert not network.is_replayed(client.feature)


def test_suspension_ends_the_replay_while_the_cache_processes_hang(isolated_network):
    network, client = isolated_network, isolated_network.add_absent_client()
    wait_until(lambda: network.is_replayed(client.feature))
    processes = [list_processes(network.cluster, "cache", index)[0] for index in range(3)]
    for process in processes:
        process.suspend()
    network.run_admin_command("suspend", client.name)
    wait_until(lambda: not network.is_replayed(client.feature))
    for process in processes:
        assert process.is_running(), "the replay ended only with a new cache process"
        process.resume()


@pytest.mark.parametrize("other_network", ["cross_entropy"], indirect=True)
def test_suspension_discards_the_replay_pass_that_waits_for_a_step(other_network):
    network, client = other_network, other_network.add_absent_client()
    wait_until(lambda: network.is_replayed(client.feature))
    (process,) = list_processes(network.cluster, "cache")
    process.suspend()
    for _ in range(5):
        network.train(network.busy, 128)
        network.run_admin_command("suspend", client.name)
        assert not network.is_replayed(client.feature)
        network.run_admin_command("resume", client.name)


def test_duplicate_never_enters_the_cache(network):
    client, unused_feature = network.join(), next(network.features)
    generator_state = network.generator.get_state()
    network.train(client, 1, label=0)
    network.train(client, 1, label=1)  # The rows of a client with one class have no gradient.
    network.generator.set_state(generator_state)
    assert network.train(client, 1, step_id=1, label=0).duplicate
    with pytest.raises(StepConflictError):
        network.train(client, features=[unused_feature], step_id=1)
    network.wait_for_rows(client, 2)
    wait_until(lambda: network.is_replayed(client.feature))
    assert not network.is_replayed(unused_feature)
    network.wait_for_rows(client, 2)


def test_missing_and_corrupt_files_are_repaired_while_training_continues(network):
    client = network.add_absent_client()
    expected = [network.read_files(index, client) for index in range(2)]
    for path in expected[0]:
        path.unlink()
    for path, content in expected[1].items():
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))

    def is_repaired():
        network.train(network.busy)
        return [network.read_files(index, client) for index in range(2)] == expected

    wait_until(is_repaired)


def test_cache_survives_a_restart_of_all_servers_that_loses_a_disk(network):
    cluster, client = network.cluster, network.add_absent_client()
    expected = network.read_files(0, client)
    for index in range(3):
        cluster.kill(index)
    cluster.wipe(0)
    for index in range(3):
        cluster.start(index)
    wait_until(lambda: network.is_replayed(client.feature))
    wait_until(lambda: network.read_files(0, client) == expected, timeout=120)


def test_other_losses_are_replayed(other_network):
    client = other_network.add_absent_client()
    # Distillation alone has no gradient until the weights move away from the teacher's.
    other_network.train(other_network.busy, 1, features=[client.feature])
    wait_until(lambda: other_network.is_replayed(client.feature))
