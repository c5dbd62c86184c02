"""Undoes what a pass does to a module's attributes: flags, caches, buffers and rebound weights."""

import random
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

_MAPPING_TYPES = (dict, OrderedDict, defaultdict)
_CONTAINER_TYPES = {*_MAPPING_TYPES, set, list, deque}
_GENERATOR_ACCESSORS: dict[type, tuple[Callable[..., Any], Callable[..., Any]]] = {
    torch.Generator: (torch.Generator.get_state, torch.Generator.set_state),
    random.Random: (random.Random.getstate, random.Random.setstate),
    np.random.RandomState: (np.random.RandomState.get_state, np.random.RandomState.set_state),
    np.random.Generator: (
        lambda generator: generator.bit_generator.state,
        lambda generator, state: setattr(generator.bit_generator, "state", state),
    ),
}


def find_generators(module: nn.Module) -> dict[str, object]:
    """Return the random generators among the submodules' attributes, by name."""
    return {
        f"{path}.{attribute}".removeprefix("."): value
        for path, owner in module.named_modules()
        for attribute, value in vars(owner).items()
        if type(value) in _GENERATOR_ACCESSORS
    }


def get_generator_state(generator: object) -> Any:
    return _GENERATOR_ACCESSORS[type(generator)][0](generator)


@contextmanager
def preserve_attributes(
    module: nn.Module, parameters: Collection[Tensor] = (), generators: Iterable[object] = ()
) -> Iterator[None]:
    """Restore each submodule's attributes, with the contents of built-in containers and tensors.

    Every parameter gets its memory back, but only those in `parameters` also get their values.
    Of the random generators, only `generators` get their state back.
    """
    containers: dict[int, tuple[Any, Any]] = {}
    tensors: dict[Tensor, tuple[Tensor, Tensor | None]] = {}
    pending: list[Any] = list(map(vars, module.modules()))
    generator_states = [(each, get_generator_state(each)) for each in generators]
    # TorchScript keeps its tensors outside of `vars`.
    scripted_buffers = [
        (owner, name, buffer)
        for owner in module.modules()
        if isinstance(owner, torch.jit.ScriptModule)
        for name, buffer in owner.named_buffers(recurse=False)
    ]
    pending += [*parameters, *(buffer for _, _, buffer in scripted_buffers)]
    while pending:
        value = pending.pop()
        if type(value) in _CONTAINER_TYPES:
            if id(value) not in containers:
                containers[id(value)] = value, value.copy()
                pending += value.values() if type(value) in _MAPPING_TYPES else value
        elif type(value) is tuple:
            pending += value
        elif isinstance(value, Tensor) and value.layout == torch.strided and value not in tensors:
            needs_copy = value in parameters or not isinstance(value, nn.Parameter)
            tensors[value] = (
                value.data,
                value.data.clone() if needs_copy and not value.is_meta else None,
            )
    try:
        yield
    finally:
        for generator, state in generator_states:
            _GENERATOR_ACCESSORS[type(generator)][1](generator, state)
        for owner, name, buffer in scripted_buffers:
            setattr(owner, name, buffer)
        for container, contents in containers.values():
            container.clear()
            (container.extend if type(container) in (list, deque) else container.update)(contents)
        for tensor, (data, values) in tensors.items():
            tensor.data = data
            # A constant may be expanded or read-only, so it must not be written.
            if values is not None and 0 not in data.stride() and not torch.equal(data, values):
                data.copy_(values)
