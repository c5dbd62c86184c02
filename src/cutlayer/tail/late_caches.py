"""Detects an attribute or parameter that a scheduled training pass writes and later ones read.

Such state cannot be served: each worker counts its own passes, and no version stores the value.
"""

import ast
import contextlib
import inspect
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from typing import Any

from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map_only

from cutlayer.model.attributes import find_generators, preserve_attributes
from cutlayer.tail.buffers import are_close, compute_checksum, compute_outputs, find_owner

_BASE_ATTRIBUTES = vars(nn.Module()).keys()
_SCHEDULED_COUNT_RANGE = range(100, 1_000_001)
_MAX_SCHEDULED_COUNTS = 64


def find_scheduled_counts(module: nn.Module, builder_module_name: str) -> list[int]:
    """Return the whole numbers in the tail's attributes and source that could schedule a pass."""
    owners = [each for each in module.modules() if not type(each).__module__.startswith("torch.")]
    values = tree_leaves([list(vars(owner).values()) for owner in owners])
    for name in dict.fromkeys([builder_module_name, *(type(each).__module__ for each in owners)]):
        with contextlib.suppress(KeyError, OSError, TypeError):  # Generated code has no source.
            values += vars(sys.modules[name]).values()
            nodes = ast.walk(ast.parse(inspect.getsource(sys.modules[name])))
            values += [node.value for node in nodes if isinstance(node, ast.Constant)]
    counts = (int(each) for each in values if type(each) in (int, float) and each % 1 == 0)
    distinct_counts = dict.fromkeys(each for each in counts if each in _SCHEDULED_COUNT_RANGE)
    return list(distinct_counts)[:_MAX_SCHEDULED_COUNTS]


class LateCacheDetector:
    """`problem` describes the first such attribute of `module`, whose passes advance `counters`."""

    def __init__(self, module: nn.Module, counters: Set[str], rows: Tensor) -> None:
        self.problem, self.counters = "", counters
        self._module, self._rows, self._ignored_names = module, rows, set(counters)
        checksums = self.compute_checksums()
        with self._preserve_module():
            compute_outputs(module, rows)
            # The first pass's changes are those that `find_buffer_updates` has classified.
            self._ignored_names |= self.copy_changes(checksums).keys()

    def compute_checksums(self) -> dict[str, Sequence[object]]:
        return {name: _summarize_value(value) for name, value in self._list_attributes()}

    def copy_changes(self, checksums: Mapping[str, Sequence[object]]) -> dict[str, object]:
        """Return the attributes that have changed since `compute_checksums`."""
        return {
            name: tree_map_only(Tensor, lambda tensor: tensor.detach().clone(), value)
            for name, value in self._list_attributes()
            if _summarize_value(value) != checksums.get(name)
        }

    def check_changes(self, changes: Mapping[str, object]) -> None:
        """Set `problem` if the outputs depend on `changes`, which have been undone."""
        if not changes or self.problem:
            return
        with self._preserve_module():
            actual = compute_outputs(self._module, self._rows)
        expected = None
        with self._preserve_module(), contextlib.suppress(Exception):
            for name, value in changes.items():
                owner, attribute = find_owner(self._module, name)
                parameter = owner._parameters.get(attribute)
                if parameter is not None and isinstance(value, Tensor):
                    parameter.data = value
                else:
                    setattr(owner, attribute, value)
            expected = compute_outputs(self._module, self._rows)
        is_comparable = any(
            each is not None and each.isfinite().all() for each in (actual, expected)
        )
        if is_comparable and not are_close(actual, expected):
            self.problem = (
                f"it sets {sorted(changes)} in some training passes and reads the result in "
                "others, but attributes and parameters are restored after each pass. Compute the "
                "value in every pass"
            )

    def run_pass(self) -> None:
        """Check one pass on the dummy rows, and keep only its counts."""
        checksums = self.compute_checksums()
        with self._preserve_module():
            compute_outputs(self._module, self._rows)
            counts = self._copy_counts()
            changes = self.copy_changes(checksums)
        for name, count in counts.items():
            setattr(*find_owner(self._module, name), count)
        self.check_changes(changes)

    def run_scheduled_passes(self, scheduled_counts: Iterable[int]) -> None:
        """Check the passes around each count, on the counters that a pass increments by 1.

        The passes in between can be skipped, since only the counters outlast a pass.
        """
        previous_counts = self._copy_counts()
        self.run_pass()
        counts = self._copy_counts()
        names = [
            name
            for name, previous in previous_counts.items()
            if isinstance(previous, Tensor | int | float)
            and _summarize_value(previous + 1) == _summarize_value(counts[name])
        ]
        for scheduled_count in scheduled_counts if names else ():
            for name in names:
                zero = previous_counts[name] * 0  # It has the counter's type.
                setattr(*find_owner(self._module, name), zero + scheduled_count - 2)
            # A tail may compare the count or its successor, before or after the increment.
            for _ in range(3):
                self.run_pass()

    def _copy_counts(self) -> dict[str, Any]:
        return {
            name: tree_map_only(Tensor, Tensor.clone, getattr(*find_owner(self._module, name)))
            for name in self.counters
        }

    def _preserve_module(self) -> contextlib.AbstractContextManager[None]:
        module = self._module
        return preserve_attributes(
            module, set(module.parameters()), find_generators(module).values()
        )

    def _list_attributes(self) -> Iterator[tuple[str, object]]:
        for path, owner in self._module.named_modules():
            tensors = (*owner._buffers.items(), *owner._parameters.items())
            for attribute, value in (*vars(owner).items(), *tensors):
                name = f"{path}.{attribute}".removeprefix(".")
                if attribute not in _BASE_ATTRIBUTES and name not in self._ignored_names:
                    yield name, value


def _summarize_value(value: object) -> list[object]:
    return [
        compute_checksum(leaf) if isinstance(leaf, Tensor) else repr(leaf)
        for leaf in tree_leaves(value)
        if isinstance(leaf, Tensor | int | float | str | None)
    ]
