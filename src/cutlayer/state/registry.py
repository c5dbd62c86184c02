"""Commands that change the client registry, the invitations, the server list or the releases.

A command whose precondition fails changes nothing. Its submitter reads the outcome from the
committed version. A command with `seen_version` leaves alone what a later version has changed.
"""

from collections import ChainMap

import msgspec
from msgspec.structs import replace

from cutlayer.protocol.cache_records import CacheEntry, EscrowKey, RetiredServer
from cutlayer.protocol.records import ClientRecord, ClientState, InvitationRecord, ServerAddress
from cutlayer.state.release_table import ReleaseTable
from cutlayer.state.task_state import omit_below_level_3
from cutlayer.state.version import Tensors, Version


class _Command(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    pass


class Invite(_Command, frozen=True):
    """Add invitations by the digests of their secrets, and drop those expired at `time`.

    It adds none if one of the names had an invitation after `seen_version` that is no longer open,
    because that may be one of its own.
    """

    invitations: dict[str, InvitationRecord]
    time: float
    seen_version: int | msgspec.UnsetType = msgspec.UNSET


class RevokeInvitations(_Command, frozen=True):
    name: str
    seen_version: int | msgspec.UnsetType = msgspec.UNSET


class Enroll(_Command, frozen=True):
    """Redeem an invitation. This also revokes the other invitations for its name."""

    secret_digest: str
    key_fingerprint: str
    certificate_expires_at: float
    time: float


class RenewCertificate(_Command, frozen=True):
    name: str
    key_fingerprint: str
    certificate_expires_at: float


class SetClientState(_Command, frozen=True):
    name: str
    state: ClientState
    time: float
    seen_version: int | None = None
    suspension_reason: str | msgspec.UnsetType = msgspec.UNSET


class SetServerAddress(_Command, frozen=True):
    index: int
    address: ServerAddress
    seen_version: int


class RestoreTail(_Command, frozen=True):
    """Replace the weights, optimizer state and any fitted offsets with those of a backup.

    With `releases`, it is also a SetReleases, and applies only if that does.
    """

    tensors: Tensors
    backup_number: int
    seen_version: int
    fitted_offsets: dict[str, tuple[float, ...]] | msgspec.UnsetType = msgspec.UNSET
    releases: ReleaseTable | msgspec.UnsetType = msgspec.UNSET


class SetEscrowKey(_Command, frozen=True):
    """Replace the escrow key of server `index`, if `key` is of the next generation."""

    index: int
    key: EscrowKey


class SetReleases(_Command, frozen=True):
    """Replace the release table, if `table` is of the next revision."""

    table: ReleaseTable


RegistryCommand = (
    Invite
    | RevokeInvitations
    | Enroll
    | RenewCertificate
    | SetClientState
    | SetServerAddress
    | RestoreTail
    | SetEscrowKey
    | SetReleases
)


class RegistryChanges:
    """The changes that a round's commands make to `version`."""

    def __init__(self, version: Version) -> None:
        self.clients: dict[str, ClientRecord] = {}
        self.invitations: dict[str, InvitationRecord | None] = {}
        self.servers: tuple[ServerAddress, ...] | None = None
        self.retired_servers: tuple[RetiredServer, ...] | msgspec.UnsetType = msgspec.UNSET
        self.tensors: Tensors | None = None
        self.backup_number: int | None = None
        self.restored_offsets: dict[str, tuple[float, ...]] | msgspec.UnsetType = msgspec.UNSET
        self.escrow_keys: dict[int, EscrowKey] = {}
        self.releases: ReleaseTable | msgspec.UnsetType = msgspec.UNSET
        self._version = version
        self._all_clients = ChainMap(self.clients, version.clients)

    def apply(self, command: RegistryCommand) -> None:
        match command:
            case Invite():
                self._add_invitations(command)
            case RevokeInvitations():
                self._revoke_invitations(command.name, command.seen_version)
            case Enroll():
                self._enroll_client(command)
            case RenewCertificate():
                record = self._all_clients.get(command.name)
                # Every server erases again when a tombstone changes.
                if (
                    record
                    and record.state != "left"
                    and record.key_fingerprint == command.key_fingerprint
                ):
                    self.clients[command.name] = replace(
                        record, certificate_expires_at=command.certificate_expires_at
                    )
            case SetClientState():
                self._set_client_state(command)
            case SetServerAddress() if self._version.servers_revision <= command.seen_version:
                # A round applies only the first: the others were not checked against its address.
                if not self.servers:
                    self._replace_server(command.index, command.address)
            case SetEscrowKey():
                current = self._version.escrow_keys.get(command.index, EscrowKey())
                if command.key.generation == current.generation + 1:
                    self.escrow_keys[command.index] = command.key
            case SetReleases(table) if self._is_next_table(table):
                self.releases = table
            case RestoreTail() if self._can_restore(command):
                self.releases = command.releases or self.releases
                self.tensors, self.backup_number = command.tensors, command.backup_number
                self.restored_offsets = command.fitted_offsets

    def _is_next_table(self, table: ReleaseTable) -> bool:
        return not self.releases and table.revision == self._version.get_releases().revision + 1

    def _can_restore(self, command: RestoreTail) -> bool:
        return (
            self._version.restored_number <= command.seen_version
            and self.backup_number is None
            and (not command.releases or self._is_next_table(command.releases))
        )

    def _replace_server(self, index: int, address: ServerAddress) -> None:
        version = self._version
        self.servers = (*version.servers[:index], address, *version.servers[index + 1 :])
        pending_clients = tuple(
            name
            for name, record in version.clients.items()
            if record.state == "left"
            and all(
                erasure.server_index != index
                for erasure in version.cache.get(name, CacheEntry()).erasures
            )
        )
        retired = RetiredServer(
            index, str(version.servers[index]), version.number + 1, pending_clients
        )
        self.retired_servers = omit_below_level_3(
            (*(version.retired_servers or ()), retired), version.feature_level
        )

    def _set_client_state(self, command: SetClientState) -> None:
        record = self._all_clients.get(command.name)
        if record is None or record.state == "left":
            return
        # A command that changes no state still counts as a change, to void the older ones.
        if command.seen_version is None or record.changed_version <= command.seen_version:
            level = self._version.feature_level
            self.clients[command.name] = replace(
                record,
                state=command.state,
                suspension_reason=command.suspension_reason,
                changed_at=command.time,
                changed_version=self._version.number + 1,
                key_version=record.get_key_version() if level >= 3 else record.key_version,
                state_version=omit_below_level_3(self._version.number + 1, level),
            )
            if command.state == "left":
                self._revoke_invitations(command.name)

    def _list_invitations(self) -> list[tuple[str, InvitationRecord]]:
        merged = self._version.invitations | self.invitations
        return [(digest, invitation) for digest, invitation in merged.items() if invitation]

    def _add_invitations(self, command: Invite) -> None:
        for digest, invitation in self._list_invitations():
            if invitation.expires_at <= command.time:
                self.invitations[digest] = None
        closed, seen_version = self._version.closed_invitations or {}, command.seen_version
        if seen_version is not msgspec.UNSET and any(
            closed.get(each.name, 0) > seen_version for each in command.invitations.values()
        ):
            return
        number = omit_below_level_3(self._version.number + 1, self._version.feature_level)
        for digest, invitation in command.invitations.items():
            if digest not in self._version.invitations:
                self.invitations.setdefault(digest, replace(invitation, version=number))

    def _revoke_invitations(
        self, name: str, seen_version: int | msgspec.UnsetType = msgspec.UNSET
    ) -> None:
        for digest, invitation in self._list_invitations():
            if invitation.name == name and (
                seen_version is msgspec.UNSET or (invitation.version or 0) <= seen_version
            ):
                self.invitations[digest] = None

    def _enroll_client(self, command: Enroll) -> None:
        digest = command.secret_digest
        invitation = self.invitations.get(digest, self._version.invitations.get(digest))
        if invitation is None or invitation.expires_at <= command.time:
            return
        previous = self._all_clients.get(invitation.name)
        if previous and (previous.state == "left" or not invitation.replaces_key):
            return
        self.clients[invitation.name] = ClientRecord(
            state=previous.state if previous else "active",
            suspension_reason=previous.suspension_reason if previous else msgspec.UNSET,
            key_fingerprint=command.key_fingerprint,
            changed_at=command.time,
            certificate_expires_at=command.certificate_expires_at,
            invitation_digest=digest,
            key_version=omit_below_level_3(self._version.number + 1, self._version.feature_level),
            state_version=omit_below_level_3(
                previous.get_state_version() if previous else 0, self._version.feature_level
            ),
            changed_version=self._version.number + 1,
        )
        self._revoke_invitations(invitation.name)
