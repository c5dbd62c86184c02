"""The compact wire formats against a real server, and the choice of a format."""

import json

import pytest
import torch
from click.testing import CliRunner
from torch.utils.data import TensorDataset

from cutlayer import Client, StepConflictError, Trainer
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.cli.main import main
from cutlayer.client import async_client, session
from cutlayer.protocol.task import load_task
from cutlayer.protocol.tensors import decode_batch, encode_batch
from cutlayer.transport.connection import decode_message
from tests.scan_files import write_scans

# `view` fails on the channels-last strides that "int4" decodes to.
TAIL_SOURCE = """
import torch

class Tail(torch.nn.Conv2d):
    def __init__(self):
        super().__init__(64, 5, (16, 15))

    def forward(self, activations):
        return super().forward(activations).view(len(activations), 10)
"""
TASK = '[task]\ntail = "view_tail:Tail"\nactivation_shape = [64, 16, 16]\nclass_count = 10\n'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("task")
    (directory / "view_tail.py").write_text(TAIL_SOURCE)
    (directory / "task.toml").write_text(TASK)
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 1, directory / "task.toml") as cluster:
        yield cluster


@pytest.fixture
def sent_batches(monkeypatch):
    batches = []

    def record_batch(*arguments, **options):
        body = encode_batch(*arguments, **options)
        batches.append(decode_batch(body, load_task().task, labeled=True))
        return body

    monkeypatch.setattr(async_client, "encode_batch", record_batch)
    return batches


@pytest.mark.parametrize("wire_format", ["sparse", "int4"])
def test_gradient_is_that_of_the_decoded_batch(client, make_batch, sent_batches, wire_format):
    values, labels = make_batch()
    activations = (values - 0.5).requires_grad_().relu()
    with Client(client.state_directory, wire_format=wire_format) as compact_client:
        compact_client.train_step(activations, labels)
        decoded_activations = sent_batches[0].activations
        client.train_step(decoded_activations, labels, step_id=2)
        # Duplicates are computed on the same committed weights.
        expected = client.train_step(decoded_activations, labels, step_id=2).gradient
        masked = compact_client.train_step(activations, labels, step_id=1)
        unmasked = compact_client.train_step(activations.detach(), labels, step_id=1)
        with pytest.raises(StepConflictError):
            compact_client.train_step(activations.flip(0), labels, step_id=1)
    assert masked.duplicate and unmasked.duplicate
    assert not masked.gradient[activations == 0].any()
    tolerance = expected.square().mean().sqrt() * (0.8 if wire_format == "int4" else 0)
    assert (unmasked.gradient - expected).abs().max() <= tolerance
    assert (masked.gradient - expected * (activations != 0)).abs().max() <= tolerance


def test_trainer_follows_the_task_unless_its_client_names_a_format(
    cluster, client, make_batch, sent_batches
):
    dataset = TensorDataset(torch.rand(4, 1, 64, 64), torch.arange(4))
    cluster.admin.configure({"clinic.wire_format": "sparse"})
    Trainer(client).train(dataset, 1)
    cluster.admin.configure({"clinic.wire_format": "int4"})
    Trainer(client).train(dataset, 2)
    with Client(client.state_directory, wire_format="float32") as exact_client:
        Trainer(exact_client).train(dataset, 3)
    client.train_step(*make_batch())
    cluster.admin.configure({"clinic.wire_format": "sparse"})
    assert [each.wire_format for each in sent_batches] == ["sparse", "int4", "float32", "float32"]


@pytest.mark.parametrize(
    ("options", "expected"), [([], "sparse"), (["--wire-format", "int4"], "int4")]
)
def test_train_command_sends_masked_batches(
    tmp_path, state_directory, sent_batches, options, expected
):
    images, labels = write_scans(tmp_path, 20)
    arguments = ["--state", state_directory, "--images", images, "--labels", labels, "--epochs", 1]
    result = CliRunner().invoke(main, ["train", *map(str, arguments), *options])
    assert result.exit_code == 0, result.output
    assert {each.wire_format for each in sent_batches} == {expected}
    assert all(each.gradient_mask is not None for each in sent_batches)


@pytest.mark.parametrize(
    ("shape", "optional_key", "expected_wire_format"),
    [
        pytest.param([256, 64], "", "bfloat16", id="tokens"),
        pytest.param([64, 4, 64], "augment = false", "bfloat16", id="signed-feature-maps"),
        pytest.param([64, 4, 64], "", None, id="readable-by-0.3.0"),
    ],
)
def test_token_task_trains_with_bounded_error_and_names_bfloat16_to_older_clients(
    shape, optional_key, expected_wire_format, tmp_path, monkeypatch
):
    (tmp_path / "token_tail.py").write_text(
        "from torch import nn\n"
        "build = lambda: nn.Sequential(nn.LayerNorm(64), nn.Flatten(), nn.Linear(16384, 2))\n"
    )
    (tmp_path / "task.toml").write_text(
        f'[task]\ntail = "token_tail:build"\nactivation_shape = {shape}\nclass_count = 2\n'
        f'[clinic]\nwire_format = "int4"\n{optional_key}\n'
    )
    session_bodies = []

    def record_session(body, message_type):
        session_bodies.append(json.loads(body))
        return decode_message(body, message_type)

    monkeypatch.setattr(session, "decode_message", record_session)
    activations = torch.randn(4, *shape, generator=torch.Generator().manual_seed(0))
    activations[0, ..., 0], labels = 2000, torch.arange(4) % 2
    with LocalCluster(tmp_path / "cluster", 1, tmp_path / "task.toml") as cluster:
        invitation = cluster.admin.invite(["clinic"])["clinic"]
        with Client.join(invitation, tmp_path / "state", wire_format="int4") as client:
            assert client.get_session().clinic.wire_format == "int4"
            client.train_step(activations, labels)
            with Client(tmp_path / "state") as exact_client:
                exact_client.train_step(activations, labels, step_id=2)
                expected = exact_client.train_step(activations, labels, step_id=2).gradient
            gradient = client.train_step(activations, labels, step_id=1).gradient
    assert (gradient - expected).norm() < 0.4 * expected.norm()
    assert session_bodies[-1]["clinic"].get("wire_format") == expected_wire_format
