"""Finds the buffers, parameters and counters that a tail changes by itself."""

import contextlib
import pickle
import zlib
from collections.abc import Callable, Iterable, Sequence, Set
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
import xxhash
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map_only

from cutlayer.model.attributes import find_generators, get_generator_state
from cutlayer.model.layout import use_fixed_seed

_NOISE_PERIOD = 10_007


class BufferUpdates(NamedTuple):
    """The names of what training passes change.

    Attributes:
        batch_dependent, batch_independent: buffers. Spectral normalization's depend on no batch.
        resized: buffers whose shape changes, as those of a quantization's observer do.
        parameters: those that a pass writes, as a weight constraint does.
        counters: numbers and buffers outside the `state_dict` that advance with every pass,
            unless they decide when a cache is filled.
        generators: random generators that only the first pass uses, to fill a cache.
        merged_parameters, merging_modules: what `train(False)` writes, as in LoRA, and where.
    """

    batch_dependent: Set[str] = frozenset()
    batch_independent: Set[str] = frozenset()
    resized: Set[str] = frozenset()
    parameters: Set[str] = frozenset()
    counters: Set[str] = frozenset()
    generators: Set[str] = frozenset()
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


def disable_merging(module: nn.Module, names: Iterable[str]) -> None:
    """Make `train` of the submodules `names` only set the mode."""
    for owner in map(module.get_submodule, names):
        vars(owner)["train"] = partial(nn.Module.train, owner)


def find_buffer_updates(
    build_module: Callable[[], nn.Module], activation_shape: Sequence[int]
) -> BufferUpdates:
    """Compare the states of equal modules after training passes on different batches."""

    def build_perturbed() -> nn.Module:
        module = build_module()
        for parameter in module.parameters():
            if parameter.requires_grad:  # An expanded tensor cannot be written in place.
                parameter.data = parameter.data.clone()
        perturb_parameters((each for each in module.parameters() if each.requires_grad), seed=0)
        return module

    def record_states(batch: Tensor) -> tuple[nn.Module, list[dict[str, object]]]:
        module = build_perturbed()
        states = [_read_state(module)]
        shapes.update(_list_shapes(module))
        paths.update(path for path, _ in module.named_modules(remove_duplicate=False))
        for _ in range(2):
            # A tail may reject random activations. What it did not reach stays constant.
            with contextlib.suppress(Exception), torch.no_grad():
                module(batch.clone())
            states.append(_read_state(module))
        return module, states

    def list_changes(old: dict[str, object], new: dict[str, object]) -> set[str]:
        return {name for name in old.keys() | new.keys() if old.get(name) != new.get(name)}

    shapes: set[tuple[str, torch.Size]] = set()
    paths: set[str] = set()
    initial, first, second = record_states(torch.rand(2, *activation_shape))[1]
    module, others = record_states(torch.randn(3, *activation_shape) * 100)
    dependent = list_changes(first, others[1]) | list_changes(second, others[2])
    updated, advanced = list_changes(initial, first), list_changes(first, second)
    buffer_names = {name for name, _ in module.named_buffers(remove_duplicate=False)}
    parameter_names = {name for name, _ in module.named_parameters(remove_duplicate=False)}
    if created_names := sorted(parameter_names - initial.keys()):
        raise ValueError(f"`forward` creates the parameters {created_names}; do so in `__init__`")
    # A submodule that a pass creates is discarded with its buffers after that pass.
    buffer_names = {
        each for each in buffer_names if each in initial or each.rpartition(".")[0] in paths
    }
    stored_names = set(module.state_dict())
    module.eval()
    evaluated = _read_state(module)
    with contextlib.suppress(Exception), torch.no_grad():
        module(torch.rand(2, *activation_shape))
    written = updated | dependent | list_changes(evaluated, _read_state(module))
    merged = list_changes(others[2], evaluated) & parameter_names
    merging_modules = {_find_train_method(module, name) for name in merged}
    resized = {name for name, _ in shapes - _list_shapes(module)}
    generator_names = find_generators(module).keys()
    del module
    rows = torch.rand(2, *activation_shape)
    counters = (updated & advanced & initial.keys()) - dependent - stored_names - generator_names
    if counters and _do_counters_schedule_caches(build_perturbed, counters, rows):
        counters = set()
    if merging_modules and not _is_merging_optional(build_perturbed, merging_modules, rows):
        written, merging_modules = written | merged, set()
    return BufferUpdates(
        batch_dependent=dependent & buffer_names,
        batch_independent=(updated - dependent) & buffer_names,
        resized=resized,
        parameters=written & parameter_names,
        counters=counters,
        generators=(updated - advanced) & initial.keys() & generator_names,
        merged_parameters=merged,
        merging_modules=merging_modules,
    )


