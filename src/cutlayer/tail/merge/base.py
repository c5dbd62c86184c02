"""Merge rules: from the sums of slots to an update, and from an update to the next state.

Only the coordinator runs `compute_update`, which may use any arithmetic. Every node runs
`apply_update`, and all must reach the same bytes on any CPU. It therefore uses only separate,
elementwise IEEE operations: no matrix product, reduction or fused multiply-add.

The work goes span by span, so that its temporaries stay in the CPU's cache. No call that holds
the GIL takes longer for a larger tail.
"""

import copy
import functools
from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np

from cutlayer.model.layout import FlatArray, Layout
from cutlayer.protocol.task import MergeSettings
from cutlayer.system.buffers import Buffer, allocate_buffer, view_bytes
from cutlayer.tail.merge.quantization import VectorFormat

Tensors = dict[str, Buffer]

# Below these magnitudes no operation of apply_update overflows float32.
MAX_WEIGHT = 1e37
MAX_GRADIENT = 1e18


@dataclass(frozen=True)
class RoundInput:
    """`gradients` are the contributions' encoded sums, and `batch_weight` is that of all."""

    state: Tensors
    gradients: Sequence[Buffer]
    batch_weight: float
    replica_count: int
    merged_sample_count: int


class MergeRule(ABC):
    """States and updates are immutable; the arrays returned are read-only views of them."""

    _step_name = "step"

    def __init__(
        self, settings: MergeSettings, layout: Layout, quantized_spans: Sequence[slice] = ()
    ) -> None:
        self._settings = settings
        self._layout = layout
        self._sum_format = self._step_format = VectorFormat(quantized_spans, layout.parameter_count)
        self._statistics_span = slice(layout.parameter_count, layout.slot_size)
        self._statistics_size = 4 * (layout.slot_size - layout.parameter_count)

    def with_settings(self, settings: MergeSettings) -> Self:
        """Return this rule with other tunable settings, which `apply_update` must not read."""
        rule = copy.copy(self)
        rule._settings = settings
        return rule

    def create_state(self, weights: FlatArray) -> Tensors:
        return {"weights": weights.tobytes()}

    def get_weights(self, state: Tensors) -> FlatArray:
        """Return the committed weights, which are exported and answer predictions."""
        return view_floats(state["weights"])

    def write_training_weights(self, state: Tensors, output: FlatArray) -> None:
        """Write the weights that replicas continue from."""
        output[:] = self.get_weights(state)

    def get_training_weights(self, state: Tensors) -> FlatArray:
        weights = np.empty(self._layout.size, np.float32)
        self.write_training_weights(state, weights)
        return weights

    @np.errstate(all="ignore")
    def encode_sum(self, *slots: FlatArray) -> Buffer:
        """Return the sum of `slots` as the payload of a contribution."""

        def sum_slots(span: slice) -> FlatArray:
            return functools.reduce(np.add, (slot[span] for slot in slots))

        payload = allocate_buffer(self._statistics_size + self._sum_format.byte_count)
        view_floats(payload[: self._statistics_size])[:] = sum_slots(self._statistics_span)
        for span in self._sum_format.spans:
            self._sum_format.encode_span(sum_slots(span), span, payload[self._statistics_size :])
        return payload.toreadonly()

    @np.errstate(all="ignore")
    def compute_update(
        self,
        state: Tensors,
        sums: Sequence[Buffer],
        *,
        batch_count: int,
        replica_count: int,
        merged_sample_count: int,
    ) -> Tensors | None:
        """Return the update for these contributions, or None if it or its result is not finite."""
        if batch_count == 0:
            return {}
        size = self._statistics_size
        statistics = functools.reduce(np.add, (view_floats(data[:size]) for data in sums))
        if not np.isfinite(statistics).all():
            return None
        gradients = [memoryview(data)[size:] for data in sums]
        update = self._compute_parameter_update(
            RoundInput(state, gradients, float(statistics[-1]), replica_count, merged_sample_count)
        )
        return update and update | {"buffers": self._average_buffers(state, statistics)}

    def apply_update(self, state: Tensors, update: Tensors) -> Tensors:
        """Return the next state, bit-identical on every node."""
        if not update:
            return state
        weights = np.empty(self._layout.size, np.float32)
        self._subtract_step(state, update, weights)
        weights[self._layout.buffer_span] = view_floats(update["buffers"])
        return {"weights": view_bytes(weights), **self._advance_optimizer(state, update)}

    def _get_step(self, tensors: Tensors) -> tuple[VectorFormat, Buffer]:
        """Return the step of an update, or the last step of a state."""
        return self._step_format, tensors[self._step_name]

    def _subtract_step(self, state: Tensors, source: Tensors, output: FlatArray) -> None:
        weights, count = self.get_weights(state), self._layout.parameter_count
        step_format, step = self._get_step(source)
        output[count:] = weights[count:]
        for span in step_format.spans:
            output[span] = weights[span]
            step_format.add_span(step, span, -1, output[span])

    def _average_buffers(self, state: Tensors, statistics: FlatArray) -> Buffer:
        layout, offset = self._layout, self._layout.parameter_count
        buffers = self.get_weights(state)[layout.buffer_span].copy()
        for entry, row_count in zip(layout.buffers, statistics[len(buffers) : -1], strict=True):
            if row_count > 0:
                span = slice(entry.span.start - offset, entry.span.stop - offset)
                buffers[span] = statistics[span] / row_count
        return view_bytes(buffers)

    def _is_safe(self, state: Tensors, step: FlatArray, span: slice) -> bool:
        """Return whether the parameters stay finite after `step`, its rounding and a lookahead."""
        parameters = self.get_weights(state)[span]
        return is_bounded(step, MAX_WEIGHT) and is_bounded(parameters - step, MAX_WEIGHT)

    @abstractmethod
    def _compute_parameter_update(self, inputs: RoundInput) -> Tensors | None:
        """Return the parameters' update, or None on overflow."""

    def _advance_optimizer(self, state: Tensors, update: Tensors) -> Tensors:
        """Return the next optimizer state."""
        return {}


class SumRule(MergeRule):
    """weights -= learning_rate * the sum of the batch gradients, in float32."""

    def _get_learning_rate(self, replica_count: int) -> float:
        return self._settings.learning_rate

    def _compute_parameter_update(self, inputs: RoundInput) -> Tensors | None:
        step = np.empty(self._layout.parameter_count, np.float32)
        for span in self._sum_format.spans:
            gradient = self._sum_format.sum_span(inputs.gradients, span)
            np.multiply(gradient, self._get_learning_rate(inputs.replica_count), out=step[span])
            if not self._is_safe(inputs.state, step[span], span):
                return None
        return {self._step_name: view_bytes(step)}


class MeanRule(SumRule):
    """The paper's rule: the mean of the weights of the replicas that took local steps."""

    def _get_learning_rate(self, replica_count: int) -> float:
        return self._settings.local_learning_rate / replica_count


def is_bounded(values: FlatArray, limit: float) -> bool:
    """Return False for NaN too."""
    return bool(-limit < values.min(initial=0) and values.max(initial=0) < limit)


def view_floats(data: Buffer) -> FlatArray:
    return np.frombuffer(data, np.float32)
