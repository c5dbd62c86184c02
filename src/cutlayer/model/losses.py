"""The losses of a task: on live batches, and per row on replayed ones."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from pathlib import Path

import torch
from torch import Tensor
from torch.nn import functional

from cutlayer.model.label_shift import (
    RecentCounts,
    estimate_prevalences,
    reset_windows,
    update_recent_counts,
)
from cutlayer.protocol.task import Task, TaskSettings, import_function

LabelCounts = tuple[int, ...]
FittedOffsets = tuple[float, ...]
"""One logit for each class, which the servers fit to a client's labels. Empty means all 0."""

TEMPERATURE = 2.0
MAX_POSITIVE_WEIGHT = 20.0
OFFSET_PSEUDOCOUNT = 1e-6
"""It is small, so that no logit of the tail outweighs the offset of a label with a count of 0."""
FITTED_PROBABILITY = 0.9
"""A teacher that gives a row's classes more is always distilled. A better fit to their mixed label
would only memorize the row."""
UNDIRECTED_TARGET = 0.5
"""The target of a custom loss's output for which neither a rise nor a fall is always better."""
MAX_OFFSET_RATE, MIN_OFFSET_RATE = 0.1, 0.005
"""A label moves a fitted offset by at most its rate times its class weight."""
OFFSET_DECAY_LABEL_COUNT = 512
"""The rate is halved after this many labels, so that the last batches do not decide an offset."""
MAX_FITTED_OFFSET = 8.0
MIN_UNIFORM_BATCH_PROBABILITY = 0.02
_MASKED_LOGIT = -1e9


class Loss(ABC):
    """A task's loss. Label counts are one client's totals, with the current batch included."""

    def add_label_counts(self, label_counts: LabelCounts, labels: Tensor) -> LabelCounts:
        """Return `label_counts`, which is empty for a new client, plus those of `labels`."""
        batch_counts = self.count_labels(labels)
        previous_counts = label_counts or (0,) * len(batch_counts)
        return tuple(map(sum, zip(previous_counts, batch_counts, strict=True)))

    def add_offset(self, outputs: Tensor, label_counts: Tensor) -> Tensor:
        """Return the logits that a client trains: `outputs` plus what its label mix explains."""
        return outputs

    def add_fitted_offsets(self, outputs: Tensor, offsets: FittedOffsets | Tensor) -> Tensor:
        """Return a client's outputs, for the methods that have no parameter for `offsets`."""
        return outputs

    def fit_offsets(
        self,
        offsets: FittedOffsets,
        outputs: Tensor,
        labels: Tensor,
        label_counts: LabelCounts,
        recent_counts: RecentCounts = (),
        unshared_classes: Sequence[int] = (),
    ) -> FittedOffsets:
        """Return a client's offsets after a batch for which the tail gave `outputs`."""
        return offsets

    def add_recent_counts(
        self, recent_counts: RecentCounts, labels: Tensor, label_counts: LabelCounts
    ) -> RecentCounts:
        """Return a client's recent counts after a batch, if this loss has a label shift."""
        return ()

    def reset_mispredicted_windows(
        self,
        outputs: Tensor,
        labels: Tensor,
        recent_counts: RecentCounts,
        label_counts: LabelCounts,
    ) -> RecentCounts:
        """Return the result of `add_recent_counts`, once the batch's `outputs` are known."""
        return recent_counts

    def add_label_shifts(
        self,
        outputs: Tensor,
        labels: Tensor,
        recent_counts: RecentCounts,
        label_counts: LabelCounts,
    ) -> Tensor:
        """Return a live batch's `outputs` plus what a change of the client's label mix explains."""
        return outputs

    def adjust_predictions(
        self, outputs: Tensor, label_counts: Sequence[int], fitted_offsets: FittedOffsets = ()
    ) -> Tensor:
        """Return the tail's `outputs` as the client with this state receives them."""
        return outputs

    @abstractmethod
    def count_labels(self, labels: Tensor) -> list[int]: ...

    @abstractmethod
    def compute(self, outputs: Tensor, labels: Tensor, label_counts: Tensor) -> Tensor:
        """Return the scalar loss of a live batch."""

    @abstractmethod
    def compute_distillation(
        self, outputs: Tensor, teacher_outputs: Tensor, targets: Tensor, label_counts: Tensor
    ) -> Tensor:
        """Return each row's distance from the teacher, in the outputs that its owner has trained.

        An output that has moved from the teacher's toward its target does not count.
        """

    @abstractmethod
    def compute_soft_label_loss(
        self, outputs: Tensor, targets: Tensor, label_counts: Tensor
    ) -> Tensor:
        """Return each row's loss on mixed labels. `label_counts` has one row per output row.

        A class that the owner has not trained counts only while the row is wrongly given it.
        """


