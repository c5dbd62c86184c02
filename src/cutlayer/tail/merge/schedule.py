"""Step sizes and batch weights, which only the adaptive rules scale."""

import math
from collections.abc import Sequence
from fnmatch import fnmatchcase
from typing import NamedTuple

from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.model.layout import Layout
from cutlayer.protocol.task import MergeSettings, TaskSettings

# Local steps overshoot in a tail that was trained with batch statistics.
TRAINED_STATISTICS_LOCAL_FACTOR = 0.1
MAX_UNGROUPED_SAMPLE_COUNT = 320_000
# Below this, joiners learn a pretrained tail too slowly.
MIN_FINE_TUNING_REPLAY_FACTOR = 0.6
# Without `max_learning_rate`, larger rounds would overshoot.
MAX_MUON_RATE_GROWTH = 6.0


class LearningRates(NamedTuple):
    """`get_parameter_scale` multiplies the merge's rate for single parameters."""

    merge: float
    local: float


def compute_learning_rates(
    settings: MergeSettings,
    merged_sample_count: int,
    batch_weight: float = 1.0,
    *,
    task: TaskSettings | None = None,
    has_trained_statistics: bool = False,
) -> LearningRates:
    """Return the rates of a round whose batches have the total weight `batch_weight`.

    The keyword arguments affect only the local rate.
    """
    if not settings.is_adaptive:
        return LearningRates(settings.learning_rate, settings.local_learning_rate)
    max_rate = settings.max_learning_rate
    if settings.rule == "muon" and math.isinf(max_rate):
        max_rate = MAX_MUON_RATE_GROWTH * settings.learning_rate
    merge_rate = min(settings.learning_rate * math.sqrt(batch_weight), max_rate)
    if settings.warmup_samples:
        # The round's own samples count, so that the first round's rate is not zero.
        sample_count = merged_sample_count + batch_weight * REFERENCE_BATCH_SIZE
        merge_rate *= min(1.0, sample_count / settings.warmup_samples)
    local_rate = settings.local_learning_rate
    if has_trained_statistics:
        # The mean over findings already divides the gradient.
        finding_count = task.class_count if task and task.is_multilabel else 1
        local_rate *= min(1.0, TRAINED_STATISTICS_LOCAL_FACTOR * finding_count)
    decay_factor = get_decay_factor(settings, merged_sample_count)
    return LearningRates(merge_rate * decay_factor, local_rate * decay_factor)


def get_decay_factor(settings: MergeSettings, merged_sample_count: int) -> float:
    """It falls linearly until `decay_end_samples` if set, or else as 1 / merged_sample_count."""
    start, end = settings.decay_start_samples, settings.decay_end_samples
    if merged_sample_count <= start:
        return 1.0
    factor = start / merged_sample_count
    if end:
        factor = 1 - (1 - settings.min_decay_factor) * (merged_sample_count - start) / (end - start)
    return max(settings.min_decay_factor, factor)


def get_parameter_scale(settings: MergeSettings, names: Sequence[str]) -> float:
    """Return the product of the `learning_rate_scales` that match one of a parameter's names."""
    scales = settings.learning_rate_scales
    return math.prod(scales[pattern] for pattern in scales if _matches_any(pattern, names))


def find_scale_error(settings: MergeSettings, layout: Layout) -> str | None:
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


def should_group_batches(settings: MergeSettings, merged_sample_count: int) -> bool:
    """Early in training, fewer local steps cost as many samples as shared passes save time."""
    start = min(settings.decay_start_samples, MAX_UNGROUPED_SAMPLE_COUNT)
    return not settings.is_adaptive or merged_sample_count >= start


def get_group_factor(settings: MergeSettings, row_counts: Sequence[int]) -> float:
    """Return the multiplier with which batches that share a pass weigh as one of their total size.

    Their plain sum would make the local step overshoot.
    """
    if len(row_counts) < 2 or not settings.is_adaptive:
        return 1.0
    weight_sum = sum(get_batch_weight(settings, row_count) for row_count in row_counts)
    return get_batch_weight(settings, sum(row_counts)) / weight_sum


def get_merge_weight(
    settings: MergeSettings, merged_sample_count: int, live_weight: float
) -> float:
    """Return the multiplier of a batch's weight in its round, for `ReplayPlan.live_weight`.

    An adaptive rule takes full steps even if mostly replay's noise drives them, and absent heads
    cannot follow. So the merge's rate is multiplied by `live_weight`, down to a limit.
    """
    if not settings.is_adaptive:
        return 1.0
    min_factor = settings.min_decay_factor / get_decay_factor(settings, merged_sample_count)
    if settings.decay_end_samples:
        min_factor = max(min_factor, MIN_FINE_TUNING_REPLAY_FACTOR)
    return max(live_weight, min_factor) ** 2


def get_round_weight(settings: MergeSettings, row_count: int, merge_weight: float) -> float:
    """Return a batch's weight in its round, for the result of `get_merge_weight`.

    The rows of a large batch already weigh less each, so only the lower of both weights applies.
    """
    batch_weight = get_batch_weight(settings, row_count)
    return min(batch_weight, merge_weight * max(batch_weight, row_count / REFERENCE_BATCH_SIZE))


def get_gradient_limit(settings: MergeSettings, row_count: int) -> float:
    """Return the norm to which a batch's mean gradient is clipped.

    The mean over fewer rows is noisier, so the limit grows to clip small batches no more often.
    """
    if not settings.is_adaptive:
        return settings.max_gradient_norm
    return settings.max_gradient_norm * math.sqrt(max(1.0, REFERENCE_BATCH_SIZE / row_count))


def _matches_any(pattern: str, names: Sequence[str]) -> bool:
    return any(fnmatchcase(name, pattern) for name in names)
