"""Whether a client's label conflicts worsen the decisions on other clients' rows. No I/O."""

from collections import Counter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cutlayer.replay.label_conflicts import Conflict, Floats, Margins, Mask, center_outputs

MIN_REFERENCE_LABEL_COUNT = 4
MIN_DEVIATION_RATIO = 0.7
"""The tail's outputs vary less on the rows of a new head or population than on the others' rows."""
MIN_CONFIRMATION_COUNT = 2
"""A conflict at a single evaluation can be chance, unless it took the longest window."""
MIN_PERMUTATION_COUNT = 3
MAX_SCORE_LOSS = 0.1
MAX_SCORE_LOSS_WITHOUT_MATCH = 0.05
"""Random or missing labels can teach the tail nothing that would be worth a loss."""
MIN_LOST_ROW_COUNT = 3
METRIC_NAMES = ("AUROC", "sensitivity", "specificity")


def select_reference_rows(labels: Floats, max_count: int) -> NDArray[np.intp]:
    """Return the indices of `max_count` rows, taking turns among each class and the negatives."""
    positives = labels > 0.5
    groups = np.column_stack([positives, ~positives.any(axis=1)])
    ranks = np.where(groups, groups.cumsum(axis=0), len(labels)).min(axis=1)
    return np.argsort(ranks, kind="stable")[:max_count]


class Harm(NamedTuple):
    """The other clients' `metric` fell by `score_loss`. A permutation has neither."""

    conflict: Conflict
    metric: str = ""
    score_loss: float = 0.0


class HarmTracker:
    """Follows the scores of fixed held-out rows of the other clients, which have `labels`.

    Correct labels conflict too, if they contradict a spurious pattern that the tail has learned. So
    a conflict is harmful only once a score has fallen. The exception is a permutation under a
    public head: no pattern explains it, and clients that train meanwhile fit their held-out rows,
    which hides what they lose on other rows. Each private head has its own code for the classes.
    """

    def __init__(self, labels: Floats, is_multilabel: bool, has_public_head: bool) -> None:
        self._labels = labels
        self._is_multilabel = is_multilabel
        self._has_public_head = has_public_head
        self._is_learned = np.zeros(labels.shape[1], np.bool_)
        self._confirmation_counts: Counter[tuple[int, int | None, int | None]] = Counter()
        self._permutation_counts: Counter[tuple[int, int | None]] = Counter()
        self._scores: dict[tuple[int, int, bool], tuple[Floats, Floats]] = {}

    def is_learned(self, index: int) -> bool:
        """Return whether any call of `find_harm` showed that the tail predicted class `index`."""
        return bool(self._is_learned[index])

    def find_harm(self, outputs: Floats, decisions: Mask, conflicts: list[Conflict]) -> Harm | None:
        """Return the harm by one of the current `conflicts`, given the tail's latest results."""
        margins = Margins(outputs, self._labels, self._is_multilabel, MIN_REFERENCE_LABEL_COUNT)
        self._is_learned |= margins.is_judged & (margins.effects >= margins.min_related_effects)
        for conflict in conflicts:
            index, match = conflict.class_index, conflict.matching_index
            if not self.is_learned(index):
                continue
            key = index, match, conflict.missing.value if conflict.missing else None
            if self._is_confirmed(conflict, outputs, margins):
                self._confirmation_counts[key] += 1
                if conflict.is_permutation and self._has_public_head:
                    self._permutation_counts[index, match] += 1
            if self._permutation_counts[index, match] >= MIN_PERMUTATION_COUNT:
                return Harm(conflict)
            harm = self._update_scores(conflict, margins, decisions[:, index])
            count = self._confirmation_counts[key]
            if harm and count >= (1 if conflict.is_random else MIN_CONFIRMATION_COUNT):
                return harm
        return None

    def _is_confirmed(self, conflict: Conflict, outputs: Floats, margins: Margins) -> bool:
        """Return whether the client's outputs resemble the others' enough to refute its labels."""
        min_deviation = MIN_DEVIATION_RATIO * margins.deviations[conflict.output_index]
        if conflict.is_ambiguous or conflict.deviation < min_deviation:
            return False
        if not conflict.missing:
            return True
        # A weak tail finds many cases where there are none, so compare with the others' rows.
        index, (value, min_fraction, mean_output) = conflict.class_index, conflict.missing
        outputs = center_outputs(outputs, self._is_multilabel)[:, index]
        means = [outputs[rows[:, index]].mean() for rows in (margins.negatives, margins.positives)]
        min_mean = min_fraction * means[value] + (1 - min_fraction) * means[1 - value]
        return bool(mean_output >= min_mean if value else mean_output <= min_mean)

    def _update_scores(self, conflict: Conflict, margins: Margins, decisions: Mask) -> Harm | None:
        """Return a loss of the kind that `conflict` causes, from a level that two evaluations had.

        Labels that match another class teach the tail to give that class's rows their label. So
        only those rows count as negatives, and sensitivity counts only if the class's own rows have
        another label too. Missing positives explain no loss of specificity, and the reverse.
        """
        index, output_index = conflict.class_index, conflict.output_index
        positives, negatives = margins.positives[:, index], margins.negatives[:, index]
        if output_index != index:
            negatives = negatives & margins.positives[:, output_index]
        row_counts = positives.sum(), negatives.sum()
        if not all(row_counts):
            return None
        outputs = margins.outputs[:, index]
        auroc = (np.sign(outputs[positives, None] - outputs[negatives]).mean() + 1) / 2
        rates = decisions[positives].mean(), 1 - decisions[negatives].mean()
        scores = np.array([auroc, *rates], np.float32)
        key = index, output_index, conflict.missing is None
        best, previous = self._scores.get(key, (scores, scores))
        best = np.maximum(best, np.minimum(previous, scores))
        self._scores[key] = best, scores
        has_match = conflict.matching_index is not None
        # While the tail learns correct labels that contradict it, the scores dip and recover.
        losses = best - (np.maximum(previous, scores) if has_match else scores)
        losses[1] *= output_index == index or conflict.is_matched
        if conflict.missing:
            losses[1 + conflict.missing.value] = 0
        losses *= np.round(losses * [min(row_counts), *row_counts]) >= MIN_LOST_ROW_COUNT
        if losses.max() <= (MAX_SCORE_LOSS if has_match else MAX_SCORE_LOSS_WITHOUT_MATCH):
            return None
        return Harm(conflict, METRIC_NAMES[losses.argmax()], float(losses.max()))
