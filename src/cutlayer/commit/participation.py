"""Smaller merge steps while most of a young, small network is absent (journal/small-networks.md).

An adaptive rule takes steps of full size even if little but the noise of replay drives them, and
absent heads cannot follow. Older and larger networks have the learning rate's decay instead.
"""

from msgspec.structs import replace

from cutlayer.protocol.records import LedgerEntry
from cutlayer.protocol.task import MergeSettings, Task

MAX_CLIENT_COUNT = 64
RECENT_BATCHES_PER_CLIENT = 20
# A client with fewer samples counts in proportion, since it has less to lose.
FULL_WEIGHT_SAMPLE_COUNT = 4096


def get_merge_settings(
    task: Task, ledger: dict[str, LedgerEntry], batch_count: int, sample_count: int
) -> MergeSettings:
    """Multiply the learning rate by the ratio of active to absent clients, if that is below 1.

    The factor is at least `min_decay_factor`, and returns to 1 as the decay takes over.
    """
    settings = task.merge
    has_default_decay = settings.is_adaptive and not settings.decay_end_samples
    if not has_default_decay or not task.replay.ratio or len(ledger) > MAX_CLIENT_COUNT:
        return settings
    cutoff = batch_count - RECENT_BATCHES_PER_CLIENT * len(ledger)
    active_count = sum(entry.batch_index > cutoff for entry in ledger.values())
    absent_weight = sum(
        min(1, entry.sample_count / FULL_WEIGHT_SAMPLE_COUNT)
        for entry in ledger.values()
        if entry.batch_index <= cutoff
    )
    if absent_weight <= active_count:
        return settings
    min_factor = settings.min_decay_factor * max(1, sample_count / settings.decay_start_samples)
    factor = min(1, max(min_factor, active_count / absent_weight))
    return replace(settings, learning_rate=settings.learning_rate * factor)
