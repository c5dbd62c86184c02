import pytest

from cutlayer.commit.actions import ApplyDelta, Publish, WriteSnapshot
from cutlayer.commit.messages import Proposal
from cutlayer.state.registry import SetClientState
from tests.commit.scripted_cluster import ScriptedCluster


@pytest.mark.parametrize("pause_seconds", [5, 30])
def test_resumed_node_that_reads_old_heartbeats_does_not_delay_the_failover(pause_seconds):
    cluster = ScriptedCluster()
    coordinator, follower = cluster.coordinator, cluster.followers[0]
    cluster.paused = {follower}
    cluster.run_for(0.2)
    cluster.paused = {follower, coordinator}
    cluster.run_for(pause_seconds)
    cluster.paused = {coordinator}
    cluster.deliver_messages()
    cluster.run_until(lambda: cluster.coordinator != coordinator, timeout=1)


def test_catching_up_applies_every_delta_outside_the_machine():
    cluster = ScriptedCluster()
    follower = cluster.followers[0]
    cluster.paused = {follower}
    for step_id in range(1, 41):
        request_id = cluster.train_step(cluster.coordinator, "a", step_id)
        assert isinstance(cluster.wait_for_answer(request_id), Publish)
    cluster.drop_messages()
    cluster.paused, cluster.performed_actions = set(), []
    cluster.run_until(lambda: cluster.machines[follower].chain.version.number == 40, timeout=0.6)
    assert sum(isinstance(action, ApplyDelta) for _, action in cluster.performed_actions) == 40


def test_steps_computed_until_a_proposal_arrives_share_one_contribution():
    cluster = ScriptedCluster()
    follower = cluster.followers[0]
    cluster.should_hold = lambda sender, recipient, message: isinstance(message, Proposal)
    request_ids = [cluster.train_step(follower, client, 1) for client in "abc"]
    cluster.should_hold = lambda *_: False
    versions = [cluster.wait_for_answer(each).version for each in request_ids]
    assert [version.number for version in versions] == [1, 2, 2]
    assert versions[-1].cursors[follower].sequence == 2


def test_leave_replaces_the_snapshot_on_every_disk():
    cluster = ScriptedCluster()
    cluster.performed_actions.clear()
    cluster.wait_for_answer(cluster.submit_command(0, SetClientState("a", "left", 0.0)))
    snapshots = {
        index: action.version.clients["a"].state
        for index, action in cluster.performed_actions
        if isinstance(action, WriteSnapshot)
    }
    assert snapshots == {0: "left", 1: "left", 2: "left"}
