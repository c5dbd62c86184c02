"""Finds the outputs that regress on absent clients' held-out rows, and damps live gradients there.

A loss keeps widening the margin of rows that are already classified correctly. Replay does not
cancel that gradient, because the tail learns the few replayed rows as exceptions.
"""

import torch
from torch import Tensor

FULL_DAMPING_REGRESSION = 0.03
"""At this fall of the mean probability of the correct label, an output is damped entirely."""
WINDOW_LABEL_COUNT = 64
"""The time constant of the mean, in positives or in negatives of an output."""
PRIOR_LABEL_COUNT = 4
"""The mean includes this many unchanged labels, so that a single row does not determine it."""
UPDATE_DECAY = 0.999
"""Each update shrinks all values, so that neither a former peak nor a former client lasts."""
_SOFTMAX_TOLERANCE = 1e-3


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
        decay = UPDATE_DECAY * (1 - 1 / WINDOW_LABEL_COUNT) ** label_counts
        self._gain_sums = decay * self._gain_sums + (gains * is_labeled).sum(dim=1)
        self._label_counts = decay * self._label_counts + label_counts
        mean_gains = self._gain_sums / (self._label_counts + PRIOR_LABEL_COUNT)
        self._peak_gains = torch.maximum(UPDATE_DECAY * self._peak_gains, mean_gains)
        regressions = (self._peak_gains - mean_gains).amax(dim=0)
        has_positives = self._label_counts[1] > 0  # Others must be free to teach a new class.
        damping = (regressions / FULL_DAMPING_REGRESSION).clamp(max=1) * has_positives
        self.damping = damping if damping.any() else None


def damp_correct_gradients(outputs: Tensor, logits: Tensor, damping: Tensor) -> Tensor:
    """Return a copy of `outputs` whose gradient is multiplied by 1 - `damping` where it is correct.

    `logits` are the outputs with the client's offset. The gradient's sign gives the label.
    """
    logits, factors = logits.detach().reshape(len(outputs), -1).clone(), 1 - damping.to(outputs)

    def damp_gradient(gradient: Tensor) -> Tensor:
        rows = gradient.reshape(logits.shape)
        # Under a softmax, also within a custom loss, each row sums to 0.
        if rows.sum(dim=1).norm() < _SOFTMAX_TOLERANCE * rows.norm():
            damped = _damp_softmax_gradient(rows, logits, factors)
        else:
            damped = torch.where(rows * logits < 0, rows * factors, rows)
        return damped.reshape(gradient.shape)

    outputs = outputs.clone()
    outputs.register_hook(damp_gradient)  # type: ignore[no-untyped-call]
    return outputs


def _damp_softmax_gradient(gradient: Tensor, logits: Tensor, factors: Tensor) -> Tensor:
    """Damp each class that ranks below the label by the larger of both factors. Rows sum to 0.

    So a class that the absent clients lack is learned at full speed.
    """
    labels = gradient.argmin(dim=1, keepdim=True)
    is_correct = logits < logits.gather(1, labels)
    damped = torch.where(is_correct, gradient * torch.maximum(factors, factors[labels]), gradient)
    return damped.scatter_add(1, labels, -damped.sum(dim=1, keepdim=True))
