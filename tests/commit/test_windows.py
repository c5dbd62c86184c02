"""Several pending steps of one client."""

import pytest

from cutlayer import AuthenticationError, OutcomeUnknownError, StepGapError, UnavailableError
from cutlayer.commit.actions import AllowRead, AllowTraining, Publish
from cutlayer.commit.messages import Contribution
from cutlayer.protocol.records import MAX_PENDING_STEPS
from cutlayer.state.registry import SetClientState
from tests.commit.scripted_cluster import ScriptedCluster


@pytest.fixture
def cluster():
    """Three nodes whose contributions do not arrive until `release_contributions`."""
    scripted = ScriptedCluster()
    scripted.should_hold = lambda sender, recipient, message: isinstance(message, Contribution)
    return scripted


def release_contributions(cluster):
    cluster.should_hold = lambda *_: False


def fill_window(cluster, index, client="a", step_count=5):
    request_ids = [None]
    for step_id in range(1, step_count + 1):
        request_ids.append(
            cluster.train_step(index, client, step_id, previous_request_id=request_ids[-1])
        )
    return request_ids[1:]


def list_outcomes(cluster, request_ids):
    answers = map(cluster.wait_for_answer, request_ids)
    return [type(getattr(answer, "error", answer)) for answer in answers]


def test_window_trains_before_any_commit_and_shares_a_round(cluster):
    request_ids = fill_window(cluster, cluster.followers[0])
    assert cluster.record.number == 0
    release_contributions(cluster)
    assert list_outcomes(cluster, request_ids) == [Publish] * 5
    assert (cluster.record.number, cluster.get_counts("a", 6)) == (2, [1, 1, 1, 1, 1, 0])


def test_window_survives_a_failover(cluster):
    request_ids = fill_window(cluster, cluster.followers[1])
    cluster.paused = {cluster.coordinator}
    release_contributions(cluster)
    assert list_outcomes(cluster, request_ids) == [Publish] * 5
    assert cluster.get_counts("a", 5) == [1] * 5


@pytest.mark.parametrize("follower_index", [0, 1], ids=["same server", "other server"])
def test_resend_on_another_stream_waits_and_is_a_duplicate(cluster, follower_index):
    fill_window(cluster, cluster.followers[0])
    resent_id = cluster.request_step(cluster.followers[follower_index], "a", 1)
    cluster.run_for(0.5)
    assert resent_id not in cluster.answers
    release_contributions(cluster)
    assert list_outcomes(cluster, [resent_id]) == [AllowRead]
    assert cluster.get_counts("a", 5) == [1] * 5


def test_another_stream_cannot_continue_a_window(cluster):
    fill_window(cluster, cluster.followers[0])
    request_id = cluster.request_step(cluster.followers[0], "a", 6)
    assert list_outcomes(cluster, [request_id]) == [StepGapError]


@pytest.mark.parametrize("state", ["suspended", "left"])
def test_inactive_client_voids_the_windows_of_its_node_and_others_resend(cluster, state):
    node = cluster.followers[0]
    request_ids = fill_window(cluster, node) + fill_window(cluster, node, "b")
    command = SetClientState("a", state, 0.0)
    cluster.wait_for_answer(cluster.submit_command(cluster.coordinator, command))
    release_contributions(cluster)
    assert set(list_outcomes(cluster, request_ids)) <= {OutcomeUnknownError, UnavailableError}
    assert list_outcomes(cluster, [cluster.request_step(node, "a", 1)]) == [AuthenticationError]
    assert list_outcomes(cluster, fill_window(cluster, node, "b")) == [Publish] * 5
    assert (cluster.get_counts("a", 5), cluster.get_counts("b", 5)) == ([0] * 5, [1] * 5)


def test_lost_majority_fails_the_window_and_admits_no_further_step(cluster):
    node, other_follower = cluster.followers
    request_ids = fill_window(cluster, node)
    cluster.paused = {cluster.coordinator, other_follower}
    assert list_outcomes(cluster, request_ids) == [OutcomeUnknownError] + [UnavailableError] * 4
    next_id = cluster.request_step(node, "a", 6, previous_request_id=request_ids[-1])
    assert list_outcomes(cluster, [next_id]) == [UnavailableError]


def test_window_is_no_longer_than_the_digests_of_the_ledger(cluster):
    request_id = None
    for step_id in range(1, MAX_PENDING_STEPS + 2):
        request_id = cluster.request_step(0, "a", step_id, previous_request_id=request_id)
    assert list(map(type, cluster.answers.values())) == [AllowTraining] * MAX_PENDING_STEPS
