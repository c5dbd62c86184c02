"""Adds the gradients of a pass to a slot and to the local weights, with little memory traffic."""

import math
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from cutlayer.model.layout import FlatArray
from cutlayer.protocol.bfloat16 import view_as_array
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.cpu import kernels
from cutlayer.tail.cpu.layers import pack_weight
from cutlayer.tail.merge.quantization import split_span

CACHED_SPAN_LENGTH = 1 << 16
"""This many weights stay in the L2 cache while one slot after another is subtracted."""


class Gradients(NamedTuple):
    """Each of `parts` has a row for each segment of the pass.

    A segment's entry in `norms` is finite only below 2e19, so sums stay finite.
    """

    parts: Sequence[Tensor]
    norms: Sequence[float]


class LocalOptimizer(ABC):
    """SGD on a replica's weights, which also sums its gradients for the merge."""

    def __init__(self, model: BoundModule, learning_rate: float) -> None:
        self.learning_rate = learning_rate
        self._model = model
        self._weights = model.flat[: model.layout.parameter_count]

    @abstractmethod
    def collect_gradients(self, stacks: Sequence[Tensor], segment_count: int) -> Gradients:
        """Prepare and measure the parameters' gradients from `BoundModule.differentiate`."""

    @abstractmethod
    def take_step(
        self, gradients: Gradients, factors: FlatArray, slot: FlatArray, accumulate: bool
    ) -> None:
        """Descend along `factors @ gradients`, and write or add that product to `slot`."""

    @abstractmethod
    def repeat_steps(self, slots: Sequence[FlatArray], learning_rates: Sequence[float]) -> None:
        """Take the steps that `slots` sum again, directly after `BoundModule.load`."""

    @abstractmethod
    def flush_slot(self) -> None:
        """Make the slot of the latest step readable by other processes."""


class CpuOptimizer(LocalOptimizer):
    """One pass over each gradient updates the slot, the weights and their bfloat16 copy."""

    def collect_gradients(self, stacks: Sequence[Tensor], segment_count: int) -> Gradients:
        parts = [stack.contiguous().view(segment_count, -1) for stack in stacks]
        square_sums = [0.0] * segment_count
        for part, stack in zip(parts, stacks, strict=True):
            for index, values in enumerate(view_as_array(part)):
                square_sums[index] += (
                    kernels.sum_squares(values.reshape(stack.shape[1], -1))
                    if part.dtype == torch.bfloat16
                    else torch.dot(vector := torch.from_numpy(values), vector).item()
                )
        limit = torch.finfo(torch.float32).max
        norms = [math.sqrt(each) if each <= limit else math.inf for each in square_sums]
        return Gradients(parts, norms)

    def take_step(
        self, gradients: Gradients, factors: FlatArray, slot: FlatArray, accumulate: bool
    ) -> None:
        try:
            self._apply_gradients(gradients, factors, slot, accumulate)
        except MemoryError as error:
            # `slot` has a part of the step, so neither a repeated pass nor a merge may use it.
            raise torch.AcceleratorError("a lack of memory interrupted a local step") from error

    def _apply_gradients(
        self, gradients: Gradients, factors: FlatArray, slot: FlatArray, accumulate: bool
    ) -> None:
        model, weights = self._model, self._weights.numpy()
        for entry, parameter, part in zip(
            model.layout.parameters, model.parameters, gradients.parts, strict=True
        ):
            step = factors, self.learning_rate, accumulate, slot[entry.span], weights[entry.span]
            packed = model.packed_weights.get(parameter)
            if packed is not None and part.dtype == torch.bfloat16:
                kernels.apply_packed_gradients(view_as_array(part), *step, view_as_array(packed))
            else:
                kernels.apply_gradients(part.numpy(), *step)
                if packed is not None:
                    pack_weight(parameter, packed)

    def repeat_steps(self, slots: Sequence[FlatArray], learning_rates: Sequence[float]) -> None:
        weights = self._weights.numpy()
        for span in split_span(slice(0, len(weights)), CACHED_SPAN_LENGTH):
            for slot, learning_rate in zip(slots, learning_rates, strict=True):
                kernels.subtract_step(slot[span], learning_rate, weights[span])

    def flush_slot(self) -> None:
        """Each step is written straight to its slot."""


class AcceleratorOptimizer(LocalOptimizer):
    """The open slot's sum stays on the device, and is copied to the host once."""

    def __init__(self, model: BoundModule, learning_rate: float) -> None:
        super().__init__(model, learning_rate)
        self._sum = torch.empty_like(self._weights)
        self._open_slot: FlatArray = np.empty(0, np.float32)

    def collect_gradients(self, stacks: Sequence[Tensor], segment_count: int) -> Gradients:
        parts = [stack.reshape(segment_count, -1) for stack in stacks]
        matrix = torch.cat([self._sum.new_empty(segment_count, 0), *parts], dim=1)
        return Gradients([matrix], torch.linalg.vecdot(matrix, matrix).sqrt().cpu().tolist())

    def take_step(
        self, gradients: Gradients, factors: FlatArray, slot: FlatArray, accumulate: bool
    ) -> None:
        step = torch.mv(gradients.parts[0].T, torch.from_numpy(factors).to(self._sum.device))
        self._weights.sub_(step, alpha=self.learning_rate)
        self._sum = self._sum.add_(step) if accumulate else step
        self._open_slot = slot[: len(step)]

    def repeat_steps(self, slots: Sequence[FlatArray], learning_rates: Sequence[float]) -> None:
        for slot, learning_rate in zip(slots, learning_rates, strict=True):
            step = self._sum
            if not np.may_share_memory(slot, self._open_slot):
                step = torch.from_numpy(slot[: len(step)]).to(step.device)
            self._weights.sub_(step, alpha=learning_rate)

    def flush_slot(self) -> None:
        torch.from_numpy(self._open_slot).copy_(self._sum)


def create_local_optimizer(model: BoundModule, learning_rate: float) -> LocalOptimizer:
    return (CpuOptimizer if model.flat.is_cpu else AcceleratorOptimizer)(model, learning_rate)
