"""Merge rules: from the sums of slots to an update, and from an update to the next state.

Only the coordinator runs `compute_update`, which may use any arithmetic. Every node runs
`apply_update`, and all must reach the same bytes on any CPU. It therefore uses only separate,
elementwise IEEE operations: no matrix product, reduction or fused multiply-add.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Sequence

import numpy as np
import torch

from cutlayer.protocol.task import MergeSettings, Task
from cutlayer.tail import schedule
from cutlayer.tail.model import FlatArray, Layout

Tensors = dict[str, bytes]

MOMENTUM = 0.9
VARIANCE_DECAY = 0.99
ADAM_EPSILON = 1e-8
NEWTON_SCHULZ_COEFFICIENTS = (3.4445, -4.775, 2.0315)
NEWTON_SCHULZ_ITERATION_COUNT = 5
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
        gradient = self._encode_gradient(slot_sum[: layout.parameter_count])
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
                gradient += self._decode_gradient(payload[statistics_size:])
            if not np.isfinite(total).all():
                return None
            update = self._compute_parameter_update(
                state, total, replica_count, merged_sample_count
            )
            update["buffers"] = self._average_buffers(state, total).tobytes()
            return update if self._is_finite(self.apply_update(state, update)) else None

    def apply_update(self, state: Tensors, update: Tensors) -> Tensors:
        """Return the next state, bit-identical on every node."""
        if not update:
            return state
        weights = self.get_weights(state).copy()
        weights[self._layout.buffer_span] = _view_floats(update["buffers"])
        parameters = weights[: self._layout.parameter_count]
        optimizer_state = self._apply_parameter_update(state, update, parameters)
        return {"weights": weights.tobytes(), **optimizer_state}

    def _average_buffers(self, state: Tensors, total: FlatArray) -> FlatArray:
        layout = self._layout
        weights = self.get_weights(state)[: layout.slot_size].copy()
        for entry, row_count in zip(layout.buffers, total[layout.buffer_weight_span], strict=True):
            if row_count > 0:
                weights[entry.span] = total[entry.span] / row_count
        return weights[layout.buffer_span]

    def _is_finite(self, state: Tensors) -> bool:
        parameters = self.get_training_weights(state)[: self._layout.parameter_count]
        return bool(np.isfinite(parameters).all())

    def _encode_gradient(self, gradient: FlatArray) -> bytes:
        return gradient.tobytes()

    def _decode_gradient(self, data: bytes | memoryview) -> FlatArray:
        return _view_floats(data)

    @abstractmethod
    def _compute_parameter_update(
        self, state: Tensors, total: FlatArray, replica_count: int, merged_sample_count: int
    ) -> Tensors:
        """Return the update of the trainable parameters, given the sum of all slots."""

    def _apply_parameter_update(
        self, state: Tensors, update: Tensors, parameters: FlatArray
    ) -> Tensors:
        """Change `parameters` in place, and return the next optimizer state."""
        parameters -= _view_floats(update["step"])
        return {}


class SumRule(MergeRule):
    """weights -= learning_rate * the sum of the batch gradients, in float32."""

    def _compute_parameter_update(
        self, state: Tensors, total: FlatArray, replica_count: int, merged_sample_count: int
    ) -> Tensors:
        gradient = total[: self._layout.parameter_count]
        return {"step": (gradient * self._settings.learning_rate).tobytes()}


class MeanRule(MergeRule):
    """The paper's rule: the mean of the weights of the replicas that took local steps."""

    def _compute_parameter_update(
        self, state: Tensors, total: FlatArray, replica_count: int, merged_sample_count: int
    ) -> Tensors:
        gradient = total[: self._layout.parameter_count]
        return {"step": (gradient * (self._settings.local_learning_rate / replica_count)).tobytes()}


