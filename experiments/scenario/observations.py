"""What the scenario records besides the clients' histories. Times are Unix seconds.

The files are unbuffered JSON lines, because a server's sampler loses power with its server.
"""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec

from cutlayer.bench.history.events import FinalEntry, Header, Record, ServerUsage
from cutlayer.protocol.api import ServerStatus
from cutlayer.protocol.cache_records import ErasureReport
from cutlayer.protocol.errors import FormatVersionError
from experiments.scenario.timeline import Timeline

FORMAT_VERSION = 1


class JoinObservation(Record, frozen=True, tag="Enrollment"):
    client: str
    started_at: float
    finished_at: float


class Accuracy(Record, frozen=True):
    """A client's balanced accuracy on held-out samples, measured after `event`."""

    client: str
    event: str
    percent: float


class Leave(Record, frozen=True):
    """A call of `leave`, which returns once the client's cache is unrecoverable.

    `sample_count` is the ledger's just before the call. The tombstone keeps only the last step ID.
    """

    client: str
    sample_count: int
    started_at: float
    finished_at: float


class Audit(Record, frozen=True):
    """A leaver's erasure at the end of the run."""

    report: ErasureReport


class StatusSample(Record, frozen=True):
    """`cached_samples` has the minimum, mean and maximum over each group's enrolled clients."""

    time: float
    can_commit: bool
    servers: tuple[ServerStatus, ...]
    cached_samples: dict[str, tuple[int, float, int]]


Observation = (
    Timeline | JoinObservation | Accuracy | Leave | Audit | StatusSample | ServerUsage | FinalEntry
)
Observer = Callable[[Observation], object]


@contextlib.contextmanager
def open_observer(directory: Path, name: str) -> Iterator[Observer]:
    """Yield a function that appends an observation to a new file in `directory`."""
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / f"{name}.observations").open("xb", buffering=0) as file:
        file.write(msgspec.json.encode(Header(FORMAT_VERSION)) + b"\n")
        yield lambda observation: file.write(msgspec.json.encode(observation) + b"\n")


def read_observations(paths: Iterable[Path]) -> Iterator[Observation]:
    """Yield the observations of `paths`, without any unterminated last line."""
    decode = msgspec.json.Decoder(Observation).decode
    for path in paths:
        header, *lines = path.read_bytes().split(b"\n")
        format_version = msgspec.json.decode(header, type=Header).format_version
        if format_version != FORMAT_VERSION:
            raise FormatVersionError(
                f"{path} has format version {format_version}; this release reads {FORMAT_VERSION}"
            )
        yield from map(decode, lines[:-1])
