"""Clips each row's share of the gradient within one backward pass."""

import math
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial

from torch import Tensor, nn
from torch.nn import functional

from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.model.layout import MATRIX_LAYERS
from cutlayer.model.normalization import compute_row_rms, scale_rows


@dataclass(frozen=True)
class RowClipper:
    """A forward hook with which row i adds at most `limits[i]` to a matrix layer's gradient.

    The pass has `row_count` rows. Those beyond `limits` keep their exact gradients.

    A row's gradient of a linear layer is the outer product of its input and its output gradient,
    so its norm is the product of theirs. For a convolution that is an estimate. The clipped
    gradient flows on to the earlier layers, which bounds those of other types too.
    """

    limits: Tensor
    row_count: int
    fan_in: int

    def __call__(self, layer: nn.Module, inputs: tuple[Tensor, ...], output: Tensor) -> None:
        if inputs and all(map(self._has_rows, (inputs[0], output))) and output.requires_grad:
            hook = partial(self.clip_gradient, self.measure_inputs(inputs[0].detach()))
            output.register_hook(hook)  # type: ignore[no-untyped-call]

    def measure_inputs(self, inputs: Tensor) -> Tensor:
        return compute_row_rms(inputs[: len(self.limits)])

    def clip_gradient(self, input_rms: Tensor, gradient: Tensor) -> Tensor:
        gains = input_rms * math.sqrt(self.fan_in * math.prod(gradient.shape[1:]))
        norms = gains * compute_row_rms(gradient[: len(self.limits)])
        factors = (self.limits / norms).clamp(max=1).nan_to_num(0)
        padding = (0, self.row_count - len(factors))
        return scale_rows(gradient, functional.pad(factors, padding, value=1))

    def _has_rows(self, value: object) -> bool:
        return isinstance(value, Tensor) and value.shape[:1] == (self.row_count,)


def compute_row_limits(weights: Tensor) -> Tensor:
    """Return the limit of each row of a replay pass, in units of `max_gradient_norm`.

    It is that of a live batch of one row, but at most half of the pass's limit, which a row of a
    small pass could otherwise use up.
    """
    return (weights * math.sqrt(REFERENCE_BATCH_SIZE)).minimum(weights.sum().sqrt() / 2)


@contextmanager
def clip_row_gradients(module: nn.Module, limits: Tensor, row_count: int) -> Iterator[None]:
    """Give each matrix layer a RowClipper for the block's forward pass."""
    with ExitStack() as hooks:
        for layer in module.modules():
            if isinstance(layer, MATRIX_LAYERS):
                clipper = RowClipper(limits, row_count, math.prod(layer.weight.shape[1:]))
                hooks.enter_context(layer.register_forward_hook(clipper))
        yield
