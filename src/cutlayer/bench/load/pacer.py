"""Spaces the steps of one process's clients so that together they meet a rate."""

import random
from collections.abc import Sequence

from cutlayer.bench.history.events import Phase

# After a stall, clients make up for at most this much lost time.
_MAX_CREDIT_SECONDS = 1.0
_JITTER_SLOT_COUNT = 4


class StepPacer:
    """Gives each batch a time slot in proportion to its size.

    Busy clients do not wait for their slots, but push back those of the regular clients. They pause
    only to stay within `busy_share` of the rate. `share` is this process's part of each phase's
    rate, which applies from the end of the previous phase.
    """

    def __init__(self, phases: Sequence[Phase], share: float, busy_share: float, seed: int) -> None:
        self._phases = phases
        self._share = share
        self._busy_share = busy_share
        self._random = random.Random(seed)
        self._next_slot = self._next_busy_slot = 0.0

    def reserve_slot(self, now: float, sample_count: int, is_busy: bool) -> float:
        """Return the time at which to send a batch of `sample_count` samples."""
        if not self._next_slot:
            self._next_slot = self._next_busy_slot = now
        slot = max(self._next_slot, now - _MAX_CREDIT_SECONDS)
        phase = next((p for p in self._phases if now < p.finished_at), self._phases[-1])
        if phase.rate is None:
            return now
        duration = sample_count / (phase.rate * self._share)
        self._next_slot = slot + duration
        if not is_busy:
            return slot + self._random.uniform(0, _JITTER_SLOT_COUNT * duration)
        slot = max(self._next_busy_slot, now - _MAX_CREDIT_SECONDS)
        self._next_busy_slot = slot + duration / self._busy_share
        return slot
