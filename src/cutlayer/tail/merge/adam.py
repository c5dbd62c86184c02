"""Adam as a merge rule, and the compact update that it shares with Muon."""

import threading
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np

from cutlayer.model.layout import FlatArray, Layout, TensorEntry
from cutlayer.protocol.task import MergeSettings
from cutlayer.system.buffers import Buffer, allocate_buffer
from cutlayer.tail.merge import schedule
from cutlayer.tail.merge.base import (
    MAX_GRADIENT,
    MergeRule,
    RoundInput,
    Tensors,
    is_bounded,
    view_floats,
)
from cutlayer.tail.merge.quantization import SPAN_LENGTH, VectorFormat, split_span

MOMENTUM = 0.9
VARIANCE_DECAY = 0.99
ADAM_EPSILON = 1e-8
# Adding and subtracting this rounds far smaller values to zero before they become subnormal.
FLUSH_OFFSET = 1e-20
THREAD_COUNT = 4
MIN_THREADED_PARAMETER_COUNT = 1 << 20


class Shard(NamedTuple):
    """A part of a parameter whose step depends on no other."""

    entry: TensorEntry
    span: slice

    @property
    def length(self) -> int:
        return int(self.span.stop - self.span.start)


@dataclass(frozen=True)
class RoundOutput:
    """The encoded vectors of an update, of which each shard writes its span."""

    optimizer_input: memoryview
    step: memoryview
    short_shard_lock: threading.Lock


