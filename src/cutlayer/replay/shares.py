"""How much to replay, and whose rows. No I/O.

Every client has a fair share of the tail's gradient. Replay grows with the part of the live rows
that exceeds its senders' fair shares, and draws from the clients that are below theirs.

Joiners dilute those shares. So replay also grows with the part of the earlier training, and of
each label's examples, that came from clients that are now absent.

A client whose labels change abruptly harms the others before they have missed enough batches to be
absent. While it sends the live rows, the idle clients therefore count as absent at once.
"""

import itertools
import math
from collections.abc import Container, Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.protocol.records import LedgerEntry

Floats = NDArray[np.float64]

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
ABSENT_BATCH_COUNT = 32
"""A client is wholly absent once its share would have given it this many more batches."""
MIN_MEASURED_ABSENCE = 0.25
"""After this fraction of ABSENT_BATCH_COUNT, a client is in `ReplayPlan.absent_clients`."""
FADE_BATCH_COUNT = 64
"""Over this many batches after ABSENT_BATCH_COUNT, a value of `ReplayPlan.fades` rises to 1."""
MAX_SHARE_FACTOR = 16
"""An absent client keeps at most this multiple of its fair share, so that a network's first clients
do not restrain hundreds of later ones."""
MIN_LABEL_FREQUENCY = 1 / 64
"""The only client with a label counts fully for it from this frequency, and less below it."""


