"""The servers suspend a client whose labels erase what the other clients taught."""

import asyncio
import math
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
import torch
from safetensors.torch import save_file

from cutlayer import AuthenticationError, Client
from cutlayer.admin.operations import set_client_state
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.records import ClientRecord, LedgerEntry
from cutlayer.protocol.task import TaskSettings
from cutlayer.server.ipc.worker_messages import HarmDetected
from cutlayer.server.node.control.suspension import AutomaticSuspension, are_labels_predictable
from cutlayer.server.worker.label_monitor import LabelMonitor
from cutlayer.server.worker.process import Worker
from cutlayer.state.registry import RegistryChanges, SetClientState
from cutlayer.transport.blocking import run_blocking

TASK = """
[task]
tail = "linear:build_tail"
loss = "{loss}"
activation_shape = [4]
class_count = 4
class_names = ["normal", "opacity", "effusion", "nodule"]

[merge]
learning_rate = 0.02

[clinic]
head = "linear:build_head"
head_weights = "head.safetensors"
image_size = 2
"""
MODELS = """
from torch import nn
def build_tail():
    return nn.Linear(4, 4)
def build_head():
    return nn.Sequential(nn.Flatten(), nn.Linear(4, 4, bias=False))
"""
CORRECT, SWAPPED = [0, 1, 2, 3], [0, 2, 1, 3]
SETTINGS = TaskSettings("linear:build_tail", (4,), class_count=2)
LEARNED_ENTRY = LedgerEntry(label_counts=(500, 500), sample_count=1000, loss=0.2)


def write_task(directory, loss):
    (directory / "task.toml").write_text(TASK.format(loss=loss))
    (directory / "linear.py").write_text(MODELS)
    save_file({"1.weight": torch.eye(4)}, directory / "head.safetensors")
    return directory / "task.toml"


def draw_rows(generator, row_count, class_count=3):
    classes = torch.randint(class_count, (row_count,), generator=generator)
    return 3 * torch.eye(4)[classes] + 0.5 * torch.randn(row_count, 4, generator=generator), classes


def train_client(client, generator, step_count, label_map=CORRECT, class_count=3):
    is_multilabel = client.get_session().task.is_multilabel
    for _ in range(step_count):
        activations, classes = draw_rows(generator, 32, class_count)
        labels = torch.tensor(label_map)[classes]
        client.train_step(activations, torch.eye(4)[labels] if is_multilabel else labels)


@pytest.mark.parametrize(
    ("loss", "server_count", "worker_count"), [("cross_entropy", 3, 1), ("multilabel", 1, 2)]
)
def test_swapped_labels_are_refused_before_absent_clients_lose_accuracy(
    tmp_path, loss, server_count, worker_count
):
    generator = torch.Generator().manual_seed(0)
    test_activations, test_classes = draw_rows(generator, 512)
    with LocalCluster(tmp_path, server_count, write_task(tmp_path, loss), worker_count) as cluster:

        def get_clients():
            return {client.name: client for client in cluster.admin.get_status().clients}

        *absent, joiner = cluster.join_clients(["first", "second", "joiner"])
        for state_directory in absent:
            with Client(state_directory) as client:
                train_client(client, generator, 60)
        wait_until(lambda: all(get_clients()[name].scored_at for name in ("first", "second")))

        with Client(joiner) as client, pytest.raises(AuthenticationError) as refusal:
            train_client(client, generator, 300, SWAPPED)
        status, suspended = cluster.admin.get_status(), get_clients()["joiner"]
        assert (suspended.state, suspended.labels_suspect) == ("suspended", True)
        reason = suspended.suspension_reason
        assert ("'opacity'" in reason, "'effusion'" in reason) == (True, True)
        assert reason in str(refusal.value)
        assert reason in status.warnings[-status.client_warning_count]
        with Client(absent[0]) as client:
            predictions = client.predict(test_activations).argmax(dim=1)
        assert (predictions == test_classes).float().mean() > 0.95

        # The corrected labels include a class that no other client has.
        run_blocking(set_client_state(cluster.admin.async_admin, "joiner", "active"))
        with Client(joiner) as client:
            train_client(client, generator, 60, class_count=4)
        resumed = get_clients()["joiner"]
        assert (resumed.state, resumed.suspension_reason) == ("active", "")


