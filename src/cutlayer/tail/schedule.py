"""Step sizes and batch weights. Only the rule `muon` scales them (journal/merge-rule.md)."""

import math

from cutlayer.protocol.task import MergeSettings

REFERENCE_BATCH_SIZE = 32


def get_decay_factor(settings: MergeSettings, merged_sample_count: int) -> float:
    """Return the multiplier of both learning rates, which falls as 1 / merged_sample_count."""
    if settings.rule != "muon" or merged_sample_count <= settings.decay_start_samples:
        return 1.0
    return max(settings.min_decay_factor, settings.decay_start_samples / merged_sample_count)


def get_batch_weight(settings: MergeSettings, row_count: int) -> float:
    """Return the multiplier of a batch's mean gradient.

    It is linear below the reference size, so that a batch of 1 does not count as 32 samples,
    and a square root above it, so that the local step of a large batch stays stable.
    """
    relative_size = row_count / REFERENCE_BATCH_SIZE
    return min(relative_size, math.sqrt(relative_size)) if settings.rule == "muon" else 1.0


def get_gradient_limit(settings: MergeSettings, row_count: int) -> float:
    """Return the norm to which a batch's mean gradient is clipped.

    The mean over fewer rows is noisier, so the limit grows to clip small batches no more often.
    """
    if settings.rule != "muon":
        return settings.max_gradient_norm
    return settings.max_gradient_norm * math.sqrt(max(1.0, REFERENCE_BATCH_SIZE / row_count))
