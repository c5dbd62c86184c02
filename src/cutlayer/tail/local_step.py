"""Adds a batch's gradients to a slot and to the local weights, in as few passes as possible."""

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


class Gradient(NamedTuple):
    """The gradient of all parameters. Its norm is finite only below 2e19, so sums stay finite."""

    parts: Sequence[Tensor]
    norm: float


class LocalOptimizer(ABC):
    """SGD on a replica's weights, which also sums its gradients for the merge."""

    def __init__(self, model: BoundModule, learning_rate: float) -> None:
        self.learning_rate = learning_rate
        self._model = model
        self._weights = model.flat[: model.layout.parameter_count]

    @abstractmethod
    def collect_gradient(self, gradients: Sequence[Tensor]) -> Gradient:
        """Prepare and measure the parameters' gradients from `BoundModule.differentiate`."""

    @abstractmethod
    def take_step(
        self, gradient: Gradient, factor: float, slot: FlatArray, accumulate: bool
    ) -> None:
        """Descend along `factor * gradient`, and write or add that product to `slot`."""

    @abstractmethod
    def repeat_steps(self, slot: FlatArray) -> None:
        """Take the steps that `slot` sums again, directly after `BoundModule.load`."""

    @abstractmethod
    def flush_slot(self) -> None:
        """Make the slot of the latest step readable by other processes."""


class CpuOptimizer(LocalOptimizer):
    """One pass over each gradient updates the slot, the weights and their bfloat16 copy."""

    def collect_gradient(self, gradients: Sequence[Tensor]) -> Gradient:
        parts = [gradient.contiguous() for gradient in gradients]
        square_sum = sum(
            kernels.sum_squares(view_as_array(part).reshape(len(part), -1))
            if part.dtype == torch.bfloat16
            else torch.dot(vector := part.view(-1), vector).item()
            for part in parts
        )
        is_finite = square_sum <= torch.finfo(torch.float32).max
        return Gradient(parts, math.sqrt(square_sum) if is_finite else math.inf)

    def take_step(
        self, gradient: Gradient, factor: float, slot: FlatArray, accumulate: bool
    ) -> None:
        model, weights = self._model, self._weights.numpy()
        for entry, parameter, part in zip(
            model.layout.parameters, model.parameters, gradient.parts, strict=True
        ):
            step = factor, self.learning_rate, accumulate, slot[entry.span], weights[entry.span]
            packed = model.packed_weights.get(parameter)
            if packed is not None and part.dtype == torch.bfloat16:
                kernels.apply_packed_gradient(view_as_array(part), *step, view_as_array(packed))
            else:
                kernels.apply_gradient(part.numpy().reshape(-1), *step)
                if packed is not None:
                    pack_weight(parameter, packed)

    def repeat_steps(self, slot: FlatArray) -> None:
        kernels.subtract_step(slot, self.learning_rate, self._weights.numpy())

    def flush_slot(self) -> None:
        """Each step is written straight to its slot."""


class AcceleratorOptimizer(LocalOptimizer):
    """The open slot's sum stays on the device, and is copied to the host once."""

    def __init__(self, model: BoundModule, learning_rate: float) -> None:
        super().__init__(model, learning_rate)
        self._sum = torch.empty_like(self._weights)
        self._open_slot: FlatArray = np.empty(0, np.float32)

    def collect_gradient(self, gradients: Sequence[Tensor]) -> Gradient:
        vector = torch.cat([self._sum[:0], *(gradient.reshape(-1) for gradient in gradients)])
        return Gradient([vector], math.sqrt(torch.dot(vector, vector).item()))

    def take_step(
        self, gradient: Gradient, factor: float, slot: FlatArray, accumulate: bool
    ) -> None:
        step = gradient.parts[0].mul_(factor)
        self._weights.sub_(step, alpha=self.learning_rate)
        self._sum = self._sum.add_(step) if accumulate else step
        self._open_slot = slot[: len(step)]

    def repeat_steps(self, slot: FlatArray) -> None:
        step = self._sum
        if not np.may_share_memory(slot, self._open_slot):
            step = torch.from_numpy(slot[: len(step)]).to(step.device)
        self._weights.sub_(step, alpha=self.learning_rate)

    def flush_slot(self) -> None:
        torch.from_numpy(self._open_slot).copy_(self._sum)


def create_local_optimizer(model: BoundModule, learning_rate: float) -> LocalOptimizer:
    return (CpuOptimizer if model.flat.is_cpu else AcceleratorOptimizer)(model, learning_rate)
