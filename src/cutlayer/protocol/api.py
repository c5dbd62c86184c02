"""Paths, headers and JSON messages of the HTTP protocol. See docs/protocol.md."""

import enum
import math
import struct
from collections.abc import Sequence
from typing import Annotated

import msgspec

from cutlayer.protocol.cache_records import CacheHealth, ErasureReport
from cutlayer.protocol.operations import VersionNumber
from cutlayer.protocol.public_files import PublicFiles
from cutlayer.protocol.quality import ClientQuality, NetworkQuality
from cutlayer.protocol.records import (
    ClientName,
    ClientState,
    InputScaling,
    ReplacedOffsets,
    ServerAddress,
    find_replaced_offsets,
)
from cutlayer.protocol.releases import Release
from cutlayer.protocol.scores import CacheScore
from cutlayer.protocol.task import ClinicSettings, TaskSettings, WireFormat

API_PREFIX = "/v1"
RECEIPT_HEADER = "Cutlayer-Receipt"
ACKNOWLEDGED_HEADER = "Cutlayer-Acknowledged"
FIT_OFFSETS_HEADER = "Cutlayer-Fit-Offsets"
FIT_SOFTMAX_OFFSETS_HEADER = "Cutlayer-Fit-Softmax-Offsets"
RATE_HEADER = "Cutlayer-Max-Bytes-Per-Second"
PROGRESS_BACKOFF_HEADER = "Cutlayer-Progress-Backoff"
DOWNLOAD_ID_HEADER = "Cutlayer-Download-Id"
RESULT_HEADER = "Cutlayer-Result"
STREAM_CONTENT_TYPE = "application/vnd.cutlayer.stream"
PROGRESS_INTERVAL_SECONDS = 0.2
DEFAULT_FAILURE_SECONDS = 0.6
"""Three missed PROGRESS frames or six missed heartbeats. It is also the minimum."""
MAX_FAILURE_SECONDS = 5.0
FailureSeconds = Annotated[float, msgspec.Meta(ge=DEFAULT_FAILURE_SECONDS, le=MAX_FAILURE_SECONDS)]
MAX_INVITATION_SECONDS = 3650 * 86400
LATENCY_BOUNDS_SECONDS = (0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1, 2, 5, math.inf)

FRAME_HEADER = struct.Struct(">BI")
"""Kind and payload length of a frame of a streamed reply or a step stream."""
STEP_FRAME_HEADER = struct.Struct(">Q")
"""The step ID, which precedes the batch in a STEP frame."""
MAX_STEP_ID = 10**18 - 1


class FrameKind(enum.IntEnum):
    """A streamed reply is any PROGRESS frames, at most one TENSORS, then RESULT or ERROR.

    In a step stream, each STEP gets EARLY_RESULT and TENSORS, and after its commit a RESULT.
    """

    PROGRESS = ord("P")
    TENSORS = ord("T")
    RESULT = ord("R")
    ERROR = ord("E")
    STEP = ord("S")
    EARLY_RESULT = ord("G")


class EarlyResult(msgspec.Struct, frozen=True):
    """Precedes a gradient in a step stream. It is no acknowledgement. See BatchResult."""

    step_id: int
    version: int
    receipt: str
    loss: float
    move_to: int | None = None
    duplicate: bool = False


class BatchResult(msgspec.Struct, frozen=True):
    """The acknowledgement of a step, or the end of a prediction (`step_id` 0).

    `move_to` is the index of the server to which the client should open its next connection; it
    may be the current one. `servers_revision` changes when a server's address does.
    """

    step_id: int
    version: int
    receipt: str
    loss: float = 0.0
    duplicate: bool = False
    last_step_id: int = 0
    move_to: int | None = None
    servers_revision: int = 0


class Route(msgspec.Struct, frozen=True):
    """A server, and the share of the clients that it asks for. Weight 0 means unhealthy."""

    address: ServerAddress
    weight: float


class JoinRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/join, which needs no certificate."""

    secret: str
    certificate_request: str


class CertificateReply(msgspec.Struct, frozen=True):
    """A client's name and its certificate in PEM."""

    name: str
    certificate: str


