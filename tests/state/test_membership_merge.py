"""The merge of registries from a lost cluster and from a recovery of its older backup."""

import msgspec
import pytest
from msgspec.structs import replace

from cutlayer.deployment.membership import RegistrySnapshot, merge_records
from cutlayer.protocol.records import ClientRecord, ClientState, InvitationRecord, LedgerEntry
from cutlayer.state.registry import Enroll, RegistryChanges, SetClientState
from cutlayer.state.version import Version
from cutlayer.storage.backup import describe_membership

RECOVERY_NUMBER = 1000
Clients = dict[str, ClientRecord]


def apply_command(
    clients: Clients, command: Enroll | SetClientState, number: int, feature_level: int
) -> Clients:
    version = replace(
        Version(number, b"", {}, ()),
        clients=clients,
        invitations={"secret": InvitationRecord("clinic", expires_at=1.0, replaces_key=True)},
        feature_level=feature_level,
    )
    changes = RegistryChanges(version)
    changes.apply(command)
    return changes.clients


def enroll_key(clients: Clients, key: str, number: int, feature_level: int = 3) -> Clients:
    return apply_command(clients, Enroll("secret", key, 0.0, 0.0), number, feature_level)


def set_state(clients: Clients, state: ClientState, number: int, feature_level: int = 3) -> Clients:
    return apply_command(clients, SetClientState("clinic", state, 0.0), number, feature_level)


def get_key_and_state(clients: Clients) -> tuple[str, str]:
    return clients["clinic"].key_fingerprint, clients["clinic"].state


@pytest.mark.parametrize(
    ("lost_level", "recovered_level"),
    [
        (2, 3),
        (3, 3),
        (3, 2),
    ],
)
def test_suspension_after_recovery_keeps_replaced_key_out(
    lost_level: int, recovered_level: int
) -> None:
    older = enroll_key({}, "stolen", 1, 2)
    newer = enroll_key(older, "second", 5, lost_level)
    newest = enroll_key(newer, "third", 9, lost_level)
    recovered = set_state(older, "suspended", RECOVERY_NUMBER, recovered_level)
    merged = merge_records(newer, recovered)
    assert get_key_and_state(merged) == ("second", "suspended")
    assert get_key_and_state(merge_records(newest, merged)) == ("third", "suspended")


@pytest.mark.parametrize("lost_level", [2, 3])
@pytest.mark.parametrize("has_joined_before_backup", [True, False])
def test_join_after_recovery_keeps_lost_suspension(
    lost_level: int, has_joined_before_backup: bool
) -> None:
    older = enroll_key({}, "first", 1, lost_level)
    newer = set_state(older, "suspended", 5, lost_level)
    recovered = enroll_key(older if has_joined_before_backup else {}, "second", RECOVERY_NUMBER)
    merged = merge_records(newer, recovered)
    assert get_key_and_state(merged) == ("second", "suspended")
    newest = set_state(newer, "active", 9, lost_level)
    assert get_key_and_state(merge_records(newest, merged)) == ("second", "active")


def test_resumption_after_recovery_outranks_lost_suspension() -> None:
    older = enroll_key({}, "first", 1)
    newer = set_state(older, "suspended", 5)
    recovered = enroll_key(set_state(older, "active", RECOVERY_NUMBER), "second", 1001)
    assert get_key_and_state(merge_records(newer, recovered)) == ("second", "active")


def test_versions_stay_unset_below_level_3() -> None:
    joined = enroll_key({}, "first", 1, 2)
    suspended = set_state(joined, "suspended", 5, 2)
    replaced = enroll_key(suspended, "second", 9, 2)
    for clients in (joined, suspended, replaced, merge_records(suspended, replaced)):
        assert clients["clinic"].key_version is msgspec.UNSET
        assert clients["clinic"].state_version is msgspec.UNSET


def test_invitation_after_recovery_retires_the_key_of_late_evidence() -> None:
    older = enroll_key({}, "first", 1)
    evidence = RegistrySnapshot(version=6, clients=enroll_key(older, "second", 5))
    invited = RegistrySnapshot(
        version=RECOVERY_NUMBER + 1,
        recovery_number=RECOVERY_NUMBER,
        clients=older,
        retiring_keys=frozenset({"first"}),
    )
    merged = evidence.merge(invited)
    assert "second" in merged.retiring_keys
    revoked = merged.merge(replace(invited, version=RECOVERY_NUMBER + 2, retiring_keys=frozenset()))
    assert not revoked.retiring_keys | revoked.earlier_retiring_keys


def test_step_dated_by_a_fast_clock_hides_no_retiring_key() -> None:
    version = replace(
        Version(2, b"", {}, ()),
        clients=enroll_key({}, "stolen", 1),
        invitations={"secret": InvitationRecord("clinic", expires_at=10.0, replaces_key=True)},
        ledger={"other": LedgerEntry(step_id=1, seen_at=1e6)},
    )
    assert describe_membership(version).retiring_keys == {"stolen"}