class AdamRule(MergeRule):
    """Adam with decoupled weight decay, and a lookahead of one step.

    An update holds the optimizer's input, which for Adam is the gradient, and the step. Nodes
    derive the optimizer state from the first and the weights from the second. Hidden matrices are
    int8 in the first and int4 in the second, and the rest is bfloat16.
    """

    _step_name = "packed_step"

    def __init__(self, settings: MergeSettings, layout: Layout, adam_start: int = 0) -> None:
        """Parameters before `adam_start` have no Adam state, and are left to a subclass."""
        spans = [shard.span for shard in self._split_entries(layout.hidden_matrices)]
        super().__init__(settings, layout, spans)
        self._adam_start = adam_start
        self._input_format = VectorFormat(spans, layout.parameter_count, 8, "bfloat16")
        self._step_format = VectorFormat(spans, layout.parameter_count, 4, "bfloat16")
        self._stacks = _stack_shards(self._split_entries(layout.parameters), adam_start)

    def create_state(self, weights: FlatArray) -> Tensors:
        zeros = bytes(4 * (self._layout.parameter_count - self._adam_start))
        return super().create_state(weights) | {
            "momentum": zeros,
            "variance": zeros,
            self._step_name: bytes(self._step_format.byte_count),
            "step_count": bytes(8),
        }

    def write_training_weights(self, state: Tensors, output: FlatArray) -> None:
        """Repeat the last step, since a replica's gradients are merged one round late."""
        self._subtract_step(state, state, output)

    def _split_entries(self, entries: Iterable[TensorEntry]) -> Iterator[Shard]:
        for entry in entries:
            for span in split_span(entry.span, self._get_shard_length(entry)):
                yield Shard(entry, span)

    def _get_shard_length(self, entry: TensorEntry) -> int:
        """A multiple of the quantization's block length, so that it changes no stored format."""
        return SPAN_LENGTH

    def _get_learning_rates(self, inputs: RoundInput) -> dict[tuple[str, ...], float]:
        """Return each parameter's learning rate for a round, by `TensorEntry.names`."""
        rate = schedule.compute_learning_rates(
            self._settings, inputs.merged_sample_count, inputs.batch_weight
        ).merge
        return {
            entry.names: rate * schedule.get_parameter_scale(self._settings, entry.names)
            for entry in self._layout.parameters
        }

    def _compute_parameter_update(self, inputs: RoundInput) -> Tensors | None:
        output = RoundOutput(
            allocate_buffer(self._input_format.byte_count),
            allocate_buffer(self._step_format.byte_count),
            threading.Lock(),
        )
        rates = self._get_learning_rates(inputs)
        compute_stack = partial(self._compute_stack, inputs, rates, output)
        if self._layout.parameter_count < MIN_THREADED_PARAMETER_COUNT:
            is_finite = all(map(compute_stack, self._stacks))
        else:
            with ThreadPoolExecutor(THREAD_COUNT) as executor:
                is_finite = all(executor.map(compute_stack, self._stacks))
        if not is_finite:
            return None
        return {
            "packed_input": output.optimizer_input.toreadonly(),
            self._step_name: output.step.toreadonly(),
        }

    @np.errstate(all="ignore")
    def _compute_stack(
        self,
        inputs: RoundInput,
        rates: dict[tuple[str, ...], float],
        output: RoundOutput,
        shards: Sequence[Shard],
    ) -> bool:
        """Write the shards' spans of `output`. Return False on overflow."""
        # The calls on a short shard are so brief that threads would mostly hand over the GIL.
        lock = output.short_shard_lock if shards[0].length < SPAN_LENGTH else nullcontext()
        directions, has_gradients, factor = [], [], inputs.batch_weight**-0.5
        with lock:
            for shard in shards:
                gradient = self._sum_format.sum_span(inputs.gradients, shard.span, factor)
                if not is_bounded(gradient, MAX_GRADIENT):
                    return False
                has_gradients.append(gradient[0] or gradient.any())
                directions.append(self._compute_direction(inputs.state, gradient, shard, output))
        steps = self._normalize_directions(directions, shards[0])
        with lock:
            for (entry, span), step, has_gradient in zip(shards, steps, has_gradients, strict=True):
                if has_gradient:
                    step += self._settings.weight_decay * self.get_weights(inputs.state)[span]
                step *= rates[entry.names]
                self._step_format.encode_span(flush_to_zero(step), span, output.step)
                if not self._is_safe(inputs.state, step, span):
                    return False
        return True

    def _normalize_directions(self, directions: list[FlatArray], shard: Shard) -> list[FlatArray]:
        """Return the steps, for a learning rate of 1, of shards that are shaped like `shard`."""
        return directions

    def _compute_direction(
        self, state: Tensors, gradient: FlatArray, shard: Shard, output: RoundOutput
    ) -> FlatArray:
        """Write the shard's optimizer input, and return its direction."""
        self._input_format.encode_span(gradient, shard.span, output.optimizer_input)
        momentum, variance = self._advance_moments(state, gradient, shard.span)
        step_count = get_step_count(state) + 1
        momentum /= 1 - MOMENTUM**step_count
        momentum /= np.sqrt(variance / (1 - VARIANCE_DECAY**step_count)) + ADAM_EPSILON
        return momentum

    def _advance_optimizer(self, state: Tensors, update: Tensors) -> Tensors:
        moments = [allocate_buffer(len(state["variance"])) for _ in range(2)]
        for span in self._input_format.spans:
            if span.start >= self._adam_start:
                gradient = self._input_format.sum_span([update["packed_input"]], span)
                values = self._advance_moments(state, gradient, span)
                for moment, span_values in zip(moments, values, strict=True):
                    self._view_moment(moment, span)[:] = flush_to_zero(span_values)
        return {
            "momentum": moments[0].toreadonly(),
            "variance": moments[1].toreadonly(),
            self._step_name: update[self._step_name],
            "step_count": (get_step_count(state) + 1).to_bytes(8, "little"),
        }

    def _advance_moments(
        self, state: Tensors, gradient: FlatArray, span: slice
    ) -> tuple[FlatArray, FlatArray]:
        variance = VARIANCE_DECAY * self._view_moment(state["variance"], span)
        variance += (1 - VARIANCE_DECAY) * np.square(gradient)
        return advance_momentum(self._view_moment(state["momentum"], span), gradient), variance

    def _view_moment(self, moment: Buffer, span: slice) -> FlatArray:
        """A moment covers the last parameters."""
        offset = self._layout.parameter_count - len(moment) // 4
        return view_floats(moment)[span.start - offset : span.stop - offset]


def _stack_shards(shards: Iterable[Shard], adam_start: int) -> list[list[Shard]]:
    """Group shards of one shape and optimizer, up to a total length of SPAN_LENGTH."""
    shards_by_kind = defaultdict(list)
    for shard in shards:
        kind = shard.length, shard.entry.shape[1:], shard.span.start < adam_start
        shards_by_kind[kind].append(shard)
    return [
        equal_shards[span]
        for (length, *_), equal_shards in shards_by_kind.items()
        for span in split_span(slice(0, len(equal_shards)), max(1, SPAN_LENGTH // length))
    ]


def advance_momentum(momentum: FlatArray, gradient: FlatArray) -> FlatArray:
    result = momentum - gradient
    result *= MOMENTUM
    result += gradient
    return result


def get_step_count(state: Tensors) -> int:
    return int.from_bytes(state["step_count"], "little")


def flush_to_zero(values: FlatArray) -> FlatArray:
    values += FLUSH_OFFSET
    values -= FLUSH_OFFSET
    return values