def test_swapped_labels_are_refused_beside_a_large_client_with_one_class(tmp_path):
    generator = torch.Generator().manual_seed(0)
    with LocalCluster(tmp_path, 1, write_task(tmp_path, "multilabel"), 1) as cluster:
        teacher, screening, joiner = cluster.join_clients(["teacher", "screening", "joiner"])
        with Client(teacher) as client:
            train_client(client, generator, 60)
        with Client(screening) as client:
            train_client(client, generator, 90, class_count=1)
        wait_until(lambda: sum(bool(c.scored_at) for c in cluster.admin.get_status().clients) == 2)
        with Client(joiner) as client, pytest.raises(AuthenticationError, match="'effusion'"):
            train_client(client, generator, 300, SWAPPED)


@pytest.mark.parametrize(
    ("seen_version", "expected"), [(4, ("active", msgspec.UNSET)), (5, ("suspended", "swap"))]
)
def test_evidence_from_before_a_resume_suspends_no_client(seen_version, expected):
    resumed = ClientRecord("active", "key", 0.0, changed_version=5)
    changes = RegistryChanges(Mock(number=9, clients={"a": resumed}, feature_level=3))
    changes.apply(SetClientState("a", "suspended", 1.0, seen_version, "swap"))
    record = changes.clients.get("a", resumed)
    assert (record.state, record.suspension_reason) == expected


@pytest.mark.parametrize(("feature_level", "expected_reason"), [(2, msgspec.UNSET), (3, "swap")])
async def test_a_suspension_is_submitted_until_it_commits(feature_level, expected_reason):
    node = Mock(task=Mock(task=SETTINGS))
    node.driver.version = Mock(feature_level=feature_level, ledger={})
    node.driver.submit = AsyncMock(side_effect=[UnavailableError(), asyncio.CancelledError()])
    suspension = AutomaticSuspension(node)
    node.on_harm(HarmDetected("a", 7, "swap", has_random_labels=False))
    with pytest.raises(asyncio.CancelledError):
        await suspension.run()
    (command,) = node.driver.submit.call_args.args
    assert (command.name, command.state, command.seen_version) == ("a", "suspended", 7)
    assert command.suspension_reason == expected_reason


async def list_conflicts(batch_labels, compute_outputs, label_counts):
    """Return the conflicts for which a monitor measures the other clients' rows."""
    settings = msgspec.structs.replace(SETTINGS, class_count=len(label_counts))
    link = Mock(version=Mock(number=1, sample_count=0, restores=()), inactive_clients=())
    queue = Mock(run_committed=AsyncMock(return_value=(None, 0)))
    cache = Mock(get_readable_caches=dict)
    monitor = LabelMonitor(Mock(task=settings, replay=Mock(ratio="auto")), link, queue, cache)
    for index, labels in enumerate(batch_labels.split(32)):
        output = Mock(outputs=compute_outputs(labels), label_counts=label_counts)
        monitor.add_batch("client", Mock(labels=labels, digest=bytes([index])), output)
        if index % 4 == 3:
            await monitor._check_client("client", monitor._windows["client"])
    return [each for call in queue.run_committed.call_args_list for each in call.args[1].args[-1]]


async def list_examined_classes(*arguments):
    return sorted({each.class_index for each in await list_conflicts(*arguments)})


async def test_the_output_of_a_class_that_no_client_has_hides_no_swap():
    """Output 3 has its initial weights, which happen to separate a class best and to be largest."""
    generator = torch.Generator().manual_seed(0)

    def compute_outputs(labels):
        outputs = 4 * torch.eye(4)[torch.tensor(SWAPPED)[labels]]
        outputs += torch.randn(len(labels), 4, generator=generator)
        outputs[:, 3] = 20 * (labels == 1)
        return outputs

    conflicts = await list_conflicts(torch.arange(384) % 3, compute_outputs, (128, 128, 128, 0))
    assert {(each.class_index, each.matching_index, each.is_permutation) for each in conflicts} == {
        (1, 2, True),
        (2, 1, True),
    }


