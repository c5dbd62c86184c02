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


def apply_changes_at(clients: Clients, changes: list[str], number: int, time: float) -> Clients:
    """Each of `changes` is a state or a new key."""
    for index, change in enumerate(changes):
        apply_change = set_state if change in ("active", "suspended", "left") else enroll_key
        clients = apply_change(clients, change, number + index)
    return {"clinic": replace(clients["clinic"], changed_at=time)}


@pytest.mark.parametrize(
    ("abandoned_changes", "later_changes", "expected"),
    [
        (["stolen"], ["current"], ("current", "active")),
        (["active"], ["suspended"], ("first", "suspended")),
        (["stolen", "active"], ["suspended", "current"], ("current", "suspended")),
        (["stolen"], ["current", "suspended"], ("", "suspended")),
        (["second"], ["active"], ("", "active")),
        (["suspended"], ["current"], ("current", "suspended")),
        (["active"], ["current", "active"], ("current", "active")),
        (["left"], ["active"], ("first", "left")),
    ],
)
def test_abandoned_recovery_does_not_outrank_later_changes_of_the_original_servers(
    abandoned_changes: list[str], later_changes: list[str], expected: tuple[str, str]
) -> None:
    older = enroll_key({}, "first", 1)
    abandoned = apply_changes_at(older, abandoned_changes, 18 * 10**13, time=1.0)
    later = apply_changes_at(older, later_changes, 5, time=2.0)
    merged = merge_records(later, abandoned)
    assert get_key_and_state(merged) == expected
    assert get_key_and_state(merge_records(merged, abandoned)) == expected


def test_abandoned_recovery_does_not_win_one_recovery_later() -> None:
    number, older = 18 * 10**13, enroll_key({}, "first", 1)
    abandoned = RegistrySnapshot(
        version=number + 5,
        recovery_number=number,
        clients=apply_changes_at(older, ["stolen", "active"], number, time=1.0),
    )
    later = RegistrySnapshot(version=9, clients=apply_changes_at(older, ["current"], 5, time=2.0))
    merged = later.merge(abandoned)
    clients = apply_changes_at(merged.clients, ["active"], 2 * number, time=3.0)
    recovered = replace(merged, version=2 * number + 1, recovery_number=2 * number, clients=clients)
    assert "stolen" in abandoned.merge(recovered).earlier_retiring_keys


@pytest.mark.xfail(strict=True, reason="the later change of state hides when the key was replaced")
def test_abandoned_recovery_that_is_first_merged_one_recovery_later_does_not_win() -> None:
    number, older = 18 * 10**13, enroll_key({}, "first", 1)
    abandoned = apply_changes_at(older, ["stolen"], number, time=1.0)
    later = apply_changes_at(older, ["current"], 5, time=2.0)
    recovered = apply_changes_at(later, ["active"], 2 * number, time=3.0)
    assert get_key_and_state(merge_records(abandoned, recovered))[0] != "stolen"