class ReplayPlan(msgspec.Struct, frozen=True):
    """Replay weighs `weight` times the live rows, and draws clients by their `draw_weights`.

    Live gradients are damped in the outputs that regress for `absent_clients`. That costs a second
    pass, so the set is empty unless their absence raises the weight, or that is MAX_WEIGHT.
    `fades` says for those clients how far the label term of their rare classes has faded.
    """

    weight: float = MIN_WEIGHT
    draw_weights: dict[str, float] = {}
    absent_clients: frozenset[str] = frozenset()
    fades: dict[str, float] = {}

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

    def __init__(self, ledger: Mapping[str, LedgerEntry]) -> None:
        self._sample_counts = {client: entry.sample_count for client, entry in ledger.items()}
        self._live_shares: dict[str, float] = {}
        # The fraction of the average that is unknown, because it precedes a restart.
        self._unknown_fraction = float(any(self._sample_counts.values()))
        self._excess = self._unknown_fraction
        self._min_absences: dict[str, float] = {}
        self._uncounted_row_counts: dict[str, int] = {}
        self.plan = ReplayPlan()
        self.is_update_due = False
        """Whether `plan` must not wait for its periodic update. A small tail trains dozens of
        batches in that interval, and a joiner's would all be undamped and at the full rate."""

    def observe_ledger(
        self,
        previous: Mapping[str, LedgerEntry],
        ledger: Mapping[str, LedgerEntry],
        changed_clients: Sequence[str],
    ) -> None:
        """Set `is_update_due` after a time constant of the live shares, or a window's reset."""
        for client in changed_clients:
            if entry := ledger.get(client):
                row_count = entry.sample_count - self._sample_counts.get(client, 0)
                self._uncounted_row_counts[client] = max(0, row_count)
                if is_window_reset(entry) and not is_window_reset(previous.get(client)):
                    self.is_update_due = True
        if sum(self._uncounted_row_counts.values()) >= WINDOW_ROWS_PER_CLIENT * max(1, len(ledger)):
            self.is_update_due = True

    def update_plan(
        self, ledger: Mapping[str, LedgerEntry], suspended: Container[str] = ()
    ) -> None:
        """Count the rows merged since the last call."""
        sample_counts = {client: entry.sample_count for client, entry in ledger.items()}
        row_counts = {
            client: max(0, count - self._sample_counts.get(client, 0))
            for client, count in sample_counts.items()
            if count and client not in suspended
        }
        self._sample_counts = sample_counts
        self._uncounted_row_counts, self.is_update_due = {}, False
        if not row_counts:
            self.plan = ReplayPlan(0.0)
            return
        counts = {name: min(sample_counts[name], FULL_SHARE_SAMPLE_COUNT) for name in row_counts}
        fair_shares = _normalize_counts(counts)
        # Weighted by all samples, so that many joiners do not make a trained network look new.
        weighted_sum = sum(sample_counts[name] * count for name, count in counts.items())
        mean_count = weighted_sum / sum(sample_counts[name] for name in counts)
        if any(row_counts.values()):
            self._add_rows(row_counts, fair_shares)
            self._min_absences = _compute_min_absences(ledger, row_counts)
        absent_fraction, draw_weights, missed_counts = _weigh_clients(
            [ledger[client] for client in fair_shares],
            np.array(list(fair_shares.values())),
            np.array([self._live_shares.get(client, 0.0) for client in fair_shares]),
            np.array([self._min_absences.get(client, 0.0) for client in fair_shares]),
        )
        min_weight = MIN_WEIGHT * mean_count / FULL_SHARE_SAMPLE_COUNT
        weight = _compute_weight(max(self._excess, absent_fraction), min_weight)
        is_measured = weight == MAX_WEIGHT or _compute_weight(absent_fraction, 0) > MIN_WEIGHT
        is_absent = (missed_counts >= MIN_MEASURED_ABSENCE * ABSENT_BATCH_COUNT) & is_measured
        fades = ((missed_counts - ABSENT_BATCH_COUNT) / FADE_BATCH_COUNT).clip(0, 1) * is_absent
        self.plan = ReplayPlan(
            weight,
            dict(zip(fair_shares, draw_weights.tolist(), strict=True)),
            frozenset(itertools.compress(fair_shares, is_absent)),
            {name: fade for name, fade in zip(fair_shares, fades.tolist(), strict=True) if fade},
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


def _compute_min_absences(
    ledger: Mapping[str, LedgerEntry], row_counts: dict[str, int]
) -> dict[str, float]:
    """Return the fraction of rows sent with a reset window, for each idle client."""
    stable_counts = {
        client: count for client, count in row_counts.items() if not is_window_reset(ledger[client])
    }
    fraction = 1 - sum(stable_counts.values()) / sum(row_counts.values())
    return {client: fraction for client, count in row_counts.items() if not count}


def is_window_reset(entry: LedgerEntry | None) -> bool:
    """Whether a class's current run has replaced its window, as in `model/label_shift.py`."""
    if entry is None or not entry.recent_counts:
        return False
    window, run = np.reshape(entry.recent_counts, (2, 2, -1))
    # With `cross_entropy`, `label_counts` has no row of negatives.
    totals = np.reshape(entry.label_counts, (-1, run.shape[1]))
    return bool(((run[: len(totals)] < totals) & ~window.any(axis=0)).any())


def _weigh_clients(
    entries: Sequence[LedgerEntry], fair_shares: Floats, live_shares: Floats, min_absences: Floats
) -> tuple[float, Floats, Floats]:
    """Return the absent part of the training or of any label, draw weights and missed batches."""
    sample_counts, step_counts, batch_indices = np.array(
        [(entry.sample_count, entry.step_id, entry.batch_index) for entry in entries], float
    ).T.clip(min=1)
    full_fractions = np.minimum(1, sample_counts / FULL_SHARE_SAMPLE_COUNT)
    # Each client's share of all samples up to its last step, which later joiners do not change.
    earlier_sizes, later_sizes = _estimate_batch_sizes(sample_counts, step_counts, batch_indices)
    former_shares = full_fractions * np.minimum(1, sample_counts / batch_indices / earlier_sizes)
    missed_counts = (batch_indices.max() - batch_indices) * np.maximum(fair_shares, former_shares)
    # A larger batch of another client counts as several of this client's.
    own_sizes = (sample_counts / step_counts).clip(min=REFERENCE_BATCH_SIZE)
    missed_counts *= (later_sizes / own_sizes).clip(min=1)
    # Otherwise clients that all send sorted rows would be absent between their own batches.
    is_exempt = (missed_counts < 1) & np.array(list(map(is_window_reset, entries)))
    missed_counts = np.maximum(missed_counts, ~is_exempt * min_absences * ABSENT_BATCH_COUNT)
    absences = np.minimum(1, missed_counts / ABSENT_BATCH_COUNT)
    absent_shares = absences * np.minimum(former_shares, MAX_SHARE_FACTOR * fair_shares)

    columns = list(itertools.zip_longest(*(entry.label_counts for entry in entries), fillvalue=0))
    frequencies = (np.reshape(columns, (-1, len(entries))) / sample_counts).T
    examples = fair_shares[:, None] * frequencies
    min_totals = MIN_LABEL_FREQUENCY * fair_shares / full_fractions
    label_shares = examples / np.maximum(examples.sum(axis=0), min_totals[:, None])

    deficits = np.maximum(absences, 1 - live_shares / fair_shares).clip(min=MIN_DRAW_FACTOR)
    shares = np.maximum(fair_shares, label_shares.max(axis=1, initial=0))
    absent_fraction = (absences @ label_shares).max(initial=absent_shares.sum())
    return float(absent_fraction), np.maximum(deficits * shares, absent_shares), missed_counts


def _estimate_batch_sizes(
    sample_counts: Floats, step_counts: Floats, batch_indices: Floats
) -> tuple[Floats, Floats]:
    """Return the mean size of all batches up to each client's last step, and of those after it.

    The ledger has only totals. So, going back in time, a client's batches enter a pool at its last
    step, and each interval between two last steps takes batches of the mean size from that pool.
    """
    order = np.argsort(-batch_indices)
    intervals = -np.diff(batch_indices[order], prepend=batch_indices.max())
    columns = intervals.tolist(), sample_counts[order].tolist(), step_counts[order].tolist()
    added_samples = added_steps = taken_samples = taken_steps = 0.0
    totals = []
    for interval, sample_count, step_count in zip(*columns, strict=True):
        if count := min(interval, added_steps - taken_steps):
            taken_samples += count * (added_samples - taken_samples) / (added_steps - taken_steps)
            taken_steps += count
        totals.append((taken_samples, taken_steps))
        added_samples, added_steps = added_samples + sample_count, added_steps + step_count
    later_samples, later_steps = np.array(totals)[order.argsort()].T
    earlier_sizes = (added_samples - later_samples) / (added_steps - later_steps)
    return earlier_sizes, later_samples / later_steps.clip(min=1)


def _compute_weight(excess: float, min_weight: float) -> float:
    """Return `ReplayPlan.weight` if the fraction `excess` of the live rows exceeds fair shares.

    It is convex, because the live rows of many clients cancel much of each other's bias.
    """
    return min(MAX_WEIGHT, max(min_weight, 12 * excess**3))


def _normalize_counts(counts: dict[str, int]) -> dict[str, float]:
    total = sum(counts.values())
    return {client: count / total for client, count in counts.items()}
