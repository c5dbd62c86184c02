import pytest
from msgspec.structs import replace

from cutlayer import StepConflictError, StepExpiredError, StepGapError
from cutlayer.commit.messages import Contribution
from cutlayer.commit.round import merge_round
from cutlayer.protocol.records import MAX_PENDING_STEPS, SHORT_DIGEST_SIZE, LedgerEntry
from cutlayer.state.ledger import Step, is_new_step
from tests.simulation.model import CountingRule, create_first_state, create_slot

RULE = CountingRule(lambda: False)
FIRST, _ = create_first_state(0)


def create_digest(step_id):
    return step_id.to_bytes(16, "little")


def merge_steps(version, step_ids):
    steps = tuple(Step("a", each, create_digest(each), 1, (), 0.0, False, 0.0) for each in step_ids)
    contribution = Contribution(1, 1, steps, (), RULE.encode_sum(create_slot("a", 1)), 1)
    return merge_round(version, 1, [(0, contribution)], RULE, None)


def test_resend_is_a_duplicate_only_with_evidence_for_its_payload():
    version = FIRST
    for first_step_id in range(1, 100, 3):
        candidate, version = merge_steps(version, range(first_step_id, first_step_id + 3))
    assert len(candidate.delta.ledger["a"].recent_digests) == 3 * SHORT_DIGEST_SIZE
    entry, expired_step_id = version.ledger["a"], 99 - MAX_PENDING_STEPS
    for step_id in range(expired_step_id + 1, 100):
        assert not is_new_step(entry, step_id, create_digest(step_id), False)
        with pytest.raises(StepConflictError):
            is_new_step(entry, step_id, create_digest(step_id + 1), True)
    with pytest.raises(StepExpiredError):
        is_new_step(entry, expired_step_id, create_digest(expired_step_id), False)
    assert not is_new_step(entry, expired_step_id, create_digest(expired_step_id), True)
    assert is_new_step(entry, 100, create_digest(1), False)
    with pytest.raises(StepGapError):
        is_new_step(entry, 101, create_digest(1), False)


def test_digest_of_a_format_1_entry_stays_known():
    version = replace(FIRST, ledger={"a": LedgerEntry(step_id=5, digest=create_digest(5))})
    for entry in (version.ledger["a"], merge_steps(version, [6])[1].ledger["a"]):
        assert not is_new_step(entry, 5, create_digest(5), False)
        with pytest.raises(StepExpiredError):
            is_new_step(entry, 4, create_digest(4), False)
