"""Scores with 95% confidence intervals, in which patients are the independent units.

This module takes arrays, and knows no model and no file. See docs/scores.md for the methods.
"""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from msgspec.structs import astuple, replace
from numpy.typing import NDArray

from cutlayer.clinic.thresholds import (
    MIN_PATIENT_COUNT,
    Flags,
    Floats,
    Indices,
    LabeledScores,
)

Interval = tuple[float, float]

_AUROC_TRIALS_PER_PATIENT = 2
"""Bounds the precision of an AUROC near 1, whose observed variance can be 0."""


class Estimate(msgspec.Struct, frozen=True):
    """A value and its 95% confidence interval."""

    value: float
    low: float
    high: float


class FindingScore(msgspec.Struct, frozen=True):
    """The score of one finding, or of one class against the others. The counts are of images.

    An estimate is None if the data cannot support it, and `withheld_reason` then says why.
    `threshold` is None in a single-label task, where the most probable class is predicted.
    """

    positives: int
    negatives: int
    positive_patients: int
    negative_patients: int
    threshold: float | None
    auroc: Estimate | None = None
    sensitivity: Estimate | None = None
    specificity: Estimate | None = None
    withheld_reason: str = ""


class Evaluation(msgspec.Struct, frozen=True, omit_defaults=True):
    """Accuracy for a single-label task, or AUROC for a multilabel one, and each finding's score.

    `auroc` repeats the values of `findings`, and `mean_auroc` is the mean of those not withheld.
    """

    sample_count: int
    accuracy: float | None = None
    balanced_accuracy: float | None = None
    auroc: dict[str, float | None] | None = None
    mean_auroc: float | None = None
    accuracy_interval: Interval | None = None
    balanced_accuracy_interval: Interval | None = None
    mean_auroc_interval: Interval | None = None
    patient_count: int = 0
    tail: str = ""
    findings: dict[str, FindingScore] = {}


@dataclass(frozen=True)
class Predictions:
    """`probabilities` has a column for each class. `patients` has an index for each image.

    `labels` holds class indices, or 1, 0 and -1 (unknown) for each finding.
    """

    probabilities: Floats
    labels: NDArray[np.int64]
    patients: Indices

    def fit_thresholds(self) -> tuple[float | None, ...]:
        """Return each finding's threshold, or None where the patients are too few."""
        indices = range(self.probabilities.shape[1])
        return tuple(self._select_finding(index)[1].fit_threshold() for index in indices)

    def score_classes(self, class_names: Sequence[str]) -> Evaluation:
        """Score a single-label task."""
        predicted = self.probabilities.argmax(axis=1)
        is_correct = predicted == self.labels
        accuracy = estimate_proportion(is_correct, self.patients)
        masks = (self.labels == label for label in np.unique(self.labels))
        recalls = [estimate_proportion(is_correct[mask], self.patients[mask]) for mask in masks]
        balanced_accuracy, balanced_interval = average_estimates(recalls)
        findings = {}
        for index, name in enumerate(class_names):
            rows = LabeledScores(self.probabilities[:, index], self.labels == index, self.patients)
            findings[name] = _score_finding(rows, rows, predicted == index, None)
        return Evaluation(
            len(self.labels),
            accuracy.value,
            balanced_accuracy,
            balanced_accuracy_interval=balanced_interval,
            accuracy_interval=(accuracy.low, accuracy.high),
            patient_count=len(np.unique(self.patients)),
            findings=findings,
        )

    def score_findings(
        self, class_names: Sequence[str], thresholds: Sequence[float], is_fitted: Flags
    ) -> Evaluation:
        """Score a multilabel task. `is_fitted` marks the images that `thresholds` were fitted on.

        Those images would bias sensitivity and specificity upward. They are cross-validated, or
        left out if they are too few for that.
        """
        findings = {}
        for index, (name, threshold) in enumerate(zip(class_names, thresholds, strict=True)):
            is_known, rows = self._select_finding(index)
            decisions, is_used = rows.probabilities >= threshold, ~is_fitted[is_known]
            if (fitted_rows := rows.select_rows(~is_used)).has_enough_patients:
                decisions[~is_used] = fitted_rows.cross_validate_decisions()
                is_used[:] = True
            used_rows = rows.select_rows(is_used)
            findings[name] = _score_finding(rows, used_rows, decisions[is_used], threshold)
        auroc = {name: each.auroc.value if each.auroc else None for name, each in findings.items()}
        mean, interval = average_estimates([each.auroc for each in findings.values() if each.auroc])
        return Evaluation(
            len(self.labels),
            auroc=auroc,
            mean_auroc=mean,
            mean_auroc_interval=interval,
            patient_count=len(np.unique(self.patients)),
            findings=findings,
        )

    def _select_finding(self, index: int) -> tuple[Flags, LabeledScores]:
        """Return which images have a known label for the finding, and those images."""
        labels = self.labels[:, index]
        rows = LabeledScores(self.probabilities[:, index], labels == 1, self.patients)
        return labels >= 0, rows.select_rows(labels >= 0)


