"""Messages between nodes. Any of them may be lost, delayed, duplicated or reordered."""

from collections.abc import Iterable

import msgspec

from cutlayer.commit.log import CommitRecord
from cutlayer.protocol.cache_records import CacheCommand
from cutlayer.state.ledger import Step
from cutlayer.state.registry import RegistryCommand
from cutlayer.state.task_state import TaskCommand
from cutlayer.state.version import Version, is_intact
from cutlayer.system.buffers import Buffer

Command = RegistryCommand | CacheCommand | TaskCommand


def has_urgent_command(commands: Iterable[Command]) -> bool:
    """Whether the write limit must not delay `commands`. It paces steps and cache listings only."""
    return any(not isinstance(each, CacheCommand) or each.erasure for each in commands)


class _Message(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    pass


class Latencies(msgspec.Struct, frozen=True):
    """The sender's median `round_trips` to its peers and `write`, in seconds; 0 is unknown.

    `echoes` holds each peer's last `sent_at`, plus the time since that arrived.
    """

    sent_at: float
    echoes: dict[int, float]
    round_trips: dict[int, float]
    write: float


class Heartbeat(_Message, frozen=True):
    """Sent by every node to every other. `live_peers` lists the nodes whose heartbeats arrive."""

    record: CommitRecord
    number: int
    digest: bytes
    live_peers: tuple[int, ...]
    voting: bool
    leading_epoch: int | None
    has_coordinator: bool
    available: bool
    gauges: dict[str, float]
    latencies: Latencies


class Contribution(_Message, frozen=True):
    """A node's summed gradients with the steps in the sum, and its commands."""

    incarnation: int
    sequence: int
    steps: tuple[Step, ...]
    commands: tuple[Command, ...]
    gradient_sum: Buffer
    replica_count: int


class Rejection(_Message, frozen=True):
    """The coordinator merges no more contributions of `incarnation`."""

    incarnation: int
    reason: str


class Proposal(_Message, frozen=True):
    """A candidate to fsync. The next contribution is due in `flush_delay` seconds."""

    encoded_delta: Buffer
    flush_delay: float


class FlushNotice(_Message, frozen=True):
    """The sender has begun to encode its large contribution `sequence`."""

    sequence: int


class Synced(_Message, frozen=True):
    """The sender has fsynced a candidate and its ancestors. The digest covers the epoch."""

    digest: bytes


class Committed(_Message, frozen=True):
    record: CommitRecord


class Fetch(_Message, frozen=True):
    """A request for what follows version `number`, up to the digest `target` at least."""

    number: int
    target: bytes


class Transfer(_Message, frozen=True):
    """The answer to a Fetch. `snapshot` is a committed version."""

    snapshot: Version | None
    encoded_deltas: tuple[Buffer, ...]

    def __post_init__(self) -> None:
        """A sender with a damaged state stops, and a recipient does not decode the message."""
        if self.snapshot and not is_intact(self.snapshot):
            raise ValueError(f"version {self.snapshot.number} does not match its checksum")


class _ClaimMessage(_Message, frozen=True):
    epoch: int
    incarnation: int
    client: str


class ClaimRequest(_ClaimMessage, frozen=True):
    pass


class ClaimGrant(_ClaimMessage, frozen=True):
    """The claim may be used once the node has version `number`."""

    number: int


class ClaimRecall(_ClaimMessage, frozen=True):
    pass


class ClaimRelease(_ClaimMessage, frozen=True):
    pass


BulkMessage = Contribution | Proposal | Transfer
Message = (
    BulkMessage
    | Heartbeat
    | Rejection
    | FlushNotice
    | Synced
    | Committed
    | Fetch
    | ClaimRequest
    | ClaimGrant
    | ClaimRecall
    | ClaimRelease
)
