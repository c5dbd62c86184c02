"""Keeps the local steps of a large batch, and of its replay, as short as a reference batch's.

A large batch weighs more in the merge because its gradient has less noise. But curvature limits a
local step, whatever the noise. After an overshoot, the next gradients and fitted offsets correct an
error that the committed weights do not have.
"""

from collections.abc import Sequence

from cutlayer.model.layout import FlatArray


class LocalRateLimiter:
    """Computes multipliers of the local learning rate. All are 1 while no batch weighs over 1."""

    def __init__(self) -> None:
        self._max_weight_since_replay = 0.0
        self._replay_factor = 1.0
        # The total weight of a slot's gradients, and the weight that their local steps had.
        self._weights_by_slot_address: dict[int, tuple[float, float]] = {}

    def add_pass(
        self,
        batch_weights: Sequence[float],
        replay_weight: float,
        slot: FlatArray,
        accumulate: bool,
    ) -> float:
        """Return a pass's multiplier. Replay gets that of the largest batch that caused it."""
        if replay_weight and self._max_weight_since_replay:
            self._replay_factor = 1 / max(1.0, self._max_weight_since_replay)
            self._max_weight_since_replay = 0.0
        self._max_weight_since_replay = max([self._max_weight_since_replay, *batch_weights])
        weight = replay_weight + sum(batch_weights)
        local_weight = replay_weight * self._replay_factor
        local_weight += sum(min(1.0, each) for each in batch_weights)
        slot_weight, local_slot_weight = self._get_slot_weights(slot) if accumulate else (0.0, 0.0)
        totals = slot_weight + weight, local_slot_weight + local_weight
        self._weights_by_slot_address[slot.ctypes.data] = totals
        return _compute_rate_factor(weight, local_weight)

    def get_slot_factor(self, slot: FlatArray) -> float:
        """Return the weighted mean multiplier of the passes that `slot` sums."""
        return _compute_rate_factor(*self._get_slot_weights(slot))

    def _get_slot_weights(self, slot: FlatArray) -> tuple[float, float]:
        return self._weights_by_slot_address.get(slot.ctypes.data, (0.0, 0.0))


def _compute_rate_factor(weight: float, local_weight: float) -> float:
    return local_weight / weight if weight else 1.0
