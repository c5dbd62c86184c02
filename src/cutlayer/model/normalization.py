"""Normalization layers with running statistics.

Their statistics are frozen, so that no batch changes another client's outputs through them. Frozen
layers do not cancel the scale of a head, so `input_scaling` does.
"""

import math
from collections.abc import Sequence

import torch
from torch import Tensor, nn
from torch.autograd.graph import Node
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase

CALIBRATION_INPUT_RMS = math.sqrt(0.5)  # The root mean square of rectified standard normal values.
INITIAL_OUTPUT_RMS = 0.5
CALIBRATION_ROW_COUNT = 8
EXTREME_ROW_FACTOR = 100


def find_running_statistics(module: nn.Module) -> dict[nn.Module, tuple[Tensor, Tensor]]:
    """Return the running mean and variance of each BatchNorm or InstanceNorm that has them."""
    return {
        layer: (layer.running_mean, layer.running_var)
        for layer in module.modules()
        if isinstance(layer, _NormBase)
        and layer.running_mean is not None
        and layer.running_var is not None
    }


def uses_batch_statistics(module: nn.Module) -> bool:
    """Return whether a BatchNorm has no running statistics, and so mixes rows in either mode."""
    return any(
        isinstance(layer, _BatchNorm) and layer.running_var is None for layer in module.modules()
    )


def correct_batch_norm_gradients(outputs: Sequence[Tensor]) -> None:
    """Make the next backward pass from `outputs` right for BatchNorm and InstanceNorm on a CPU.

    If an axis has size 1, as with one row, PyTorch 2.13 can mistake the memory format of the
    layer's input or gradient. Its general kernel reads the strides, and runs for a gradient that is
    not contiguous in any format.
    """

    def spread_gradient(gradients: tuple[Tensor | None, ...]) -> tuple[Tensor | None, ...]:
        gradient, *others = gradients
        if gradient is not None and gradient.is_cpu and gradient.ndim > 3 and 1 in gradient.shape:
            gradient = gradient.new_empty(*gradient.shape, 2)[..., 0].copy_(gradient)
        return gradient, *others

    nodes, visited = {output.grad_fn for output in outputs}, set[Node | None]()
    while nodes:
        visited |= nodes
        for node in filter(None, nodes):
            if "BatchNorm" in node.name():
                node.register_prehook(spread_gradient)
        nodes = {parent for node in filter(None, nodes) for parent, _ in node.next_functions}
        nodes -= visited


def compute_row_rms(rows: Tensor) -> Tensor:
    rows = rows.unsqueeze(1) if rows.ndim == 1 else rows
    norms: Tensor = torch.linalg.vector_norm(rows, dim=tuple(range(1, rows.ndim)))
    return norms / math.sqrt(math.prod(rows.shape[1:]))


def find_extreme_rows(rows: Tensor) -> Tensor:
    """Return a mask of the rows whose RMS is far above both 1 and the lower quartile.

    The median would not do: in a small network, one client often owns most rows of a pass.
    """
    rms = compute_row_rms(rows)
    return rms > EXTREME_ROW_FACTOR * rms.kthvalue(math.ceil(len(rms) / 4)).values.clamp(min=1)


def scale_rows(rows: Tensor, factors: Tensor) -> Tensor:
    """Return `rows` times `factors`. On a CPU that is `rows` itself if all factors are 1."""
    if factors.is_cpu and (factors == 1).all():  # Reading a GPU's values would wait for it.
        return rows
    return rows * factors.to(rows.dtype).view(-1, *[1] * (rows.ndim - 1))


def calibrate_statistics(tail: nn.Module, activation_shape: Sequence[int]) -> None:
    """Set each untrained running variance so that random inputs give `INITIAL_OUTPUT_RMS`.

    With the default of 1, the signal of a deep tail would vanish or explode.
    """
    statistics = find_running_statistics(tail)

    def set_variance(layer: nn.Module, inputs: tuple[Tensor]) -> None:
        (mean, variance), mean_square = statistics[layer], inputs[0].square().mean()
        if (variance == 1).all() and not mean.any() and 0 < mean_square < torch.inf:
            variance.fill_(mean_square / INITIAL_OUTPUT_RMS**2)

    hooks = [layer.register_forward_pre_hook(set_variance) for layer in statistics]
    if hooks:
        generator = torch.Generator().manual_seed(0)
        noise = torch.randn(CALIBRATION_ROW_COUNT, *activation_shape, generator=generator)
        with torch.no_grad():
            tail.eval()  # An override of `train` may return None.
            tail(noise.relu())
    for hook in hooks:
        hook.remove()
