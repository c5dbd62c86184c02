"""Keeps long replay from overfitting the few cached examples of an absent client's rare classes.

The label term memorizes those examples, and lowers the output for all other inputs. Distillation
accepts that fall, because it improves nearly every row. So the label term of a rare class fades,
and a lower bound on its mean probability replaces it. A few memorized rows cannot meet the bound.
"""

from functools import partial

import torch
from torch import Tensor

from cutlayer.model.losses import BuiltinLoss, MultilabelLoss
from cutlayer.tail.regression import PRIOR_LABEL_COUNT, compute_decay

ODDS_RANGE = (0.25, 0.4)
"""A class's fade falls from 1 to 0 over these odds against its owner's most frequent label."""
GAIN_RANGE = (0.4, 0.7)
"""The same for the relative gain in separation. A client's last steps explain a smaller one."""
SEPARATION_RANGE = (2.75, 3.5)
"""The same for the separation. Beyond an AUROC of about 0.98, the label term is small."""
BOUND_WEIGHT = 6.0
_EPSILON = 1e-6


class SeparationTracker:
    """Compares how well the tail and the stored outputs separate each class on held-out rows.

    A class that others have improved keeps its label term, and has no bound, because its stored
    outputs are outdated. The separation is Cohen's d, which the bound's shift does not change.
    """

    def __init__(self) -> None:
        self._moments = torch.zeros(())
        self.class_fades: Tensor | None = None
        """From 0 to 1. It is 0 for a class that has improved, is well separated or lacks labels."""

    def add_rows(self, outputs: Tensor, stored_outputs: Tensor, targets: Tensor) -> None:
        """All arguments are (rows, classes). Only targets of 0 and 1 count."""
        values = torch.stack([outputs, stored_outputs]).double()
        is_labeled = torch.stack([targets == 0, targets == 1]) & values.isfinite().all(dim=0)
        powers = torch.stack([values.nan_to_num(0, 0, 0) ** power for power in range(3)])
        moments = torch.einsum("psrc,lrc->plsc", powers, is_labeled.double())
        self._moments = compute_decay(is_labeled.sum(dim=1))[:, None] * self._moments + moments
        counts = self._moments[0]
        means, squares = self._moments[1:] / counts.clamp(min=_EPSILON)
        deviations = (squares - means**2).mean(dim=0).clamp(min=_EPSILON).sqrt()
        separation, stored_separation = (means[1] - means[0]) / deviations
        label_counts = counts.amin(dim=(0, 1))
        gains = (separation - stored_separation) * label_counts / (label_counts + PRIOR_LABEL_COUNT)
        fades = _compute_ramp(gains / stored_separation.clamp(min=1), *GAIN_RANGE)
        fades *= _compute_ramp(separation, *SEPARATION_RANGE) * label_counts.clamp(max=1)
        self.class_fades = fades.float()


def center_logits(loss: BuiltinLoss, outputs: Tensor, label_counts: Tensor) -> Tensor:
    """Return `outputs` without the shift that a softmax over each owner's classes ignores."""
    if isinstance(loss, MultilabelLoss):
        return outputs
    frequencies = label_counts / label_counts.sum(dim=1, keepdim=True).clamp(min=1)
    return outputs - (outputs * frequencies).sum(dim=1, keepdim=True)


class RareClassFade:
    """The fade of one replay pass. `label_counts` has a row for each row of `fades`.

    `fades` is (rows, classes), from 0 to 1. It applies to the classes that are rare at the owner.
    """

    def __init__(self, loss: BuiltinLoss, label_counts: Tensor, fades: Tensor) -> None:
        self._loss = loss
        self._label_counts = label_counts
        if isinstance(loss, MultilabelLoss):
            positives, negatives = label_counts.chunk(2, dim=1)
            odds = positives.minimum(negatives) / positives.maximum(negatives).clamp(min=1)
        else:
            positives, negatives = label_counts, label_counts.sum(1, keepdim=True) - label_counts
            odds = label_counts / label_counts.amax(dim=1, keepdim=True).clamp(min=1)
        rarities = _compute_ramp(odds, *ODDS_RANGE) * (odds > 0)
        self._fades = fades * rarities
        self._signs = (negatives - positives).sign()  # A finding's negatives can be the rare label.

    def fade_gradients(self, outputs: Tensor) -> Tensor:
        """Return a copy of `outputs` that passes less gradient to the fading classes."""
        factors, outputs = 1 - self._fades, outputs.clone()
        if isinstance(self._loss, MultilabelLoss):
            hook = partial(torch.mul, factors)
        else:
            probabilities = self._loss.compute_probabilities(outputs.detach(), self._label_counts)
            hook = partial(_fade_softmax_gradient, probabilities, factors)
        outputs.register_hook(hook)  # type: ignore[no-untyped-call]
        return outputs

    def compute_bound_losses(self, outputs: Tensor, teacher_outputs: Tensor) -> Tensor:
        """Return row losses that raise a class in all rows while its mean probability is low.

        The arcsine transform gives all frequencies one scale, and limits a confident row's weight.
        """
        angles, stored_angles = (
            self._loss.compute_probabilities(each, self._label_counts).sqrt().asin()
            for each in (outputs.detach(), teacher_outputs)
        )
        falls = self._fades * (stored_angles - angles)
        deficits = (self._signs * falls.nan_to_num(0).mean(dim=0)).clamp(min=0)
        logits = center_logits(self._loss, outputs, self._label_counts)
        terms = -BOUND_WEIGHT * self._fades * deficits * self._signs * logits
        return terms.mean(dim=1) if isinstance(self._loss, MultilabelLoss) else terms.sum(dim=1)


def _compute_ramp(values: Tensor, start: float, end: float) -> Tensor:
    """Return 1 up to `start`, 0 from `end`, and a line between them."""
    return ((end - values) / (end - start)).clamp(0, 1)


def _fade_softmax_gradient(probabilities: Tensor, factors: Tensor, gradient: Tensor) -> Tensor:
    """With `factors` of 0 and 1, return the gradient of a softmax over the remaining classes."""
    gradient, shares = factors * gradient, factors * (probabilities + _EPSILON)
    return gradient - shares * gradient.sum(1, keepdim=True) / shares.sum(1, keepdim=True)
