"""Clips each row's share of the gradient within one backward pass (journal/normalization.md)."""

import math
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from torch import Tensor, nn
from torch.nn import functional

from cutlayer.model.layout import MATRIX_LAYERS
from cutlayer.model.normalization import compute_row_rms, scale_rows


@contextmanager
def clip_row_gradients(module: nn.Module, limits: Tensor, row_count: int) -> Iterator[None]:
    """Prepare the block's forward pass, so that row i adds at most `limits[i]` to a layer.

    The pass has `row_count` rows. Those beyond `limits` keep their exact gradients.

    A row's gradient of a linear layer is the outer product of its input and its output gradient,
    so its norm is the product of theirs. For a convolution that is an estimate. The clipped
    gradient flows on to the earlier layers, which bounds those of other types too.
    """

    def has_rows(value: object) -> bool:
        return isinstance(value, Tensor) and value.shape[:1] == (row_count,)

    def add_gradient_hook(layer: nn.Module, inputs: tuple[Tensor, ...], output: Tensor) -> None:
        if not (inputs and has_rows(inputs[0]) and has_rows(output) and output.requires_grad):
            return
        assert isinstance(layer, MATRIX_LAYERS)
        fan_in, output_size = math.prod(layer.weight.shape[1:]), math.prod(output.shape[1:])
        gains = compute_row_rms(inputs[0].detach()[: len(limits)]) * math.sqrt(fan_in * output_size)

        def clip_gradient(gradient: Tensor) -> Tensor:
            norms = gains * compute_row_rms(gradient[: len(limits)])
            factors = (limits / norms).clamp(max=1).nan_to_num(0)
            padding = (0, row_count - len(limits))
            return scale_rows(gradient, functional.pad(factors, padding, value=1))

        output.register_hook(clip_gradient)  # type: ignore[no-untyped-call]

    with ExitStack() as hooks:
        for layer in module.modules():
            if isinstance(layer, MATRIX_LAYERS):
                hooks.enter_context(layer.register_forward_hook(add_gradient_hook))
        yield
