"""Which clinics of a cross_entropy task get fitted offsets, and that every prediction has them."""

import pytest
import torch
from torch.utils.data import TensorDataset

from cutlayer import Client, ConfigurationError, Trainer
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.client.steps import window
from cutlayer.clinic.tensor_file import read_safetensors
from cutlayer.state.ledger import MIN_TRAINED_BATCH_COUNT, SOFTMAX_OFFSETS_FEATURE_LEVEL
from tests.admin.harness import run_command
from tests.clinic.test_task_download import write_task

GENERATOR = torch.Generator().manual_seed(0)
ACTIVATIONS, LABELS = torch.rand(8, 64, 16, 16, generator=GENERATOR), torch.arange(8) % 2
IMAGES = torch.randn(8, 1, 64, 64, generator=GENERATOR)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with LocalCluster(directory, 1, write_task(directory / "task")) as cluster:
        get_status = cluster.admin.get_status
        wait_until(lambda: get_status().feature_level >= SOFTMAX_OFFSETS_FEATURE_LEVEL)
        yield cluster


@pytest.fixture(scope="module", autouse=True)
def first_client(cluster):
    with join_client(cluster, "first") as client:
        train_steps(client, MIN_TRAINED_BATCH_COUNT)
        yield client


def join_client(cluster, name):
    return Client(cluster.join_clients([name])[0])


def train_steps(client, step_count):
    for _ in range(step_count):
        client.train_step(ACTIVATIONS, LABELS)
    return client.get_session().fitted_offsets


def test_client_that_trained_the_new_tail_gets_no_offsets(first_client):
    assert train_steps(first_client, 2) == ()


def test_client_of_an_earlier_release_gets_no_offsets_after_its_upgrade(cluster, monkeypatch):
    [directory] = cluster.join_clients(["earlier"])
    with monkeypatch.context() as patches, Client(directory) as client:
        patches.setattr(window, "FIT_SOFTMAX_OFFSETS_HEADER", "Unknown-Header")
        assert train_steps(client, 1) == ()
    with Client(directory) as client:
        assert train_steps(client, 1) == ()


def test_release_keeps_the_offsets_of_a_joiner(cluster, first_client):
    with join_client(cluster, "joiner") as client:
        offsets = train_steps(client, 2)
        assert all(offsets[:2])
        for name in ("pinned", "unpinned"):
            run_command(cluster, "release", name)
        assert client.pin_release("pinned").format_version == 3
        assert train_steps(client, 2) != offsets
        expected = first_client.predict(ACTIVATIONS, release="pinned") + torch.tensor(offsets)
        torch.testing.assert_close(client.predict(ACTIVATIONS, release="pinned"), expected)
        with pytest.raises(ConfigurationError, match="has trained since"):
            client.pin_release("unpinned")


def test_class_that_only_joiners_have_is_left_to_the_tail(cluster):
    with join_client(cluster, "other-joiner") as client:
        client.train_step(ACTIVATIONS.repeat(16, 1, 1, 1), torch.full((128,), 2))
    with join_client(cluster, "new-class") as client:
        client.train_step(ACTIVATIONS, torch.arange(len(ACTIVATIONS)) % 3)
        offsets = client.get_session().fitted_offsets
    assert all(offsets[:2])
    assert sum(offsets) == pytest.approx(0, abs=1e-6)
    assert not any(offsets[2:])


def test_checkpoint_has_a_format_version_that_earlier_releases_refuse(cluster):
    [directory] = cluster.join_clients(["trainer"])
    with Client(directory) as client:
        Trainer(client).train(TensorDataset(IMAGES, LABELS), 1)
    metadata = read_safetensors(directory / "training/head.safetensors").metadata
    assert metadata["format_version"] == "4"
