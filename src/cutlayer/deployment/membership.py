"""What an admin's directory remembers of the registry, for a recovery from an older backup."""

import functools
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from cutlayer.deployment.directories import AdminDirectory, ConfigFile, read_config
from cutlayer.deployment.lineage import Lineage
from cutlayer.protocol.records import ClientRecord

MAX_VERSIONS_PER_SECOND = 100_000
"""A recovered version's number is the Unix time times this rate, which is far above any commit
rate, and low enough that the number is exact as a float64."""
MIN_RECOVERED_VERSION = 10**13
VERSIONS_PER_GENERATION = MAX_VERSIONS_PER_SECOND // 1000
"""Converts `min_server_generation`, in milliseconds, to a lower bound on the version numbers."""


def may_span_recovery(earlier_version: int, later_version: int) -> bool:
    """Releases before 0.6.0 left no record of a recovery but the jump of the version numbers."""
    return later_version > max(MIN_RECOVERED_VERSION, earlier_version + MAX_VERSIONS_PER_SECOND)


class RegistrySnapshot(ConfigFile, frozen=True, kw_only=True):
    """membership.json, and the reply to GET /v1/admin/membership.

    `retiring_keys` are the fingerprints that an open invitation of `version` would replace.
    A recovery drops the invitations, which may have been redeemed, so the keys that were retiring
    before `recovery_number` stay in `earlier_retiring_keys`.
    `pending_erasures` has, by leaver, the addresses of its servers that have not confirmed.
    A leaver without an entry is from a release that did not record them.
    `recovery_parents` is `Lineage.parents`. Only an admin directory records the versions.
    """

    version: int = 0
    clients: dict[str, ClientRecord] = msgspec.field(default_factory=dict)
    retiring_keys: frozenset[str] = frozenset()
    recovery_number: int = 0
    earlier_retiring_keys: frozenset[str] = frozenset()
    pending_erasures: dict[str, frozenset[str]] = msgspec.field(default_factory=dict)
    recovery_parents: dict[int, frozenset[int]] = msgspec.field(default_factory=dict)

    def merge(self, other: "RegistrySnapshot") -> "RegistrySnapshot":
        """Return the newest record of each client. A tombstone has priority over any other."""
        older, newer = sorted((self, other), key=lambda membership: membership.version)
        earlier_keys = older.earlier_retiring_keys | newer.earlier_retiring_keys
        if older.recovery_number != newer.recovery_number or (
            not newer.recovery_number and may_span_recovery(older.version, newer.version)
        ):
            earlier_keys |= older.retiring_keys
        clients = merge_records(older.clients, newer.clients)
        # An invitation also replaces an earlier key of its client that a recovery had lost.
        retiring_keys = newer.retiring_keys | {
            clients[name].key_fingerprint
            for name, record in newer.clients.items()
            if record.key_fingerprint in newer.retiring_keys
        }
        return replace(
            newer,
            clients=clients,
            retiring_keys=retiring_keys,
            earlier_retiring_keys=earlier_keys,
            pending_erasures=_merge_pending_erasures((older, newer)),
            recovery_parents=dict(_merge_lineages((older, newer)).parents),
        )


def merge_evidence(
    base: RegistrySnapshot, admin: RegistrySnapshot, others: Sequence[RegistrySnapshot] = ()
) -> RegistrySnapshot:
    """Merge the registries of the operator's directory, `admin`, and of `others` into `base`.

    `base` is of the backup or of the running cluster. A recovery that it does not descend from can
    be abandoned, so a change there outranks only its ancestors. A conflict refuses the client.
    A recovery without recorded parents, or between `base` and `admin`, ranks by version.
    """
    snapshots = sorted((base, admin, *others), key=lambda each: each.version)
    merged, lineage = (
        functools.reduce(RegistrySnapshot.merge, snapshots),
        _merge_lineages(snapshots),
    )
    continued_branches = {0, base.recovery_number, *base.recovery_parents}
    continued_branches |= {number for number, parents in lineage.parents.items() if not parents}
    continued_branches |= {  # The recoveries between `base` and `admin`.
        number
        for number in lineage.parents
        if lineage.is_outranked(base.version, number) and lineage.is_ancestor(number, admin.version)
    }

    def list_conflicts(name: str, get_version: Callable[[ClientRecord], int]) -> list[ClientRecord]:
        records = [each.clients[name] for each in snapshots if name in each.clients]
        versions = set(map(get_version, records))
        if lineage.get_branch(max(versions)) in continued_branches:
            return []
        return [
            record
            for record in records
            if not any(lineage.is_outranked(get_version(record), each) for each in versions)
        ]

    clients, revoked_keys = dict(merged.clients), merged.earlier_retiring_keys
    for name, record in merged.clients.items():
        if record.state == "left":
            continue
        for other in list_conflicts(name, ClientRecord.get_state_version):
            if other.state == "suspended" and record.state == "active":
                record = _copy_key(record, other)
        conflicts = list_conflicts(name, ClientRecord.get_key_version)
        if len(keys := {each.key_fingerprint for each in conflicts}) > 1:
            saved = base.clients.get(name)
            is_admin_continued = admin.recovery_number in continued_branches
            if saved and is_admin_continued and _can_keep_key(saved, conflicts):
                record = _copy_key(saved, record)
                keys.remove(saved.key_fingerprint)
            revoked_keys |= keys
        clients[name] = record
    return replace(
        merged,
        clients=clients,
        earlier_retiring_keys=revoked_keys,
        pending_erasures=_merge_pending_erasures(snapshots),
    )


