"""Recognizes a custom loss on class logits, which is then replayed and damped like a built-in one.

A squared distance holds a logit of -9 as firmly as one of 0, so no later client can teach a class
that the earlier ones lacked.
"""

import contextlib
import itertools
import warnings
from functools import partial

import torch
from torch import Tensor

from cutlayer.model.losses import (
    UNDIRECTED_TARGET,
    BuiltinLoss,
    CrossEntropyLoss,
    CustomLoss,
    Loss,
    MultilabelLoss,
)
from cutlayer.protocol.tensors import UNKNOWN_LABEL
from cutlayer.tail.regression import damp_correct_gradients

_PROBE_MARGINS = (-2.0, 0.0, 0.25, 16.0)
"""The distances of the probes' logits from 0, in the direction of their labels."""
_SATURATED_SLOPE_RANGE = (-0.5, 0.05)
"""Of the slope at the last margin, relative to that at 0. Label smoothing makes it negative."""
_MIN_SLOPE_RATIO = 0.25
"""Of the slope at the third margin. A loss that saturates sooner multiplies its outputs."""
_MAX_CLASS_COUNT = 1024
"""A probe of a softmax has two rows for each class."""


class LogitLoss(CustomLoss):
    """Live batches get the user's function. Replayed rows get `surrogate`."""

    def __init__(self, loss: CustomLoss, surrogate: BuiltinLoss, class_count: int) -> None:
        super().__init__(loss.function)
        self._surrogate, self._class_count = surrogate, class_count
        self._is_multilabel = isinstance(surrogate, MultilabelLoss)

    def convert_labels(self, labels: Tensor) -> Tensor:
        """Return (rows, classes) targets, with UNKNOWN_LABEL for what is not a hard label."""
        labels = labels.reshape(len(labels), -1)
        if labels.shape[1] != (self._class_count if self._is_multilabel else 1):
            return labels.new_full((len(labels), self._class_count), UNKNOWN_LABEL).float()
        if self._is_multilabel:
            return torch.where((labels == 0) | (labels == 1), labels, UNKNOWN_LABEL).float()
        one_hot = labels == torch.arange(self._class_count, device=labels.device)
        return torch.where(one_hot.any(dim=1, keepdim=True), one_hot.float(), UNKNOWN_LABEL)

    def count_labels(self, labels: Tensor) -> list[int]:
        targets = self.convert_labels(labels)
        if self._is_multilabel:
            return self._surrogate.count_labels(targets)
        return (targets == 1).sum(dim=0).tolist()

    def compute_probabilities(self, outputs: Tensor, label_counts: Tensor) -> Tensor:
        logits = outputs.reshape(len(outputs), -1)
        if logits.shape[1] != self._class_count:
            return torch.zeros_like(logits)
        return self._surrogate.compute_probabilities(logits, self._complete_counts(label_counts))

    def compute_distillation(
        self, outputs: Tensor, teacher_outputs: Tensor, targets: Tensor, label_counts: Tensor
    ) -> Tensor:
        if targets.shape[1] != self._class_count:
            return super().compute_distillation(outputs, teacher_outputs, targets, label_counts)
        distill = partial(
            self._surrogate.compute_distillation,
            outputs.reshape_as(targets),
            teacher_outputs.reshape_as(targets),
            label_counts=self._complete_counts(label_counts),
        )
        if not self._is_multilabel:  # No output improves on targets that are all 0.
            hard_targets = targets * self._find_labeled_rows(targets)[:, None]
            return distill(hard_targets) * (targets >= 0).any(dim=1)
        is_undirected = targets == UNDIRECTED_TARGET  # These are held in both directions.
        return distill(targets) + distill(torch.where(is_undirected, 0.0, UNKNOWN_LABEL))

    def compute_soft_label_loss(
        self, outputs: Tensor, targets: Tensor, label_counts: Tensor
    ) -> Tensor:
        if targets.shape[1] != self._class_count:
            return super().compute_soft_label_loss(outputs, targets, label_counts)
        losses = self._surrogate.compute_soft_label_loss(
            outputs.reshape_as(targets),
            targets,
            self._complete_counts(label_counts),
        )
        return torch.where(self._find_labeled_rows(targets), losses, 0)

    def damp_gradients(
        self, outputs: Tensor, labels: Tensor, label_counts: Tensor, damping: Tensor
    ) -> Tensor:
        """Like `damp_correct_gradients`. Outputs of another structure are returned unchanged."""
        targets = self.convert_labels(labels)
        if not isinstance(outputs, Tensor) or outputs.numel() != targets.numel():
            return outputs
        labels = targets if self._is_multilabel else targets.argmax(dim=1)
        logits = outputs.reshape_as(targets)
        damped = damp_correct_gradients(self._surrogate, logits, labels, label_counts, damping)
        return torch.where(targets < 0, logits, damped).reshape_as(outputs)

    def _find_labeled_rows(self, targets: Tensor) -> Tensor:
        is_directed = (targets != UNDIRECTED_TARGET).all(dim=1)
        return is_directed if self._is_multilabel else is_directed & (targets >= 0).all(dim=1)

    def _complete_counts(self, label_counts: Tensor) -> Tensor:
        """Releases up to 0.5.0 counted no labels, so their clients are taken to have all."""
        if label_counts.numel():
            return label_counts
        column_count = (1 + self._is_multilabel) * self._class_count
        return label_counts.new_ones(len(label_counts), column_count)


