"""What the commit state machines ask their driver to do, and the context that they share."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import Message
from cutlayer.commit.timeouts import CommitTimeouts, create_timeouts
from cutlayer.protocol.cache_records import CacheCommand, CacheEntry
from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.quorum import get_majority
from cutlayer.protocol.records import ClientRecord
from cutlayer.protocol.task import ReplaySettings
from cutlayer.state.version import Candidate, MergeArithmetic, Version

CachePolicy = Callable[
    [
        Mapping[str, CacheEntry],
        Mapping[str, ClientRecord],
        Sequence[CacheCommand],
        ReplaySettings | None,
    ],
    dict[str, CacheEntry | None],
]
MergeResult = tuple[Candidate, Version] | None
_Result = TypeVar("_Result")


@dataclass(frozen=True)
class Send:
    recipients: tuple[int, ...]
    message: Message


@dataclass(frozen=True)
class WriteDelta:
    """Fsync `candidate`, then call `finish_write`. Writes must complete in order."""

    candidate: Candidate


@dataclass(frozen=True)
class WriteSnapshot:
    """Fsync `version`, delete the deltas not in `kept_digests`, then call `finish_write`."""

    version: Version
    kept_digests: frozenset[bytes]


@dataclass(frozen=True)
class Swap:
    """Compare-and-swap the commit record, then call `finish_swap`.

    `on_result` receives the register's value, or None if the outcome is unknown.
    `known_number` is a version that was committed before the swap began.
    """

    expected: CommitRecord
    new: CommitRecord
    known_number: int
    on_result: Callable[[CommitRecord | None], None]


@dataclass(frozen=True)
class RunMerge:
    """Call `compute`, which is pure and may run in a thread, then call `finish_merge`."""

    compute: Callable[[], MergeResult]
    on_result: Callable[[MergeResult], None]


@dataclass(frozen=True)
class ApplyDelta:
    """Call `compute`, which is pure and may run in a thread, then call `finish_apply`."""

    compute: Callable[[], Version]


@dataclass(frozen=True)
class RunComputation:
    """Call `compute` in a thread, then pass its result to `on_result` as an event."""

    compute: Callable[[], Any]
    on_result: Callable[[Any], None]


@dataclass(frozen=True)
class Publish:
    """`version` is committed. It is the first here to include the steps and commands listed."""

    version: Version
    request_ids: tuple[int, ...]


@dataclass(frozen=True)
class AllowTraining:
    """Train the batch on `version` or later, then call `add_step` or `abandon_step`."""

    request_id: int
    version: Version


@dataclass(frozen=True)
class AllowRead:
    """Answer from `version` or later. It includes every commit made before the request."""

    request_id: int
    version: Version


@dataclass(frozen=True)
class Refuse:
    request_id: int
    error: CutlayerError


@dataclass(frozen=True)
class ReportDiscard:
    """Log why the unmerged steps were discarded. Their requests were refused."""

    reason: str


Write = WriteDelta | WriteSnapshot
Action = (
    Send
    | Write
    | Swap
    | RunMerge
    | ApplyDelta
    | RunComputation
    | Publish
    | AllowTraining
    | AllowRead
    | Refuse
    | ReportDiscard
)


@dataclass
class Context:
    """A node's constants, its monotonic time in seconds, and its pending actions."""

    index: int
    server_count: int
    merge_rule: MergeArithmetic
    update_cache: CachePolicy
    max_write_bytes_per_second: float
    timeouts: CommitTimeouts = field(default_factory=create_timeouts)
    is_state_small: bool = True
    now: float = 0.0
    actions: list[Action] = field(default_factory=list)
    own_messages: list[Message] = field(default_factory=list)

    @property
    def majority(self) -> int:
        return get_majority(self.server_count)

    @property
    def peers(self) -> tuple[int, ...]:
        return tuple(index for index in range(self.server_count) if index != self.index)

    def run_computation(
        self, compute: Callable[[], _Result], on_result: Callable[[_Result], None]
    ) -> None:
        """Run work that grows with the state: at once for a small one, else in a thread."""
        if self.is_state_small:
            on_result(compute())
        else:
            self.actions.append(RunComputation(compute, on_result))

    def send(self, message: Message, *recipients: int) -> None:
        if self.index in recipients:
            self.own_messages.append(message)
        if others := tuple(index for index in recipients if index != self.index):
            self.actions.append(Send(others, message))
