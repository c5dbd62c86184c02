"""A version, and the delta that leads from one version to the next.

A delta names its parent's digest, and a version's digest is that of its delta, so one digest
fixes the whole history and with it every field of the version.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol, TypeVar

import msgspec
import numpy as np
import xxhash
from blake3 import blake3
from msgspec.structs import asdict, replace
from numpy.typing import NDArray

from cutlayer.protocol.cache_records import CacheEntry, EscrowKey, RetiredServer
from cutlayer.protocol.quorum import get_majority
from cutlayer.protocol.records import (
    MAX_PENDING_STEPS,
    SHORT_DIGEST_SIZE,
    ClientRecord,
    InvitationRecord,
    LedgerEntry,
    Recovery,
    Restore,
    ServerAddress,
)
from cutlayer.protocol.task import MergeSettings
from cutlayer.state.checksum import hash_difference
from cutlayer.state.release_table import EMPTY_TABLE, ReleaseTable
from cutlayer.state.task_state import TaskRecord
from cutlayer.system.buffers import Buffer, encode_parts, join_parts

Tensors = dict[str, Buffer]
_Value = TypeVar("_Value")


class MergeArithmetic(Protocol):
    """The arithmetic of a merge. `cutlayer.tail.merge` implements it."""

    def with_settings(self, settings: MergeSettings) -> "MergeArithmetic": ...

    def encode_sum(self, *slots: NDArray[np.float32]) -> Buffer: ...

    def compute_update(
        self,
        state: Tensors,
        sums: Sequence[Buffer],
        *,
        batch_count: int,
        replica_count: int,
        merged_sample_count: int,
    ) -> Tensors | None: ...

    def apply_update(self, state: Tensors, update: Tensors) -> Tensors: ...


class Cursor(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A node's last merged contribution."""

    incarnation: int = 0
    sequence: int = 0


