"""The merge of registries from a lost cluster and from a recovery of its older backup."""

import msgspec
import pytest
from msgspec.structs import replace

from cutlayer.deployment.membership import RegistrySnapshot, merge_evidence, merge_records
from cutlayer.protocol.records import (
    ClientRecord,
    ClientState,
    InvitationRecord,
    LedgerEntry,
    Recovery,
)
from cutlayer.state.registry import Enroll, RegistryChanges, SetClientState
from cutlayer.state.version import Version
from cutlayer.storage.backup import describe_membership

RECOVERY_NUMBER = 1000
FIRST_RECOVERY, SECOND_RECOVERY = 18 * 10**13, 19 * 10**13
UNREAD_ADMIN_XFAIL = pytest.mark.xfail(
    strict=True, reason="a stale copy of the admin directory gives the same inputs"
)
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


def create_snapshot(clients: Clients, recovery_number: int = 0, *parents: int) -> RegistrySnapshot:
    """The recovery included the commands that were applied to the versions `parents`."""
    versions = frozenset(parent + 1 for parent in parents)
    return RegistrySnapshot(
        version=clients["clinic"].changed_version,
        clients=clients,
        recovery_number=recovery_number,
        recovery_parents={recovery_number: versions} if recovery_number else {},
    )


def get_valid_key_and_state(snapshot: RegistrySnapshot) -> tuple[str, str]:
    key, state = get_key_and_state(snapshot.clients)
    return "" if key in snapshot.earlier_retiring_keys else key, state


@pytest.mark.parametrize(
    ("abandoned_changes", "later_changes", "expected"),
    [
        (["stolen"], ["current"], ("current", "active")),
        (["active"], ["suspended"], ("first", "suspended")),
        (["stolen", "active"], ["suspended", "current"], ("current", "suspended")),
        (["stolen"], ["current", "suspended"], ("", "suspended")),
        (["second"], ["active"], ("second", "active")),
        (["suspended"], ["current"], ("current", "suspended")),
        (["active"], ["current", "active"], ("current", "active")),
        (["left"], ["active"], ("first", "left")),
    ],
)
def test_abandoned_recovery_does_not_outrank_later_changes_of_the_original_servers(
    abandoned_changes: list[str], later_changes: list[str], expected: tuple[str, str]
) -> None:
    older = enroll_key({}, "first", 1)
    abandoned = create_snapshot(
        apply_changes_at(older, abandoned_changes, FIRST_RECOVERY, time=1.0), FIRST_RECOVERY, 1
    )
    later = create_snapshot(apply_changes_at(older, later_changes, 5, time=2.0))
    merged = merge_evidence(later, later, [abandoned])
    assert get_valid_key_and_state(merged) == expected
    assert get_valid_key_and_state(merge_evidence(later, later, [merged, abandoned])) == expected


def create_conflicting_snapshots(time: float) -> tuple[RegistrySnapshot, RegistrySnapshot]:
    """The originals' join has the timestamp `time`, and that on the recovered servers 1.0."""
    older = enroll_key({}, "first", 1)
    recovered = apply_changes_at(older, ["recovered"], FIRST_RECOVERY, time=1.0)
    original = apply_changes_at(older, ["original"], 5, time)
    return create_snapshot(original), create_snapshot(recovered, FIRST_RECOVERY, 1)


@pytest.mark.parametrize("is_merged_earlier", [True, False])
def test_abandoned_recovery_does_not_win_one_recovery_later(is_merged_earlier: bool) -> None:
    later, abandoned = create_conflicting_snapshots(time=2.0)
    merged = merge_evidence(later, later, [abandoned] * is_merged_earlier)
    clients = apply_changes_at(merged.clients, ["active"], SECOND_RECOVERY, time=3.0)
    backup = create_snapshot(clients, SECOND_RECOVERY, later.version)
    merged = merge_evidence(backup, merged.merge(backup), [abandoned])
    assert get_valid_key_and_state(merged) == ("", "active")


