"""Decides from the autograd graph whether a head needs the gradient at its zero activations."""

from torch import Tensor

# These pass the gradient at a zero output only to zero inputs, if no input is negative.
_ZERO_PRESERVING_NODES = frozenset(
    f"{operation}Backward0"
    for operation in (
        *("Alias", "Clone", "ToCopy", "View", "UnsafeView", "ReshapeAlias"),
        *("Permute", "Transpose", "Unsqueeze"),
        *("MaxPool2DWithIndices", "AdaptiveMaxPool2D", "AvgPool2D", "AdaptiveAvgPool2D"),
    )
)


def is_relu_output(activations: Tensor) -> bool:
    """Return whether a ReLU will discard the gradient wherever `activations` is zero.

    The values cannot tell: a zero-initialized layer outputs zeros too, and needs its gradient.
    """
    node = activations.grad_fn
    while node is not None and node.name() in _ZERO_PRESERVING_NODES:
        node = node.next_functions[0][0]
    return node is not None and node.name() == "ReluBackward0"
