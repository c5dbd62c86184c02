import pytest

from cutlayer.commit.actions import Context
from cutlayer.commit.chain import Chain
from cutlayer.commit.coordinator import Coordinator
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import Contribution
from cutlayer.state.version import create_first_version


def commit_first_round(merge_seconds):
    """Return the coordinator and its context, once nodes 1 and 2 have each had a merge."""
    context = Context(0, 5, None, None, float("inf"))
    chain = Chain(context, create_first_version("cluster", {}, ()), [])
    chain.record = CommitRecord(1, 0, chain.version.digest, 0)
    coordinator = Coordinator(context, chain, 1)
    for node in (1, 2):
        coordinator.accept_contribution(node, Contribution(1, 1, (), (), b"", 0))
    coordinator.start_round()
    merge = context.actions.pop()
    context.now += merge_seconds
    merge.on_result(result := merge.compute())
    chain.learn_record(CommitRecord(1, 1, result[0].digest, 0))
    coordinator.advance()
    return coordinator, context


def test_next_round_waits_for_the_contributors_of_the_last():
    coordinator, _ = commit_first_round(0.05)
    for node in (1, 2):
        assert not coordinator.is_idle
        coordinator.accept_contribution(node, Contribution(1, 2, (), (), b"", 0))
    assert coordinator.is_idle


@pytest.mark.parametrize(("merge_seconds", "timeout"), [(0.005, 0.01), (30, 0.2)])
def test_silent_contributor_delays_a_round_by_a_bounded_time(merge_seconds, timeout):
    coordinator, context = commit_first_round(merge_seconds)
    context.now += 0.99 * timeout
    assert not coordinator.is_idle
    context.now += 0.02 * timeout
    assert coordinator.is_idle
