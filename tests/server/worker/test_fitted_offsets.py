"""A client's fitted offsets on a running server, whose tail is the identity and hardly trains."""

import pytest
import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.client.steps import window
from cutlayer.state.ledger import RECENT_COUNTS_FEATURE_LEVEL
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
        wait_until(lambda: cluster.admin.get_status().feature_level >= RECENT_COUNTS_FEATURE_LEVEL)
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


def test_rise_of_prevalence_changes_the_gradient_but_not_the_offset(cluster):
    rare, common = ((torch.arange(32) < count).float()[:, None] for count in (1, 16))
    activations = torch.zeros(32, 1)
    with join_client(cluster, "shifted") as client:
        for labels in [rare] * 100 + [common] * 20:
            client.submit_step(activations, labels)
        client.flush()
        assert client.get_session().fitted_offsets == pytest.approx((0,), abs=0.2)
        cluster.kill(0)
        cluster.start(0)
        for step_id in (120, 121):
            result = client.train_step(activations, common, step_id=step_id)
            assert result.gradient.sum() == pytest.approx(0, abs=0.05)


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


def test_release_that_is_first_used_after_a_restore_keeps_its_predictions(cluster, tmp_path):
    with join_client(cluster, "restored") as client:
        saved_offsets = train_steps(client, 1)
        run_command(cluster, "backup", tmp_path / "backup")
        assert train_steps(client, 2) != saved_offsets
        expected = client.predict(ACTIVATIONS)
        run_command(cluster, "release", "spring")
        run_command(cluster, "restore", tmp_path / "backup")
        torch.testing.assert_close(client.predict(ACTIVATIONS, release="spring"), expected)


def test_restore_returns_the_predictions_of_the_backup(cluster, tmp_path):
    with join_client(cluster, "early") as early, join_client(cluster, "late") as late:
        saved_offsets, expected = train_steps(early, 1), early.predict(ACTIVATIONS)
        run_command(cluster, "backup", tmp_path / "backup")
        assert train_steps(early, 2) != saved_offsets
        released_offsets, digests = train_steps(late, 2), early.get_session().recent_digests
        run_command(cluster, "release", "summer")
        for _ in range(2):
            run_command(cluster, "restore", tmp_path / "backup")
        cluster.kill(0)
        cluster.start(0)
        assert torch.equal(early.predict(ACTIVATIONS), expected)
        assert early.get_session().recent_digests == digests
        assert late.get_session().fitted_offsets == (0,)
        train_steps(late, 1)
        assert late.pin_release("summer", allow_later_steps=True).fitted_offsets == released_offsets


def test_restore_does_not_move_a_release_after_which_the_client_trained(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup")
    with join_client(cluster, "continued") as client:
        train_steps(client, 4)
        run_command(cluster, "release", "autumn")
        offsets = train_steps(client, 1)
        run_command(cluster, "restore", tmp_path / "backup")
        assert client.pin_release("autumn", allow_later_steps=True).fitted_offsets == offsets


def test_leave_erases_the_offsets(cluster, tmp_path):
    with join_client(cluster, "leaver") as client:
        assert train_steps(client, 1)
        run_command(cluster, "backup", tmp_path / "earlier")
        client.leave()
    run_command(cluster, "restore", tmp_path / "earlier")
    entry = read_backup(cluster, tmp_path / "backup").version.ledger["leaver"]
    assert not entry.fitted_offsets
    assert not entry.recent_counts


def test_client_without_offsets_has_recent_counts_but_no_shift(cluster, monkeypatch, tmp_path):
    monkeypatch.setattr(window, "FIT_OFFSETS_HEADER", "Unknown-Header")
    activations, positives = torch.zeros(32, 1), torch.ones(32, 1)
    with join_client(cluster, "unshifted") as client:
        train_steps(client, 3)
        for _ in range(2):
            result = client.train_step(activations, positives, step_id=4)
            assert result.gradient.sum() == pytest.approx(80 / 128 - 1, abs=1e-3)
    entry = read_backup(cluster, tmp_path / "backup").version.ledger["unshifted"]
    assert entry.recent_counts == (0, 0, 32, 0)


@pytest.mark.parametrize(("logit", "expected_window"), [(3.0, (0, 0)), (0.0, (4, 124))])
def test_first_batch_of_false_positives_resets_the_window(
    cluster, tmp_path, logit, expected_window
):
    name, negatives = f"supplement-{logit:.0f}", torch.zeros(32, 1)
    with join_client(cluster, name) as client:
        for _ in range(4):
            client.train_step(torch.zeros(32, 1), torch.eye(32, 1))
        client.train_step(torch.full((32, 1), logit), negatives)
    entry = read_backup(cluster, tmp_path / "backup").version.ledger[name]
    assert entry.recent_counts == (*expected_window, 0, 32)
