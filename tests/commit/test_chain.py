from cutlayer.commit.actions import ApplyDelta, Context, Send, WriteDelta, WriteSnapshot
from cutlayer.commit.chain import Chain
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import Contribution, Synced
from cutlayer.commit.round import merge_round
from cutlayer.state.registry import RevokeInvitations
from cutlayer.state.version import create_first_version

FIRST = create_first_version("cluster", {}, ())


def create_candidates(count):
    candidates, version = [], FIRST
    for sequence in range(1, count + 1):
        contribution = Contribution(1, sequence, (), (RevokeInvitations("a"),), b"", 0)
        candidate, version = merge_round(version, 1, [(0, contribution)], None, None)
        candidates.append(candidate)
    return candidates


def test_a_long_run_of_stored_deltas_is_loaded_up_to_the_last_proven_one():
    chain = Chain(Context(0, 3, None, None, 1e9), FIRST, create_candidates(500))
    assert chain.version.number == 499


def start_follower():
    context = Context(1, 3, None, None, 1e9)
    chain = Chain(context, FIRST, [])
    chain.learn_record(CommitRecord(1, 0, FIRST.digest, 0))
    snapshot = context.actions.pop()
    assert isinstance(snapshot, WriteSnapshot)
    chain.finish_write(snapshot)
    return chain, context


def test_a_proposal_that_arrives_before_its_parent_is_acknowledged():
    chain, context = start_follower()
    parent, child = create_candidates(2)
    chain.accept_proposal(0, child)
    chain.accept_proposal(0, parent)
    chain.finish_apply(context.actions.pop().compute())
    *writes, apply = context.actions
    assert writes == [WriteDelta(parent), WriteDelta(child)]
    for write in writes:
        chain.finish_write(write)
    chain.finish_apply(apply.compute())
    assert context.actions[-1] == Send((0,), Synced(child.digest))


def test_a_proposal_is_acknowledged_only_after_both_its_fsync_and_its_verification():
    chain, context = start_follower()
    (candidate,) = create_candidates(1)
    chain.accept_proposal(0, candidate)
    write, apply = context.actions
    assert (type(write), type(apply)) == (WriteDelta, ApplyDelta)
    context.actions.clear()
    chain.finish_write(write)
    assert context.actions == []
    chain.finish_apply(apply.compute())
    assert context.actions == [Send((0,), Synced(candidate.digest))]
