"""Public head weights and frozen heads, on a running server."""

import pytest
import torch
from safetensors.torch import load_file, save_file
from torch import nn
from torch.utils.data import TensorDataset

from cutlayer import Client, Trainer
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.protocol.errors import ConfigurationError, CutlayerError
from cutlayer.protocol.task import REFERENCE_TASK_FILE, load_task
from cutlayer.protocol.tensors import Batch, encode_gradient
from cutlayer.reference.model import build_head
from cutlayer.server.setup.clinic_files import read_public_files
from tests.tail.harness import Harness

DATASET = TensorDataset(torch.randn(12, 1, 64, 64), torch.arange(12) % 2)


def write_task(directory, **clinic):
    clinic = {"head_weights": "head.safetensors", "freeze_head": True} | clinic
    task_file = write_task_variant(REFERENCE_TASK_FILE, directory, {"clinic": clinic})
    weights = {name: tensor.contiguous() for name, tensor in build_head().state_dict().items()}
    save_file(weights, directory / "head.safetensors")
    return task_file


@pytest.fixture(scope="module")
def frozen_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("frozen")
    with LocalCluster(directory, task_file=write_task(directory)) as cluster:
        yield cluster


@pytest.fixture
def client(frozen_cluster, request):
    with Client(*frozen_cluster.join_clients([request.node.name[:60]])) as client:
        yield client


def test_frozen_head_keeps_the_public_weights_while_the_tail_trains(frozen_cluster, client):
    trainer, initial_tail = Trainer(client), frozen_cluster.admin.export()
    assert trainer.train(DATASET, epochs=2, batch_size=4).trained_samples == 24
    expected = load_file(frozen_cluster.directory / "head.safetensors")
    torch.testing.assert_close(trainer.head.state_dict(), expected, atol=0, rtol=0)
    assert frozen_cluster.admin.export() != initial_tail


def test_step_of_a_frozen_head_and_its_duplicate_return_zeros(client):
    activations, labels = torch.rand(2, 64, 16, 16), torch.tensor([0, 1])
    for is_duplicate in (False, True):
        result = client.train_step(activations, labels, step_id=1)
        assert result.duplicate == is_duplicate and result.loss > 0
        assert torch.equal(result.gradient, torch.zeros_like(activations))


def test_frozen_head_gets_no_gradient_and_the_tail_gets_the_same(tmp_path):
    batch = Batch(torch.rand(4, 64, 16, 16), torch.arange(4), "float32", b"")
    output, slot = Harness(load_task(write_task(tmp_path))).train(batch)
    assert (slot == Harness(load_task()).train(batch)[1]).all()
    assert output.gradient is None
    assert sum(map(len, encode_gradient(output.gradient, batch))) < 100


def test_own_head_that_the_public_weights_do_not_fit_needs_keep_weights(client):
    head = nn.Conv2d(1, 64, 4, 4)
    with pytest.raises(ConfigurationError, match="head_weights do not fit"):
        Trainer(client, head)
    assert Trainer(client, head, keep_weights=True).train(DATASET, epochs=1).trained_samples == 12


def test_damaged_copies_are_never_loaded(frozen_cluster, client):
    expected = Trainer(client).head.state_dict()
    (cached,) = (client.state_directory / "public-files").iterdir()
    served = frozen_cluster.get_server_directory(0) / "public-files" / cached.name
    content = served.read_bytes()
    for path in (cached, served):
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    with pytest.raises(CutlayerError, match="is damaged"):
        Trainer(client)
    served.unlink()
    with pytest.raises(CutlayerError, match="is missing"):
        Trainer(client)
    served.write_bytes(content)
    torch.testing.assert_close(Trainer(client).head.state_dict(), expected, atol=0, rtol=0)


@pytest.mark.parametrize(
    ("clinic", "message"),
    [
        ({"head_weights": "absent"}, "head_weights is 'absent'"),
        ({"head_weights": "task.toml"}, "as safetensors"),
        ({"head": "resnet18"}, "Missing key"),
        ({"head": "../head.json"}, "beside the task file"),
        ({"image_size": 32}, "not the activation_shape"),
    ],
)
def test_init_refuses_a_head_that_no_clinic_could_use(tmp_path, clinic, message):
    with pytest.raises(ConfigurationError, match=message):
        read_public_files(load_task(write_task(tmp_path, **clinic)), tmp_path)


@pytest.mark.parametrize("clinic", [{"freeze_head": True}, {"head": "head.json"}])
def test_head_that_needs_public_weights_is_refused_without_them(tmp_path, clinic):
    with pytest.raises(ConfigurationError, match="set head_weights"):
        load_task(write_task_variant(REFERENCE_TASK_FILE, tmp_path, {"clinic": clinic}))
