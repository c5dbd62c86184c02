"""Finds the outputs that regress on absent clients' held-out rows, and damps live gradients there.

A loss keeps widening the margin of rows that are already classified correctly. Replay does not
cancel that gradient, because the tail learns the few replayed rows as exceptions.

A custom loss is never damped: its outputs may be probabilities or scores with any threshold.
"""

from functools import partial

import torch
from torch import Tensor

from cutlayer.model.losses import BuiltinLoss, MultilabelLoss

FULL_DAMPING_REGRESSION = 0.03
"""At this fall of the mean probability of the correct label, an output is damped entirely."""
WINDOW_LABEL_COUNT = 64
"""The time constant of the mean, in positives or in negatives of an output."""
PRIOR_LABEL_COUNT = 4
"""The mean includes this many unchanged labels, so that a single row does not determine it."""
UPDATE_DECAY = 0.999
"""Each update shrinks all values, so that neither a former peak nor a former client lasts."""


def compute_decay(label_counts: Tensor) -> Tensor:
    """Return the factor for the sums of a moving average, before `label_counts` are added."""
    return UPDATE_DECAY * torch.pow(1 - 1 / WINDOW_LABEL_COUNT, label_counts)


class RegressionTracker:
    """Averages the gain in the probability of the correct label since the rows were cached.

    An output's positives and negatives are averaged separately. The regression is measured from
    the peak of the gain, because the stored outputs precede a client's last steps.
    """

    def __init__(self) -> None:
        self._gain_sums = self._label_counts = self._peak_gains = torch.zeros(())
        self.damping: Tensor | None = None
        """A value from 0 to 1 for each output, or None if all are 0."""

    def add_rows(
        self, probabilities: Tensor, stored_probabilities: Tensor, targets: Tensor
    ) -> None:
        """All arguments are (rows, outputs). Only targets of 0 and 1 count."""
        is_labeled = torch.stack([targets == 0, targets == 1])
        gains = ((probabilities - stored_probabilities) * (2 * targets - 1)).nan_to_num(0)
        label_counts = is_labeled.sum(dim=1)
        decay = compute_decay(label_counts)
        self._gain_sums = decay * self._gain_sums + (gains * is_labeled).sum(dim=1)
        self._label_counts = decay * self._label_counts + label_counts
        mean_gains = self._gain_sums / (self._label_counts + PRIOR_LABEL_COUNT)
        self._peak_gains = torch.maximum(UPDATE_DECAY * self._peak_gains, mean_gains)
        regressions = (self._peak_gains - mean_gains).amax(dim=0)
        damping = (regressions / FULL_DAMPING_REGRESSION).clamp(max=1)
        self.damping = damping if damping.any() else None


def damp_correct_gradients(
    loss: BuiltinLoss, outputs: Tensor, labels: Tensor, label_counts: Tensor, damping: Tensor
) -> Tensor:
    """Return a copy of `outputs` whose gradient is scaled by 1 - `damping` where it is correct."""
    logits, factors = loss.add_offset(outputs.detach(), label_counts), 1 - damping.to(outputs)
    outputs = outputs.clone()
    if isinstance(loss, MultilabelLoss):
        hook = partial(torch.mul, torch.where((logits > 0) == (labels == 1), factors, 1))
    else:
        hook = partial(_damp_softmax_gradient, logits, labels[:, None], factors)
    outputs.register_hook(hook)  # type: ignore[no-untyped-call]
    return outputs


def _damp_softmax_gradient(
    logits: Tensor, labels: Tensor, factors: Tensor, gradient: Tensor
) -> Tensor:
    """Scale each class that ranks below the label by the larger of both factors. Rows sum to 0.

    So a class that the absent clients lack is learned at full speed.
    """
    is_correct = logits < logits.gather(1, labels)
    damped = torch.where(is_correct, gradient * torch.maximum(factors, factors[labels]), gradient)
    return damped.scatter_add(1, labels, -damped.sum(dim=1, keepdim=True))
