"""The backup file, and the first version of a cluster that is recovered from one."""

import logging
import struct
import time

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from cutlayer.commit.log import CommitRecord
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.deployment.membership import (
    MAX_VERSIONS_PER_SECOND,
    MIN_RECOVERED_VERSION,
    RegistrySnapshot,
    may_span_recovery,
)
from cutlayer.protocol.cache_records import CacheEntry
from cutlayer.protocol.checked_format import check_format_version
from cutlayer.protocol.errors import CutlayerError, FormatVersionError, InvalidRequestError
from cutlayer.protocol.records import SHORT_DIGEST_SIZE, Recovery, ServerAddress, find_short_digest
from cutlayer.protocol.task import Task
from cutlayer.state.ledger import EMPTY_ENTRY
from cutlayer.state.task_state import SUPPORTED_FEATURE_LEVEL
from cutlayer.state.version import Tensors, Version
from cutlayer.system.buffers import Buffer, encode_parts, join_parts
from cutlayer.tail.merge import get_state_sizes

FORMAT_VERSION = 6
_MAGIC = b"cutlayer backup\n"
_HEADER = struct.Struct(f">{len(_MAGIC)}sI32s")
"""Magic, format version, and the BLAKE3 digest of the content."""

logger = logging.getLogger(__name__)


