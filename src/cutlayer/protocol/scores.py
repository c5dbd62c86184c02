"""A client's scores on its held-out cached rows. See docs/monitoring.md."""

import msgspec


class PairedCounts(msgspec.Struct, frozen=True, array_like=True):
    """Labels that the tail predicted correctly when their rows were cached, and changes since."""

    label_count: int
    baseline_count: int
    lost_count: int
    gained_count: int


class CacheEvaluation(msgspec.Struct, frozen=True):
    """One client's held-out rows under the tail of `version`. `counts` are by metric.

    `label_skill` is the Brier skill score against the client's label frequencies, or None if its
    rows have too few minority labels. The node sets `sample_count`, the client's total by then.
    `class_counts` has the positives of each class alone, by the name of that metric.
    """

    client: str
    version: int
    scored_at: float
    counts: dict[str, PairedCounts]
    label_skill: float | None = None
    label_skill_error: float = 0.0
    sample_count: int = 0
    class_counts: dict[str, PairedCounts] = {}


class CacheScore(msgspec.Struct, frozen=True):
    """One metric as a fraction: `score` now, and `baseline` when the rows were cached.

    `drop` estimates the true loss from all clients' counts, and `drop_low` to `drop_high` is its
    90% credible interval.
    """

    score: float
    baseline: float
    drop: float
    drop_low: float
    drop_high: float
    label_count: int
