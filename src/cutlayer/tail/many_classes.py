"""Keeps long replay from overfitting the cached rows of an absent client with many classes.

Its quota holds few rows of each class. The label term memorizes them, and the held-out rows are
too few for `SeparationTracker` to select the classes that need a fade. So the whole term fades.
"""

import torch
from torch import Tensor

from cutlayer.model.losses import CrossEntropyLoss

MIN_CLASS_COUNT = 11
"""An owner with fewer classes has a `RareClassFade` instead."""
MIN_SAMPLE_COUNT = 4096
"""So has one with fewer samples, whose stored outputs can be much worse than its labels."""
MAX_TEACHER_SCALE = 1.5
"""A larger factor amplifies the errors of a young tail, which slows later clients."""


class ManyClassFade:
    """The fade of one replay pass. `owner_fades` and `label_counts` have an entry for each row."""

    def __init__(self, loss: CrossEntropyLoss, label_counts: Tensor, owner_fades: Tensor) -> None:
        self._loss = loss
        self._label_counts = label_counts
        self._is_trained = label_counts > 0
        self.row_fades = owner_fades * (self._is_trained.sum(dim=1) >= MIN_CLASS_COUNT)
        self.row_fades *= label_counts.sum(dim=1) >= MIN_SAMPLE_COUNT

    def compute_label_factors(self, outputs: Tensor) -> Tensor:
        """A row that is given a class that its owner lacks keeps 1: distillation masks that one."""
        logits = self._loss.add_offset(outputs.detach(), self._label_counts)
        predicted_classes = logits.argmax(dim=1, keepdim=True)
        return 1 - self.row_fades * self._is_trained.gather(1, predicted_classes)[:, 0]

    def scale_teacher_outputs(self, outputs: Tensor, teacher_outputs: Tensor) -> Tensor:
        """Raise the norm of each row of `teacher_outputs` toward that of `outputs`.

        Stored outputs precede the owner's last steps. Without a label term, distillation would
        restore their lower confidence, and the log frequencies would then outweigh rare classes.
        """
        logits = torch.stack([outputs.detach(), teacher_outputs]).where(self._is_trained, torch.nan)
        norms, teacher_norms = (logits - logits.nanmean(2, keepdim=True)).square().nansum(2).sqrt()
        scales = (norms / teacher_norms).nan_to_num(1).clamp(1, MAX_TEACHER_SCALE)
        return torch.lerp(
            teacher_outputs, teacher_outputs * scales[:, None], self.row_fades[:, None]
        )
