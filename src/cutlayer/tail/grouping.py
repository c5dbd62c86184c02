"""Decides whether batches may share a pass through a tail.

No probe covers every branch of a user's code, so only a tail of standard layers may. Its operations
are fixed, and the probe finds those that are configured to mix rows, such as `Softmax(dim=0)`.
"""

import logging
import math
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from cutlayer.model.layout import MATRIX_LAYERS
from cutlayer.tail.bound_module import BoundModule

MAX_GROUP_SIZE = 8
MAX_GRADIENT_BYTES = 192 << 20
"""A pass holds one gradient of the whole tail for each batch. This bounds their total size."""
MAX_RELATIVE_ERROR = 1e-4

logger = logging.getLogger(__name__)


class GroupLimits(NamedTuple):
    """Up to `max_size` batches may share a pass. With `allows_replay`, replay batches too."""

    max_size: int = 1
    allows_replay: bool = False


class _EmptyTensorGuard(TorchFunctionMode):
    """Rejects a slice of rows that only a larger pass than the probe's has."""

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        result = func(*args, **kwargs or {})
        if isinstance(result, Tensor) and not result.numel():
            raise ValueError(f"its {func.__name__} depends on the number of rows")
        return result


def find_group_limits(model: BoundModule, activation_shape: Sequence[int]) -> GroupLimits:
    """Probe `model` with grouped passes. A tail that fails in any way gets one batch per pass."""
    # The gradient of a packed weight is bfloat16.
    gradient_bytes = model.flat.nbytes - sum(each.nbytes for each in model.packed_weights.values())
    max_size = min(MAX_GROUP_SIZE, MAX_GRADIENT_BYTES // max(1, gradient_bytes))
    if max_size < 2 or not model.is_standard or model.is_plain:
        return GroupLimits()
    devices = [model.flat.device] if model.flat.is_cuda else []
    initial_weights = model.flat.cpu().numpy().copy()
    try:
        with torch.random.fork_rng(devices):
            # A layer that is initialized with zeros would hide what precedes it.
            weights = initial_weights.copy()
            indexes = np.flatnonzero(weights[: model.layout.parameter_count] == 0)
            weights[indexes] = 0.01 * torch.randn(len(indexes)).numpy()
            model.load(weights)
            return GroupLimits(max_size, _probe_tail(model, activation_shape))
    except Exception as error:
        logger.info("this tail computes one batch per pass: %s", error)
        return GroupLimits()
    finally:
        model.load(initial_weights)


def _probe_tail(model: BoundModule, activation_shape: Sequence[int]) -> bool:
    """Raise if one batch affects another's results. Return whether both modes are one function."""
    rows, other_rows = torch.rand(1, *activation_shape), torch.rand(2, *activation_shape)

    def compute_results(*batches: Tensor, training: bool = True) -> list[Tensor]:
        """Return the outputs and gradients of `rows`, and the next random number."""
        torch.manual_seed(0)
        index = [each is rows for each in batches].index(True)
        with model.preserve_buffers():
            with _EmptyTensorGuard():
                outputs, segments = model.forward_group(batches, training=training)
            losses = [each.sum() + each.square().sum() for each in outputs]
            input_gradients, stacks = model.differentiate(losses, [rows], segments)
        gradients = [*input_gradients, *(stack[index] for stack in stacks)]
        return [outputs[index].detach(), *gradients, torch.rand(1, device=model.flat.device)]

    rows.requires_grad_()
    expected = compute_results(other_rows, rows, other_rows[:1])
    # NaN crosses zero weights, and large values cross comparisons.
    for changed in (other_rows * math.nan, (other_rows - 0.5) * 1e12):
        if not all(map(torch.equal, compute_results(changed, rows, changed[:1]), expected)):
            raise ValueError("its rows interact")
    evaluated = compute_results(other_rows, rows, other_rows[:1], training=False)
    # Dropout draws other masks for other shapes, so this comparison uses evaluation mode.
    alone = _evaluate_in_float32(model, rows)[0]
    error = torch.dist(_evaluate_in_float32(model, other_rows, rows)[1], alone)
    if not error <= MAX_RELATIVE_ERROR * torch.linalg.vector_norm(alone):
        raise ValueError("its outputs depend on the number or the order of the rows")
    torch.manual_seed(0)
    is_deterministic = torch.equal(expected[-1], torch.rand_like(expected[-1]))
    return is_deterministic and all(map(torch.equal, evaluated, expected))


def _evaluate_in_float32(model: BoundModule, *batches: Tensor) -> list[Tensor]:
    """Raises unless each matrix layer has the rows on its first axis, as RowClipper assumes."""

    def check_first_axis(layer: nn.Module, inputs: object, output: Tensor) -> None:
        if len(output) != sum(map(len, batches)):
            raise ValueError(f"{layer} does not have the rows on its first axis")

    with model.preserve_buffers(), torch.no_grad(), ExitStack() as hooks:
        for layer in model.module.modules():
            if isinstance(layer, MATRIX_LAYERS):
                hooks.enter_context(layer.register_forward_hook(check_first_axis))
        return model.forward_group(batches, training=False, in_float32=True)[0]