def estimate_proportion(is_success: Flags, patients: Indices) -> Estimate:
    value = float(is_success.mean())
    residuals = (is_success - value) / len(is_success)
    # Without a failure or a success, nothing shows that a patient's images are independent.
    max_trial_count = len(is_success) if 0 < value < 1 else len(np.unique(patients))
    return _add_interval(value, residuals, patients, max_trial_count)


def estimate_auroc(rows: LabeledScores) -> Estimate:
    """The variance is that of DeLong's placement values, summed for each patient."""
    from scipy.stats import rankdata
    from sklearn.metrics import roc_auc_score  # Importing scikit-learn takes a second.

    value = float(roc_auc_score(rows.is_positive, rows.probabilities))
    ranks, residuals = rankdata(rows.probabilities), np.empty(len(rows.patients))
    for is_member, sign in ((rows.is_positive, 1), (~rows.is_positive, -1)):
        lower_counts = ranks[is_member] - rankdata(rows.probabilities[is_member])
        residuals[is_member] = sign * (lower_counts - lower_counts.mean())
    residuals /= rows.is_positive.sum() * (~rows.is_positive).sum()
    max_trial_count = _AUROC_TRIALS_PER_PATIENT * min(rows.count_patients())
    return _add_interval(value, residuals, rows.patients, max_trial_count)


def average_estimates(estimates: Sequence[Estimate]) -> tuple[float | None, Interval | None]:
    """The mean of the bounds holds however the estimates are correlated."""
    if not estimates:
        return None, None
    value, low, high = map(statistics.fmean, zip(*map(astuple, estimates), strict=True))
    return value, (low, high)


def _add_interval(
    value: float, residuals: Floats, patients: Indices, max_trial_count: int
) -> Estimate:
    """Use the Clopper-Pearson interval of as many trials as would give the observed variance."""
    from scipy.special import betaincinv

    variance = float(np.square(np.bincount(patients, residuals)).sum())
    trial_count = float(max_trial_count)
    if variance > 0 and 0 < value < 1:
        trial_count = min(trial_count, value * (1 - value) / variance)
    successes, failures = value * trial_count, (1 - value) * trial_count
    low = betaincinv(successes, failures + 1, 0.025) if successes else 0.0
    high = betaincinv(successes + 1, failures, 0.975) if failures else 1.0
    return Estimate(value, float(low), float(high))


def _score_finding(
    rows: LabeledScores, decided_rows: LabeledScores, decisions: Flags, threshold: float | None
) -> FindingScore:
    """`decisions` are the predictions for `decided_rows`, which are some or all of `rows`."""
    positives, negatives = int(rows.is_positive.sum()), int((~rows.is_positive).sum())
    score = FindingScore(positives, negatives, *rows.count_patients(), threshold)
    if np.isnan(rows.probabilities).any():
        return replace(score, withheld_reason="the clinic has not trained this finding")
    reason = f"it needs {MIN_PATIENT_COUNT} patients with the finding and as many without"
    if not rows.has_enough_patients:
        return replace(score, withheld_reason=reason)
    score = replace(score, auroc=estimate_auroc(rows))
    if not decided_rows.has_enough_patients:
        return replace(score, withheld_reason=f"{reason}, besides those that fitted the threshold")
    direct_decisions = decisions if threshold is None else decided_rows.probabilities >= threshold
    # Cross-validation fits new thresholds, so it would hide that `threshold` no longer fits.
    better, worse = sorted(
        (_estimate_rates(decided_rows, each) for each in (direct_decisions, decisions)),
        key=lambda rates: math.hypot(*(1 - rate.value for rate in rates)),
    )
    sensitivity, specificity = (
        Estimate(rate.value, min(rate.low, other.low), max(rate.high, other.high))
        for rate, other in zip(worse, better, strict=True)
    )
    return replace(score, sensitivity=sensitivity, specificity=specificity)


def _estimate_rates(rows: LabeledScores, decisions: Flags) -> list[Estimate]:
    """Return the sensitivity and the specificity."""
    is_correct, masks = decisions == rows.is_positive, (rows.is_positive, ~rows.is_positive)
    return [estimate_proportion(is_correct[mask], rows.patients[mask]) for mask in masks]
