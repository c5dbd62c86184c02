"""A joiner with contrary labels overwrites what absent clients taught, since replay is too weak."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
import torch
from torch.nn import functional

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.protocol.metrics import format_metrics
from cutlayer.protocol.records import Restore
from cutlayer.replay.forgetting import Assessment, ScoreReport
from cutlayer.server.node.control import forgetting
from tests.admin.harness import get_client_status
from tests.replay.test_forgetting import create_evaluation

TASK = """
task = {tail = "linear:build_tail", loss = "cross_entropy", activation_shape = [4], class_count = 4}
merge = {rule = "sum", learning_rate = 0.5}
replay = {ratio = 1e-6, max_samples_per_client = 64}
"""
TAIL = """
import torch

def build_tail():
    tail = torch.nn.Linear(4, 4)
    torch.nn.init.eye_(tail.weight)
    torch.nn.init.zeros_(tail.bias)
    return tail
"""


def train_client(state_directory, step_count, label_shift=0):
    classes = torch.arange(64) // 16
    with Client(state_directory) as client:
        for _ in range(step_count):
            activations = 3 * functional.one_hot(classes) + torch.rand(64, 4)
            client.train_step(activations, (classes + label_shift) % 4)


def test_the_warning_names_absent_clients_and_the_cause_until_they_leave(tmp_path):
    (tmp_path / "task.toml").write_text(TASK)
    (tmp_path / "linear.py").write_text(TAIL)
    with LocalCluster(tmp_path, 3, tmp_path / "task.toml") as cluster:

        def get_clients():
            return {client.name: client for client in cluster.admin.get_status().clients}

        def has_scores(names, expected, scored_after=0.0):
            clients = [get_clients()[name] for name in names]
            return all(
                each.scored_at > scored_after and each.cache_scores["accuracy"].score == expected
                for each in clients
            )

        first, second, joiner = cluster.join_clients(["first", "second", "joiner"])
        # One step fills a quota exactly, so no rows are left to be sealed under the joiner's tail.
        train_client(first, 1)
        train_client(second, 1)
        wait_until(lambda: all(get_clients()[n].cached_samples == 64 for n in ("first", "second")))
        wait_until(lambda: has_scores(["first", "second"], 1))
        assert not any(each.forgotten for each in get_clients().values())

        train_client(joiner, 30, label_shift=1)
        wait_until(lambda: has_scores(["first", "second"], 0))
        wait_until(lambda: get_clients()["joiner"].harm_share > 0)
        status = cluster.admin.get_status()
        assert status.client_warning_count == 1
        forgotten, cause = status.warnings[-1].split("cause")
        assert ("'first'" in forgotten, "'second'" in forgotten) == (True, True)
        assert "'joiner'" in cause
        assert 'cutlayer_client_forgotten{client="second"} 1.0' in format_metrics(status)

        # No server keeps its evaluations, and the coordinator stays down.
        scored_at = max(each.scored_at for each in status.clients)
        survivors = {0, 1, 2} - {cluster.get_coordinator()}
        for index in range(3):
            cluster.kill(index)
        for index in survivors:
            cluster.start(index)
        cluster.wait_until_available()
        wait_until(lambda: has_scores(["first", "second"], 0, scored_at))
        assert get_clients()["second"].cache_scores["accuracy"].baseline == 1

        with Client(second) as client:
            client.leave()
        status, left = cluster.admin.get_status(), get_clients()["second"]
        assert (left.cache_scores, left.forgotten, left.label_skill) == ({}, False, None)
        assert "'first'" in status.warnings[-1]
        assert "second" not in status.warnings[-1]
        assert 'client="second"' not in format_metrics(status)

        # A server without a majority cannot know who else has left.
        cluster.kill(max(survivors))
        wait_until(lambda: not cluster.admin.get_status(timeout=60).can_commit)
        assert not any(each.cache_scores for each in get_clients().values())


@pytest.mark.xfail(reason="a partial block gets its outputs only when it is sealed, a second later")
def test_rows_keep_the_outputs_of_the_tail_that_their_client_left(tmp_path):
    (tmp_path / "task.toml").write_text(TASK)
    (tmp_path / "linear.py").write_text(TAIL)
    with LocalCluster(tmp_path, 1, tmp_path / "task.toml") as cluster:
        absent, joiner = cluster.join_clients(["absent", "joiner"])
        with Client(absent) as client:
            classes = torch.arange(20) % 4
            client.train_step(3.0 * functional.one_hot(classes), classes)
        train_client(joiner, 30, label_shift=1)
        wait_until(lambda: get_client_status(cluster, "absent").cache_scores)
        assert get_client_status(cluster, "absent").cache_scores["accuracy"].baseline == 1


def create_node(sample_count):
    node = Mock(index=0, get_routing_weights=lambda: [1, 1], pool=Mock(responsive={}))
    node.driver.version = Mock(
        ledger={"a": Mock(sample_count=sample_count)},
        clients={"a": Mock(state="active")},
        cache={"a": Mock()},
    )
    node.driver.get_status.return_value.connected_peers = [1]
    node.peers.collect_replies = AsyncMock(return_value={})
    return node


async def test_a_client_is_flagged_if_it_stopped_after_the_last_periodic_update():
    node = create_node(sample_count=64)
    monitor = forgetting.ForgettingMonitor(node)
    node.driver.version.ledger["a"].sample_count = 128
    node.on_evaluation(create_evaluation("a", lost_count=20, sample_count=0))

    assert (await monitor.assess_clients(timeout=1))["a"].forgotten


async def test_a_replaced_server_blames_nobody_for_the_rows_that_it_catches_up_on(monkeypatch):
    node = create_node(sample_count=0)
    monitor = forgetting.ForgettingMonitor(node)
    node.driver.version.ledger["a"].sample_count = 9000
    for lost_count in (0, 20):
        node.on_evaluation(create_evaluation("a", lost_count))
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(asyncio, "sleep", AsyncMock(side_effect=[None, InterruptedError]))
        await monitor.run()

    report = msgspec.msgpack.decode(await monitor._answer_scores(1, b""), type=ScoreReport)
    assert report.blame == {"a": 0}


async def test_old_loss_does_not_return_when_the_new_scoring_server_restarts(monkeypatch):
    node = create_node(sample_count=9000)
    recovered = ScoreReport({"a": create_evaluation("a", lost_count=0, version=2)})
    node.peers.collect_replies = AsyncMock(return_value={1: recovered})
    monitor = forgetting.ForgettingMonitor(node)
    node.on_evaluation(create_evaluation("a", lost_count=20, version=1))
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(asyncio, "sleep", AsyncMock(side_effect=[None, InterruptedError]))
        await monitor.run()

    node.peers.collect_replies.return_value = {1: ScoreReport()}
    assert await monitor.assess_clients(timeout=1) == {"a": Assessment()}


@pytest.mark.parametrize(
    "event",
    [
        "none",
        "suspension",
        "catch-up",
        pytest.param(
            "restart",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a restore stores no sample counts"
            ),
        ),
    ],
)
async def test_samples_before_a_restore_make_no_labels_suspect(monkeypatch, event):
    node = create_node(sample_count=9000)
    version = node.driver.version
    version.ledger["b"], version.clients["b"] = Mock(sample_count=9000), Mock(state="active")
    version.cache["b"] = Mock()
    node.driver.get_status().unavailable_reason = "starting" if event == "catch-up" else ""
    monitor = forgetting.ForgettingMonitor(node)

    async def has_suspect_labels():
        node.on_evaluation(create_evaluation("a", skill=0.0))
        node.on_evaluation(create_evaluation("b", skill=0.8))
        return (await monitor.assess_clients(timeout=1))["a"].labels_suspect

    def generate_updates():
        yield
        version.clients["a"].state = "suspended" if event == "suspension" else "active"
        version.restores = (Restore(1, 5),)
        yield
        version.clients["a"].state = "active"
        yield InterruptedError

    assert await has_suspect_labels()
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(asyncio, "sleep", AsyncMock(side_effect=generate_updates()))
        await monitor.run()
    if event == "restart":
        monitor = forgetting.ForgettingMonitor(node)
    assert await has_suspect_labels() == (event == "catch-up")  # That restore may be of any age.
    version.ledger["a"].sample_count += 4096
    assert await has_suspect_labels()


def test_a_joiner_moves_no_other_client_to_another_worker():
    def assign_workers(clients):
        assignments = []
        for server_index in range(2):
            node = create_node(sample_count=0)
            node.index, node.get_routing_weights = server_index, lambda: [2, 2]
            node.pool.responsive = {0: Mock(), 1: Mock()}
            forgetting.ForgettingMonitor(node)._send_shards(clients)
            for index, worker in node.pool.responsive.items():
                (shard,) = worker.channel.send.call_args.args
                assignments += [(client, (server_index, index)) for client in shard.clients]
        assert sorted(client for client, _ in assignments) == sorted(clients)
        return dict(assignments)

    clients = [f"clinic-{index}" for index in range(40)]
    assert len(set(assign_workers(clients).values())) == 4
    assert assign_workers(clients).items() < assign_workers(["joiner", *clients]).items()