class MuonRule(MergeRule):
    """Muon on hidden weight matrices and Adam on the rest, with a lookahead of one step.

    An update holds the gradient and the step, both rounded. Nodes derive the optimizer state
    from the first and the weights from the second. See journal/merge-rule.md.
    """

    def __init__(self, settings: MergeSettings, layout: Layout) -> None:
        super().__init__(settings, layout)
        uses_adam = np.ones(layout.parameter_count, bool)
        for entry in layout.hidden_matrices:
            uses_adam[entry.span] = False
        self._adam_indices = np.flatnonzero(uses_adam)

    def create_state(self, weights: FlatArray) -> Tensors:
        zeros = np.zeros(self._layout.parameter_count, np.float32)
        return super().create_state(weights) | {
            "momentum": zeros.tobytes(),
            "variance": zeros[self._adam_indices].tobytes(),
            "step": self._encode_gradient(zeros),
            "step_count": bytes(8),
        }

    def get_training_weights(self, state: Tensors) -> FlatArray:
        """Repeat the last step, since a replica's gradients are merged one round late."""
        weights = self.get_weights(state).copy()
        weights[: self._layout.parameter_count] -= self._decode_gradient(state["step"])
        return weights

    def _is_finite(self, state: Tensors) -> bool:
        return super()._is_finite(state) and all(
            np.isfinite(_view_floats(state[name])).all() for name in ("momentum", "variance")
        )

    def _encode_gradient(self, gradient: FlatArray) -> bytes:
        return torch.tensor(gradient).bfloat16().view(torch.int16).numpy().tobytes()

    def _decode_gradient(self, data: bytes | memoryview) -> FlatArray:
        bits = np.frombuffer(data, np.uint16).astype(np.uint32)
        bits <<= 16
        return bits.view(np.float32)

    def _compute_parameter_update(
        self, state: Tensors, total: FlatArray, replica_count: int, merged_sample_count: int
    ) -> Tensors:
        settings, layout = self._settings, self._layout
        round_scale = math.sqrt(total[layout.batch_weight_index])
        decay_factor = schedule.get_decay_factor(settings, merged_sample_count)
        encoded_gradient = self._encode_gradient(total[: layout.parameter_count] / round_scale)
        gradient = self._decode_gradient(encoded_gradient)
        momentum, variance, step_count = self._advance_moments(state, gradient)

        step = np.empty_like(gradient)
        deviation = np.sqrt(variance / (1 - VARIANCE_DECAY**step_count)) + ADAM_EPSILON
        mean = momentum[self._adam_indices] / (1 - MOMENTUM**step_count)
        step[self._adam_indices] = mean / deviation
        for entry in layout.hidden_matrices:
            nesterov = MOMENTUM * momentum[entry.span] + (1 - MOMENTUM) * gradient[entry.span]
            step[entry.span] = _orthogonalize(nesterov.reshape(entry.shape[0], -1)).ravel()
        weights = self.get_weights(state)
        for entry in layout.parameters:
            if len(entry.shape) > 1 and gradient[entry.span].any():
                step[entry.span] += settings.weight_decay * weights[entry.span]
        step *= settings.learning_rate * round_scale * decay_factor
        return {"gradient": encoded_gradient, "step": self._encode_gradient(_flush(step))}

    def _apply_parameter_update(
        self, state: Tensors, update: Tensors, parameters: FlatArray
    ) -> Tensors:
        gradient = self._decode_gradient(update["gradient"])
        momentum, variance, step_count = self._advance_moments(state, gradient)
        parameters -= self._decode_gradient(update["step"])
        return {
            "momentum": momentum.tobytes(),
            "variance": variance.tobytes(),
            "step": update["step"],
            "step_count": step_count.to_bytes(8, "little"),
        }

    def _advance_moments(
        self, state: Tensors, gradient: FlatArray
    ) -> tuple[FlatArray, FlatArray, int]:
        momentum = MOMENTUM * _view_floats(state["momentum"])
        momentum += (1 - MOMENTUM) * gradient
        variance = VARIANCE_DECAY * _view_floats(state["variance"])
        variance += (1 - VARIANCE_DECAY) * np.square(gradient[self._adam_indices])
        return _flush(momentum), _flush(variance), int.from_bytes(state["step_count"], "little") + 1


def create_merge_rule(task: Task, layout: Layout) -> MergeRule:
    rule_types: dict[str, type[MergeRule]] = {"muon": MuonRule, "mean": MeanRule, "sum": SumRule}
    return rule_types[task.merge.rule](task.merge, layout)


def _orthogonalize(matrix: FlatArray) -> FlatArray:
    """Return `matrix` with all singular values about equal, and a root mean square near 0.2."""
    if matrix.shape[0] > matrix.shape[1]:
        return _orthogonalize(matrix.T).T
    linear, cubic, quintic = NEWTON_SCHULZ_COEFFICIENTS
    result = torch.from_numpy(matrix)
    result = result / (result.square().sum().sqrt() + 1e-12)
    for _ in range(NEWTON_SCHULZ_ITERATION_COUNT):
        gram = result @ result.T
        result = linear * result + (cubic * gram + quintic * gram @ gram) @ result
    return (result * (0.2 * math.sqrt(matrix.shape[1]))).numpy()


def _flush(values: FlatArray) -> FlatArray:
    values += FLUSH_OFFSET
    values -= FLUSH_OFFSET
    return values


def _view_floats(data: bytes | memoryview) -> FlatArray:
    return np.frombuffer(data, np.float32)