class SessionReply(msgspec.Struct, frozen=True):
    """Reply to GET /v1/session. It reflects every commit made before the request.

    `recent_digests` is the hex form of the ledger's short digests, which end at `last_step_id`.
    `input_gain` and `input_channels` are the InputScaling of this client's predictions.
    `last_batch_index` is the number of all clients' batches up to this client's last step.
    `recovery_number` is the first version after the latest `cutlayer recover`, or 0.
    `recovery_numbers` are those of all recoveries that led to `version`, if the server sends them.
    `fitted_offsets` are added to the tail's outputs for this client, except in a multilabel task
    without `task.finding_offsets`.
    """

    name: str
    state: ClientState
    last_step_id: int
    label_counts: tuple[int, ...]
    sample_count: int
    version: int
    receipt: str
    routes: tuple[Route, ...]
    servers_revision: int
    task: TaskSettings
    clinic: ClinicSettings
    recent_digests: str = ""
    failure_timeout_seconds: float = DEFAULT_FAILURE_SECONDS
    public_files: PublicFiles = PublicFiles()
    input_gain: float | None = None
    input_channels: bytes = b""
    wire_format: WireFormat | None = None  # Overrides that of `clinic`, which 0.4.0 follows.
    releases: tuple[Release, ...] = ()
    last_batch_index: int = 0
    recovery_number: int = 0
    fitted_offsets: tuple[float, ...] = ()
    recovery_numbers: tuple[int, ...] | None = None
    replaced_offsets: tuple[ReplacedOffsets, ...] = ()

    def __post_init__(self) -> None:
        if self.wire_format:
            clinic = msgspec.structs.replace(self.clinic, wire_format=self.wire_format)
            msgspec.structs.force_setattr(self, "clinic", clinic)

    def get_version_offsets(self, version_number: int) -> tuple[float, ...]:
        """Return `fitted_offsets`, or the former ones if a restore has rolled that version back."""
        return (find_replaced_offsets(self.replaced_offsets, version_number) or self).fitted_offsets

    def get_input_scaling(self) -> InputScaling | None:
        """Return None after a leave, which erases the scaling, or from a server of 0.4.0."""
        if self.input_gain is None or self.state == "left":
            return None
        return InputScaling(self.input_gain, self.input_channels)


class HealthReply(msgspec.Struct, frozen=True):
    """Reply to GET /v1/health, which needs no certificate and no majority."""

    available: bool
    time: float
    problem: str = ""


class InviteRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/admin/invite. `secret_digests` maps names to digests of secrets.

    It fails if one of the names had an invitation after `seen_version` that is no longer open.
    """

    secret_digests: dict[ClientName, str]
    lifetime_seconds: Annotated[float, msgspec.Meta(gt=0, le=MAX_INVITATION_SECONDS)]
    replaces_key: bool = False
    seen_version: VersionNumber | None = None


class InviteReply(msgspec.Struct, frozen=True):
    """The current addresses, which go into the invitations."""

    servers: tuple[ServerAddress, ...]


class ServerReport(msgspec.Struct, frozen=True):
    """What a server says of itself.

    `latency_counts` has its steps per LATENCY_BOUNDS_SECONDS, and `latency_histogram` has the same
    steps per bucket of `get_latency_bucket`, which are too many for Prometheus. It `is_stalled`
    while a write or a round is overdue, which `problem` then says. `time` is its clock, or 0.
    """

    problem: str
    has_alarm: bool
    certificate_expires_at: float
    latency_counts: tuple[int, ...]
    latency_sum: float
    refusal_count: int
    drift: float
    cache: CacheHealth = CacheHealth()
    task_warnings: tuple[str, ...] = ()
    latency_histogram: dict[int, int] = {}
    history_problem: str = ""
    is_stalled: bool = False
    time: float = 0.0


class ServerStatus(msgspec.Struct, frozen=True):
    """One server, as of its last heartbeat to the answering server.

    A `healthy` server takes batches, and holds every listed cache block and its key shares.
    """

    address: str
    healthy: bool
    coordinator: bool
    version: int
    digest: str
    cache_bytes: int
    gauges: dict[str, float]
    report: ServerReport | None = None
    supported_feature_level: int = 0
    refusal: str = ""


class ClientStatus(msgspec.Struct, frozen=True):
    """One client's registry, ledger and cache entries.

    `cache_exposed` says that `cached_samples` may not survive another lost disk.
    docs/monitoring.md defines the fields from `cache_scores` to `labels_suspect`.
    """

    name: str
    state: ClientState
    last_step_id: int
    cached_samples: int
    cache_share: float
    sample_count: int
    clipped_count: int
    loss: float
    seen_at: float
    certificate_expires_at: float
    cache_exposed: bool = False
    lost_samples: int = 0
    cache_scores: dict[str, CacheScore] = {}
    scored_at: float = 0.0
    forgotten: bool = False
    harm_share: float = 0.0
    label_skill: float | None = None
    labels_suspect: bool = False
    quality: ClientQuality | None = None
    erasure: ErasureReport | None = None  # Of a client that has left.
    suspension_reason: str = ""  # Empty unless the servers suspended it.


def list_likely_causes(clients: Sequence[ClientStatus]) -> list[str]:
    """Return the clients that are blamed for forgetting, the largest `harm_share` first."""
    shares = {client.name: client.harm_share for client in clients}
    threshold = max(shares.values(), default=0) / 4
    names = [name for name in shares if shares[name] > threshold]
    return sorted(names, key=shares.__getitem__, reverse=True)


class StatusReply(msgspec.Struct, frozen=True):
    """Reply to GET /v1/admin/status. `problem` says why `can_commit` is false."""

    can_commit: bool
    problem: str
    version: int
    batch_count: int
    sample_count: int
    servers: tuple[ServerStatus, ...]
    clients: tuple[ClientStatus, ...]
    warnings: tuple[str, ...] = ()
    servers_revision: int = 0
    feature_level: int = 0
    required_server_count: int = 0  # 0 unless the cluster is saturated.
    learning_rate: float = 0.0  # Of a merge with one batch, at this point of the schedule.
    local_learning_rate: float = 0.0
    client_warning_count: int = 0  # The last `warnings`, which concern clients and not servers.
    quality: NetworkQuality | None = None
