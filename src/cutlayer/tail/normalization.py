"""Normalization layers with running statistics (journal/normalization.md).

Their statistics are frozen, so that no batch changes another client's outputs through them. Frozen
layers do not cancel the scale of a head, so large input rows are scaled down.
"""

import itertools
from collections.abc import Sequence

import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase

from cutlayer.tail.model import MATRIX_LAYERS

# A row whose root mean square (RMS) is at most this always reaches the tail unchanged.
MAX_ROW_RMS = 2.0
INITIAL_OUTPUT_RMS = 0.5
CALIBRATION_ROW_COUNT = 8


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


def clamp_row_scale(rows: Tensor, max_rms: float) -> Tensor:
    """Scale down the rows whose RMS exceeds `max_rms`. The others stay exactly as they are."""
    excess = (compute_row_rms(rows) / max_rms).clamp(min=1)
    return scale_rows(rows, excess.reciprocal())


def compute_row_rms(rows: Tensor) -> Tensor:
    flat_rows = rows.reshape(len(rows), -1)
    rms: Tensor = torch.linalg.vector_norm(flat_rows, dim=1) / flat_rows.shape[1] ** 0.5
    return rms


def scale_rows(rows: Tensor, factors: Tensor) -> Tensor:
    """Return `rows` times `factors`, or `rows` itself, without a copy, if all factors are 1."""
    if (factors == 1).all():
        return rows
    return rows * factors.to(rows.dtype).view(-1, *[1] * (rows.ndim - 1))


def add_input_clamp(tail: nn.Module) -> None:
    """Make a tail with running statistics clamp the RMS of its input rows, as on the servers.

    The limit grows with the scale that the first statistics record, so a tail that was trained on
    large activations still gets them unchanged.
    """

    def clamp_inputs(_: nn.Module, inputs: tuple[Tensor]) -> Tensor:
        mean, variance = map(first_layer.get_buffer, ("running_mean", "running_var"))
        scale = (variance + mean.square()).mean().sqrt()
        # Trained statistics record the inputs' scale times the gain of the layers before them.
        if mean.any():
            scale = scale / _estimate_gain(tail, first_layer).clamp(max=1)
        return clamp_row_scale(inputs[0], MAX_ROW_RMS * max(1.0, scale.item()))

    if statistics := find_running_statistics(tail):
        first_layer = next(iter(statistics))
        tail.register_forward_pre_hook(clamp_inputs)


def _estimate_gain(tail: nn.Module, last_layer: nn.Module) -> Tensor:
    """Return the factor by which the matrices before `last_layer` multiply the RMS of noise."""
    gain = torch.ones(())
    for layer in itertools.takewhile(lambda layer: layer is not last_layer, tail.modules()):
        weight = dict(layer.named_parameters(recurse=False)).get("weight")
        if isinstance(layer, MATRIX_LAYERS) and weight is not None:
            gain = gain * torch.linalg.vector_norm(weight.detach()) / len(weight) ** 0.5
    return gain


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
            tail.eval()(noise.relu())
    for hook in hooks:
        hook.remove()
