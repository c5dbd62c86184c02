"""Undoes what a pass does to a module's attributes: flags, caches, buffers and rebound weights."""

from collections import OrderedDict, defaultdict, deque
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor, nn

_MAPPING_TYPES = (dict, OrderedDict, defaultdict)
_CONTAINER_TYPES = {*_MAPPING_TYPES, set, list, deque}


@contextmanager
def preserve_attributes(module: nn.Module, parameters: Collection[Tensor] = ()) -> Iterator[None]:
    """Restore each submodule's attributes, with the contents of built-in containers and tensors.

    Every parameter gets its memory back, but only those in `parameters` also get their values.
    """
    containers: dict[int, tuple[Any, Any]] = {}
    tensors: dict[Tensor, tuple[Tensor, Tensor | None]] = {}
    pending: list[Any] = list(map(vars, module.modules()))
    while pending:
        value = pending.pop()
        if type(value) in _CONTAINER_TYPES:
            if id(value) not in containers:
                containers[id(value)] = value, value.copy()
                pending += value.values() if type(value) in _MAPPING_TYPES else value
        elif type(value) is tuple:
            pending += value
        elif isinstance(value, Tensor) and value.layout == torch.strided:
            needs_copy = value in parameters or not isinstance(value, nn.Parameter)
            tensors[value] = value.data, value.data.clone() if needs_copy else None
    try:
        yield
    finally:
        for container, contents in containers.values():
            container.clear()
            (container.extend if type(container) in (list, deque) else container.update)(contents)
        for tensor, (data, values) in tensors.items():
            tensor.data = data
            # A constant may be expanded or read-only, so it must not be written.
            if values is not None and 0 not in data.stride() and not torch.equal(data, values):
                data.copy_(values)
