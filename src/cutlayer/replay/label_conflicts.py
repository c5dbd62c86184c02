"""Whether a client's labels contradict a tail that other clients trained. No I/O.

A margin is a difference of mean outputs, so neither offsets nor a client's label frequencies
affect it. docs/monitoring.md describes the rule.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Mask = NDArray[np.bool_]

WINDOW_ROW_COUNTS = (128, 512, 2048)
"""A class is judged on its client's latest rows. A rare class needs a longer window."""
MIN_LABEL_COUNT = 8
"""A class is judged only with this many positives and as many negatives."""
MIN_DEVIATION = 0.75
"""With a lower standard deviation, an output that matches no labels may be that of a new head."""
MIN_MISSING_DEVIATION = 0.4
"""With a lower one, as on a young tail, a run of one label moves an output as far as cases do."""
MAX_UNRELATED_EFFECT = 0.5
MIN_RELATED_EFFECT = 0.75
"""An effect is a margin divided by the output's standard deviation. 0.75 is an AUROC of 0.7."""
MAX_RANDOM_EFFECT = 0.15
"""An AUROC of 0.54. Correct labels of hard films had 0.2 or more in the longest window."""
MIN_STANDARD_ERROR_COUNT = 4
MAX_BATCH_FRACTION = 0.25
"""If batches explain more of the variance of a class's labels, the rows are sorted by it."""
MIN_EXPECTED_LABEL_COUNT = 32
MAX_MISSING_FRACTION = 0.25
"""A label is missing if its frequency predicts that many, and rows have this fraction of them."""


class Margins:
    """The margin of class k is the mean of output k on its positives minus that on its negatives.

    `labels` has a column for each class, and is negative where a label is unknown.
    """

    def __init__(
        self, outputs: Floats, labels: Floats, is_multilabel: bool, min_label_count: int
    ) -> None:
        self.positives, self.negatives = labels > 0.5, (labels >= 0) & (labels <= 0.5)
        counts = np.stack([self.positives.sum(axis=0), self.negatives.sum(axis=0)])
        if not is_multilabel:  # A softmax ignores a shift, and offsets mask the absent classes.
            outputs = outputs - outputs[:, counts[0] > 0].mean(axis=1, keepdims=True)
        self.outputs = outputs
        self.is_judged = counts.min(axis=0) >= min_label_count
        inverses = 1 / counts.clip(min=1).astype(np.float32)
        self._weights = self.positives * inverses[0] - self.negatives * inverses[1]
        self.deviations = outputs.std(axis=0).clip(min=1e-6)
        self.effects = (outputs * self._weights).sum(axis=0) / self.deviations
        self.effect_errors = np.sqrt(inverses.sum(axis=0))
        self.min_related_effects = np.maximum(
            MIN_RELATED_EFFECT, MIN_STANDARD_ERROR_COUNT * self.effect_errors
        )

    def find_best_output(self, index: int, is_trained: Mask) -> tuple[int, float]:
        """Return the output that best fits the labels of class `index`, and its effect.

        The output `index` itself competes with its sign inverted.
        """
        effects = self._weights[:, index] @ self.outputs / self.deviations * is_trained
        effects[index] *= -1
        return int(effects.argmax()), float(effects.max())


def find_sorted_classes(labels: Floats, batch_sizes: Sequence[int]) -> Mask:
    """Return the classes whose labels differ between batches far more than by chance.

    Margins across such batches measure how the model changed between them, and not the labels.
    """
    batch_indices = np.repeat(np.arange(len(batch_sizes)), batch_sizes)
    is_sorted = np.zeros(labels.shape[1], np.bool_)
    for row_count in WINDOW_ROW_COUNTS:
        _, starts, sizes = np.unique(
            batch_indices[-row_count:], return_index=True, return_counts=True
        )
        positives = labels[-row_count:] > 0.5
        residuals = positives - positives.mean(axis=0)
        variations = (residuals**2).sum(axis=0)
        batch_variations = (np.add.reduceat(residuals, starts) ** 2 / sizes[:, None]).sum(axis=0)
        chance_fraction = (len(sizes) - 1) / len(positives)
        is_sorted |= batch_variations > variations * max(MAX_BATCH_FRACTION, 3 * chance_fraction)
    return is_sorted


