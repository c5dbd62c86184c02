"""The backup file, and the first version of a cluster that is recovered from one."""

import struct
import time

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from cutlayer.commit.ledger import EMPTY_ENTRY
from cutlayer.commit.version import Tensors, Version
from cutlayer.protocol.deployment import ServerDirectory
from cutlayer.protocol.errors import FormatVersionError, InvalidRequestError
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import Task

FORMAT_VERSION = 1
_MAGIC = b"cutlayer backup\n"
_HEADER = struct.Struct(f">{len(_MAGIC)}sI32s")
"""Magic, format version, and the BLAKE3 digest of the content."""

_MAX_VERSIONS_PER_SECOND = 100_000
"""Far above any commit rate, and low enough that a recovered number is exact as a float64."""


class Backup(msgspec.Struct, frozen=True):
    """`version` lists no cache blocks and no invitations."""

    cluster_id: str
    created_at: float
    task_summary: str
    version: Version

    @classmethod
    def from_version(cls, directory: ServerDirectory, version: Version) -> "Backup":
        summary = _summarize_task(directory.task, version.tensors)
        version = replace(version, cache={}, invitations={}, cursors={})
        return cls(directory.config.cluster_id, time.time(), summary, version)

    @classmethod
    def decode(cls, encoded: bytes, cluster_id: str) -> "Backup":
        """Raises InvalidRequestError or FormatVersionError."""
        magic, format_version, digest = _HEADER.unpack_from(encoded.ljust(_HEADER.size))
        if magic != _MAGIC:
            raise InvalidRequestError("the file is not a backup; pass one from `cutlayer backup`")
        if format_version != FORMAT_VERSION:
            raise FormatVersionError(
                f"the backup has format version {format_version}; "
                f"this release reads {FORMAT_VERSION}"
            )
        content = memoryview(encoded)[_HEADER.size :]
        if blake3(content).digest() != digest:
            raise InvalidRequestError("the backup is truncated or damaged; use another copy")
        backup = msgspec.msgpack.decode(content, type=cls)
        if backup.cluster_id != cluster_id:
            raise InvalidRequestError(
                f"the backup is of cluster {backup.cluster_id}, and this is cluster {cluster_id}; "
                "to reuse a tail, pass its `cutlayer export` as initial_weights of a new cluster"
            )
        return backup

    def encode(self) -> bytes:
        content = msgspec.msgpack.encode(self)
        return _HEADER.pack(_MAGIC, FORMAT_VERSION, blake3(content).digest()) + content

    def check_task(self, task: Task, tensors: Tensors) -> None:
        """Raise InvalidRequestError unless the backup can replace `tensors` of `task`."""
        if self.task_summary != (summary := _summarize_task(task, tensors)):
            raise InvalidRequestError(
                f"the backup is of the task ({self.task_summary}); this server runs ({summary})"
            )

    def check_history(self, latest: Version) -> None:
        """Raise InvalidRequestError unless the ledger of `latest` has every step of the backup.

        Its client would send a missing step again, and the restored tail would include it twice.
        Step IDs only grow, so the result holds for all versions after `latest`.
        """
        hint = "to continue from this backup, rebuild the cluster with `cutlayer recover`"
        if self.version.number > latest.number or (self.version.clients and not latest.clients):
            raise InvalidRequestError(
                f"the backup is of version {self.version.number}, which this cluster (at version "
                f"{latest.number}) has lost; {hint}"
            )
        for name, entry in self.version.ledger.items():
            if entry.step_id > (step_id := latest.ledger.get(name, EMPTY_ENTRY).step_id):
                raise InvalidRequestError(
                    f"the backup includes step {entry.step_id} of client {name!r}, and this "
                    f"cluster's ledger ends at step {step_id}, so steps would apply twice; {hint}"
                )

    def prepare_recovery(self, servers: tuple[ServerAddress, ...]) -> "Backup":
        """Renumber the version above every version that the lost cluster can have committed.

        The number comes from the clock, so that it is also above an earlier recovery's versions.
        If the clock is too far behind, the clients' receipts raise the missing-version alarm.
        """
        now = time.time()
        number = int(now * _MAX_VERSIONS_PER_SECOND)
        if now < self.created_at or number <= self.version.number:
            raise InvalidRequestError(
                f"the backup is from {time.ctime(self.created_at)}, and this machine's clock says "
                f"{time.ctime(now)}; correct the clock"
            )
        digest = blake3(self.version.digest + str(number).encode()).digest()
        version = replace(
            self.version, number=number, digest=digest, servers=servers, servers_revision=number
        )
        return replace(self, version=version)


def read_recovered_version(directory: ServerDirectory, tensors: Tensors) -> Version | None:
    """Return the version that `cutlayer recover` put in `directory`; `tensors` are the task's."""
    if not directory.recovery_file.exists():
        return None
    backup = Backup.decode(directory.recovery_file.read_bytes(), directory.config.cluster_id)
    backup.check_task(directory.task, tensors)
    return backup.version


def _summarize_task(task: Task, tensors: Tensors) -> str:
    settings = task.task
    return (
        f"tail={settings.tail}, loss={settings.loss}, class_count={settings.class_count}, "
        f"activation_shape={list(settings.activation_shape)}, rule={task.merge.rule}, "
        f"{sum(map(len, tensors.values()))} bytes of state"
    )
