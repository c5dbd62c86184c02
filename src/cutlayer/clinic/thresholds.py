"""The probability from which each finding is predicted."""

import itertools
import re
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]
Indices = NDArray[np.intp]
LabelExamples = tuple[frozenset[int], ...]
"""For each entry of the label counts, the IDs of up to MIN_PATIENT_COUNT of its samples."""

MIN_PATIENT_COUNT = 10
"""A finding needs this many patients with it, and as many without, for a threshold or a score."""
FOLD_COUNT = 10


class Thresholds(msgspec.Struct, frozen=True):
    """A value is None if the held-out patients were too few for its finding.

    `image_ids` identify the pixels on which the values were fitted. `tail` is the latest fit's.
    """

    values: tuple[float | None, ...]
    image_ids: frozenset[int]
    tail: str

    def is_newer_than(self, version: int) -> bool:
        """Return whether `tail`, as LatestTail names it, includes a version after `version`."""
        return any(int(number) > version for number in re.findall(r"\d+", self.tail))

    def fill_missing_values(self, earlier: "Thresholds") -> "Thresholds":
        """Replace each None by the value of `earlier`, whose images then count as fitted too.

        One set of images must contain the other. Otherwise their union would grow with each call,
        until no table has the half of it that a new fit needs.
        """
        pairs = zip(self.values, earlier.values, strict=True)
        values = tuple(earlier_value if value is None else value for value, earlier_value in pairs)
        image_ids = self.image_ids | earlier.image_ids
        if values == self.values or image_ids not in (self.image_ids, earlier.image_ids):
            return self
        return Thresholds(values, image_ids, self.tail)


def complete_thresholds(
    fitted_values: Sequence[float | None],
    label_counts: Sequence[int],
    finding_count: int,
    distinct_label_counts: Sequence[int] = (),
) -> list[float]:
    """Give each finding without a fitted value its frequency in training, or 0.5 if it was rare.

    For calibrated probabilities, that frequency maximizes sensitivity plus specificity.
    `label_counts` count an image once in each epoch, and `distinct_label_counts` only once.
    """
    positives, negatives = np.reshape(label_counts or [0] * 2 * finding_count, (2, -1))
    is_supported = np.minimum(positives, negatives) >= MIN_PATIENT_COUNT
    if distinct_label_counts:
        is_supported &= np.reshape(distinct_label_counts, (2, -1)).min(0) >= MIN_PATIENT_COUNT
    defaults = np.where(is_supported, positives / np.maximum(1, positives + negatives), 0.5)
    pairs = itertools.zip_longest(fitted_values, defaults)
    return [float(default if value is None else value) for value, default in pairs]


def add_label_examples(
    examples: LabelExamples, sample_ids: Sequence[int], labels: ArrayLike
) -> LabelExamples:
    """`labels` has a row for each of `sample_ids`, and a column for each finding."""
    columns = np.asarray(labels).T
    masks, ids = np.concatenate([columns == 1, columns == 0]), np.array(sample_ids, np.int64)
    return tuple(
        known_ids
        if len(known_ids) >= MIN_PATIENT_COUNT
        else frozenset(sorted(known_ids.union(ids[mask].tolist()))[:MIN_PATIENT_COUNT])
        for known_ids, mask in zip(examples or [frozenset()] * len(masks), masks, strict=True)
    )


def create_placeholder_examples(label_counts: Sequence[int]) -> LabelExamples:
    """Count each label as an image of its own, since release 0.5.0 recorded no examples.

    The IDs are negative, so they equal no sample's.
    """
    return tuple(frozenset(range(-min(count, MIN_PATIENT_COUNT), 0)) for count in label_counts)


@dataclass(frozen=True)
class LabeledScores:
    """One finding's probability, label and patient index for each image."""

    probabilities: Floats
    is_positive: Flags
    patients: Indices

    @property
    def has_enough_patients(self) -> bool:
        is_predicted = not np.isnan(self.probabilities).any()
        return is_predicted and min(self.count_patients()) >= MIN_PATIENT_COUNT

    def select_rows(self, mask: Flags) -> "LabeledScores":
        return LabeledScores(self.probabilities[mask], self.is_positive[mask], self.patients[mask])

    def count_patients(self) -> tuple[int, int]:
        """Return the numbers of patients with a positive and with a negative image."""
        positive, negative = self.patients[self.is_positive], self.patients[~self.is_positive]
        return len(np.unique(positive)), len(np.unique(negative))

    def fit_threshold(self) -> float | None:
        """Return the threshold closest to full sensitivity and specificity, if it is supported."""
        return self._find_best_threshold() if self.has_enough_patients else None

    def cross_validate_decisions(self) -> Flags:
        """Decide each image by a threshold fitted without its patient. It needs enough patients."""
        indices = np.unique(self.patients, return_inverse=True)[1]
        # Patients with equal labels are adjacent in this order, so each fold gets its share.
        positive_fractions = np.bincount(indices, self.is_positive) / np.bincount(indices)
        folds = positive_fractions.argsort(kind="stable").argsort()[indices] % FOLD_COUNT
        thresholds = [
            self.select_rows(folds != fold)._find_best_threshold() for fold in range(FOLD_COUNT)
        ]
        return self.probabilities >= np.array(thresholds)[folds]

    def _find_best_threshold(self) -> float:
        """The result lies between two images' values, so that rounding changes neither decision."""
        from sklearn.metrics import roc_curve  # Importing scikit-learn takes a second.

        false_rates, true_rates, values = roc_curve(
            self.is_positive, self.probabilities, drop_intermediate=False
        )
        index = 1 + np.hypot(false_rates, 1 - true_rates)[1:].argmin()  # Value 0 is infinite.
        return float(values[index] + np.append(values, 0)[index + 1]) / 2