class MissingLabel(NamedTuple):
    """The label `value`, 0 or 1, has become rare in a client's rows.

    `min_fraction` is halfway between its former frequency and its present one. `mean_output` is
    that of the class on the latest rows, after `center_outputs`.
    """

    value: int
    min_fraction: float
    mean_output: float


def center_outputs(outputs: Floats, is_multilabel: bool) -> Floats:
    """Return `outputs` without the shift that a softmax ignores."""
    return outputs if is_multilabel else outputs - outputs.mean(axis=1, keepdims=True)


class Conflict(NamedTuple):
    """The output `class_index` does not predict a client's labels of that class.

    The output `matching_index` does, with its sign inverted if the two indices are equal. Without
    a match the labels look random, unless one is `missing`. `deviation` is the
    standard deviation of the matching output, or else of the class's own.

    With `is_permutation`, the matches of two or more classes form a cycle. With `is_ambiguous`,
    correct labels of harder films, or of fewer cases, could explain the conflict. With
    `is_matched`, the class's own output matches some labels, as when columns are shifted.
    """

    class_index: int
    matching_index: int | None
    deviation: float
    is_permutation: bool = False
    is_ambiguous: bool = False
    missing: MissingLabel | None = None
    is_matched: bool = False

    @property
    def output_index(self) -> int:
        return self.class_index if self.matching_index is None else self.matching_index

    @property
    def is_random(self) -> bool:
        return self.matching_index is None and not self.missing


def find_conflicts(
    outputs: Floats, labels: Floats, is_multilabel: bool, is_trained: Mask | None = None
) -> list[Conflict]:
    """Return the conflicts in a client's latest rows, whose `outputs` precede their training.

    `is_trained` masks the classes that any client has. Other outputs can fit any labels by chance.
    """
    is_trained = np.ones(labels.shape[1], np.bool_) if is_trained is None else is_trained
    windows = [
        Margins(outputs[-row_count:], labels[-row_count:], is_multilabel, MIN_LABEL_COUNT)
        for row_count, shorter_count in zip(
            WINDOW_ROW_COUNTS, (0, *WINDOW_ROW_COUNTS), strict=False
        )
        if len(labels) > shorter_count
    ]
    matches = _find_matches(windows, is_trained)
    if not matches:
        return _find_misses(windows, is_full=len(labels) >= WINDOW_ROW_COUNTS[-1])
    permuted = matches
    if not is_multilabel:
        permuted = _filter_softmax_matches(matches, windows[:2][-1], is_trained)
    return [
        Conflict(
            index,
            match,
            float(windows[0].deviations[match]),
            is_permutation=_is_in_cycle(index, permuted),
            is_matched=index in matches.values(),
        )
        for index, match in matches.items()
    ]


def _find_matches(windows: Sequence[Margins], is_trained: Mask) -> dict[int, int]:
    """Map each class to the output that fits its labels significantly better than its own does.

    The shortest conclusive window decides, so a match ends once the tail has learned the rows.
    """
    matches: dict[int, int] = {}
    is_undecided = np.ones(len(windows[0].effects), np.bool_)
    for margins in windows:
        for index in np.flatnonzero(is_undecided & margins.is_judged).tolist():
            match, effect = margins.find_best_output(index, is_trained)
            own_effect, error = margins.effects[index], margins.effect_errors[index]
            if effect >= max(margins.min_related_effects[index], own_effect + 3 * error):
                matches[index], is_undecided[index] = match, False
            elif own_effect >= max(effect, MAX_UNRELATED_EFFECT):
                is_undecided[index] = False
    return matches


