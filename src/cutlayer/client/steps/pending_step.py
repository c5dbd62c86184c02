"""What the client library returns for a step."""

from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

import torch

WaitT = TypeVar("WaitT")


@dataclass(frozen=True)
class StepResult:
    """An acknowledged step. With `duplicate`, an earlier send of it trained the tail."""

    step_id: int
    version: int
    gradient: torch.Tensor
    loss: float
    duplicate: bool


@dataclass(frozen=True)
class PendingStep(Generic[WaitT]):
    """A step whose gradient is known. It may not be committed yet.

    `gradient_seconds` is the time from entering the window to the gradient.
    """

    step_id: int
    gradient: torch.Tensor
    loss: float
    _wait: Callable[[float | None], WaitT] = field(repr=False)
    gradient_seconds: float = 0.0

    def wait(self, timeout: float | None = None) -> WaitT:
        """Return the StepResult once the step is committed. For an AsyncClient, await it.

        Past `timeout` it raises OutcomeUnknownError, and the step stays pending.
        """
        return self._wait(timeout)


AsyncPendingStep = PendingStep[Coroutine[Any, Any, StepResult]]