@pytest.mark.parametrize("admin_index", [0, 1])
@pytest.mark.parametrize("backup_index", [0, 1])
def test_fast_clock_before_a_recovery_reverts_no_later_change(
    backup_index: int, admin_index: int
) -> None:
    older = apply_changes_at({}, ["stolen", "suspended", "replaced"], 1, time=1800.0)
    newer = apply_changes_at(older, ["current", "active"], FIRST_RECOVERY, time=1.0)
    snapshots = [create_snapshot(older), create_snapshot(newer, FIRST_RECOVERY, 3)]
    merged = merge_evidence(snapshots[backup_index], snapshots[admin_index], snapshots)
    assert get_valid_key_and_state(merged) == ("current", "active")


@pytest.mark.parametrize(("time", "admin_index"), [(0.0, 0), (0.0, 1), (2.0, 1)])
def test_keys_of_unknown_order_are_revoked(time: float, admin_index: int) -> None:
    snapshots = create_conflicting_snapshots(time)
    merged = merge_evidence(snapshots[0], snapshots[admin_index], snapshots)
    assert get_valid_key_and_state(merged) == ("", "active")


def test_late_evidence_does_not_outrank_the_recovery_of_the_backup() -> None:
    lost, recovered = create_conflicting_snapshots(time=1800.0)
    merged = merge_evidence(recovered, recovered, [lost])
    assert get_valid_key_and_state(merged) == ("recovered", "active")


def test_late_evidence_does_not_outrank_the_recovery_of_the_admin_directory() -> None:
    lost, recovered = create_conflicting_snapshots(time=1800.0)
    merged = merge_evidence(create_snapshot(enroll_key({}, "first", 1)), recovered, [lost])
    assert get_valid_key_and_state(merged) == ("recovered", "active")


def test_admin_directory_without_recovery_parents_keeps_its_key() -> None:
    backup, admin = create_conflicting_snapshots(time=1800.0)
    merged = merge_evidence(backup, replace(admin, recovery_parents={}))
    assert get_valid_key_and_state(merged) == ("recovered", "active")


def create_leave_snapshot(
    version: int, addresses: str, recovery_number: int = 0, *parents: int
) -> RegistrySnapshot:
    clients = set_state(enroll_key({}, "first", 1), "left", min(version, FIRST_RECOVERY + 1))
    snapshot = create_snapshot(clients, recovery_number, *parents)
    return replace(snapshot, version=version, pending_erasures={"clinic": frozenset(addresses)})


def test_confirmations_of_abandoned_servers_hide_no_pending_erasure() -> None:
    originals = [create_leave_snapshot(5, "abc"), create_leave_snapshot(6, "c")]
    abandoned = [
        create_leave_snapshot(FIRST_RECOVERY + offset, addresses, FIRST_RECOVERY, 1)
        for offset, addresses in ((1, "acd"), (2, "d"))
    ]
    expected = {"clinic": {"c", "d"}}
    assert merge_evidence(originals[0], originals[1], abandoned).pending_erasures == expected
    second = create_leave_snapshot(SECOND_RECOVERY, "cd", SECOND_RECOVERY, 6)
    assert merge_evidence(second, second, [originals[0], *abandoned]).pending_erasures == expected


@pytest.mark.xfail(strict=True, reason="the inputs equal those after an abandoned recovery")
def test_backup_of_a_lost_join_with_a_fast_clock_does_not_keep_its_key() -> None:
    lost, recovered = create_conflicting_snapshots(time=1800.0)
    assert get_valid_key_and_state(merge_evidence(lost, lost, [recovered]))[0] != "original"


def create_unrecorded_recovery() -> tuple[RegistrySnapshot, RegistrySnapshot]:
    """Return the originals' registry, and a backup's after a new key and a resumption."""
    older = apply_changes_at({}, ["first", "replaced", "suspended"], 1, time=1.0)
    newer = apply_changes_at(older, ["current", "active"], FIRST_RECOVERY, time=2.0)
    recoveries = (Recovery(backup_number=2, number=FIRST_RECOVERY, batch_count=0),)
    version = replace(
        Version(FIRST_RECOVERY + 2, b"", {}, ()), clients=newer, recoveries=recoveries
    )
    return create_snapshot(older), describe_membership(version)


