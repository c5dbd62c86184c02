"""Decides from the autograd graph whether a head needs the gradient at its zero activations."""

from typing import Any

from torch import Tensor


def is_relu_output(activations: Tensor) -> bool:
    """Return whether a ReLU discards the gradient at the zeros before anything else reads it.

    The values cannot tell: a zero-initialized layer outputs zeros too, and needs its gradient.
    No operation may follow the ReLU, since its input can have hooks that the graph does not show.
    """
    node: Any = activations.grad_fn
    if node is None or node.name() != "ReluBackward0":
        return False
    if activations._backward_hooks or _has_hooks(node):
        return False
    # The backward pass masks by this tensor, which an assignment to `data` does not replace.
    saved = node._raw_saved_result
    return (
        saved.unpack_hook is None
        and saved.data is not None
        and saved.data.device == activations.device
        and activations.is_set_to(saved.data)
    )


def _has_hooks(node: Any) -> bool:
    """A node exposes its hooks only through the handle of another hook."""
    with (
        node.register_prehook(lambda _: None) as first,
        node.register_hook(lambda *_: None) as last,
    ):
        return len(first.hooks_dict_ref()) + len(last.hooks_dict_ref()) > 2
