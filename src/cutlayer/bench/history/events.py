"""The record of a benchmark: events as gzipped JSON lines. Times are Unix seconds."""

import contextlib
import gzip
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from cutlayer.protocol.checked_format import check_format_version
from cutlayer.protocol.errors import ConfigurationError

FORMAT_VERSION = 2

ACKNOWLEDGED = "acknowledged"
ABANDONED = "abandoned"
STALLED = "stalled"

Intent = Literal["train", "resend", "conflict"]
LoadKind = Literal["default", "dense"]


class Record(msgspec.Struct, frozen=True, tag=True, omit_defaults=True, gc=False):
    """Base class of the events and their parts."""


class Header(Record, frozen=True):
    format_version: int


class Phase(Record, frozen=True):
    """A measured interval. `rate` is in samples per second; None means unpaced."""

    number: int
    started_at: float
    finished_at: float
    rate: float | None = None


class Workload(Record, frozen=True):
    """What the clients of one load process send."""

    load: LoadKind
    wire_format: str


class Participant(Record, frozen=True):
    """A client. `row` is its row of the counting tail, and `timeout` that of its calls."""

    name: str
    row: int
    timeout: float | None = None


class View(Record, frozen=True):
    """What a gradient of the counting tail shows of the weights that it was computed on.

    The counts are of applied batches: the client's own, all clients', and one other client's.
    `decreased_row_count` compares every client's count with the previous gradient's.
    """

    own_count: float
    total_count: float
    witness_row: int
    witness_count: float
    decreased_row_count: int = 0


class StepCall(Record, frozen=True, tag="Call"):
    """One call of `train_step`, or of `submit_step` together with the `wait` that follows it.

    Calls with one `batch_number` have the same payload. Only a pending step has `gradient_at`, the
    time of its early gradient. If its `wait` times out, each further `wait` is another StepCall.
    `is_unapplied` means that an error listed it in `unapplied_step_ids`, and `is_pinned` that the
    caller could connect to only one server.

    `outcome` is ACKNOWLEDGED, an error's code, ABANDONED (a simulated crash) or STALLED (no
    acknowledgement by the end of the run). `seen_version` is the highest version in the caller's
    earlier replies. `error_text` is the error's message, or what is wrong with the gradient.
    """

    client: str
    batch_number: int
    sample_count: int
    started_at: float
    finished_at: float
    seen_version: int
    intent: Intent = "train"
    outcome: str = ACKNOWLEDGED
    step_id: int = 0
    version: int = 0
    duplicate: bool = False
    error_text: str = msgspec.field(default="", name="problem")
    view: View | None = None
    gradient_at: float | None = None
    is_unapplied: bool = False
    is_pinned: bool = False


class Exclusion(Record, frozen=True):
    """An interval in which a client was suspended or had left, from the request on.

    The step IDs are the ledger's, once the exclusion was confirmed and at the end of the interval.
    """

    client: str
    started_at: float
    finished_at: float
    confirmed_step_id: int
    final_step_id: int


class FinalEntry(Record, frozen=True):
    """A client's ledger entry after its last call, and its exported row of the counting tail.

    The ledger has no `sample_count` for a client that has left.
    """

    client: str
    last_step_id: int
    sample_count: int | None
    cells: tuple[float, ...] = ()


class Export(Record, frozen=True):
    """An export of the counting tail. `counts` has the total of each row that is not zero."""

    version: int
    counts: dict[int, float]


class Digest(Record, frozen=True):
    """The digest that `source`, a server's status or an export, gave for `version`."""

    source: Literal["status", "export"]
    version: int
    digest: str


class Fault(Record, frozen=True):
    """A fault that was in force for all of `started_at` to `finished_at`.

    `recovery_seconds` is how long all servers then took to be healthy; None if they never were.
    """

    kind: str
    servers: tuple[int, ...]
    started_at: float
    finished_at: float
    recovery_seconds: float | None
    has_majority: bool = True
    detail: str = ""


class GeneratorUsage(Record, frozen=True):
    """A load process's share of a core and its event loop's mean lag, in the past second."""

    process: str
    time: float
    cpu_share: float
    lag_seconds: float


class ServerUsage(Record, frozen=True):
    """Totals over a local server's processes. CPU time and writes count from its start.

    `written_bytes` and `descriptor_count` are None without root: the processes are not dumpable.
    """

    index: int
    time: float
    uptime_seconds: float
    cpu_seconds: float
    written_bytes: int | None
    memory_bytes: int
    disk_bytes: int
    descriptor_count: int | None


class NetworkUsage(Record, frozen=True):
    """The bytes that this machine has sent on all interfaces, loopback included."""

    time: float
    sent_bytes: int


Event = (
    Phase
    | Workload
    | Participant
    | StepCall
    | Exclusion
    | FinalEntry
    | Export
    | Digest
    | Fault
    | GeneratorUsage
    | ServerUsage
    | NetworkUsage
)
Recorder = Callable[[Event], object]
EventType = TypeVar("EventType", bound=Record)


class History:
    """Events, indexed by type."""

    def __init__(self, events: Iterable[Event]) -> None:
        self._events_by_type: dict[type, list[Any]] = defaultdict(list)
        for event in events:
            self._events_by_type[type(event)].append(event)

    def select(self, event_type: type[EventType]) -> list[EventType]:
        return self._events_by_type[event_type]

    def group_batches(self) -> dict[str, list[list[StepCall]]]:
        """Return each participant's batches, each as its calls, all in order of starting time."""
        batches: dict[str, dict[int, list[StepCall]]] = {
            participant.name: defaultdict(list) for participant in self.select(Participant)
        }
        for call in sorted(self.select(StepCall), key=lambda call: call.started_at):
            batches[call.client][call.batch_number].append(call)
        return {name: list(by_number.values()) for name, by_number in batches.items()}


@contextlib.contextmanager
def open_recorder(path: Path) -> Iterator[Recorder]:
    """Yield a function that appends an event to the new history file `path`."""
    encode = msgspec.json.Encoder().encode
    with gzip.open(path, "wb", compresslevel=1) as file:
        file.write(encode(Header(FORMAT_VERSION)) + b"\n")
        yield lambda event: file.write(encode(event) + b"\n")


def write_history(path: Path, events: Iterable[Event]) -> None:
    with open_recorder(path) as record:
        for event in events:
            record(event)


def read_events(paths: Iterable[Path]) -> Iterator[Event]:
    """Yield the events of the history files `paths`."""
    decode = msgspec.json.Decoder(Event).decode
    for path in paths:
        try:
            with gzip.open(path) as file:
                format_version = msgspec.json.decode(file.readline(), type=Header).format_version
                check_format_version(f"history file {path}", format_version, 1, FORMAT_VERSION)
                yield from map(decode, file)
        except (OSError, EOFError, msgspec.DecodeError) as error:
            raise ConfigurationError(f"history file {path} is unreadable: {error}") from error