class BuiltinLoss(Loss):
    """A loss whose labels are classes. A class's weight multiplies the loss of its positives."""

    def __init__(self, class_weights: Sequence[float], has_offsets: bool = True) -> None:
        self.class_weights = torch.tensor(class_weights or 1.0, dtype=torch.float32)
        self._has_offsets = has_offsets

    def add_fitted_offsets(self, outputs: Tensor, offsets: FittedOffsets | Tensor) -> Tensor:
        if not (self._has_offsets and len(offsets)):
            return outputs
        return outputs + torch.as_tensor(offsets).to(outputs)

    def add_recent_counts(
        self, recent_counts: RecentCounts, labels: Tensor, label_counts: LabelCounts
    ) -> RecentCounts:
        if not self._has_offsets:
            return ()
        batch_counts = self._split_counts(self.count_labels(labels))
        return update_recent_counts(recent_counts, batch_counts, self._split_counts(label_counts))

    def add_label_shifts(
        self,
        outputs: Tensor,
        labels: Tensor,
        recent_counts: RecentCounts,
        label_counts: LabelCounts,
    ) -> Tensor:
        if not (self._has_offsets and recent_counts):
            return outputs
        probabilities = self._compute_unweighted_probabilities(outputs, label_counts)
        is_known = labels.cpu().reshape(len(labels), -1) >= 0
        predicted = (probabilities * is_known).sum(dim=0) / is_known.sum(dim=0).clamp(min=1)
        prevalences = estimate_prevalences(
            recent_counts, self._split_counts(label_counts), predicted
        )
        shifts = torch.sub(*self._compute_logits(prevalences))
        # The logits of a class without positives or without negatives are infinite.
        return outputs + shifts.nan_to_num(0).to(outputs)

    def reset_mispredicted_windows(
        self,
        outputs: Tensor,
        labels: Tensor,
        recent_counts: RecentCounts,
        label_counts: LabelCounts,
    ) -> RecentCounts:
        if not recent_counts:
            return ()
        probabilities = self._compute_unweighted_probabilities(outputs, label_counts)
        labels = labels.cpu()
        if labels.dim() == 1:
            labels = functional.one_hot(labels, probabilities.shape[1])
        likelihoods = torch.where(labels == 1, probabilities, 1 - probabilities)
        return reset_windows(recent_counts, -torch.xlogy(labels >= 0, likelihoods).sum(dim=0))

    def _compute_unweighted_probabilities(
        self, outputs: Tensor, label_counts: LabelCounts
    ) -> Tensor:
        logits = outputs.detach().cpu() - self.class_weights.log()
        return self.compute_probabilities(logits, logits.new_tensor(label_counts))

    def _step_offsets(
        self, offsets: FittedOffsets, gradients: Tensor, curvatures: Tensor, label_totals: Tensor
    ) -> FittedOffsets:
        """With `curvatures`, a large batch takes at most a Newton step."""
        rates = MAX_OFFSET_RATE / (1 + label_totals / OFFSET_DECAY_LABEL_COUNT)
        changes = (-gradients / (curvatures + 1 / rates.clamp(min=MIN_OFFSET_RATE))).clamp(-1, 1)
        fitted = self.add_fitted_offsets(changes, offsets)
        return tuple(fitted.clamp(-MAX_FITTED_OFFSET, MAX_FITTED_OFFSET).tolist())

    @abstractmethod
    def _split_counts(self, label_counts: Sequence[int]) -> Tensor:
        """Return the positives and the negatives of each class, as float64 (2, classes)."""

    @abstractmethod
    def _compute_logits(self, probabilities: Tensor) -> Tensor: ...

    @abstractmethod
    def compute_probabilities(self, outputs: Tensor, label_counts: Tensor) -> Tensor:
        """Return each row's probabilities, with 0 for a class that its owner has not trained."""


