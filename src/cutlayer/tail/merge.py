"""Merge rules: from the sums of slots to an update, and from an update to the next state.

Only the coordinator runs `compute_update`, which may use any arithmetic. Every node runs
`apply_update`, and all must reach the same bytes on any CPU. It therefore uses only separate,
elementwise IEEE operations: no matrix product, reduction or fused multiply-add.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Sequence

import numpy as np

from cutlayer.protocol.task import MergeSettings, Task
from cutlayer.tail import quantization, schedule
from cutlayer.tail.model import FlatArray, Layout
from cutlayer.tail.orthogonalization import orthogonalize

Tensors = dict[str, bytes]

MOMENTUM = 0.9
VARIANCE_DECAY = 0.99
ADAM_EPSILON = 1e-8
# Below these magnitudes no operation of apply_update overflows float32.
MAX_WEIGHT = 1e37
MAX_GRADIENT = 1e18
# Adding and subtracting this rounds far smaller values to zero before they become subnormal.
FLUSH_OFFSET = 1e-20


class MergeRule(ABC):
    """States and updates are immutable; the arrays returned are read-only views of them."""

    def __init__(self, settings: MergeSettings, layout: Layout) -> None:
        self._settings = settings
        self._layout = layout

    def create_state(self, weights: FlatArray) -> Tensors:
        return {"weights": weights.tobytes()}

    def get_weights(self, state: Tensors) -> FlatArray:
        """Return the committed weights, which are exported and answer predictions."""
        return _view_floats(state["weights"])

    def get_training_weights(self, state: Tensors) -> FlatArray:
        """Return the weights that replicas continue from."""
        return self.get_weights(state)

    def encode_sum(self, slot_sum: FlatArray) -> bytes:
        """Return the payload of a contribution."""
        layout = self._layout
        gradient = self._encode_vector(slot_sum[: layout.parameter_count])
        return slot_sum[layout.parameter_count : layout.slot_size].tobytes() + gradient

    def compute_update(
        self,
        state: Tensors,
        sums: Sequence[bytes],
        *,
        batch_count: int,
        replica_count: int,
        merged_sample_count: int,
    ) -> Tensors | None:
        """Return the update for these contributions, or None if it or its result is not finite."""
        if batch_count == 0:
            return {}
        layout = self._layout
        statistics_size = 4 * (layout.slot_size - layout.parameter_count)
        total = np.zeros(layout.slot_size, np.float32)
        gradient = total[: layout.parameter_count]
        with np.errstate(all="ignore"):
            for payload in (memoryview(data) for data in sums):
                total[layout.parameter_count :] += _view_floats(payload[:statistics_size])
                gradient += self._decode_vector(payload[statistics_size:])
            if not np.isfinite(total[layout.parameter_count :]).all():
                return None
            update = self._compute_parameter_update(
                state, total, replica_count, merged_sample_count
            )
        return update and update | {"buffers": self._average_buffers(state, total)}

    def apply_update(self, state: Tensors, update: Tensors) -> Tensors:
        """Return the next state, bit-identical on every node."""
        if not update:
            return state
        weights = self.get_weights(state).copy()
        weights[self._layout.buffer_span] = _view_floats(update["buffers"])
        parameters = weights[: self._layout.parameter_count]
        optimizer_state = self._apply_parameter_update(state, update, parameters)
        return {"weights": weights.tobytes(), **optimizer_state}

    def _average_buffers(self, state: Tensors, total: FlatArray) -> bytes:
        layout, weights = self._layout, self.get_weights(state)
        return b"".join(
            (total[entry.span] / row_count if row_count > 0 else weights[entry.span]).tobytes()
            for entry, row_count in zip(
                layout.buffers, total[layout.buffer_weight_span], strict=True
            )
        )

    def _is_safe(self, state: Tensors, step: FlatArray) -> bool:
        """Return whether the parameters stay finite after `step`, its rounding and a lookahead."""
        parameters = self.get_weights(state)[: self._layout.parameter_count]
        return _is_bounded(step, MAX_WEIGHT) and _is_bounded(parameters - step, MAX_WEIGHT)

    def _encode_vector(self, vector: FlatArray) -> bytes:
        return vector.tobytes()

    def _decode_vector(self, data: bytes | memoryview) -> FlatArray:
        return _view_floats(data)

    @abstractmethod
    def _compute_parameter_update(
        self, state: Tensors, total: FlatArray, replica_count: int, merged_sample_count: int
    ) -> Tensors | None:
        """Return the parameters' update, or None on overflow. `total` is the sum of all slots."""

    def _apply_parameter_update(
        self, state: Tensors, update: Tensors, parameters: FlatArray
    ) -> Tensors:
        """Change `parameters` in place, and return the next optimizer state."""
        parameters -= _view_floats(update["step"])
        return {}


class SumRule(MergeRule):
    """weights -= learning_rate * the sum of the batch gradients, in float32."""

    def _get_learning_rate(self, replica_count: int) -> float:
        return self._settings.learning_rate

    def _compute_parameter_update(
        self, state: Tensors, total: FlatArray, replica_count: int, merged_sample_count: int
    ) -> Tensors | None:
        step = total[: self._layout.parameter_count] * self._get_learning_rate(replica_count)
        return {"step": step.tobytes()} if self._is_safe(state, step) else None


