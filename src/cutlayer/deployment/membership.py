"""What an admin's directory remembers of the registry, for a recovery from an older backup."""

from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec.structs import replace

from cutlayer.deployment.directories import AdminDirectory, ConfigFile, read_config
from cutlayer.protocol.records import ClientRecord


class RegistrySnapshot(ConfigFile, frozen=True, kw_only=True):
    """membership.json, and the reply to GET /v1/admin/membership.

    `retiring_keys` are the fingerprints that an open invitation of `version` would replace.
    A recovery drops the invitations, which may have been redeemed, so the keys that were retiring
    before `recovery_number` stay in `earlier_retiring_keys`.
    """

    version: int = 0
    clients: dict[str, ClientRecord] = msgspec.field(default_factory=dict)
    retiring_keys: frozenset[str] = frozenset()
    recovery_number: int = 0
    earlier_retiring_keys: frozenset[str] = frozenset()

    def merge(self, other: "RegistrySnapshot") -> "RegistrySnapshot":
        """Return the newest record of each client. A tombstone has priority over any other."""
        older, newer = sorted((self, other), key=lambda membership: membership.version)
        earlier_keys = older.earlier_retiring_keys | newer.earlier_retiring_keys
        if older.recovery_number != newer.recovery_number:
            earlier_keys |= older.retiring_keys
        clients = merge_records(older.clients, newer.clients)
        return replace(newer, clients=clients, earlier_retiring_keys=earlier_keys)


def merge_records(
    older: Mapping[str, ClientRecord], newer: Mapping[str, ClientRecord]
) -> dict[str, ClientRecord]:
    def get_rank(record: ClientRecord) -> tuple[bool, int]:
        return record.state == "left", record.changed_version

    def merge_record(*records: ClientRecord) -> ClientRecord:
        """A change of state after a recovery must not outrank a key that the recovery lost."""
        keyed = max(records, key=lambda each: (each.key_version or 0, get_rank(each)))
        return replace(
            max(records, key=get_rank),
            key_fingerprint=keyed.key_fingerprint,
            key_version=keyed.key_version,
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
