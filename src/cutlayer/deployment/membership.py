"""What an admin's directory remembers of the registry, for a recovery from an older backup."""

from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec.structs import replace

from cutlayer.deployment.directories import AdminDirectory, ConfigFile, read_config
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
    """

    version: int = 0
    clients: dict[str, ClientRecord] = msgspec.field(default_factory=dict)
    retiring_keys: frozenset[str] = frozenset()
    recovery_number: int = 0
    earlier_retiring_keys: frozenset[str] = frozenset()
    pending_erasures: dict[str, frozenset[str]] = msgspec.field(default_factory=dict)

    def merge(self, other: "RegistrySnapshot") -> "RegistrySnapshot":
        """Return the newest record of each client. A tombstone has priority over any other."""
        older, newer = sorted((self, other), key=lambda membership: membership.version)
        earlier_keys = older.earlier_retiring_keys | newer.earlier_retiring_keys
        if older.recovery_number != newer.recovery_number or (
            not newer.recovery_number and may_span_recovery(older.version, newer.version)
        ):
            earlier_keys |= older.retiring_keys
        clients = merge_records(older.clients, newer.clients)
        # By its version, an abandoned recovery's key would win again in a later recovery.
        earlier_keys |= {
            record.key_fingerprint
            for name, record in newer.clients.items()
            if _follows_abandoned_recovery(clients[name], record)
            and record.key_fingerprint != clients[name].key_fingerprint
        }
        # An invitation also replaces an earlier key of its client that a recovery had lost.
        retiring_keys = newer.retiring_keys | {
            clients[name].key_fingerprint
            for name, record in newer.clients.items()
            if record.key_fingerprint in newer.retiring_keys
        }
        pending_erasures = older.pending_erasures | {
            name: addresses & older.pending_erasures.get(name, addresses)
            for name, addresses in newer.pending_erasures.items()
        }
        return replace(
            newer,
            clients=clients,
            retiring_keys=retiring_keys,
            earlier_retiring_keys=earlier_keys,
            pending_erasures=pending_erasures,
        )


def _follows_abandoned_recovery(original: ClientRecord, recovered: ClientRecord) -> bool:
    """Version numbers do not order the changes of servers that ran again after a recovery."""
    return (
        may_span_recovery(original.changed_version, recovered.changed_version)
        and original.changed_at > recovered.changed_at
        and "left" not in (original.state, recovered.state)
    )


def _merge_abandoned_record(original: ClientRecord, abandoned: ClientRecord) -> ClientRecord:
    """Only the last change of `original` is known to be later. In doubt, refuse the client.

    A suspension always stays, since one server's clock dates a resumption.
    """
    record = original
    if (
        abandoned.get_key_version() > original.get_key_version()
        and abandoned.key_fingerprint != original.key_fingerprint
        and original.key_version != original.changed_version
    ):
        record = replace(record, key_fingerprint="")
    state_version = abandoned.get_state_version()
    is_suspended = "suspended" in (original.state, abandoned.state)
    if is_suspended and state_version > original.get_state_version():
        record = replace(record, state="suspended", state_version=state_version)
    return record


def merge_records(
    older: Mapping[str, ClientRecord], newer: Mapping[str, ClientRecord]
) -> dict[str, ClientRecord]:
    def get_key_rank(record: ClientRecord) -> tuple[int, int]:
        return record.get_key_version(), record.changed_version

    def get_state_rank(record: ClientRecord) -> tuple[bool, int, int]:
        return record.state == "left", record.get_state_version(), record.changed_version

    def merge_record(*records: ClientRecord) -> ClientRecord:
        """Rank keys and states separately: a recovery can lose one and then change the other."""
        lower, higher = sorted(records, key=lambda each: each.changed_version)
        if _follows_abandoned_recovery(lower, higher):
            return _merge_abandoned_record(lower, higher)
        keyed, record = max(records, key=get_key_rank), max(records, key=get_state_rank)
        if keyed.key_version is msgspec.UNSET:
            # A recovery from below feature level 3 can have changed only the state since `other`.
            other = min(records, key=get_key_rank)
            if other.key_version and other.changed_version < keyed.changed_version:
                keyed = other
        if keyed is record:
            return record
        return replace(
            record,
            key_fingerprint=keyed.key_fingerprint,
            key_version=keyed.get_key_version(),
            invitation_digest=keyed.invitation_digest,
            certificate_expires_at=keyed.certificate_expires_at,
        )

    return dict(older) | {
        name: merge_record(record, older.get(name, record)) for name, record in newer.items()
    }


def get_membership_file(directory: AdminDirectory) -> Path:
    return directory.path / "membership.json"


def read_membership(directory: AdminDirectory) -> RegistrySnapshot:
    """Raises ConfigurationError if the file is damaged."""
    path = get_membership_file(directory)
    return read_config(path, RegistrySnapshot, "try again") if path.exists() else RegistrySnapshot()
