"""Merge rules: from the sums of slots to an update, and from an update to the next state.

Only the coordinator runs `compute_update`, which may use any arithmetic. Every node runs
`apply_update`, and all must reach the same bytes on any CPU. It therefore uses only separate,
elementwise IEEE operations: no matrix product, reduction or fused multiply-add.

Elementwise work goes span by span, so that its temporaries stay in the CPU's cache. Results are
written into a BytesIO, whose `getvalue` returns them as bytes without a copy.
"""

import copy
import math
from abc import ABC, abstractmethod
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from io import BytesIO
from typing import Self

import numpy as np

from cutlayer.protocol.task import MergeSettings, Task
from cutlayer.tail import schedule
from cutlayer.tail.model import Entry, FlatArray, Layout
from cutlayer.tail.orthogonalization import orthogonalize
from cutlayer.tail.quantization import VectorFormat

Tensors = dict[str, bytes]

MOMENTUM = 0.9
VARIANCE_DECAY = 0.99
ADAM_EPSILON = 1e-8
# Below these magnitudes no operation of apply_update overflows float32.
MAX_WEIGHT = 1e37
MAX_GRADIENT = 1e18
# Adding and subtracting this rounds far smaller values to zero before they become subnormal.
FLUSH_OFFSET = 1e-20
MATRIX_THREAD_COUNT = 4
MIN_THREADED_PARAMETER_COUNT = 1 << 20


class MergeRule(ABC):
    """States and updates are immutable; the arrays returned are read-only views of them."""

    def __init__(self, settings: MergeSettings, layout: Layout, quantized_count: int = 0) -> None:
        self._settings = settings
        self._layout = layout
        self._format = VectorFormat(quantized_count, layout.parameter_count)

    def with_settings(self, settings: MergeSettings) -> Self:
        """Return this rule with other tunable settings, which `apply_update` must not read."""
        rule = copy.copy(self)
        rule._settings = settings
        return rule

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
        statistics = slot_sum[layout.parameter_count : layout.slot_size].tobytes()
        return statistics + self._format.encode(slot_sum)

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
        total = np.zeros(self._layout.slot_size, np.float32)
        statistics = total[self._layout.parameter_count :]
        with np.errstate(all="ignore"):
            for payload in sums:
                statistics += _view_floats(payload[: statistics.nbytes])
            if not np.isfinite(statistics).all():
                return None
            self._format.add_to(total, [memoryview(data)[statistics.nbytes :] for data in sums])
            update = self._compute_parameter_update(
                state, total, replica_count, merged_sample_count
            )
        return update and update | {"buffers": self._average_buffers(state, total)}

    def apply_update(self, state: Tensors, update: Tensors) -> Tensors:
        """Return the next state, bit-identical on every node."""
        if not update:
            return state
        weights, buffer_span = BytesIO(bytes(len(state["weights"]))), self._layout.buffer_span
        self._subtract_step(state, update["step"], _view_floats(weights.getbuffer()))
        _view_floats(weights.getbuffer())[buffer_span] = _view_floats(update["buffers"])
        return {"weights": weights.getvalue(), **self._advance_optimizer(state, update)}

    def _subtract_step(self, state: Tensors, step: bytes, output: FlatArray) -> None:
        weights, count = self.get_weights(state), self._layout.parameter_count
        output[count:] = weights[count:]
        for span in self._format.spans:
            np.subtract(weights[span], self._format.decode_span(step, span), out=output[span])

    def _average_buffers(self, state: Tensors, total: FlatArray) -> bytes:
        layout, weights = self._layout, self.get_weights(state)
        return b"".join(
            (total[entry.span] / row_count if row_count > 0 else weights[entry.span]).tobytes()
            for entry, row_count in zip(
                layout.buffers, total[layout.buffer_weight_span], strict=True
            )
        )

    def _is_safe(self, state: Tensors, step: FlatArray, span: slice) -> bool:
        """Return whether the parameters stay finite after `step`, its rounding and a lookahead."""
        parameters = self.get_weights(state)[span]
        return _is_bounded(step, MAX_WEIGHT) and _is_bounded(parameters - step, MAX_WEIGHT)

    @abstractmethod
    def _compute_parameter_update(
        self, state: Tensors, total: FlatArray, replica_count: int, merged_sample_count: int
    ) -> Tensors | None:
        """Return the parameters' update, or None on overflow. `total` is the sum of all slots."""

    def _advance_optimizer(self, state: Tensors, update: Tensors) -> Tensors:
        """Return the next optimizer state."""
        return {}