class CrossEntropyLoss(BuiltinLoss):
    """Cross-entropy on logits offset by the client's log label frequencies.

    The offset explains each client's label mix, so the shared tail need not learn any.
    Label counts hold one count per class.
    """

    def __init__(
        self, class_count: int, balance_labels: bool, class_weights: Sequence[float] = ()
    ) -> None:
        super().__init__(class_weights or [1.0] * class_count)
        self._class_count = class_count
        self._balance_labels = balance_labels

    def count_labels(self, labels: Tensor) -> list[int]:
        return torch.bincount(labels, minlength=self._class_count).tolist()

    def fit_offsets(
        self,
        offsets: FittedOffsets,
        outputs: Tensor,
        labels: Tensor,
        label_counts: LabelCounts,
        recent_counts: RecentCounts = (),
        unshared_classes: Sequence[int] = (),
    ) -> FittedOffsets:
        """Only the classes that both this client and an early one have trained get an offset.

        Their mean is 0, so the tail itself must learn `unshared_classes`, for all clients.
        """
        counts = outputs.new_tensor(label_counts)
        outputs = self.add_fitted_offsets(outputs, offsets)
        outputs = self.add_label_shifts(outputs, labels, recent_counts, label_counts)
        probabilities = self.compute_probabilities(outputs, counts)
        weights = self.class_weights[labels]
        gradients = weights @ (probabilities - functional.one_hot(labels, self._class_count))
        # Twice the diagonal bounds the Hessian of a softmax.
        curvatures = 2 * weights @ (probabilities * (1 - probabilities))
        is_fitted = counts > 0
        is_fitted[list(unshared_classes)] = False
        stepped = torch.tensor(self._step_offsets(offsets, gradients, curvatures, counts.sum()))
        previous = self.add_fitted_offsets(torch.zeros_like(stepped), offsets)
        centered = (stepped - stepped[is_fitted].mean()).clamp(
            -MAX_FITTED_OFFSET, MAX_FITTED_OFFSET
        )
        return tuple(torch.where(is_fitted, centered, previous).tolist())

    def adjust_predictions(
        self, outputs: Tensor, label_counts: Sequence[int], fitted_offsets: FittedOffsets = ()
    ) -> Tensor:
        return self.add_fitted_offsets(outputs, fitted_offsets)

    def compute_probabilities(self, outputs: Tensor, label_counts: Tensor) -> Tensor:
        logits = self.add_offset(outputs, label_counts)
        return logits.masked_fill(label_counts == 0, _MASKED_LOGIT).softmax(dim=1)

    def compute(self, outputs: Tensor, labels: Tensor, label_counts: Tensor) -> Tensor:
        # A client's first batches lack classes that it holds, so they stay in the softmax here.
        logits = self.add_offset(outputs, label_counts, zero_pseudocount=1.0)
        weights = self.class_weights.to(outputs)
        # The default reduction divides by the weights, which cancels them in a batch of one class.
        return functional.cross_entropy(logits, labels, weights, reduction="sum") / len(labels)

    def compute_distillation(
        self, outputs: Tensor, teacher_outputs: Tensor, targets: Tensor, label_counts: Tensor
    ) -> Tensor:
        logits = self.add_offset(torch.stack([outputs, teacher_outputs]), label_counts)
        logits = logits.masked_fill(label_counts == 0, _MASKED_LOGIT)
        student, teacher = functional.log_softmax(logits / TEMPERATURE, dim=-1)
        distances = (teacher.exp() * (teacher - student)).sum(dim=1)
        likelihoods = logits.detach().log_softmax(dim=-1) * targets * self.class_weights.to(outputs)
        student_fit, teacher_fit = likelihoods.sum(dim=-1)
        was_fitted = (logits[1].softmax(dim=1) * (targets > 0)).sum(dim=1) > FITTED_PROBABILITY
        is_improved = (student_fit > teacher_fit) & ~was_fitted
        return torch.where(is_improved, 0, TEMPERATURE**2 * distances)

    def compute_soft_label_loss(
        self, outputs: Tensor, targets: Tensor, label_counts: Tensor
    ) -> Tensor:
        logits, weights = self.add_offset(outputs, label_counts), self.class_weights.to(outputs)
        is_predicted = logits == logits.amax(dim=1, keepdim=True)
        is_masked = (label_counts == 0) & (targets == 0) & ~is_predicted
        logits = logits.masked_fill(is_masked, _MASKED_LOGIT)
        return functional.cross_entropy(logits, targets, weights, reduction="none")

    def add_offset(
        self, outputs: Tensor, label_counts: Tensor, zero_pseudocount: float = OFFSET_PSEUDOCOUNT
    ) -> Tensor:
        """By default a class with a count of 0 is masked, as in the client's predictions."""
        if not self._balance_labels:
            return outputs
        log_counts = label_counts.log1p().masked_fill(label_counts == 0, math.log(zero_pseudocount))
        return outputs + log_counts.log_softmax(dim=-1)

    def _split_counts(self, label_counts: Sequence[int]) -> Tensor:
        positives = torch.tensor(label_counts, dtype=torch.float64)
        return torch.stack([positives, positives.sum() - positives])

    def _compute_logits(self, probabilities: Tensor) -> Tensor:
        return probabilities.log()