class Backup(msgspec.Struct, frozen=True):
    """`version` has no cache blocks or invitations.

    `retiring_keys` and `pending_erasures` are as in RegistrySnapshot.
    A server's recovery file has this format too. Once RecoveryFileEraser has put a later, complete
    version in it, `first_record` names the version from which the cluster started.
    `release_files` has the releases by digest. A recovery file has none.
    `erasure_times` are those of the erasures since the latest recovery, as in Recovery.
    """

    cluster_id: str
    created_at: float
    task_summary: str
    version: Version
    retiring_keys: frozenset[str] = frozenset()
    first_record: CommitRecord | None = None
    release_files: dict[str, Buffer] = {}
    erasure_times: dict[str, float] = {}
    pending_erasures: dict[str, frozenset[str]] = {}

    @property
    def membership(self) -> RegistrySnapshot:
        membership = describe_membership(self.version)
        return replace(
            membership,
            retiring_keys=self.retiring_keys,
            pending_erasures=membership.pending_erasures | self.pending_erasures,
        )

    def get_first_record(self) -> CommitRecord:
        return self.first_record or create_first_record(self.version)

    @classmethod
    def from_version(cls, directory: ServerDirectory, version: Version) -> "Backup":
        summary = _summarize_task(directory.task, version.tensors)
        membership = describe_membership(version)
        return cls(
            directory.config.cluster_id,
            time.time(),
            summary,
            _strip_version(version),
            membership.retiring_keys,
            erasure_times=_list_erasure_times(version),
            pending_erasures=membership.pending_erasures,
        )

    @classmethod
    def decode(cls, encoded: Buffer, cluster_id: str) -> "Backup":
        """Raises InvalidRequestError or FormatVersionError."""
        header = bytes(encoded[: _HEADER.size]).ljust(_HEADER.size)
        magic, format_version, digest = _HEADER.unpack(header)
        if magic != _MAGIC:
            raise InvalidRequestError("the file is not a backup; pass one from `cutlayer backup`")
        check_format_version("the backup", format_version, 1, FORMAT_VERSION)
        content = memoryview(encoded)[_HEADER.size :]
        if blake3(content).digest() != digest:
            raise InvalidRequestError("the backup is truncated or damaged; use another copy")
        try:
            backup = msgspec.msgpack.decode(content, type=cls)
        except msgspec.DecodeError as error:
            raise FormatVersionError(
                f"the backup does not match format version {format_version}: {error}"
            ) from error
        if backup.cluster_id != cluster_id:
            raise InvalidRequestError(
                f"the backup is of cluster {backup.cluster_id}, and this is cluster {cluster_id}; "
                "to reuse a tail, pass its `cutlayer export` as initial_weights of a new cluster"
            )
        return backup

    def encode(self) -> Buffer:
        parts, digest = encode_parts(self), blake3()
        for part in parts:
            digest.update(part)
        return join_parts(
            [_HEADER.pack(_MAGIC, FORMAT_VERSION, digest.digest()) + parts[0], *parts[1:]]
        )

    def check_task(self, task: Task, tensors: Tensors) -> None:
        """Raise InvalidRequestError unless the backup can replace `tensors` of `task`."""
        saved = self.version.tensors
        is_same_size = get_state_sizes(saved) == get_state_sizes(tensors)
        summary = _summarize_task(task, tensors)
        # The last part is a byte count, which a recovery file keeps when its state is repacked.
        if not is_same_size or self.task_summary.rpartition(",")[0] != summary.rpartition(",")[0]:
            raise InvalidRequestError(
                f"the backup is of the task ({self.task_summary}); this server runs ({summary})"
            )

    def check_history(self, latest: Version, recovered: Version | None = None) -> None:
        """Raise InvalidRequestError unless the ledger of `latest` has every step of the backup.

        Its client would send a missing step again, and the restored tail would include it twice.
        The result holds for all versions after `latest`. Releases before 0.6.0 recorded no
        recovery, so after one the steps' digests must be in `latest` or its ancestor `recovered`.
        """
        hint = "to continue from this backup, rebuild the cluster with `cutlayer recover`"
        if self.version.number > latest.number or (self.version.clients and not latest.clients):
            raise InvalidRequestError(
                f"the backup is of version {self.version.number}, which this cluster (at version "
                f"{latest.number}) has lost; {hint}"
            )
        saved, previous_number = self.version, 0
        for recovery in latest.recoveries or ():
            position = (saved.recovery_number, saved.batch_count)
            if recovery.backup_number < saved.number < recovery.number and position != (
                previous_number,
                recovery.batch_count,
            ):
                raise InvalidRequestError(
                    f"the backup is of version {saved.number}, whose steps the recovery from "
                    f"version {recovery.backup_number} lost, so steps would apply twice; {hint}"
                )
            previous_number = recovery.number
        for name, entry in self.version.ledger.items():
            if entry.step_id > (step_id := latest.ledger.get(name, EMPTY_ENTRY).step_id):
                raise InvalidRequestError(
                    f"the backup includes step {entry.step_id} of client {name!r}, and this "
                    f"cluster's ledger ends at step {step_id}, so steps would apply twice; {hint}"
                )
        if self.may_precede_unrecorded_recovery(latest):
            for name in saved.ledger:
                record = latest.clients.get(name)
                if not (record and record.state == "left") and not any(
                    each and _has_last_step(each, saved, name) for each in (latest, recovered)
                ):
                    raise InvalidRequestError(
                        f"the backup is older than a recovery by a release before 0.6.0, which may "
                        f"have lost its steps of client {name!r}, so steps could apply twice; "
                        f"restore a later backup or, {hint}"
                    )

    def may_precede_unrecorded_recovery(self, latest: Version) -> bool:
        """A recovery sets `servers_revision` to its time, and `replace-server` to a version."""
        saved = self.version
        number = (
            latest.recoveries[0].backup_number if latest.recoveries else latest.servers_revision
        )
        is_later = number >= self.created_at * MAX_VERSIONS_PER_SECOND
        return (
            not saved.recoveries
            and may_span_recovery(saved.number, number)
            and (is_later or saved.number < MIN_RECOVERED_VERSION)
        )

    def prepare_recovery(
        self, servers: tuple[ServerAddress, ...], seen_version: int = 0
    ) -> "Backup":
        """Renumber the version above every version that the lost cluster can have committed.

        The number comes from the clock, so that it is also above an earlier recovery's versions.
        It must exceed `seen_version`, the latest of any evidence. If the clock is behind a recovery
        of which there is none, the clients' receipts raise the missing-version alarm.
        Only this release's servers take part, so the cluster starts at its feature level.
        """
        now = time.time()
        number = int(now * MAX_VERSIONS_PER_SECOND)
        if number <= max(self.version.number, seen_version):
            recovered_at = max(self.version.number, seen_version) / MAX_VERSIONS_PER_SECOND
            raise InvalidRequestError(
                f"an earlier recovery is from {time.ctime(recovered_at)}, and this machine's clock "
                f"says {time.ctime(now)}; correct the clock"
            )
        digest = blake3(self.version.digest + str(number).encode()).digest()
        erasure_times = _list_erasure_times(self.version) | self.erasure_times
        recovery = Recovery(self.version.number, number, self.version.batch_count, erasure_times)
        version = replace(
            _strip_version(self.version),
            number=number,
            digest=digest,
            servers=servers,
            servers_revision=number,
            feature_level=SUPPORTED_FEATURE_LEVEL,
            recoveries=(*(self.version.recoveries or ()), recovery),
        )
        return replace(self, version=version, first_record=None, erasure_times={})


