"""Whether a client's labels contradict a tail that other clients trained. No I/O.

Every statistic is a difference of mean outputs, so neither offsets nor a client's label
frequencies affect it. docs/monitoring.md describes the rule.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]

WINDOW_ROW_COUNTS = (128, 512, 2048)
"""A class is judged on its client's latest rows. A rare class needs a longer window."""
MIN_LABEL_COUNT = 8
"""A class is judged only with this many positives and as many negatives."""
MIN_REFERENCE_LABEL_COUNT = 4
MIN_DEVIATION = 0.75
"""With a lower standard deviation of an output, the tail predicts little, as for a new head."""
MIN_DEVIATION_RATIO = 0.7
"""The tail soon lowers the deviation for rows that it can tell from the other clients' rows."""
MAX_UNRELATED_EFFECT = 0.5
MIN_RELATED_EFFECT = 0.75
"""An effect is a margin divided by the output's standard deviation. 0.75 is an AUROC of 0.7."""
MAX_RANDOM_EFFECT = 0.15
"""An AUROC of 0.54. Correct labels of hard films had 0.2 or more in the longest window."""
MIN_STANDARD_ERROR_COUNT = 4
MAX_MARGIN_LOSS = 0.1
MAX_MARGIN_LOSS_WITHOUT_MATCH = 0.2
"""The limit for a class whose output matches no other labels, or no longer does."""
MAX_BATCH_FRACTION = 0.25
"""If batches explain more of the labels' variance, the rows are sorted by class."""
MIN_PERMUTATION_COUNT = 5
"""Labels that are a permutation at this many evaluations are harmful without a loss of margin.

Clients that train meanwhile fit their held-out rows, which hides what they lose on other rows.
"""


class Margins:
    """`values[k]` is the mean of output k on the positives of class k minus that on its negatives.

    `labels` has a column for each class, and is negative where a label is unknown.
    """

    def __init__(
        self, outputs: Floats, labels: Floats, is_multilabel: bool, min_label_count: int
    ) -> None:
        positives, negatives = labels > 0.5, (labels >= 0) & (labels <= 0.5)
        counts = np.stack([positives.sum(axis=0), negatives.sum(axis=0)])
        if not is_multilabel:  # A softmax ignores a shift, and offsets mask the absent classes.
            outputs = outputs - outputs[:, counts[0] > 0].mean(axis=1, keepdims=True)
        self.is_judged = counts.min(axis=0) >= min_label_count
        inverses = 1 / counts.clip(min=1).astype(np.float32)
        self._outputs, self._weights = outputs, positives * inverses[0] - negatives * inverses[1]
        self.values = (outputs * self._weights).sum(axis=0)
        self.deviations = outputs.std(axis=0).clip(min=1e-6)
        self.effects = self.values / self.deviations
        self.effect_errors = np.sqrt(inverses.sum(axis=0))

    def find_related_classes(self, effects: Floats) -> NDArray[np.bool_]:
        """Return a mask of the classes whose value in `effects` is large and significant."""
        min_effects = np.maximum(MIN_RELATED_EFFECT, MIN_STANDARD_ERROR_COUNT * self.effect_errors)
        is_related: NDArray[np.bool_] = self.is_judged & (effects >= min_effects)
        return is_related

    def find_matching_class(self, index: int) -> int | None:
        """Return a class that output `index` fits better than its own, or `index` if inverted."""
        effects = self._outputs[:, index] @ self._weights / self.deviations[index]
        effects[index] *= -1
        is_related = self.find_related_classes(effects) & (effects > self.effects[index])
        return int((effects * is_related).argmax()) if is_related.any() else None


def are_batches_sorted(labels: Floats, batch_sizes: Sequence[int]) -> bool:
    """Return whether, in any window, the labels differ between batches far more than by chance.

    Margins across such batches measure how the model changed between them, and not the labels.
    """
    batch_indices = np.repeat(np.arange(len(batch_sizes)), batch_sizes)
    for row_count in WINDOW_ROW_COUNTS:
        _, starts, sizes = np.unique(
            batch_indices[-row_count:], return_index=True, return_counts=True
        )
        positives = labels[-row_count:] > 0.5
        residuals = positives - positives.mean(axis=0)
        variation = (residuals**2).sum()
        batch_variation = (np.add.reduceat(residuals, starts) ** 2 / sizes[:, None]).sum()
        chance_fraction = (len(sizes) - 1) / len(positives)
        if batch_variation > variation * max(MAX_BATCH_FRACTION, 3 * chance_fraction):
            return True
    return False


class Conflict(NamedTuple):
    """The output `class_index` misses its labels. `deviation` is its standard deviation.

    With `is_permutation`, the output `matching_index` fits other labels better than its own too.
    With `is_ambiguous`, correct labels of harder films could explain the miss.
    """

    class_index: int
    matching_index: int | None
    deviation: float
    is_permutation: bool = False
    is_ambiguous: bool = False


