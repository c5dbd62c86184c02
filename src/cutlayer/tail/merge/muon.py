"""The default merge rule."""

import math

import numpy as np

from cutlayer.model.layout import FlatArray, Layout, TensorEntry
from cutlayer.model.orthogonalization import orthogonalize
from cutlayer.protocol.task import MergeSettings
from cutlayer.system.buffers import Buffer, view_bytes
from cutlayer.tail.merge.adam import (
    MOMENTUM,
    AdamRule,
    RoundOutput,
    Shard,
    advance_momentum,
    flush_to_zero,
    get_step_count,
)
from cutlayer.tail.merge.base import Tensors, view_floats
from cutlayer.tail.merge.quantization import VectorFormat, create_dither, split_span

SHARD_ROW_COUNT = 128
"""Rows that are orthogonalized together. The cost of a parameter is proportional to it."""
MIN_INT4_SUM_LENGTH = 1 << 21
"""Contributions are int4 if the coordinator receives this many hidden values in a round."""


class MuonRule(AdamRule):
    """Muon on hidden weight matrices, and Adam on the rest.

    A hidden matrix's optimizer input is its new momentum, which a state keeps as it is.

    States and updates of format 1 (release 0.3.0, and every version 0) have a tensor "step", in
    int8 and float32. Their updates hold all gradients, and their states a float32 momentum of all
    parameters. The first update that is computed from such a state converts it.
    """

    def __init__(self, settings: MergeSettings, layout: Layout, server_count: int = 1) -> None:
        super().__init__(settings, layout, adam_start=layout.hidden_count)
        if layout.hidden_count * max(1, server_count - 1) >= MIN_INT4_SUM_LENGTH:
            spans = [shard.span for shard in self._split_entries(layout.hidden_matrices)]
            self._sum_format = VectorFormat(spans, layout.parameter_count, 4)
        hidden_spans = split_span(slice(0, layout.hidden_count), layout.hidden_count)
        self._format_1 = VectorFormat(hidden_spans, layout.parameter_count)

    def create_state(self, weights: FlatArray) -> Tensors:
        """Every later digest depends on that of version 0, so its format cannot change."""
        state = super().create_state(weights)
        del state[self._step_name]
        momentum = bytes(4 * self._layout.parameter_count)
        return state | {"momentum": momentum, "step": bytes(self._format_1.byte_count)}

    def _get_shard_length(self, entry: TensorEntry) -> int:
        column_count = math.prod(entry.shape[1:])
        if column_count <= SHARD_ROW_COUNT:
            return math.prod(entry.shape)
        return SHARD_ROW_COUNT * column_count

    def _get_step(self, tensors: Tensors) -> tuple[VectorFormat, Buffer]:
        if "step" in tensors:
            return self._format_1, tensors["step"]
        return super()._get_step(tensors)

    def _compute_direction(
        self, state: Tensors, gradient: FlatArray, shard: Shard, output: RoundOutput
    ) -> FlatArray:
        span = shard.span
        if span.start >= self._adam_start:
            return super()._compute_direction(state, gradient, shard, output)
        momentum = gradient * np.float32(1 - MOMENTUM)
        if "step" in state:
            momentum += MOMENTUM * view_floats(state["momentum"])[span]
        else:
            self._input_format.add_span(state["packed_input"], span, MOMENTUM, momentum)
        # Rounded to the nearest level, a momentum of under five levels would never decay.
        dither = create_dither(get_step_count(state))
        self._input_format.encode_span(momentum, span, output.optimizer_input, dither)
        # Nesterov's direction, up to a factor that orthogonalization removes.
        momentum *= MOMENTUM / (1 - MOMENTUM)
        momentum += gradient
        return momentum

    def _normalize_directions(self, directions: list[FlatArray], shard: Shard) -> list[FlatArray]:
        if shard.span.start >= self._adam_start:
            return directions
        stack = np.stack(directions) if len(directions) > 1 else directions[0]
        matrices = stack.reshape(len(directions), -1, math.prod(shard.entry.shape[1:]))
        return [matrix.ravel() for matrix in orthogonalize(matrices)]

    def _advance_optimizer(self, state: Tensors, update: Tensors) -> Tensors:
        if "step" in update:
            return self._advance_format_1(state, update)
        return super()._advance_optimizer(state, update) | {"packed_input": update["packed_input"]}

    def _advance_format_1(self, state: Tensors, update: Tensors) -> Tensors:
        gradient = np.concatenate(
            [self._format_1.sum_span([update["gradient"]], span) for span in self._format_1.spans]
        )
        momentum = advance_momentum(view_floats(state["momentum"]), gradient)
        adam_span = slice(self._adam_start, len(gradient))
        _, variance = self._advance_moments(state, gradient[adam_span], adam_span)
        return {
            "momentum": view_bytes(flush_to_zero(momentum)),
            "variance": view_bytes(flush_to_zero(variance)),
            "step": update["step"],
            "step_count": (get_step_count(state) + 1).to_bytes(8, "little"),
        }