class MultilabelLoss(BuiltinLoss):
    """Binary cross-entropy, averaged over known labels.

    With `finding_offsets`, logits are offset by the client's log odds, so a finding that it never
    labels teaches the tail nothing. Otherwise `balance_labels` weights rare positives up.
    Label counts hold the positives of each finding, followed by the negatives of each.
    """

    def __init__(
        self,
        balance_labels: bool,
        class_weights: Sequence[float] = (),
        finding_offsets: bool = False,
    ) -> None:
        super().__init__(class_weights, finding_offsets)
        self._max_positive_weight = MAX_POSITIVE_WEIGHT if balance_labels else 1.0

    def add_offset(self, outputs: Tensor, label_counts: Tensor) -> Tensor:
        if not self._has_offsets:
            return outputs
        positives, negatives = (label_counts + OFFSET_PSEUDOCOUNT).chunk(2, dim=-1)
        return outputs + (positives / negatives).log()

    def fit_offsets(
        self,
        offsets: FittedOffsets,
        outputs: Tensor,
        labels: Tensor,
        label_counts: LabelCounts,
        recent_counts: RecentCounts = (),
        unshared_classes: Sequence[int] = (),
    ) -> FittedOffsets:
        """The log odds suffice only if all clients' positives, and their negatives, look alike.

        Otherwise the tail would shift its outputs for all clients to calibrate the busiest one.
        """
        if not self._has_offsets:
            return offsets
        counts = outputs.new_tensor(label_counts)
        outputs = self.add_fitted_offsets(outputs, offsets)
        outputs = self.add_label_shifts(outputs, labels, recent_counts, label_counts)
        probabilities = self.add_offset(outputs, counts).sigmoid()
        weights = torch.where(labels == 1, self.class_weights, 1)
        # Any other weights than those of `compute` would drive the offset and the tail apart.
        is_fitted = _find_trained_findings(counts)
        if not recent_counts:
            is_fitted &= ~_find_selected_findings(labels, counts)
        weights = weights * (labels >= 0) * is_fitted
        gradients = (weights * (probabilities - labels)).sum(dim=0)
        curvatures = (weights * probabilities * (1 - probabilities)).sum(dim=0)
        return self._step_offsets(offsets, gradients, curvatures, counts.view(2, -1).sum(dim=0))

    def adjust_predictions(
        self, outputs: Tensor, label_counts: Sequence[int], fitted_offsets: FittedOffsets = ()
    ) -> Tensor:
        """Clients divide the odds by `compute_positive_weights`, with offsets or without."""
        if not (self._has_offsets and label_counts):
            return outputs
        outputs = self.add_fitted_offsets(outputs, fitted_offsets)
        counts = outputs.new_tensor(label_counts)
        return self.add_offset(outputs, counts) + self._compute_balancing_weights(counts).log()

    def count_labels(self, labels: Tensor) -> list[int]:
        return torch.cat([labels == 1, labels == 0], dim=1).sum(dim=0).tolist()

    def compute_probabilities(self, outputs: Tensor, label_counts: Tensor) -> Tensor:
        probabilities = self.add_offset(outputs, label_counts).sigmoid()
        return probabilities * _find_trained_findings(label_counts)

    def compute(self, outputs: Tensor, labels: Tensor, label_counts: Tensor) -> Tensor:
        known_count = (labels >= 0).sum().clamp(min=1)
        return self._compute_terms(outputs, labels, label_counts).sum() / known_count

    def compute_distillation(
        self, outputs: Tensor, teacher_outputs: Tensor, targets: Tensor, label_counts: Tensor
    ) -> Tensor:
        student, teacher = (
            self.add_offset(each, label_counts) / TEMPERATURE for each in (outputs, teacher_outputs)
        )
        cross_entropy = functional.binary_cross_entropy_with_logits(
            student, teacher.sigmoid(), reduction="none"
        )
        # A mix shows a finding if either row has it. A comparison with the mixed label would let
        # the outputs of positives fall toward it, which lowers the sensitivity.
        is_improved = torch.where(targets > 0, student > teacher, student < teacher)
        is_distilled = _find_trained_findings(label_counts) & (targets >= 0) & ~is_improved
        return TEMPERATURE**2 * (cross_entropy * is_distilled).mean(dim=1)

    def compute_soft_label_loss(
        self, outputs: Tensor, targets: Tensor, label_counts: Tensor
    ) -> Tensor:
        is_wrong = (self.add_offset(outputs, label_counts) > 0) != (targets > 0)
        is_counted = _find_trained_findings(label_counts) | is_wrong
        return (self._compute_terms(outputs, targets, label_counts) * is_counted).mean(dim=1)

    def _compute_terms(self, outputs: Tensor, targets: Tensor, label_counts: Tensor) -> Tensor:
        positive_weights = self.class_weights.to(outputs)
        if not self._has_offsets:
            positive_weights = self.compute_positive_weights(label_counts)
        return functional.binary_cross_entropy_with_logits(
            self.add_offset(outputs, label_counts),
            targets.clamp(min=0),
            weight=(targets >= 0).float(),
            pos_weight=positive_weights,
            reduction="none",
        )

    def compute_positive_weights(self, label_counts: Tensor) -> Tensor:
        """Return the factor by which the outputs of a prediction inflate each finding's odds."""
        return self._compute_balancing_weights(label_counts) * self.class_weights.to(label_counts)

    def _compute_balancing_weights(self, label_counts: Tensor) -> Tensor:
        positives, negatives = (label_counts + 1).chunk(2, dim=-1)
        return (negatives / positives).clamp(1.0, self._max_positive_weight)

    def _split_counts(self, label_counts: Sequence[int]) -> Tensor:
        return torch.tensor(label_counts, dtype=torch.float64).view(2, -1)

    def _compute_logits(self, probabilities: Tensor) -> Tensor:
        return probabilities.logit()