@pytest.mark.parametrize("admin_index", [0, 1])
def test_recovery_without_recorded_parents_ranks_by_version(admin_index: int) -> None:
    snapshots = create_unrecorded_recovery()
    merged = merge_evidence(snapshots[0], snapshots[admin_index], snapshots)
    assert get_valid_key_and_state(merged) == ("current", "active")


@pytest.mark.parametrize(
    ("changes", "key"), [([], "current"), (["suspended", "active", "latest"], "latest")]
)
def test_recovery_without_recorded_parents_ranks_by_version_one_recovery_later(
    changes: list[str], key: str
) -> None:
    original, first = create_unrecorded_recovery()
    clients = apply_changes_at(first.clients, changes, SECOND_RECOVERY, time=3.0)
    second = create_snapshot(clients, SECOND_RECOVERY, first.version)
    admin = first.merge(replace(second, version=SECOND_RECOVERY + 5))
    assert get_valid_key_and_state(merge_evidence(original, admin)) == (key, "active")


@pytest.mark.xfail(strict=True, reason="only a recovery's admin directory records its parents")
def test_abandoned_recovery_without_recorded_parents_does_not_win() -> None:
    later, abandoned = create_conflicting_snapshots(time=2.0)
    merged = merge_evidence(later, later, [replace(abandoned, recovery_parents={})])
    assert get_valid_key_and_state(merged)[0] != "recovered"


@pytest.mark.parametrize(("is_leave_repeated", "expected"), [(False, set()), (True, {"c"})])
def test_recovery_without_recorded_parents_confirms_only_the_leave_that_it_read(
    is_leave_repeated: bool, expected: set[str]
) -> None:
    backup = create_leave_snapshot(5, "c")
    admin = replace(create_leave_snapshot(SECOND_RECOVERY, "", FIRST_RECOVERY), recovery_parents={})
    admin = admin if is_leave_repeated else replace(admin, clients=backup.clients)
    assert merge_evidence(backup, admin).pending_erasures == {"clinic": expected}


@pytest.mark.parametrize(
    ("parent", "key"), [pytest.param(1, "", marks=UNREAD_ADMIN_XFAIL), (5, "recovered")]
)
def test_invitation_revokes_the_key_of_a_recovery_that_did_not_read_it(
    parent: int, key: str
) -> None:
    backup = create_snapshot(enroll_key({}, "first", 1))
    admin = replace(backup, version=6, retiring_keys=frozenset({"first"}))
    clients = enroll_key(backup.clients, "recovered", FIRST_RECOVERY)
    merged = merge_evidence(backup, admin, [create_snapshot(clients, FIRST_RECOVERY, parent)])
    assert get_valid_key_and_state(merged) == (key, "active")


@pytest.mark.parametrize(
    ("parent", "expected"),
    [pytest.param(1, ("", "suspended"), marks=UNREAD_ADMIN_XFAIL), (6, ("recovered", "active"))],
)
def test_backup_of_a_recovery_outranks_only_the_admin_directory_that_it_read(
    parent: int, expected: tuple[str, str]
) -> None:
    older = enroll_key({}, "first", 1)
    admin = create_snapshot(apply_changes_at(older, ["original", "suspended"], 5, time=1.0))
    clients = apply_changes_at(older, ["suspended", "active", "recovered"], FIRST_RECOVERY, 2.0)
    backup = create_snapshot(clients, FIRST_RECOVERY, parent)
    merged = merge_evidence(backup, admin, [backup])
    assert get_valid_key_and_state(merged) == expected
    second = replace(merged, version=SECOND_RECOVERY, recovery_number=SECOND_RECOVERY)
    assert get_valid_key_and_state(merge_evidence(backup, second)) == expected
