"""How much to replay, and whose rows. No I/O.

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
MIN_WEIGHT = 1.0
"""It is lower while clients lack full shares, since their rows hold an untrained tail's outputs."""
MAX_WEIGHT = 4.0
MAX_RATIO = 0.5
MIN_DRAW_FACTOR = 0.125
"""A client at its fair share is drawn this often, relative to an absent one."""


class ReplayPlan(msgspec.Struct, frozen=True):
    """Replay weighs `weight` times the live rows, and draws clients by their `draw_weights`."""

    weight: float = MIN_WEIGHT
    draw_weights: dict[str, float] = {}

    @property
    def live_weight(self) -> float:
        """The weight of the live rows relative to the replayed ones, or 1 if it is larger."""
        return 1 / max(1.0, self.weight)

    def get_weight(self, client: str) -> float:
        """A new client has no share yet, and may send many batches before its first commit."""
        return self.weight if client in self.draw_weights else MAX_WEIGHT


def compute_ratio(weight: float) -> float:
    """Return the replayed rows per live row. Above MIN_WEIGHT, their sum's variance is constant."""
    return MAX_RATIO * weight * max(weight, MIN_WEIGHT) / MAX_WEIGHT**2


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
        counts = {name: min(sample_counts[name], FULL_SHARE_SAMPLE_COUNT) for name in row_counts}
        fair_shares = _normalize_counts(counts)
        # Weighted by all samples, so that many joiners do not make a trained network look new.
        weighted_sum = sum(sample_counts[name] * count for name, count in counts.items())
        mean_count = weighted_sum / max(1, sum(sample_counts[name] for name in counts))
        if any(row_counts.values()):
            self._add_rows(row_counts, fair_shares)
        self.plan = ReplayPlan(
            _compute_weight(self._excess, MIN_WEIGHT * mean_count / FULL_SHARE_SAMPLE_COUNT),
            {
                client: max(MIN_DRAW_FACTOR * share, share - self._live_shares.get(client, 0.0))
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


def _compute_weight(excess: float, min_weight: float) -> float:
    """Return `ReplayPlan.weight` if the fraction `excess` of the live rows exceeds fair shares.

    It is convex, because the live rows of many clients cancel much of each other's bias.
    """
    return min(MAX_WEIGHT, max(min_weight, 12 * excess**3))


def _normalize_counts(counts: dict[str, int]) -> dict[str, float]:
    total = sum(counts.values())
    return {client: count / total for client, count in counts.items()}