def _find_selected_findings(labels: Tensor, label_counts: Tensor) -> Tensor:
    """Return which findings have one value in all `labels`, unlike a random sample of the client.

    Such a batch is sorted or a supplement of one class, so it says nothing about calibration.
    Once a client's recent counts are tracked, its label shift explains that batch instead.
    """
    batch_counts = torch.stack([labels == 1, labels == 0]).sum(dim=1)
    frequencies = functional.normalize(label_counts.view(2, -1), 1, dim=0)
    is_improbable = (frequencies**batch_counts).prod(dim=0) < MIN_UNIFORM_BATCH_PROBABILITY
    return is_improbable & (batch_counts.amin(dim=0) == 0)


def _find_trained_findings(label_counts: Tensor) -> Tensor:
    """Return which findings have both positives and negatives."""
    return torch.minimum(*label_counts.chunk(2, dim=-1)) > 0


class CustomLoss(Loss):
    """The user's function, as it is. Replay matches the teacher's outputs by squared error."""

    def __init__(self, function: Callable[[Tensor, Tensor], Tensor]) -> None:
        self._function = function

    def count_labels(self, labels: Tensor) -> list[int]:
        return []

    def compute(self, outputs: Tensor, labels: Tensor, label_counts: Tensor) -> Tensor:
        return self._function(outputs, labels.clone())

    def compute_distillation(
        self, outputs: Tensor, teacher_outputs: Tensor, targets: Tensor, label_counts: Tensor
    ) -> Tensor:
        changes = (outputs - teacher_outputs).reshape(len(outputs), -1)
        is_improved = torch.where(changes > 0, targets == 1, targets == 0)
        return (changes.square() * ((targets >= 0) & ~is_improved)).mean(dim=1)

    def compute_soft_label_loss(
        self, outputs: Tensor, targets: Tensor, label_counts: Tensor
    ) -> Tensor:
        return outputs.new_zeros(len(outputs))


def create_loss(task: Task, task_directory: Path) -> Loss:
    """Return the loss that the task names. Raises ConfigurationError."""
    if task.task.has_custom_loss:
        return CustomLoss(import_function("loss", task.task.loss, task_directory))
    return create_builtin_loss(task.task)


def create_builtin_loss(settings: TaskSettings) -> BuiltinLoss:
    if settings.is_multilabel:
        return MultilabelLoss(
            settings.balance_labels, settings.class_weights, settings.finding_offsets
        )
    return CrossEntropyLoss(settings.class_count, settings.balance_labels, settings.class_weights)