def _filter_softmax_matches(
    matches: Mapping[int, int], margins: Margins, is_trained: Mask
) -> dict[int, int]:
    """Return the matches whose output is the largest on most positives of their class.

    If a confounder raises a wrong output on one class's rows, it lowers the right one, which then
    matches other labels by contrast. With two classes, that cannot be told from a swap.
    """
    if margins.is_judged.sum() <= 2:
        return {}
    predictions = np.where(is_trained, margins.outputs, -np.inf).argmax(axis=1)
    return {
        index: match
        for index, match in matches.items()
        if 2 * (predictions[margins.positives[:, index]] == match).sum()
        > margins.positives[:, index].sum()
    }


def _is_in_cycle(index: int, matches: Mapping[int, int]) -> bool:
    current = index
    for _ in matches:
        if (current := matches.get(current, -1)) == index:
            return matches[index] != index
    return False


def _find_misses(windows: Sequence[Margins], is_full: bool) -> list[Conflict]:
    """Return the classes that a confident output misses, unless the tail predicts another class.

    An overfitted tail misses some classes of every new client. A miss is ambiguous unless the
    longest window `is_full`, and shows no significant effect of any class.
    """
    deviations = windows[0].deviations
    is_undecided, is_missed = deviations >= MIN_DEVIATION, np.zeros(len(deviations), np.bool_)
    for margins in windows:
        effects, errors = margins.effects, margins.effect_errors
        # Older rows may precede a new label file.
        is_predicted = margins.is_judged & (effects > MAX_UNRELATED_EFFECT) & ~is_missed
        if (is_predicted & (effects > 3 * errors)).any():
            return []
        is_undecided &= ~is_predicted
        is_missed |= (
            is_undecided & margins.is_judged & (effects + 2 * errors < MAX_UNRELATED_EFFECT)
        )
    is_random = margins.is_judged & (effects + 2 * errors < MAX_RANDOM_EFFECT)
    is_random &= is_full and not (margins.is_judged & (effects > 3 * errors)).any()
    return [
        Conflict(index, None, float(deviations[index]), is_ambiguous=not is_random[index])
        for index in np.flatnonzero(is_missed).tolist()
    ]


def find_missing_labels(
    value: int,
    outputs: Floats,
    decisions: Mask,
    labels: Floats,
    frequencies: Floats,
    is_multilabel: bool,
) -> list[Conflict]:
    """Return the classes for which the label `value` has become rare.

    `frequencies` are those of the client's positives so far. A conflict is ambiguous unless the
    tail's `decisions` still have half of the expected labels.
    """
    frequencies = frequencies if value else 1 - frequencies
    means = center_outputs(outputs[-WINDOW_ROW_COUNTS[0] :], is_multilabel).mean(axis=0)
    conflicts: dict[int, Conflict] = {}
    for row_count in WINDOW_ROW_COUNTS[1:] if len(labels) >= WINDOW_ROW_COUNTS[1] else ():
        is_known = labels[-row_count:] >= 0
        counts, known_counts = (labels[-row_count:] == value).sum(axis=0), is_known.sum(axis=0)
        expected = frequencies * known_counts
        found = ((decisions[-row_count:] == value) & is_known).sum(axis=0)
        is_rare = counts < MAX_MISSING_FRACTION * expected
        is_rare &= expected >= MIN_EXPECTED_LABEL_COUNT
        deviations = outputs[-row_count:].std(axis=0)
        for index in np.flatnonzero(is_rare & (deviations >= MIN_MISSING_DEVIATION)).tolist():
            min_fraction = float((expected[index] + counts[index]) / 2 / known_counts[index])
            conflict = Conflict(
                index,
                None,
                float(deviations[index]),
                is_ambiguous=bool(found[index] < expected[index] / 2),
                missing=MissingLabel(value, min_fraction, float(means[index])),
            )
            conflicts.setdefault(index, conflict)
    return list(conflicts.values())