class MeanRule(SumRule):
    """The paper's rule: the mean of the weights of the replicas that took local steps."""

    def _get_learning_rate(self, replica_count: int) -> float:
        return self._settings.local_learning_rate / replica_count


class MuonRule(MergeRule):
    """Muon on hidden weight matrices and Adam on the rest, with a lookahead of one step.

    An update holds the gradient and the step, with the matrices in int8. Nodes derive the
    optimizer state from the first and the weights from the second. See journal/merge-rule.md.
    """

    def __init__(self, settings: MergeSettings, layout: Layout) -> None:
        super().__init__(settings, layout)
        self._adam_span = slice(layout.hidden_count, layout.parameter_count)

    def create_state(self, weights: FlatArray) -> Tensors:
        zeros = np.zeros(self._layout.parameter_count, np.float32)
        return super().create_state(weights) | {
            "momentum": zeros.tobytes(),
            "variance": zeros[self._adam_span].tobytes(),
            "step": self._encode_vector(zeros),
            "step_count": bytes(8),
        }

    def get_training_weights(self, state: Tensors) -> FlatArray:
        """Repeat the last step, since a replica's gradients are merged one round late."""
        weights = self.get_weights(state).copy()
        weights[: self._layout.parameter_count] -= self._decode_vector(state["step"])
        return weights

    def _encode_vector(self, vector: FlatArray) -> bytes:
        return quantization.encode_vector(vector, self._layout.hidden_count)

    def _decode_vector(self, data: bytes | memoryview) -> FlatArray:
        layout = self._layout
        return quantization.decode_vector(data, layout.hidden_count, layout.parameter_count)

    def _compute_parameter_update(
        self, state: Tensors, total: FlatArray, replica_count: int, merged_sample_count: int
    ) -> Tensors | None:
        settings, layout = self._settings, self._layout
        round_scale = math.sqrt(total[layout.batch_weight_index])
        decay_factor = schedule.get_decay_factor(settings, merged_sample_count)
        gradient = total[: layout.parameter_count]
        gradient /= round_scale
        encoded_gradient = self._encode_vector(gradient)
        momentum, variance, step_count = self._advance_moments(state, gradient)

        step = np.empty_like(gradient)
        deviation = np.sqrt(variance / (1 - VARIANCE_DECAY**step_count)) + ADAM_EPSILON
        step[self._adam_span] = momentum[self._adam_span] / (1 - MOMENTUM**step_count) / deviation
        for entry in layout.hidden_matrices:
            # Nesterov's direction, up to a factor that orthogonalization removes.
            direction = momentum[entry.span]
            direction *= MOMENTUM / (1 - MOMENTUM)
            direction += gradient[entry.span]
            step[entry.span] = orthogonalize(direction.reshape(entry.shape[0], -1)).ravel()
        weights = self.get_weights(state)
        for entry in layout.parameters:
            if len(entry.shape) > 1 and _is_nonzero(gradient[entry.span]):
                step[entry.span] += settings.weight_decay * weights[entry.span]
        step *= settings.learning_rate * round_scale * decay_factor
        if not (self._is_safe(state, step) and _is_bounded(gradient, MAX_GRADIENT)):
            return None
        return {"gradient": encoded_gradient, "step": self._encode_vector(_flush(step))}

    def _apply_parameter_update(
        self, state: Tensors, update: Tensors, parameters: FlatArray
    ) -> Tensors:
        gradient = self._decode_vector(update["gradient"])
        momentum, variance, step_count = self._advance_moments(state, gradient)
        parameters -= self._decode_vector(update["step"])
        return {
            "momentum": _flush(momentum).tobytes(),
            "variance": _flush(variance).tobytes(),
            "step": update["step"],
            "step_count": step_count.to_bytes(8, "little"),
        }

    def _advance_moments(
        self, state: Tensors, gradient: FlatArray
    ) -> tuple[FlatArray, FlatArray, int]:
        momentum = _view_floats(state["momentum"]) - gradient
        momentum *= MOMENTUM
        momentum += gradient
        variance = VARIANCE_DECAY * _view_floats(state["variance"])
        variance += (1 - VARIANCE_DECAY) * np.square(gradient[self._adam_span])
        return momentum, variance, int.from_bytes(state["step_count"], "little") + 1


def create_merge_rule(task: Task, layout: Layout) -> MergeRule:
    rule_types: dict[str, type[MergeRule]] = {"muon": MuonRule, "mean": MeanRule, "sum": SumRule}
    return rule_types[task.merge.rule](task.merge, layout)


def _is_nonzero(values: FlatArray) -> bool:
    return bool(values[:1].any() or values.any())


def _is_bounded(values: FlatArray, limit: float) -> bool:
    """Return False for NaN too."""
    return bool(-limit < values.min(initial=0) and values.max(initial=0) < limit)


def _flush(values: FlatArray) -> FlatArray:
    values += FLUSH_OFFSET
    values -= FLUSH_OFFSET
    return values


def _view_floats(data: bytes | memoryview) -> FlatArray:
    return np.frombuffer(data, np.float32)
