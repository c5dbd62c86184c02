"""When the next round starts, and when each node flushes its contribution to it. Pure functions."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace

WRITE_BURST_SECONDS = 1.0
GATHER_TO_MERGE_RATIO = 2.0
MAX_SUBMITTED_COUNT = 4
"""A resend must fit a connection's queue, which would drop the one that has to merge first."""


@dataclass(frozen=True)
class RoundSchedule:
    """A round starts from `start_at`, once `expected_nodes` have contributed or at `gather_until`.

    Large contributions are still in transit when the previous round commits, and waiting for them
    is faster than merging them a round later. So the round also waits for the sequence numbers in
    `announced`, by node, until `announced_until`.
    """

    start_at: float = 0.0
    gather_until: float = 0.0
    expected_nodes: frozenset[int] = frozenset()
    announced: Mapping[int, int] = field(default_factory=dict)
    announced_until: float = 0.0

    def is_due(self, now: float, sequences: Mapping[int, int]) -> bool:
        """`sequences` has the last queued contribution of each node that has any."""
        if now < self.announced_until and any(
            sequences.get(node, 0) < sequence for node, sequence in self.announced.items()
        ):
            return False
        is_gathered = all(node in sequences for node in self.expected_nodes)
        return now >= self.start_at and (is_gathered or now >= self.gather_until)

    def add_announcement(self, node: int, sequence: int, deadline: float) -> "RoundSchedule":
        """The round's first `deadline` holds, so that later announcements cannot postpone it."""
        return replace(
            self,
            announced={**self.announced, node: sequence},
            announced_until=self.announced_until or deadline,
        )

    def skip_write_delay(self, now: float) -> "RoundSchedule":
        return replace(self, start_at=min(self.start_at, now))

    def get_flush_delay(self, now: float) -> float:
        """Half of the time until the start is left for the contributions' transit."""
        return max(0.0, (self.start_at - now) / 2)


def schedule_round(
    previous: RoundSchedule,
    now: float,
    *,
    merge_seconds: float,
    write_seconds: float,
    max_gather_seconds: float,
    contributors: Iterable[int],
) -> RoundSchedule:
    """Schedule the round after the one that is proposed `now`.

    `write_seconds` is the proposal's size over the permitted write rate. `start_at` is a token
    bucket of that time, so it bounds the bytes written to each disk whatever the tail's size.
    """
    return RoundSchedule(
        start_at=max(previous.start_at, now - WRITE_BURST_SECONDS) + write_seconds,
        gather_until=now + min(GATHER_TO_MERGE_RATIO * merge_seconds, max_gather_seconds),
        expected_nodes=frozenset(contributors),
    )


def is_flush_due(submitted_count: int, unproposed_count: int, has_new_proposal: bool) -> bool:
    """A node flushes one contribution a round, even if the previous one just missed its round."""
    return submitted_count < MAX_SUBMITTED_COUNT and unproposed_count <= has_new_proposal