def recognize_logit_loss(loss: Loss, class_count: int) -> Loss:
    """Return a LogitLoss if probes show that `loss` is a custom one on logits, or else `loss`."""
    if not isinstance(loss, CustomLoss) or class_count > _MAX_CLASS_COUNT:
        return loss
    for is_multilabel, dtype in itertools.product((False, True), (torch.float32, torch.int64)):
        # The function raises for labels of another form than it expects.
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            if surrogate := _fit_surrogate(loss, class_count, is_multilabel, dtype):
                return LogitLoss(loss, surrogate, class_count)
    return loss


def _fit_surrogate(
    loss: Loss, class_count: int, is_multilabel: bool, dtype: torch.dtype
) -> BuiltinLoss | None:
    """Return the built-in loss with the class weights that `loss` has at logits of 0."""
    classes = torch.arange(class_count)
    if is_multilabel:
        labels = targets = (torch.arange(4)[:, None] + classes) % 2 == 1
    else:
        labels = classes.repeat(2)
        targets = labels[:, None] == classes
    signs = torch.where(targets, 1.0, -1.0)

    def compute_slopes(logits: Tensor) -> Tensor:
        """Return how fast the loss falls as each logit moves toward its label."""
        value = loss.compute(logits.requires_grad_().clone(), labels.to(dtype), torch.empty(0))
        return -signs * torch.autograd.grad(value, logits)[0]

    with torch.enable_grad(), torch.random.fork_rng([]):
        wrong, undecided, correct, saturated = (
            compute_slopes(margin * signs) for margin in _PROBE_MARGINS
        )
        shifted = compute_slopes(signs * (classes == 0))
    ratios = saturated / undecided
    if not (
        torch.minimum(wrong, undecided).min() > 0
        and (correct / undecided).min() > _MIN_SLOPE_RATIO
        and torch.equal(ratios, ratios.clamp(*_SATURATED_SLOPE_RANGE))
        and torch.allclose(shifted[:, 1:], undecided[:, 1:], atol=0) == is_multilabel
    ):
        return None
    weights = (undecided * targets).sum(dim=0)
    if is_multilabel:
        return MultilabelLoss(False, (weights / (undecided * ~targets).sum(dim=0)).tolist())
    other_slopes = undecided[~targets].view(len(targets), -1)
    if not torch.allclose(other_slopes, other_slopes[:, :1], rtol=0.1, atol=0):
        return None  # The loss adds offsets of its own.
    return CrossEntropyLoss(class_count, False, (weights / weights.mean()).tolist())
