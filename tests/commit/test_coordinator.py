import pytest

from cutlayer.commit.actions import Context, Send
from cutlayer.commit.chain import Chain
from cutlayer.commit.coordinator import Coordinator
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import Committed, Contribution, Proposal
from cutlayer.state.version import Candidate, create_first_version


def finish_merge(coordinator, context, merge_seconds=0.0):
    coordinator.start_round()
    merge = context.actions.pop()
    context.now += merge_seconds
    merge.on_result(merge.compute())
    coordinator.advance()


def propose_first_round(merge_seconds):
    """Return the coordinator and its context, once nodes 1 and 2 have each had a merge."""
    context = Context(0, 5, None, None, float("inf"))
    chain = Chain(context, create_first_version("cluster", {}, ()), [])
    chain.record = CommitRecord(1, 0, chain.version.digest, 0)
    coordinator = Coordinator(context, chain, 1, lambda *_: None)
    for node in (1, 2):
        coordinator.accept_contribution(node, Contribution(1, 1, (), (), b"", 0))
    finish_merge(coordinator, context, merge_seconds)
    return coordinator, context


def commit_first_round(merge_seconds):
    coordinator, context = propose_first_round(merge_seconds)
    coordinator._chain.learn_record(CommitRecord(1, 1, coordinator._round.candidate.digest, 0))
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


def test_merge_runs_during_the_swap_once_no_contribution_is_in_transit():
    coordinator, context = propose_first_round(0.0)
    coordinator.accept_contribution(1, Contribution(1, 2, (), (), b"", 0))
    coordinator.expect_contribution(2, 2)
    proposed = coordinator._round.candidate
    for node in (0, 1, 2):
        assert not coordinator.is_idle
        coordinator.accept_synced(node, proposed.digest)
        coordinator.advance()
    swap = context.actions.pop()
    assert swap.new.digest == proposed.digest and not coordinator.is_idle

    coordinator.accept_contribution(2, Contribution(1, 2, (), (), b"", 0))
    assert coordinator.is_idle
    context.actions.clear()
    finish_merge(coordinator, context)
    assert context.actions == []

    coordinator._chain.learn_record(swap.new)
    coordinator.advance()
    messages = [action.message for action in context.actions if isinstance(action, Send)]
    assert list(map(type, messages)) == [Committed, Proposal]
    assert Candidate.decode(messages[1].encoded_delta).delta.parent == proposed.digest
