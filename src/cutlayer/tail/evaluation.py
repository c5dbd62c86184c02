"""Compares the tail's outputs on a client's held-out rows with those stored at admission."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor

from cutlayer.model.losses import BuiltinLoss, FittedOffsets, LabelCounts, MultilabelLoss
from cutlayer.protocol.scores import PairedCounts

MIN_MINORITY_LABEL_COUNT = 8
"""With fewer, one missed label would look like labels that cannot be predicted."""


class LabeledRows:
    """The targets of one client's rows. Those of a mixed row count as their majority label."""

    def __init__(
        self,
        loss: BuiltinLoss,
        targets: Tensor,
        label_counts: LabelCounts,
        fitted_offsets: FittedOffsets = (),
    ) -> None:
        self._loss, self._label_counts, self._fitted_offsets = loss, label_counts, fitted_offsets
        self._is_multilabel = isinstance(loss, MultilabelLoss)
        self._is_known = targets >= 0
        counts = torch.tensor(label_counts, dtype=torch.float32)
        if self._is_multilabel:
            positive_counts, negative_counts = counts.chunk(2)
            self.frequencies = positive_counts / (positive_counts + negative_counts).clamp(min=1)
        else:
            self.frequencies = counts / counts.sum()
        self._labels = self._decide_labels(targets)
        if self._is_multilabel:
            negatives = self._is_known & ~self._labels
            self._masks = {"sensitivity": self._labels, "specificity": negatives}
        else:
            # Accuracy would hide the loss of the findings at a clinic with mostly normal scans.
            minority = self._labels & ~self._decide_labels(self.frequencies)
            self._masks = {"accuracy": self._labels, "sensitivity": minority}

    def predict_labels(self, outputs: Tensor) -> Tensor:
        """Return a mask of the classes that the client predicts from the tail's `outputs`."""
        return self._decide_labels(self._compute_probabilities(outputs))

    def count_changes(self, baseline_outputs: Tensor, outputs: Tensor) -> dict[str, PairedCounts]:
        """Return the counts of each metric for which the rows have a label."""
        events = self._find_events(*map(self.predict_labels, (baseline_outputs, outputs)))
        return {
            metric: PairedCounts(int(mask.sum()), *events[:, mask].sum(dim=1).tolist())
            for metric, mask in self._masks.items()
            if mask.any()
        }

    def count_class_changes(
        self, baseline_outputs: Tensor, outputs: Tensor, class_names: Sequence[str]
    ) -> dict[str, PairedCounts]:
        """Return the counts of the sensitivity of each class of which the rows have a positive."""
        events = self._find_events(*map(self.predict_labels, (baseline_outputs, outputs)))
        return _count_by_class(events, self._labels, class_names)

    def count_default_threshold_changes(
        self, baseline_outputs: Tensor, outputs: Tensor, class_names: Sequence[str]
    ) -> dict[str, PairedCounts]:
        """Return those counts at each finding's prevalence, if that is below 0.5."""
        if not self._is_multilabel:
            return {}
        probabilities = map(self._compute_probabilities, (baseline_outputs, outputs))
        events = self._find_events(*(each > self.frequencies for each in probabilities))
        positives = self._labels & (self.frequencies < 0.5)
        return _count_by_class(events, positives, class_names, " at the default threshold")

    def compute_skill(self, *outputs: Tensor) -> tuple[float | None, float]:
        """Return the best Brier skill score of any of `outputs`, and its standard error."""
        is_minority = self._labels != self._decide_labels(self.frequencies)
        if (is_minority & self._is_known).any(dim=1).sum() < MIN_MINORITY_LABEL_COUNT:
            return None, 0.0
        reference = self._compute_squared_errors(self.frequencies)
        errors = [self._compute_squared_errors(self._compute_probabilities(o)) for o in outputs]
        skills = (reference - min(errors, key=lambda each: float(each.sum()))) / reference.mean()
        return float(skills.mean()), float(skills.std()) / math.sqrt(len(skills))

    def _find_events(self, baseline_decisions: Tensor, decisions: Tensor) -> Tensor:
        """Return masks of the labels that were predicted correctly, were lost, and were gained."""
        was_correct, is_correct = baseline_decisions == self._labels, decisions == self._labels
        return torch.stack([was_correct, was_correct & ~is_correct, is_correct & ~was_correct])

    def _compute_probabilities(self, outputs: Tensor) -> Tensor:
        """Return the probabilities that the client computes from the tail's `outputs`."""
        loss, counts = self._loss, outputs.new_tensor(self._label_counts)
        if isinstance(loss, MultilabelLoss):
            logits = loss.adjust_predictions(outputs, self._label_counts, self._fitted_offsets)
            return (logits - loss.compute_positive_weights(counts).log()).sigmoid()
        outputs = loss.add_fitted_offsets(outputs, self._fitted_offsets)
        return (loss.add_offset(outputs, counts) - loss.class_weights.log()).softmax(dim=1)

    def _decide_labels(self, probabilities: Tensor) -> Tensor:
        if self._is_multilabel:
            return probabilities > 0.5
        return torch.arange(probabilities.shape[-1]) == probabilities.argmax(dim=-1, keepdim=True)

    def _compute_squared_errors(self, probabilities: Tensor) -> Tensor:
        return ((probabilities - self._labels.float()).square() * self._is_known).sum(dim=1)


def _count_by_class(
    events: Tensor, positives: Tensor, class_names: Sequence[str], metric_suffix: str = ""
) -> dict[str, PairedCounts]:
    counts = torch.cat([positives[None], events & positives]).sum(dim=1).T.tolist()
    names = class_names or [f"class {index}" for index in range(len(counts))]
    return {
        f"sensitivity to {name}{metric_suffix}": PairedCounts(*each)
        for name, each in zip(names, counts, strict=True)
        if each[0]
    }