class SumRule(MergeRule):
    """weights -= learning_rate * the sum of the batch gradients, in float32."""

    def _get_learning_rate(self, replica_count: int) -> float:
        return self._settings.learning_rate

    def _compute_parameter_update(
        self, state: Tensors, total: FlatArray, replica_count: int, merged_sample_count: int
    ) -> Tensors | None:
        span = self._format.float_span
        step = total[span] * self._get_learning_rate(replica_count)
        return {"step": step.tobytes()} if self._is_safe(state, step, span) else None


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
        super().__init__(settings, layout, layout.hidden_count)
        self._adam_span = self._format.float_span
        matrices = [entry for entry in layout.parameters if len(entry.shape) > 1]
        self._matrices = sorted(matrices, key=lambda entry: math.prod(entry.shape), reverse=True)

    def create_state(self, weights: FlatArray) -> Tensors:
        zeros = np.zeros(self._layout.parameter_count, np.float32)
        return super().create_state(weights) | {
            "momentum": zeros.tobytes(),
            "variance": zeros[self._adam_span].tobytes(),
            "step": self._format.encode(zeros),
            "step_count": bytes(8),
        }

    def get_training_weights(self, state: Tensors) -> FlatArray:
        """Repeat the last step, since a replica's gradients are merged one round late."""
        weights = np.empty(self._layout.size, np.float32)
        self._subtract_step(state, state["step"], weights)
        return weights

    def _compute_parameter_update(
        self, state: Tensors, total: FlatArray, replica_count: int, merged_sample_count: int
    ) -> Tensors | None:
        settings, layout = self._settings, self._layout
        round_scale = math.sqrt(total[layout.batch_weight_index])
        decay_factor = schedule.get_decay_factor(settings, merged_sample_count)
        step = np.empty(layout.parameter_count, np.float32)
        for span in self._format.spans:
            total[span] /= round_scale
            if not _is_bounded(total[span], MAX_GRADIENT):
                return None
            self._write_direction(state, total[span], span, step[span])

        finish_matrix = partial(self._finish_matrix, self.get_weights(state), total, step)
        if layout.parameter_count < MIN_THREADED_PARAMETER_COUNT:
            list(map(finish_matrix, self._matrices))
        else:
            # Only these calls are long enough to gain from threads (journal/merge-path.md).
            with ThreadPoolExecutor(MATRIX_THREAD_COUNT) as executor:
                list(executor.map(finish_matrix, self._matrices))

        for span in self._format.spans:
            step[span] *= settings.learning_rate * round_scale * decay_factor
            if not self._is_safe(state, _flush(step[span]), span):
                return None
        return {"gradient": self._format.encode(total), "step": self._format.encode(step)}

    def _write_direction(
        self, state: Tensors, gradient: FlatArray, span: slice, output: FlatArray
    ) -> None:
        _advance_momentum(state, gradient, span, output)
        if span == self._adam_span:
            variance, step_count = _advance_variance(state, gradient)
            output /= 1 - MOMENTUM**step_count
            output /= np.sqrt(variance / (1 - VARIANCE_DECAY**step_count)) + ADAM_EPSILON
        else:
            # Nesterov's direction, up to a factor that orthogonalization removes.
            output *= MOMENTUM / (1 - MOMENTUM)
            output += gradient

    @np.errstate(all="ignore")
    def _finish_matrix(
        self, weights: FlatArray, gradient: FlatArray, step: FlatArray, entry: Entry
    ) -> None:
        """Orthogonalize the direction of a hidden matrix in `step`, and add the weight decay."""
        span = entry.span
        if span.start < self._layout.hidden_count:
            step[span] = orthogonalize(step[span].reshape(entry.shape[0], -1)).ravel()
        if _is_nonzero(gradient[span]):
            step[span] += self._settings.weight_decay * weights[span]

    def _advance_optimizer(self, state: Tensors, update: Tensors) -> Tensors:
        momentum = BytesIO(bytes(len(state["momentum"])))
        for span in self._format.spans:
            gradient = self._format.decode_span(update["gradient"], span)
            _advance_momentum(state, gradient, span, _view_floats(momentum.getbuffer())[span])
            _flush(_view_floats(momentum.getbuffer())[span])
        adam_gradient = self._format.decode_span(update["gradient"], self._adam_span)
        variance, step_count = _advance_variance(state, adam_gradient)
        return {
            "momentum": momentum.getvalue(),
            "variance": _flush(variance).tobytes(),
            "step": update["step"],
            "step_count": step_count.to_bytes(8, "little"),
        }


def create_merge_rule(task: Task, layout: Layout) -> MergeRule:
    rule_types: dict[str, type[MergeRule]] = {"muon": MuonRule, "mean": MeanRule, "sum": SumRule}
    return rule_types[task.merge.rule](task.merge, layout)


def _advance_momentum(state: Tensors, gradient: FlatArray, span: slice, output: FlatArray) -> None:
    np.subtract(_view_floats(state["momentum"])[span], gradient, out=output)
    output *= MOMENTUM
    output += gradient


def _advance_variance(state: Tensors, gradient: FlatArray) -> tuple[FlatArray, int]:
    """Return Adam's next variance and step count."""
    variance = VARIANCE_DECAY * _view_floats(state["variance"])
    variance += (1 - VARIANCE_DECAY) * np.square(gradient)
    return variance, int.from_bytes(state["step_count"], "little") + 1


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
