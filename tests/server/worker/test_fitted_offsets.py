"""A client's fitted offsets on a running server, whose tail is the identity and hardly trains."""

import pytest
import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.client.steps import window
from cutlayer.state.ledger import FITTED_OFFSETS_FEATURE_LEVEL
from tests.admin.harness import read_backup, run_command

TASK = """
merge = {rule = "sum", learning_rate = 1e-9, local_learning_rate = 0}
clinic = {wire_format = "float32"}
[task]
tail = "identity:build_tail"
activation_shape = [1]
loss = "multilabel"
class_count = 1
precision = "float32"
"""
TAIL = """
import torch

def build_tail():
    tail = torch.nn.Linear(1, 1, bias=False)
    tail.weight.data.fill_(1)
    return tail
"""
LABELS = (torch.arange(32.0) % 2)[:, None]
ACTIVATIONS = 2 + 2 * LABELS
"""The offset -3 calibrates these outputs."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    (directory / "task.toml").write_text(TASK)
    (directory / "identity.py").write_text(TAIL)
    with LocalCluster(directory, 1, directory / "task.toml") as cluster:
        wait_until(lambda: cluster.admin.get_status().feature_level >= FITTED_OFFSETS_FEATURE_LEVEL)
        yield cluster


def join_client(cluster, name):
    return Client(cluster.join_clients([name])[0])


def train_steps(client, step_count):
    for _ in range(step_count):
        client.train_step(ACTIVATIONS, LABELS)
    return client.get_session().fitted_offsets


def test_predictions_and_gradients_include_the_offsets_after_a_restart(cluster):
    with join_client(cluster, "restarted") as client:
        [offset] = train_steps(client, 16)
        assert offset == pytest.approx(-3, abs=0.1)
        cluster.kill(0)
        cluster.start(0)
        torch.testing.assert_close(client.predict(ACTIVATIONS), ACTIVATIONS + offset)
        expected_gradient = ((ACTIVATIONS + offset).sigmoid() - LABELS) / len(LABELS)
        for step_id in (16, 17):
            assert client.get_session().fitted_offsets == (offset,)
            result = client.train_step(ACTIVATIONS, LABELS, step_id=step_id)
            torch.testing.assert_close(result.gradient, expected_gradient)


def test_pending_steps_fit_the_same_offsets_as_acknowledged_ones(cluster):
    with join_client(cluster, "serial") as serial, join_client(cluster, "pipelined") as pipelined:
        for step_id in range(1, 5):
            pipelined.submit_step(ACTIVATIONS, LABELS, step_id=step_id)
        pipelined.flush()
        assert pipelined.get_session().fitted_offsets == train_steps(serial, 4) != ()


def test_client_of_an_earlier_release_gets_no_offsets(cluster, monkeypatch):
    monkeypatch.setattr(window, "FIT_OFFSETS_HEADER", "Unknown-Header")
    with join_client(cluster, "earlier") as client:
        assert train_steps(client, 2) == ()
        torch.testing.assert_close(client.predict(ACTIVATIONS), ACTIVATIONS)


def test_restore_rolls_offsets_back_except_those_of_a_leaver(cluster, tmp_path):
    with (
        join_client(cluster, "early") as early,
        join_client(cluster, "late") as late,
        join_client(cluster, "leaver") as leaver,
    ):
        saved_offsets = train_steps(early, 1)
        assert train_steps(leaver, 1)
        read_backup(cluster, tmp_path / "before")
        assert train_steps(early, 2) != saved_offsets
        assert train_steps(late, 2)
        leaver.leave()
        recent_digests = early.get_session().recent_digests
        run_command(cluster, "restore", tmp_path / "before")
        assert early.get_session().fitted_offsets == saved_offsets
        assert early.get_session().recent_digests == recent_digests
        assert late.get_session().fitted_offsets == ()
        assert not read_backup(cluster, tmp_path / "after").version.ledger["leaver"].fitted_offsets
        assert train_steps(late, 1) == pytest.approx(saved_offsets, abs=0.1)
