"""Finds the buffers, parameters and counters that a tail changes by itself."""

import contextlib
import zlib
from collections.abc import Callable, Iterable, Sequence, Set
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

_NOISE_PERIOD = 10_007


class BufferUpdates(NamedTuple):
    """The names of what training passes change.

    Attributes:
        batch_dependent, batch_independent: buffers. Spectral normalization's depend on no batch.
        resized: buffers whose shape changes, as those of a quantization's observer do.
        parameters: those that a pass writes, as a weight constraint does.
        counters: numbers and buffers outside the `state_dict` that advance with every pass.
        merged_parameters, merging_modules: what `train(False)` writes, as in LoRA, and where.
    """

    batch_dependent: Set[str] = frozenset()
    batch_independent: Set[str] = frozenset()
    resized: Set[str] = frozenset()
    parameters: Set[str] = frozenset()
    counters: Set[str] = frozenset()
    merged_parameters: Set[str] = frozenset()
    merging_modules: Set[str] = frozenset()


def find_owner(module: nn.Module, name: str) -> tuple[nn.Module, str]:
    """Return the submodule and the attribute of the tensor `name`."""
    path, _, attribute = name.rpartition(".")
    return module.get_submodule(path), attribute


def perturb_parameters(parameters: Iterable[Tensor], seed: int) -> None:
    """Change each value by up to a quarter, and replace zeros, which hide other layers."""
    generator = np.random.default_rng(seed)
    for parameter in parameters:
        period = generator.random(min(_NOISE_PERIOD, parameter.numel()), np.float32) - 0.5
        noise = torch.from_numpy(np.resize(period, parameter.shape)).to(parameter.device)
        values = parameter.data
        values.add_(noise.mul_(values.where(values != 0, 0.1)), alpha=0.5)


def find_buffer_updates(
    build_module: Callable[[], nn.Module], activation_shape: Sequence[int]
) -> BufferUpdates:
    """Compare the states of equal modules after training passes on different batches."""

    def record_states(batch: Tensor) -> tuple[nn.Module, list[dict[str, object]]]:
        module = build_module()
        perturb_parameters((each for each in module.parameters() if each.requires_grad), seed=0)
        states = [_read_state(module)]
        shapes.update(_list_shapes(module))
        for _ in range(2):
            # A tail may reject random activations. What it did not reach stays constant.
            with contextlib.suppress(Exception), torch.no_grad():
                module(batch.clone())
            states.append(_read_state(module))
        return module, states

    def list_changes(old: dict[str, object], new: dict[str, object]) -> set[str]:
        return {name for name in old.keys() | new.keys() if old.get(name) != new.get(name)}

    shapes: set[tuple[str, torch.Size]] = set()
    initial, first, second = record_states(torch.rand(2, *activation_shape))[1]
    module, others = record_states(torch.randn(3, *activation_shape) * 100)
    dependent = list_changes(first, others[1]) | list_changes(second, others[2])
    updated, advanced = list_changes(initial, first), list_changes(first, second)
    buffer_names = {name for name, _ in module.named_buffers(remove_duplicate=False)}
    parameter_names = {name for name, _ in module.named_parameters(remove_duplicate=False)}
    stored_names = module.state_dict().keys()
    module.eval()
    evaluated = _read_state(module)
    with contextlib.suppress(Exception), torch.no_grad():
        module(torch.rand(2, *activation_shape))
    written = updated | dependent | list_changes(evaluated, _read_state(module))
    merged = list_changes(others[2], evaluated) & parameter_names
    return BufferUpdates(
        batch_dependent=dependent & buffer_names,
        batch_independent=(updated - dependent) & buffer_names,
        resized={name for name, _ in shapes - _list_shapes(module)},
        parameters=written & parameter_names,
        counters=(updated & advanced & initial.keys()) - dependent - stored_names,
        merged_parameters=merged,
        merging_modules={_find_train_method(module, name) for name in merged},
    )


def _read_state(module: nn.Module) -> dict[str, object]:
    """Return the numbers among the attributes, and a checksum of each parameter and buffer."""
    state: dict[str, object] = {
        f"{path}.{attribute}".removeprefix("."): repr(value)
        for path, owner in module.named_modules()
        for attribute, value in vars(owner).items()
        if type(value) in (int, float)
    }
    for list_tensors in (module.named_parameters, module.named_buffers):
        for name, tensor in list_tensors(remove_duplicate=False):
            # Without a copy, `numpy` would forbid the tail to resize the tensor.
            values = tensor.detach().to_dense().clone(memory_format=torch.contiguous_format)
            state[name] = zlib.crc32(values.view(-1).view(torch.uint8).numpy().data)
    return state


def _list_shapes(module: nn.Module) -> set[tuple[str, torch.Size]]:
    return {(name, each.shape) for name, each in module.named_buffers(remove_duplicate=False)}


def _find_train_method(module: nn.Module, name: str) -> str:
    """Name the innermost module around the parameter `name` that overrides `train`."""
    while name := name.rpartition(".")[0]:
        if type(module.get_submodule(name)).train is not nn.Module.train:
            break
    return name
