"""`merge.max_write_mib_per_second` spaces out steps, and delays no operator's command."""

import pytest

from cutlayer.commit import actions
from cutlayer.protocol.cache_records import CacheCommand, Erasure
from cutlayer.state.registry import RevokeInvitations
from tests.commit.scripted_cluster import ScriptedCluster


def set_write_rate(cluster, bytes_per_second):
    for machine in cluster.machines:
        machine.context.max_write_bytes_per_second = bytes_per_second


def is_committed_after(cluster, request_id, seconds):
    cluster.run_for(seconds)
    return not isinstance(cluster.answers.get(request_id), actions.Refuse | None)


@pytest.fixture
def cluster():
    """A cluster whose last merge has used up the write limit for minutes."""
    cluster = ScriptedCluster()
    set_write_rate(cluster, 1)
    cluster.client = next(iter(cluster.machines[0].chain.version.clients))
    cluster.wait_for_answer(cluster.train_step(0, cluster.client, 1))
    return cluster


@pytest.mark.parametrize("index", range(3))
@pytest.mark.parametrize(
    "command", [RevokeInvitations("a"), CacheCommand("a", erasure=Erasure(0, 0.0))]
)
def test_command_commits_at_once_and_ends_the_delay_of_an_earlier_limit(cluster, index, command):
    assert not is_committed_after(cluster, cluster.train_step(index, cluster.client, 2), 2)
    assert is_committed_after(cluster, cluster.submit_command(index, command), 0.1)
    set_write_rate(cluster, 1e9)
    for step_id, server_index in enumerate(range(3), 3):
        request_id = cluster.train_step(server_index, cluster.client, step_id)
        assert is_committed_after(cluster, request_id, 0.2)


def test_cache_listing_is_within_the_limit(cluster):
    assert not is_committed_after(cluster, cluster.submit_command(1, CacheCommand("a")), 2)