def read_recovery_file(directory: ServerDirectory, tensors: Tensors) -> Backup | None:
    """Return the backup that `cutlayer recover` put in `directory`; `tensors` are the task's."""
    if backup := decode_recovery_file(directory):
        backup.check_task(directory.task, tensors)
    return backup


def decode_recovery_file(directory: ServerDirectory) -> Backup | None:
    """Return None if the file is missing or damaged."""
    path, cluster_id = directory.recovery_file, directory.config.cluster_id
    try:
        return Backup.decode(path.read_bytes(), cluster_id) if path.exists() else None
    except (OSError, CutlayerError) as error:
        logger.warning("skipping %s: %s", path, error)
        return None


def create_first_record(version: Version) -> CommitRecord:
    """The epoch of a recovered cluster, like its number, is above any of the lost one."""
    return CommitRecord(version.number, version.number, version.digest, coordinator=-1)


def describe_membership(version: Version) -> RegistrySnapshot:
    """An expired invitation counts too, because `version` holds no time of a majority."""
    retiring_keys = frozenset(
        version.clients[invitation.name].key_fingerprint
        for invitation in version.invitations.values()
        if invitation.replaces_key and invitation.name in version.clients
    )
    return RegistrySnapshot(
        version=version.number,
        recovery_number=version.recovery_number,
        clients=version.clients,
        retiring_keys=retiring_keys,
        pending_erasures={
            name: _list_unconfirmed_servers(version, name)
            for name, record in version.clients.items()
            if record.state == "left"
        },
        recovery_parents={each.number: frozenset() for each in version.recoveries or ()},
    )


def _list_unconfirmed_servers(version: Version, name: str) -> frozenset[str]:
    """The servers of a recovery after the leave of client `name` never held its blocks."""
    retired_servers = version.retired_servers or ()
    addresses = {each.address for each in retired_servers if name in each.pending_clients}
    if version.clients[name].changed_version > version.recovery_number:
        confirmed = {each.server_index for each in version.cache.get(name, CacheEntry()).erasures}
        addresses |= {
            str(address) for index, address in enumerate(version.servers) if index not in confirmed
        }
    return frozenset(addresses)


def _has_last_step(version: Version, saved: Version, name: str) -> bool:
    """Return whether `version` has the digest of the client's last step in `saved`."""
    entry, last = version.ledger.get(name, EMPTY_ENTRY), saved.ledger[name]
    digest = find_short_digest(entry.get_short_digests(), entry.step_id, last.step_id)
    return not last.step_id or digest == last.digest[:SHORT_DIGEST_SIZE]


def _list_erasure_times(version: Version) -> dict[str, float]:
    """Return the times that `version.recoveries` do not hold yet."""
    names = set(version.cache).difference(*(r.erasure_times for r in version.recoveries or ()))
    times = {name: version.find_erasure_time(name) for name in sorted(names)}
    return {name: erased_at for name, erased_at in times.items() if erased_at is not None}


def _strip_version(version: Version) -> Version:
    if version.releases:
        version = replace(version, releases=replace(version.releases, staged=()))
    return replace(
        version,
        cache={},
        invitations={},
        closed_invitations=msgspec.UNSET,
        cursors={},
        escrow_keys={},
        state_checksum=None,
    )


def _summarize_task(task: Task, tensors: Tensors) -> str:
    settings = task.task
    return (
        f"tail={settings.tail}, loss={settings.loss}, class_count={settings.class_count}, "
        f"activation_shape={list(settings.activation_shape)}, rule={task.merge.rule}, "
        f"{sum(map(len, tensors.values()))} bytes of state"
    )
