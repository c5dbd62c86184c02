"""A new epoch voids the cache commands that rest on earlier replies from disks."""

from unittest.mock import Mock

from msgspec.structs import replace

from cutlayer.protocol.cache_records import CacheCommand, EscrowKey
from cutlayer.state.registry import SetEscrowKey
from tests.commit.scripted_cluster import ScriptedCluster


def test_listing_applies_only_in_the_epoch_of_its_replies():
    cluster, update_cache = ScriptedCluster(), Mock(return_value={})
    for machine in cluster.machines:
        machine.context.update_cache = update_cache
    chain = cluster.machines[0].chain

    def is_listed(revision):
        update_cache.reset_mock()
        command = CacheCommand("a", escrow_revision=revision)
        cluster.wait_for_answer(cluster.submit_command(0, command))
        return update_cache.called

    cluster.wait_for_answer(cluster.submit_command(0, SetEscrowKey(1, EscrowKey(1, b"key"))))
    revision = chain.version.escrow_revision
    assert is_listed(revision)
    cluster.record = replace(cluster.record, epoch=cluster.record.epoch + 1)  # As a start does.
    chain.learn_record(cluster.record)
    cluster.run_for(1)
    assert [is_listed(revision), is_listed(revision)] == [False, False]
    assert is_listed(chain.version.escrow_revision)
    assert chain.version.escrow_keys[1].public_key == b"key"
