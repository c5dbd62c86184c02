"""How much to replay, and whose rows (journal/replay-shares.md). No I/O.

Every client has a fair share of the tail's gradient. Replay grows with the part of the live rows
that exceeds its senders' fair shares, and draws from the clients that are below theirs.
"""

import math
from collections.abc import Container, Mapping

import msgspec

FULL_SHARE_SAMPLE_COUNT = 1024
"""A client that has trained fewer samples has less to lose, and a proportionally smaller share."""
WINDOW_ROWS_PER_CLIENT = 128
"""The time constant of the live shares is this many rows for each client."""
MIN_RATIO = 0.125
MAX_RATIO = 0.5
ROW_WEIGHT = 8.0
"""The weight of a replayed row, relative to a live one, at `ReplayPlan.ratio`."""


class ReplayPlan(msgspec.Struct, frozen=True):
    """Replay `ratio` rows per live row, and draw clients in proportion to `draw_weights`."""

    ratio: float = MIN_RATIO
    draw_weights: dict[str, float] = {}

    @property
    def live_weight(self) -> float:
        """The weight of the live rows relative to the replayed ones, or 1 if it is larger."""
        return min(1.0, 1 / (ROW_WEIGHT * self.ratio))

    def get_ratio(self, client: str) -> float:
        """A new client has no share yet, and may send many batches before its first commit."""
        return self.ratio if client in self.draw_weights else MAX_RATIO


class ShareTracker:
    """Keeps an exponential moving average of each client's share of the live rows."""

    def __init__(self, sample_counts: Mapping[str, int]) -> None:
        self._sample_counts = sample_counts
        self._live_shares: dict[str, float] = {}
        # The fraction of the average that is unknown, because it precedes a restart.
        self._unknown_fraction = float(any(sample_counts.values()))
        self._excess = self._unknown_fraction
        self.plan = ReplayPlan()

    def update_plan(self, sample_counts: Mapping[str, int], suspended: Container[str] = ()) -> None:
        """Count the rows merged since the last call. `sample_counts` are the ledger's totals."""
        row_counts = {
            client: max(0, count - self._sample_counts.get(client, 0))
            for client, count in sample_counts.items()
            if count and client not in suspended
        }
        self._sample_counts = sample_counts
        fair_shares = _normalize_counts(
            {client: min(sample_counts[client], FULL_SHARE_SAMPLE_COUNT) for client in row_counts}
        )
        if any(row_counts.values()):
            self._add_rows(row_counts, fair_shares)
        self.plan = ReplayPlan(
            _compute_ratio(self._excess),
            {
                client: max(MIN_RATIO * share, share - self._live_shares.get(client, 0.0))
                for client, share in fair_shares.items()
            },
        )

    def _add_rows(self, row_counts: dict[str, int], fair_shares: dict[str, float]) -> None:
        duration = sum(row_counts.values()) / WINDOW_ROWS_PER_CLIENT
        decay, new_shares = math.exp(-duration / len(row_counts)), _normalize_counts(row_counts)
        self._unknown_fraction *= decay
        rate = (1 - decay) / (1 - self._unknown_fraction)  # Bias correction, as in Adam.
        self._live_shares = {
            client: (1 - rate) * self._live_shares.get(client, 0.0) + rate * share
            for client, share in new_shares.items()
        }
        excess = sum(
            share * (1 - fair_shares[client] / self._live_shares[client])
            for client, share in new_shares.items()
            if self._live_shares[client] > fair_shares[client]
        )
        self._excess = excess + math.exp(-duration) * (self._excess - excess)


def _compute_ratio(excess: float) -> float:
    """Return the replayed rows per live row if the fraction `excess` of them exceeds fair shares.

    It is convex, because the live rows of many clients cancel much of each other's bias.
    """
    return min(MAX_RATIO, max(MIN_RATIO, 1.5 * excess**3))


def _normalize_counts(counts: dict[str, int]) -> dict[str, float]:
    total = sum(counts.values())
    return {client: count / total for client, count in counts.items()}
