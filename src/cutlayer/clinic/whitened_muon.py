"""An optimizer for heads that start from random weights."""

import math
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.utils.hooks import RemovableHandle

from cutlayer.clinic.layer_inputs import InputSampler, MatrixLayer
from cutlayer.model.orthogonalization import ROOT_MEAN_SQUARE, orthogonalize

MAX_BLOCK_SIZE = 192
"""Wider inputs are whitened in blocks of columns, so that the cost is linear in the width."""

# With Muon's usual 5 Newton-Schulz iterations, clinics with few images lose 1 to 3 points.
_ITERATION_COUNT = 1
_COVARIANCE_DECAY = 0.7
_VARIANCE_DECAY = 0.95
_ADAM_RATE_SCALE = 0.1
_EPSILON = 1e-12
_INITIAL_REFRESH_COUNT = 8
_REFRESH_INTERVAL = 8


class WhitenedMuon(torch.optim.Optimizer):
    """Muon in the basis that whitens each layer's inputs, and Adam for all other parameters.

    It takes the module, because forward hooks sample the inputs of its `nn.Linear` and
    `nn.Conv1d` to `nn.Conv3d` layers. A step changes such a weight by a root mean square of
    0.2 * `lr`, and Adam's learning rate is 0.1 * `lr`. `damping` is added to the inputs' second
    moment, relative to its mean diagonal.
    """

    def __init__(
        self, module: nn.Module, lr: float = 0.01, momentum: float = 0.7, damping: float = 0.3
    ) -> None:
        if not isinstance(module, nn.Module):
            raise TypeError(
                f"module is a {type(module).__name__}; pass the torch.nn.Module, not its parameters"
            )
        if not 0 <= lr < math.inf:
            raise ValueError(f"lr is {lr}; expected a finite value of at least 0")
        if not 0 <= momentum < 1:
            raise ValueError(f"momentum is {momentum}; expected at least 0 and less than 1")
        if not 1e-3 <= damping < math.inf:
            raise ValueError(f"damping is {damping}; expected a finite value of at least 0.001")
        super().__init__(module.parameters(), {"lr": lr, "momentum": momentum, "damping": damping})
        self._module = module
        self._create_samplers()

    def __getstate__(self) -> dict[str, Any]:
        return super().__getstate__() | {"_module": self._module}

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)
        if "_module" in state:  # `load_state_dict` also calls this method.
            self._create_samplers()
        for weight, sampler in self._samplers.items():
            sampler.is_requested = _needs_refresh(self.state.get(weight, {}))
            sampler.samples = None

    def remove_hooks(self) -> None:
        """Detach from the module, as `torch.jit.script` requires. Steps keep the last whitening."""
        _remove_handles(self._handles)

    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        """Update every parameter that has a gradient, and return the result of `closure`."""
        with torch.enable_grad():
            loss = closure() if closure else None
        for group in self.param_groups:
            for parameter in group["params"]:
                if parameter.grad is not None:
                    with torch.no_grad(), torch.autocast(parameter.device.type, enabled=False):
                        parameter.sub_(self._compute_step(parameter, group), alpha=group["lr"])
        return loss

    def _create_samplers(self) -> None:
        layers = _list_matrix_layers(self._module)
        self._samplers = {layer.weight: InputSampler() for layer in layers}
        self._handles = [
            layer.register_forward_pre_hook(self._samplers[layer.weight], with_kwargs=True)
            for layer in layers
        ]
        weakref.finalize(self, _remove_handles, self._handles)

    def _compute_step(self, parameter: Tensor, group: dict[str, Any]) -> Tensor:
        """Advance the state of `parameter`, and return its step for a learning rate of 1."""
        assert parameter.grad is not None
        state, momentum = self.state[parameter], group["momentum"]
        gradient = parameter.grad.to_dense().float()
        state["step"] = state.get("step", torch.zeros((), dtype=torch.int64)) + 1
        average = _update_average(state, "momentum", gradient, momentum)
        if (sampler := self._samplers.get(parameter)) is None:
            step_count = int(state["step"])
            variance = _update_average(state, "variance", gradient.square(), _VARIANCE_DECAY)
            deviation = (variance / (1 - _VARIANCE_DECAY**step_count)).sqrt_().add_(1e-8)
            return average.div(deviation).mul_(_ADAM_RATE_SCALE / (1 - momentum**step_count))
        if sampler.samples is not None:
            _refresh_whitening(state, sampler.samples.float(), group["damping"])
        sampler.samples, sampler.is_requested = None, _needs_refresh(state)
        direction = gradient.lerp(average, momentum).flatten(1)
        if (whitening := state.get("whitening")) is None:
            step = orthogonalize(direction, _ITERATION_COUNT)
        else:
            whitened = _multiply_blocks(direction, whitening.float().mT)
            step = _multiply_blocks(orthogonalize(whitened, _ITERATION_COUNT), whitening.float())
        step *= ROOT_MEAN_SQUARE / (step.square().mean().sqrt() + _EPSILON)
        return step.reshape(parameter.shape)


def _list_matrix_layers(module: nn.Module) -> list[MatrixLayer]:
    """A parametrized weight, such as one under weight normalization, is not a parameter."""
    return [
        layer
        for layer in module.modules()
        if isinstance(layer, MatrixLayer) and "weight" in dict(layer.named_parameters())
    ]


def _remove_handles(handles: list[RemovableHandle]) -> None:
    while handles:
        handles.pop().remove()


def _needs_refresh(state: dict[str, Tensor]) -> bool:
    step_count = int(state.get("step", 0))
    return step_count < _INITIAL_REFRESH_COUNT or step_count % _REFRESH_INTERVAL == 0


def _update_average(state: dict[str, Tensor], name: str, value: Tensor, decay: float) -> Tensor:
    previous = state[name].float() if name in state else torch.zeros_like(value)
    state[name] = previous.lerp(value, 1 - decay)
    return state[name]


def _refresh_whitening(state: dict[str, Tensor], samples: Tensor, damping: float) -> None:
    """Set the inverse Cholesky factors of the inputs' damped second moment, block by block."""
    column_count = samples.shape[2]
    blocks = _split_columns(samples)
    product = blocks.mT @ blocks / samples.shape[1]
    if not product.sum().isfinite():
        return
    covariance = _update_average(state, "covariance", product, _COVARIANCE_DECAY)
    scales = covariance.diagonal(dim1=2, dim2=3).sum((1, 2)) / column_count + _EPSILON
    identity = torch.eye(covariance.shape[3], device=covariance.device)
    factors = torch.linalg.cholesky(covariance / scales.view(-1, 1, 1, 1) + damping * identity)
    state["whitening"] = torch.linalg.solve_triangular(factors, identity, upper=False).contiguous()


def _split_columns(matrices: Tensor) -> Tensor:
    """Turn (group, row, column) into (group, block, row, column), padded with zeros."""
    block_count = math.ceil(matrices.shape[2] / MAX_BLOCK_SIZE)
    padded = functional.pad(matrices, (0, -matrices.shape[2] % block_count))
    return padded.view(*padded.shape[:2], block_count, -1).transpose(1, 2)


def _multiply_blocks(matrix: Tensor, factors: Tensor) -> Tensor:
    """Multiply each group's rows of `matrix` by its block-diagonal matrix in `factors`."""
    product = _split_columns(matrix.reshape(len(factors), -1, matrix.shape[1])) @ factors
    return product.transpose(1, 2).reshape(len(matrix), -1)[:, : matrix.shape[1]]