def _can_keep_key(saved: ClientRecord, conflicts: Sequence[ClientRecord]) -> bool:
    """Return whether `saved` is of a join that none of `conflicts` appears to follow.

    A wrong clock can thus revoke the key of `saved`, but it cannot admit another.
    """
    others = [each for each in conflicts if each.key_fingerprint != saved.key_fingerprint]
    return (
        saved in conflicts
        and saved.key_version == saved.changed_version
        and all(each.changed_at < saved.changed_at for each in others)
    )


def _copy_key(source: ClientRecord, target: ClientRecord) -> ClientRecord:
    return replace(
        target,
        key_fingerprint=source.key_fingerprint,
        key_version=source.get_key_version(),
        invitation_digest=source.invitation_digest,
        certificate_expires_at=source.certificate_expires_at,
    )


def _merge_lineages(snapshots: Sequence[RegistrySnapshot]) -> Lineage:
    parents = {each.recovery_number: frozenset[int]() for each in snapshots if each.recovery_number}
    for snapshot in snapshots:
        for number, versions in snapshot.recovery_parents.items():
            parents[number] = versions.union(parents.get(number, ()))
    return Lineage(parents)


def _merge_pending_erasures(snapshots: Sequence[RegistrySnapshot]) -> dict[str, frozenset[str]]:
    """A confirmation holds for the servers of one branch, and a recovery carries over its parents'.

    `snapshots` are sorted by version. A later branch with the same tombstone has carried it over.
    """
    lineage, pending_erasures = _merge_lineages(snapshots), {}
    for name in sorted({name for each in snapshots for name in each.pending_erasures}):
        versions: dict[tuple[int, int], int] = {}
        addresses: dict[tuple[int, int], frozenset[str]] = {}
        for snapshot in snapshots:
            if (pending := snapshot.pending_erasures.get(name)) is not None:
                # Only the tombstones tell apart the branches of releases before 0.6.0.
                branch = snapshot.recovery_number, snapshot.clients[name].changed_version
                versions[branch] = snapshot.version
                addresses[branch] = pending & addresses.get(branch, pending)
        pending_erasures[name] = frozenset(
            address
            for (number, tombstone), version in versions.items()
            if not any(
                lineage.is_ancestor(version, each)
                or (tombstone == other_tombstone and lineage.is_outranked(version, each))
                for (_, other_tombstone), each in versions.items()
            )
            for address in addresses[number, tombstone]
        )
    return pending_erasures


def merge_records(
    older: Mapping[str, ClientRecord], newer: Mapping[str, ClientRecord]
) -> dict[str, ClientRecord]:
    def get_key_rank(record: ClientRecord) -> tuple[int, int]:
        return record.get_key_version(), record.changed_version

    def get_state_rank(record: ClientRecord) -> tuple[bool, int, int]:
        return record.state == "left", record.get_state_version(), record.changed_version

    def merge_record(*records: ClientRecord) -> ClientRecord:
        """Rank keys and states separately: a recovery can lose one and then change the other."""
        keyed, record = max(records, key=get_key_rank), max(records, key=get_state_rank)
        if keyed.key_version is msgspec.UNSET:
            # A recovery from below feature level 3 can have changed only the state since `other`.
            other = min(records, key=get_key_rank)
            if other.key_version and other.changed_version < keyed.changed_version:
                keyed = other
        return record if keyed is record else _copy_key(keyed, record)

    return dict(older) | {
        name: merge_record(record, older.get(name, record)) for name, record in newer.items()
    }


def get_membership_file(directory: AdminDirectory) -> Path:
    return directory.path / "membership.json"


def read_membership(directory: AdminDirectory) -> RegistrySnapshot:
    """Raises ConfigurationError if the file is damaged."""
    path = get_membership_file(directory)
    return read_config(path, RegistrySnapshot, "try again") if path.exists() else RegistrySnapshot()
