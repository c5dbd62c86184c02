"""State that a digest does not cover is refused: unknown fields, and altered snapshots."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from cutlayer.commit.actions import WriteDelta, WriteSnapshot
from cutlayer.commit.messages import Contribution, Transfer
from cutlayer.commit.round import merge_round
from cutlayer.protocol.errors import FormatVersionError
from cutlayer.protocol.records import InvitationRecord, LedgerEntry
from cutlayer.protocol.task import load_task
from cutlayer.state.registry import Enroll, Invite, RevokeInvitations
from cutlayer.state.task_state import RaiseFeatureLevel, SetTask, TaskRecord
from cutlayer.state.version import (
    Candidate,
    Delta,
    Version,
    apply_delta,
    create_first_version,
    is_intact,
)
from cutlayer.storage.versions import VersionStore

FIRST = create_first_version("cluster", {"weights": b"\1" * 64}, ())
TASK = TaskRecord(msgspec.msgpack.encode(load_task()), "digest", "")


def merge_commands(version, *commands):
    contribution = Contribution(1, version.number + 1, (), commands, b"", 0)
    return merge_round(version, 1, [(0, contribution)], None, lambda *arguments: {})


def test_incremental_checksum_equals_the_whole_one_on_every_node():
    generator, version, follower = random.Random(1), FIRST, FIRST
    for _ in range(200):
        name = str(generator.randrange(20))
        commands = [
            Invite({name: InvitationRecord(name, expires_at=10)}, 0),
            Enroll(name, "key", 10, 0),
            RevokeInvitations(name),
            SetTask(version.task or TASK),
        ]
        candidate, version = merge_commands(version, *generator.sample(commands, 2))
        follower = apply_delta(follower, Candidate.decode(candidate.encoded), None)
        assert follower == version
        assert follower.state_checksum and is_intact(follower)
    assert version.clients


@pytest.mark.parametrize(
    "change",
    [
        {"ledger": {"a": LedgerEntry(step_id=1)}},
        {"tensors": {"weights": b"\2" * 64}},
        {"task": None},
        {"sample_count": 1},
    ],
)
def test_altered_snapshot_is_refused_from_peers_and_from_the_disk(tmp_path, change):
    altered = replace(merge_commands(FIRST, SetTask(TASK))[1], **change)
    encoded = msgspec.msgpack.encode({"snapshot": altered, "encoded_deltas": []})
    with pytest.raises(msgspec.ValidationError, match="does not match its checksum"):
        msgspec.msgpack.decode(encoded, type=Transfer)
    VersionStore(tmp_path).write(WriteSnapshot(altered, frozenset()))
    assert VersionStore(tmp_path).load() == (None, [])


def test_node_with_another_ledger_fails_on_the_first_checksum():
    candidate, _ = merge_commands(FIRST, SetTask(TASK))
    with pytest.raises(ArithmeticError, match="state of version 1"):
        apply_delta(replace(FIRST, ledger={"a": LedgerEntry(step_id=1)}), candidate, None)


def test_delta_with_an_unknown_field_is_refused(tmp_path):
    candidate, _ = merge_commands(FIRST)
    encoded = msgspec.msgpack.encode(
        msgspec.msgpack.decode(candidate.encoded) | {"future_field": 1}
    )
    VersionStore(tmp_path).write(WriteDelta(Candidate(candidate.digest, encoded, candidate.delta)))
    with pytest.raises(FormatVersionError, match="future_field"):
        VersionStore(tmp_path).load()


def test_only_addresses_ignore_unknown_fields_in_replicated_state():
    """Clients and hellos decode a ServerAddress too, and must accept a later release's fields."""
    _, schemas = msgspec.json.schema_components([Version, Delta, Contribution])
    limits = {"additionalProperties", "maxItems"}
    unlimited_names = {name for name, schema in schemas.items() if limits.isdisjoint(schema)}
    assert unlimited_names == {"ServerAddress"}


def test_delayed_commands_undo_neither_the_task_nor_the_feature_level():
    _, version = merge_commands(FIRST, SetTask(TASK), RaiseFeatureLevel(2))
    other_task = replace(TASK, code_digest="other")
    _, later = merge_commands(version, SetTask(other_task), RaiseFeatureLevel(1))
    assert (later.task, later.feature_level) == (replace(TASK, revision=1), 2)
