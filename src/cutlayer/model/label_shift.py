"""Tracks a client's recent prevalences, which differ from its overall ones after a label shift.

Training adds the difference to the logits, so that neither the tail nor a fitted offset absorbs
it. Count tensors are (2, classes): the positives, then the negatives.
"""

import torch
from torch import Tensor
from torch.nn import functional

RecentCounts = tuple[float, ...]
"""Two flattened count tensors: a decaying window, and the run that follows it. A run is the last
batch, or all consecutive batches with one and the same label. Empty means untracked."""

MAX_WINDOW_VARIANCE = 32.0
"""It limits the variance of the window's positive count, so a rare finding has a longer window."""
MIN_RESET_LOG_LIKELIHOOD_RATIO = 8.0
"""A run that differs this much from the window replaces it."""
MIN_SHIFT_LOG_LIKELIHOOD_RATIO = 4.0
"""Recent labels that differ less from the overall ones have a shift of 0, as shuffled rows do."""
PRIOR_LABEL_COUNT = 8.0
"""Labels at the overall prevalence, with which a batch of one label still has a gradient."""


def update_recent_counts(
    recent_counts: RecentCounts, batch_counts: Tensor, total_counts: Tensor
) -> RecentCounts:
    """Return `recent_counts` after a batch. `total_counts` include `batch_counts`."""
    window, run = total_counts - batch_counts, torch.zeros_like(batch_counts)
    if recent_counts:
        window, run = total_counts.new_tensor(recent_counts).view(2, 2, -1)
    is_run_continued = (run + batch_counts).amin(dim=0) == 0
    window, run = window + run * ~is_run_continued, run * is_run_continued + batch_counts
    label_variances = _compute_frequencies(torch.stack([window, total_counts])).prod(dim=1)
    variances = window.sum(dim=0) * label_variances.amax(dim=0)
    window = window / (variances / MAX_WINDOW_VARIANCE).clamp(min=1)
    ratios = _compute_log_likelihood_ratios(torch.stack([window, run]), window + run).sum(dim=0)
    window = window * (ratios < MIN_RESET_LOG_LIKELIHOOD_RATIO)
    return tuple(torch.cat([window, run]).flatten().tolist())


def reset_windows(recent_counts: RecentCounts, log_losses: Tensor) -> RecentCounts:
    """Empty the window of each class with a run of one label, if the tail rules out that run.

    `log_losses` are each class's sums over the last batch. They reveal a supplement of
    misclassified rows several batches before its counts do.
    """
    window, run = torch.tensor(recent_counts, dtype=torch.float64).view(2, 2, -1)
    is_reset = (run.amin(dim=0) == 0) & (log_losses >= MIN_RESET_LOG_LIKELIHOOD_RATIO)
    return tuple(torch.cat([window * ~is_reset, run]).flatten().tolist())


def estimate_prevalences(
    recent_counts: RecentCounts, total_counts: Tensor, predicted_prevalences: Tensor
) -> Tensor:
    """Return the recent and the overall prevalences, which are equal if chance explains the rest.

    `predicted_prevalences` are a batch's mean probabilities without a shift. If they move against
    the labels, the tail misclassifies these rows and must learn them, so the shift is smaller.
    """
    counts = total_counts.new_tensor(recent_counts).view(2, 2, -1).sum(dim=0)
    overall = _compute_frequencies(total_counts)[0]
    recent = (counts[0] + PRIOR_LABEL_COUNT * overall) / (counts.sum(dim=0) + PRIOR_LABEL_COUNT)
    prevalences = torch.clamp(
        recent + predicted_prevalences - overall, recent.minimum(overall), recent.maximum(overall)
    )
    ratios = _compute_log_likelihood_ratios(counts, total_counts)
    is_shifted = ratios >= MIN_SHIFT_LOG_LIKELIHOOD_RATIO
    return torch.stack([torch.where(is_shifted, prevalences, overall), overall])


def _compute_frequencies(counts: Tensor) -> Tensor:
    return functional.normalize(counts, 1, dim=-2)


def _compute_log_likelihood_ratios(counts: Tensor, reference_counts: Tensor) -> Tensor:
    """Compare the likelihood of `counts` at their own frequencies and at the reference's."""
    own, reference = (counts.xlogy(_compute_frequencies(c)) for c in (counts, reference_counts))
    return (own - reference).sum(dim=-2)