def find_random_classes(outputs: Floats, labels: Floats, is_multilabel: bool) -> NDArray[np.bool_]:
    """Return a mask of the classes whose effect is significantly below `MAX_RANDOM_EFFECT`.

    It is all false unless the longest window is full and no class has a significant effect in it.
    """
    row_count = WINDOW_ROW_COUNTS[-1]
    margins = Margins(outputs[-row_count:], labels[-row_count:], is_multilabel, MIN_LABEL_COUNT)
    effects, errors = margins.effects, margins.effect_errors
    if len(labels) < row_count or (margins.is_judged & (effects > 3 * errors)).any():
        return np.zeros(len(effects), np.bool_)
    is_random: NDArray[np.bool_] = margins.is_judged & (effects + 2 * errors < MAX_RANDOM_EFFECT)
    return is_random


def find_conflicts(outputs: Floats, labels: Floats, is_multilabel: bool) -> list[Conflict]:
    """Return the conflicts in a client's latest rows, whose `outputs` precede their training.

    An overfitted tail misses some classes of every new client. So a miss is a conflict only if the
    output predicts other labels instead, or if the tail predicts none of the client's classes.
    """
    conflicts: dict[int, Conflict] = {}
    has_predicted_class = False
    for row_count in WINDOW_ROW_COUNTS:
        margins = Margins(outputs[-row_count:], labels[-row_count:], is_multilabel, MIN_LABEL_COUNT)
        effects, errors = margins.effects, margins.effect_errors
        if row_count == WINDOW_ROW_COUNTS[0]:
            deviations = margins.deviations
            is_undecided = deviations >= MIN_DEVIATION
        is_predicted = margins.is_judged & (effects > MAX_UNRELATED_EFFECT)
        is_predicted[list(conflicts)] = False  # Older rows may precede a new label file.
        has_predicted_class |= (is_predicted & (effects > 3 * errors)).any()
        is_undecided &= ~is_predicted
        is_missed = margins.is_judged & (effects + 2 * errors < MAX_UNRELATED_EFFECT)
        for index in np.flatnonzero(is_undecided & is_missed).tolist():
            match = margins.find_matching_class(index)
            is_permutation = match is not None and margins.find_matching_class(match) is not None
            conflicts[index] = Conflict(index, match, float(deviations[index]), is_permutation)
            is_undecided[index] = match is None
        if row_count >= len(labels) or not is_undecided.any():
            break
    matched = [each for each in conflicts.values() if each.matching_index is not None]
    if has_predicted_class or len(matched) == len(conflicts):
        return matched
    is_random = find_random_classes(outputs, labels, is_multilabel)
    return [
        each._replace(is_ambiguous=each.matching_index is None and not is_random[index])
        for index, each in conflicts.items()
    ]


class MarginTracker:
    """Follows the margins of fixed held-out rows of the other clients, which have `labels`.

    `repeated_matches` has each conflict that had the same matching class at two evaluations. A
    single match can be chance, given many classes. An entry stays, because a conflict also ends
    when the tail adopts the client's labels.

    Without `has_public_head`, correct labels can conflict too, since each head has its own code
    for the classes. Only a loss of effect, which a mere scaling of the outputs lacks, counts then.
    """

    def __init__(self, labels: Floats, is_multilabel: bool, has_public_head: bool) -> None:
        self._has_public_head = has_public_head
        self._labels = labels
        self._is_multilabel = is_multilabel
        self._max_values = np.zeros(labels.shape[1], np.float32)
        self._permutation_count = 0
        self._previous_pairs: set[tuple[int, int | None]] = set()
        self.repeated_matches: dict[int, Conflict] = {}

    def is_learned(self, index: int) -> bool:
        """Return whether any call of `find_harm` showed that the tail predicted class `index`."""
        return bool(self._max_values[index])

    def find_harm(
        self, outputs: Floats, conflicts: list[Conflict]
    ) -> tuple[Conflict, float] | None:
        """Return a conflict whose class lost too much of its largest margin, and that fraction.

        The fraction is 0 for a lasting permutation. An ambiguous conflict is never returned,
        because harder films lower the margins as much as random labels do.
        """
        margins = Margins(outputs, self._labels, self._is_multilabel, MIN_REFERENCE_LABEL_COUNT)
        is_learned = margins.find_related_classes(margins.effects)
        values = margins.values if self._has_public_head else margins.effects
        self._max_values = np.maximum(self._max_values, values * is_learned)
        confirmed = [
            each
            for each in conflicts
            if self.is_learned(each.class_index)
            and not each.is_ambiguous
            and each.deviation >= MIN_DEVIATION_RATIO * margins.deviations[each.class_index]
        ]
        matches = {
            each.class_index: each
            for each in confirmed
            if each.matching_index is not None
            and (each.class_index, each.matching_index) in self._previous_pairs
        }
        self.repeated_matches |= matches
        self._previous_pairs |= {(each.class_index, each.matching_index) for each in confirmed}
        unmatched = [each for each in confirmed if each.matching_index is None]
        for conflict in (*unmatched, *self.repeated_matches.values()):
            index = conflict.class_index
            loss = float(1 - values[index] / self._max_values[index])
            if loss > (MAX_MARGIN_LOSS if index in matches else MAX_MARGIN_LOSS_WITHOUT_MATCH):
                return conflict, loss
        permutations = [each for each in confirmed if each.is_permutation]
        if permutations and self._has_public_head:
            self._permutation_count += 1
            if self._permutation_count >= MIN_PERMUTATION_COUNT:
                return permutations[0], 0.0
        return None
