"""Step sizes and batch weights, which only the adaptive rules scale.

See journal/merge-rule.md and journal/fine-tuning.md.
"""

import math
from collections.abc import Sequence
from fnmatch import fnmatchcase

from cutlayer.protocol.task import MergeSettings
from cutlayer.tail.model import Layout

REFERENCE_BATCH_SIZE = 32


def get_decay_factor(settings: MergeSettings, merged_sample_count: int) -> float:
    """Return the multiplier of both learning rates.

    It falls linearly until `decay_end_samples` if that is set, or else as 1 / merged_sample_count.
    """
    start, end = settings.decay_start_samples, settings.decay_end_samples
    if not settings.is_adaptive or merged_sample_count <= start:
        return 1.0
    factor = start / merged_sample_count
    if end:
        factor = 1 - (1 - settings.min_decay_factor) * (merged_sample_count - start) / (end - start)
    return max(settings.min_decay_factor, factor)


def get_merge_learning_rate(
    settings: MergeSettings, merged_sample_count: int, batch_weight: float
) -> float:
    """Return the learning rate of a round whose batches have the total weight `batch_weight`."""
    rate = min(settings.learning_rate * math.sqrt(batch_weight), settings.max_learning_rate)
    if settings.warmup_samples:
        # The round's own samples count, so that the first round's rate is not zero.
        sample_count = merged_sample_count + batch_weight * REFERENCE_BATCH_SIZE
        rate *= min(1.0, sample_count / settings.warmup_samples)
    return rate * get_decay_factor(settings, merged_sample_count)


def get_parameter_scale(settings: MergeSettings, names: Sequence[str]) -> float:
    """Return the product of the `learning_rate_scales` that match one of a parameter's names."""
    scales = settings.learning_rate_scales
    return math.prod(scales[pattern] for pattern in scales if _matches_any(pattern, names))


def find_scale_problem(settings: MergeSettings, layout: Layout) -> str | None:
    """Return an error message if a pattern of `learning_rate_scales` would have no effect."""
    names = sorted(name for entry in layout.parameters for name in entry.names)
    for pattern in settings.learning_rate_scales:
        if not _matches_any(pattern, names):
            return (
                f"merge.learning_rate_scales has the pattern {pattern!r}, which matches no "
                f"trainable parameter; it must match a whole name, such as one of "
                f"{names[:: max(1, len(names) // 4)]}, and * matches any text"
            )
    return None


def get_batch_weight(settings: MergeSettings, row_count: int) -> float:
    """Return the multiplier of a batch's mean gradient.

    It is linear below the reference size, so that a batch of 1 does not count as 32 samples,
    and a square root above it, so that the local step of a large batch stays stable.
    """
    relative_size = row_count / REFERENCE_BATCH_SIZE
    return min(relative_size, math.sqrt(relative_size)) if settings.is_adaptive else 1.0


def get_gradient_limit(settings: MergeSettings, row_count: int) -> float:
    """Return the norm to which a batch's mean gradient is clipped.

    The mean over fewer rows is noisier, so the limit grows to clip small batches no more often.
    """
    if not settings.is_adaptive:
        return settings.max_gradient_norm
    return settings.max_gradient_norm * math.sqrt(max(1.0, REFERENCE_BATCH_SIZE / row_count))


def _matches_any(pattern: str, names: Sequence[str]) -> bool:
    return any(fnmatchcase(name, pattern) for name in names)