class StateChecksum(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Covers the content of a version, whose digest covers only the deltas that led to it."""

    tensors: int
    fields: int


class Version(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The whole replicated state. Its mappings are never modified.

    A first version, and one that release 0.3.0 committed, has no `task` and no `state_checksum`.
    `closed_invitations` has each name's highest `version` of an invitation that is no longer open.
    """

    number: int
    digest: bytes
    tensors: Tensors
    servers: tuple[ServerAddress, ...]
    servers_revision: int = 0
    restored_number: int = 0
    restores: tuple[Restore, ...] = ()
    batch_count: int = 0
    sample_count: int = 0
    ledger: dict[str, LedgerEntry] = {}
    clients: dict[str, ClientRecord] = {}
    invitations: dict[str, InvitationRecord] = {}
    cache: dict[str, CacheEntry] = {}
    cursors: dict[int, Cursor] = {}
    escrow_keys: dict[int, EscrowKey] = {}

    @property
    def escrow_revision(self) -> int:
        """A number that increases whenever a server replaces its escrow key, and in each epoch."""
        return sum(key.generation for key in self.escrow_keys.values())

    task: TaskRecord | None = None
    feature_level: int = 0
    state_checksum: StateChecksum | None = None
    releases: ReleaseTable | msgspec.UnsetType = msgspec.UNSET
    closed_invitations: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    recoveries: tuple[Recovery, ...] | msgspec.UnsetType = msgspec.UNSET
    retired_servers: tuple[RetiredServer, ...] | msgspec.UnsetType = msgspec.UNSET

    @property
    def recovery_number(self) -> int:
        """The first version after the latest recovery, or 0."""
        return self.recoveries[-1].number if self.recoveries else 0

    def find_erasure_time(self, name: str) -> float | None:
        """Return when the cache keys of client `name` became unrecoverable, if they have."""
        for recovery in self.recoveries or ():
            if name in recovery.erasure_times:
                return recovery.erasure_times[name]
        erasures = self.cache[name].erasures if name in self.cache else ()
        # Erasures on a majority leave less than the majority of shares that rebuilds a key.
        times = sorted(erasure.erased_at for erasure in erasures)
        threshold = get_majority(len(self.servers))
        return times[threshold - 1] if len(times) >= threshold else None

    def get_releases(self) -> ReleaseTable:
        return self.releases or EMPTY_TABLE

    @property
    def tensor_byte_count(self) -> int:
        return sum(map(len, self.tensors.values()))


class Delta(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What one round changed. A mapping holds changed entries only, and None deletes one.

    `update` goes through the merge rule; `tensors` replaces the whole tail. `checksum` covers
    the resulting tensors, so that a node cannot compute other weights unnoticed.
    """

    number: int
    parent: bytes
    epoch: int
    batch_count: int
    sample_count: int
    cursors: dict[int, Cursor]
    ledger: dict[str, LedgerEntry]
    clients: dict[str, ClientRecord]
    invitations: dict[str, InvitationRecord | None]
    cache: dict[str, CacheEntry | None]
    servers: tuple[ServerAddress, ...] | None
    update: Tensors | None
    tensors: Tensors | None
    checksum: int | None
    backup_number: int | None = None
    escrow_keys: dict[int, EscrowKey] = {}
    task: TaskRecord | None = None
    feature_level: int = 0
    state_checksum: StateChecksum | None = None
    releases: ReleaseTable | msgspec.UnsetType = msgspec.UNSET
    retired_servers: tuple[RetiredServer, ...] | msgspec.UnsetType = msgspec.UNSET


@dataclass(frozen=True)
class Candidate:
    """A delta with its encoding and digest. It is committed once a commit record names it."""

    digest: bytes
    encoded: Buffer
    delta: Delta

    @classmethod
    def from_delta(cls, delta: Delta) -> "Candidate":
        encoded = join_parts(encode_parts(delta))
        return cls(blake3(encoded).digest(), encoded, delta)

    @classmethod
    def decode(cls, encoded: Buffer) -> "Candidate":
        return cls(blake3(encoded).digest(), encoded, msgspec.msgpack.decode(encoded, type=Delta))


def create_first_version(
    cluster_id: str, tensors: Tensors, servers: tuple[ServerAddress, ...]
) -> Version:
    """Return version 0, which every node derives from its server directory."""
    digest = blake3(f"{cluster_id}:{compute_checksum(tensors)}".encode()).digest()
    return Version(0, digest, tensors, servers)


def compute_checksum(tensors: Tensors) -> int:
    checksum = xxhash.xxh3_64()
    for name in sorted(tensors):
        checksum.update(tensors[name])
    return checksum.intdigest()


def apply_changes(
    entries: dict[str, _Value], changes: Mapping[str, _Value | None]
) -> dict[str, _Value]:
    """Return `entries` with `changes` applied; the same object if there are none."""
    if not changes:
        return entries
    result = entries.copy()
    for key, value in changes.items():
        if value is None:
            result.pop(key, None)
        else:
            result[key] = value
    return result


def _extend_ledger(
    ledger: dict[str, LedgerEntry], changes: Mapping[str, LedgerEntry]
) -> dict[str, LedgerEntry]:
    """Apply `changes`, appending their digests to the earlier ones.

    A leave's entry has no `digest`, and a restore's has no new step.
    """
    result = apply_changes(ledger, changes)
    for client, entry in changes.items():
        if client not in ledger:
            continue
        if entry.recent_digests or (entry.digest and entry.step_id == ledger[client].step_id):
            digests = ledger[client].get_short_digests() + entry.recent_digests
            result[client] = msgspec.structs.replace(
                entry, recent_digests=digests[-MAX_PENDING_STEPS * SHORT_DIGEST_SIZE :]
            )
    return result


def apply_delta(parent: Version, candidate: Candidate, rule: MergeArithmetic) -> Version:
    """Return the version that `candidate` describes. Raises if the state is not reproduced."""
    delta = candidate.delta
    tensors = delta.tensors or parent.tensors
    if delta.update is not None:
        tensors = rule.apply_update(tensors, delta.update)
        if compute_checksum(tensors) != delta.checksum:
            raise ArithmeticError(
                f"the weights of version {delta.number} do not match the coordinator's checksum; "
                "check this machine's memory, and that all servers run the same release"
            )
    version = build_version(parent, candidate, tensors)
    if delta.state_checksum and delta.state_checksum != _advance_checksum(parent, delta, version):
        raise ArithmeticError(
            f"the state of version {delta.number} does not match the coordinator's checksum; "
            "check this machine's memory, and replace its data directory if this recurs"
        )
    return version


def seal_delta(parent: Version, delta: Delta, tensors: Tensors) -> tuple[Candidate, Version]:
    """Add the state's checksum to `delta`. Return its candidate and its version, with `tensors`."""
    # Hash the values that the peers will decode: an int in a float field becomes a float.
    tables = msgspec.msgpack.encode(replace(delta, update=None, tensors=None))
    decoded = msgspec.msgpack.decode(tables, type=Delta)
    delta = replace(decoded, update=delta.update, tensors=delta.tensors)
    version = build_version(parent, Candidate(b"", b"", delta), tensors)
    checksum = _advance_checksum(parent, delta, version)
    candidate = Candidate.from_delta(replace(delta, state_checksum=checksum))
    return candidate, replace(version, digest=candidate.digest, state_checksum=checksum)


def is_intact(version: Version) -> bool:
    """Return whether a snapshot has the content that its coordinator computed."""
    return version.state_checksum in (None, _compute_state_checksum(version))


def _compute_state_checksum(version: Version) -> StateChecksum:
    fields = hash_difference({}, _select_hashed_fields(version))
    return StateChecksum(compute_checksum(version.tensors), fields)


def _advance_checksum(parent: Version, delta: Delta, version: Version) -> StateChecksum:
    previous = parent.state_checksum
    if previous is None or (delta.checksum is None and version.tensors is not parent.tensors):
        return _compute_state_checksum(version)
    difference = hash_difference(_select_hashed_fields(parent), _select_hashed_fields(version))
    tensors = previous.tensors if delta.checksum is None else delta.checksum
    return StateChecksum(tensors, previous.fields ^ difference)


def _select_hashed_fields(version: Version) -> dict[str, object]:
    fields = asdict(version)
    del fields["digest"], fields["tensors"], fields["state_checksum"]
    # A replaced server replays the first versions with the newer addresses of its directory.
    if not version.servers_revision:
        del fields["servers"]
    return fields


def build_version(parent: Version, candidate: Candidate, tensors: Tensors) -> Version:
    """Return the version that `candidate` describes, given its resulting `tensors`."""
    delta = candidate.delta
    restores = parent.restores
    if delta.backup_number is not None:
        restores += (Restore(delta.backup_number, delta.number),)
    return Version(
        number=delta.number,
        digest=candidate.digest,
        tensors=tensors,
        servers=delta.servers or parent.servers,
        servers_revision=delta.number if delta.servers else parent.servers_revision,
        restored_number=delta.number if delta.tensors else parent.restored_number,
        restores=restores,
        batch_count=delta.batch_count,
        sample_count=delta.sample_count,
        ledger=_extend_ledger(parent.ledger, delta.ledger),
        clients=apply_changes(parent.clients, delta.clients),
        invitations=apply_changes(parent.invitations, delta.invitations),
        cache=apply_changes(parent.cache, delta.cache),
        cursors=parent.cursors | delta.cursors,
        task=delta.task or parent.task,
        feature_level=delta.feature_level,
        state_checksum=delta.state_checksum,
        escrow_keys=parent.escrow_keys | delta.escrow_keys,
        releases=delta.releases or parent.releases,
        closed_invitations=_close_invitations(parent, delta),
        recoveries=parent.recoveries,
        retired_servers=delta.retired_servers or parent.retired_servers,
    )


def _close_invitations(parent: Version, delta: Delta) -> dict[str, int] | msgspec.UnsetType:
    closed = parent.closed_invitations or {}
    changes: dict[str, int] = {}
    for digest, change in delta.invitations.items():
        invitation = parent.invitations.get(digest)
        if change is None and invitation and invitation.version:
            name = invitation.name
            changes[name] = max(invitation.version, changes.get(name, closed.get(name, 0)))
    return apply_changes(closed, changes) or msgspec.UNSET