@pytest.mark.parametrize("run_length", [32, 33, 50])
async def test_sorted_batches_are_no_evidence(run_length):
    """A model that follows each such batch predicts the previous class, as if it were swapped."""
    classes = torch.arange(256) // run_length % 2
    for labels, expected in ((classes, []), (classes.view(8, 32).T.flatten(), [0, 1])):
        examined = await list_examined_classes(
            labels, lambda each: 4 * torch.eye(2)[1 - each], (128, 128)
        )
        assert examined == expected


@pytest.mark.parametrize(
    ("earlier_labels", "label_counts", "expected"),
    [
        ([], (1512, 1000), [1]),
        ([], (512, 0), []),
        ([0, 1, 1, 1] * 512, (1000, 1500), [1]),
        ([0] * 384 + [1] * 256, (1000, 1000), []),
        ([1] * 512 + [0] * 128 + [1] * 256, (1000, 1000), []),
    ],
    ids=["established", "screening", "mostly-positive", "sorted", "sorted-mostly-positive"],
)
async def test_a_client_whose_labels_turn_to_zero_is_examined(
    earlier_labels, label_counts, expected
):
    def compute_outputs(labels):
        return 4 * torch.eye(2)[labels if labels.any() else torch.arange(32) % 2]

    labels = torch.tensor(earlier_labels + [0] * 1024)
    assert await list_examined_classes(labels, compute_outputs, label_counts) == expected


def test_the_monitor_follows_a_change_of_finding_offsets():
    settings = TaskSettings("tail:build", (1,), 1, loss="multilabel", finding_offsets=False)
    link = Mock(version=Mock(number=1, restores=()), inactive_clients=())
    monitor = LabelMonitor(Mock(task=settings, replay=Mock(ratio="auto")), link, Mock(), Mock())
    ones = torch.ones(4, 1)
    monitor.add_batch("client", Mock(labels=ones), Mock(outputs=ones))
    for has_offsets in (False, True):
        task = Mock(task=msgspec.structs.replace(settings, finding_offsets=has_offsets))
        Worker._set_task(Mock(_label_monitor=monitor), task)
        rows = monitor._create_labeled_rows(ones.numpy(), (50, 50), fitted_offsets=(-2.0,))
        assert bool(rows.predict_labels(ones).any()) != has_offsets
        assert monitor._is_obsolete("client", monitor._windows["client"]) == has_offsets


async def test_only_random_labels_are_excused_by_the_other_clients_losses(caplog):
    node = Mock(task=Mock(task=SETTINGS))
    node.driver.version = Mock(
        feature_level=3,
        ledger={"other": msgspec.structs.replace(LEARNED_ENTRY, loss=0.9)},
        clients={"other": Mock(state="active")},
    )
    node.driver.submit = AsyncMock(side_effect=asyncio.CancelledError)
    suspension = AutomaticSuspension(node)
    node.on_harm(HarmDetected("shuffled", 7, "random", has_random_labels=True))
    node.on_harm(HarmDetected("swapped", 7, "swap", has_random_labels=False))
    with pytest.raises(asyncio.CancelledError):
        await asyncio.wait_for(suspension.run(), timeout=60)
    assert node.driver.submit.call_args.args[0].name == "swapped"
    assert "did not suspend client 'shuffled'" in caplog.text


def test_random_labels_are_not_predictable():
    guessing = LedgerEntry(label_counts=(50, 50), sample_count=100, loss=math.log(2))
    assert not are_labels_predictable([guessing, LedgerEntry()], SETTINGS)
    assert are_labels_predictable([LEARNED_ENTRY, *[guessing] * 5], SETTINGS)
    rare = LedgerEntry(label_counts=(10, 10, 990, 990), sample_count=1000, loss=0.056)
    multilabel = msgspec.structs.replace(SETTINGS, loss="multilabel", finding_offsets=True)
    assert not are_labels_predictable([rare], multilabel)
    assert are_labels_predictable([msgspec.structs.replace(rare, loss=0.03)], multilabel)


def test_large_client_with_one_class_does_not_disable_suspension():
    screening = LedgerEntry(label_counts=(2000, 0), sample_count=2000, loss=0.001)
    assert are_labels_predictable([LEARNED_ENTRY, screening], SETTINGS)