def _do_counters_schedule_caches(
    build_module: Callable[[], nn.Module], counters: Set[str], rows: Tensor
) -> bool:
    """Return whether a second pass needs a cache that only the initial counts would fill again."""
    module = build_module()
    first = compute_outputs(module, rows)
    counts = {name: getattr(*find_owner(module, name)) for name in counters}
    counts = tree_map_only(Tensor, lambda count: count.detach().clone(), counts)
    second = compute_outputs(module, rows)
    del module
    module = build_module()
    for name, count in counts.items():
        setattr(*find_owner(module, name), count)
    if (resumed := compute_outputs(module, rows)) is None:
        return second is not None
    return are_close(first, second) and not are_close(resumed, second)


def _is_merging_optional(
    build_module: Callable[[], nn.Module], names: Set[str], rows: Tensor
) -> bool:
    """Return whether evaluation gives the same outputs without the `train` of modules `names`."""

    def evaluate_module(disabled_names: Iterable[str]) -> Tensor | None:
        module = build_module()
        disable_merging(module, disabled_names)
        module.eval()
        return compute_outputs(module, rows)

    expected = evaluate_module(())
    return expected is None or are_close(evaluate_module(names), expected)


def compute_outputs(module: nn.Module, rows: Tensor) -> Tensor | None:
    """Return all outputs in one vector, or None if the tail rejects `rows`."""
    with contextlib.suppress(Exception), torch.no_grad(), use_fixed_seed():
        leaves = tree_leaves(module(rows.clone()))
        return torch.cat([each.flatten().float() for each in leaves if isinstance(each, Tensor)])
    return None


def are_close(actual: Tensor | None, expected: Tensor | None) -> bool:
    if actual is None or expected is None or actual.shape != expected.shape:
        return False
    return bool(torch.dist(actual, expected) <= 1e-4 * torch.linalg.vector_norm(expected))


def _read_state(module: nn.Module) -> dict[str, object]:
    """Return the numbers among the attributes, and a checksum of each tensor and generator."""
    state: dict[str, object] = {
        f"{path}.{attribute}".removeprefix("."): repr(value)
        for path, owner in module.named_modules()
        for attribute, value in vars(owner).items()
        if type(value) in (int, float)
    }
    for name, generator in find_generators(module).items():
        generator_state = tree_map_only(Tensor, Tensor.tolist, get_generator_state(generator))
        state[name] = zlib.crc32(pickle.dumps(generator_state))
    for list_tensors in (module.named_parameters, module.named_buffers):
        for name, tensor in list_tensors(remove_duplicate=False):
            state[name] = compute_checksum(tensor)
    return state


def compute_checksum(tensor: Tensor) -> int:
    # Without a copy, `numpy` would forbid the tail to resize the tensor.
    values = tensor.detach().to_dense().to("cpu", copy=True, memory_format=torch.contiguous_format)
    return xxhash.xxh3_64_intdigest(values.view(-1).view(torch.uint8).numpy().data)


def _list_shapes(module: nn.Module) -> set[tuple[str, torch.Size]]:
    return {(name, each.shape) for name, each in module.named_buffers(remove_duplicate=False)}


def _find_train_method(module: nn.Module, name: str) -> str:
    """Name the innermost module around the parameter `name` that overrides `train`."""
    while name := name.rpartition(".")[0]:
        if type(module.get_submodule(name)).train is not nn.Module.train:
            break
    return name
