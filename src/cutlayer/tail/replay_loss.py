"""Replayed rows, and the distillation loss on them."""

from dataclasses import dataclass

import torch
from torch import Tensor

from cutlayer.model.losses import BuiltinLoss, CrossEntropyLoss, Loss
from cutlayer.tail.many_classes import ManyClassFade
from cutlayer.tail.rare_classes import RareClassFade

LABEL_WEIGHT = 0.25


@dataclass(frozen=True)
class ReplayBatch:
    """R cached rows. Tensors are float32 unless stated.

    Attributes:
        activations: (R, *activation_shape).
        teacher_outputs: the committed tail's outputs when each row was admitted.
        targets: (R, class_count) soft labels; negative where a multilabel finding is unknown.
            A custom loss has one for each output value; see `find_custom_targets`.
        owner_label_counts: (R, K), the label counts of each row's client, as the ledger holds
            them. A custom loss ignores them.
        weights: (R,), the final multiplier of each row's loss. They are on the scale of a live
            batch of `REFERENCE_BATCH_SIZE` rows, whose weights sum to 1.
        is_teacher_stale: (R,) bool, true where a restore has rolled the teacher back. Such a row
            trains on its labels alone.
        owner_offsets: (R, class_count), the fitted offsets of each row's client, if any has some.
        owner_fades: (R,), each row's client's value in `ReplayPlan.fades`, if any has one.
    """

    activations: Tensor
    teacher_outputs: Tensor
    targets: Tensor
    owner_label_counts: Tensor
    weights: Tensor
    is_teacher_stale: Tensor | None = None
    owner_offsets: Tensor | None = None
    owner_fades: Tensor | None = None

    def select_rows(self, mask: Tensor) -> "ReplayBatch":
        columns = {name: value[mask] for name, value in vars(self).items() if value is not None}
        return ReplayBatch(**columns)

    def add_owner_offsets(self, loss: Loss, outputs: Tensor) -> Tensor:
        if self.owner_offsets is None:
            return outputs
        return loss.add_fitted_offsets(outputs, self.owner_offsets)


def compute_replay_losses(
    loss: Loss, outputs: Tensor, replay: ReplayBatch, class_fades: Tensor | None = None
) -> Tensor:
    """Return each row's distillation term plus its label term, without its weight.

    `class_fades` are those of a `SeparationTracker`.
    """
    device = outputs.device
    teacher_outputs, targets, counts = (
        each.to(device)
        for each in (replay.teacher_outputs, replay.targets, replay.owner_label_counts)
    )
    outputs = replay.add_owner_offsets(loss, outputs)
    teacher_outputs = replay.add_owner_offsets(loss, teacher_outputs)
    fades = replay.owner_fades
    if fades is not None and replay.is_teacher_stale is not None:
        fades = fades * ~replay.is_teacher_stale
    label_weights: Tensor | float = LABEL_WEIGHT
    if isinstance(loss, CrossEntropyLoss) and fades is not None:
        row_fade = ManyClassFade(loss, counts, fades.to(device))
        label_weights = LABEL_WEIGHT * row_fade.compute_label_factors(outputs)
        teacher_outputs = row_fade.scale_teacher_outputs(outputs, teacher_outputs)
        fades = fades - row_fade.row_fades.cpu()
    distillation = loss.compute_distillation(outputs, teacher_outputs, targets, counts)
    if isinstance(loss, BuiltinLoss) and fades is not None and class_fades is not None:
        fade = RareClassFade(loss, counts, fades.outer(class_fades).to(device) * (targets >= 0))
        distillation = distillation + fade.compute_bound_losses(outputs, teacher_outputs)
        outputs = fade.fade_gradients(outputs)
    label_loss = loss.compute_soft_label_loss(outputs, targets, counts)
    row_losses = distillation + label_weights * label_loss
    if replay.is_teacher_stale is not None:
        row_losses = torch.where(replay.is_teacher_stale.to(device), label_loss, row_losses)
    return row_losses
