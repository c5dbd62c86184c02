"""Overlapping restores, and what replay teaches after a restore."""

import pytest
import torch

from cutlayer.bench.cluster.local import wait_until
from cutlayer.model.losses import CrossEntropyLoss
from cutlayer.protocol.cache_records import BlockRef, CacheCommand
from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.protocol.operations import RestoreReply, RestoreRequest
from cutlayer.protocol.records import ClientRecord, Restore
from cutlayer.protocol.task import ReplaySettings
from cutlayer.replay.quota import QuotaPolicy
from cutlayer.tail.replay_loss import ReplayBatch, compute_replay_losses
from cutlayer.transport.blocking import run_blocking
from tests.admin.harness import read_backup, run_command
from tests.server.cache.test_cluster import run_network


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """Under a custom loss replay only distills, so weights converge to the teacher's."""
    yield from run_network(tmp_path_factory.mktemp("restore"), 1, "linear_tail:compute_loss")


def test_only_an_applied_restore_succeeds(network, tmp_path):
    cluster, backups = network.cluster, []
    for _ in range(2):
        network.train(network.busy)
        backups.append(read_backup(cluster, tmp_path / "backup"))

    def restore_backup(backup, seen_version):
        request = RestoreRequest(backup.encode(), seen_version)
        call = cluster.admin.async_admin.call("POST", "/admin/restore", request, RestoreReply, 60)
        return run_blocking(call).version

    seen_version = cluster.admin.get_status().version
    first_number = restore_backup(backups[0], seen_version)
    with pytest.raises(InvalidRequestError, match="another restore"):
        restore_backup(backups[1], seen_version)
    assert restore_backup(backups[1], first_number) > first_number
    assert restore_backup(backups[0], seen_version) == first_number


def test_replay_teaches_the_restored_tail_to_an_absent_client(network, tmp_path):
    cluster, unaffected = network.cluster, network.add_absent_client()
    unaffected_files = network.read_files(0, unaffected)
    run_command(cluster, "backup", tmp_path / "backup")
    saved_weights = network.export_weights()
    client = network.add_absent_client()
    stale_files = network.read_files(0, client)

    def get_distance():
        return (network.export_weights() - saved_weights)[:, client.feature].norm()

    rolled_back_distance = get_distance()
    run_command(cluster, "restore", tmp_path / "backup")
    network.train(network.busy, 128)
    assert get_distance() < 0.01 * rolled_back_distance
    wait_until(lambda: not all(path.exists() for path in stale_files))
    network.wait_for_rows(client, 32)

    # The new outputs are durable: after a restart they still undo another client's interference.
    # Its label is below all of the client's, since replay permits a change toward a row's label.
    network.train(network.busy, features=[client.feature], label=-3)
    assert get_distance() > 0.01 * rolled_back_distance
    cluster.kill(0)
    cluster.start(0)

    def has_converged():
        network.train(network.busy, 128)
        return get_distance() < 0.01 * rolled_back_distance

    wait_until(has_converged)
    assert network.read_files(0, unaffected) == unaffected_files


def test_rolled_back_versions_include_the_unknown_one():
    assert [number for number in range(8) if Restore(3, 6).has_rolled_back(number)] == [0, 4, 5]
    assert not Restore(0, 0).has_rolled_back(0)


def test_row_with_a_stale_teacher_trains_on_its_label_alone():
    outputs = torch.zeros(2, 2, requires_grad=True)
    teacher_outputs, targets = torch.tensor([[9.0, 0.0]] * 2), torch.tensor([[1.0, 0.0]] * 2)
    is_stale = torch.tensor([True, False])
    replay = ReplayBatch(outputs, teacher_outputs, targets, targets + 1, torch.ones(2), is_stale)
    compute_replay_losses(CrossEntropyLoss(2, False), outputs, replay).sum().backward()
    assert outputs.grad[0].tolist() == [-0.5, 0.5]
    assert outputs.grad[1, 0] < -1


def test_only_the_first_replacement_of_a_listed_block_is_listed():
    policy = QuotaPolicy(ReplaySettings(max_samples_per_client=40))
    clients, cache = {"a": ClientRecord("active", "key", 0.0)}, {}
    for block_id, step_id, replaced_block_id in (
        ("stale", 1, ""),
        ("newer", 2, ""),
        ("first", 1, "stale"),
        ("first", 1, "stale"),
        ("second", 1, "stale"),
    ):
        block = BlockRef(block_id, "key", step_id, 32, 320, replaced_block_id=replaced_block_id)
        cache |= policy.update_cache(cache, clients, [CacheCommand("a", block)])
    listed = [(block.block_id, block.row_count) for block in cache["a"].blocks]
    assert listed == [("first", 8), ("newer", 32)]
