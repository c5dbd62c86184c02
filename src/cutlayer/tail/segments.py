"""Separate parameter gradients for the batches that share a pass."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial

import torch
from torch import Tensor, nn


class Segments:
    """The consecutive row ranges of one pass, one for each batch.

    With several, layers replace each parameter with its entry in `stacks`: a view that repeats it
    for each segment. The gradient of that view holds the segments' separate gradients.
    """

    def __init__(self, row_counts: Sequence[int] = ()) -> None:
        self.count = max(1, len(row_counts))
        self.stacks: dict[Tensor, Tensor] = {}
        self._row_counts = list(row_counts)

    def get_leaf(self, parameter: Tensor) -> Tensor:
        """Return the tensor that receives the gradient of `parameter`."""
        if self.count == 1:
            return parameter
        if not parameter.is_leaf:  # Its gradient would not reach the parameters behind it.
            raise ValueError("it computes a layer's weight or bias from other parameters")
        if parameter not in self.stacks:
            stack = parameter.detach().expand(self.count, *parameter.shape)
            self.stacks[parameter] = stack.requires_grad_(parameter.requires_grad)
        return self.stacks[parameter]

    def get_leaves(self, *parameters: Tensor | None) -> tuple[Tensor | None, ...]:
        return tuple(each if each is None else self.get_leaf(each) for each in parameters)

    def list_row_ranges(self, row_count: int) -> list[slice]:
        """Divide the first axis of a layer's input. Raises unless it has the pass's rows."""
        if self.count == 1:
            return [slice(0, row_count)]
        offsets = [0, *itertools.accumulate(self._row_counts)]
        if offsets[-1] != row_count:
            raise ValueError(f"a layer's input has {row_count} rows; the pass has {offsets[-1]}")
        return list(itertools.starmap(slice, itertools.pairwise(offsets)))

    def map_function(
        self, function: Callable[..., Tensor], inputs: Tensor, *parameters: Tensor | None
    ) -> Tensor:
        """Call `function(rows, *parameters)` for each segment, and concatenate the results."""
        if self.count == 1:
            return function(inputs, *parameters)
        columns = [
            [None] * self.count if leaf is None else leaf.unbind()
            for leaf in self.get_leaves(*parameters)
        ]
        return torch.cat(list(map(function, torch.split(inputs, self._row_counts), *columns)))

    @contextmanager
    def split_layers(self, layers: Sequence[nn.Module]) -> Iterator[None]:
        """Within the block, run each of `layers`, which have no submodules, once per segment."""
        layers = layers if self.count > 1 else ()
        for layer in layers:
            vars(layer)["forward"] = partial(self._run_layer, layer)
        try:
            yield
        finally:
            for layer in layers:
                del vars(layer)["forward"]

    def _run_layer(self, layer: nn.Module, input: Tensor) -> Tensor:
        parameters = dict(layer._parameters)

        def run_segment(rows: Tensor, *views: nn.Parameter | None) -> Tensor:
            layer._parameters.update(zip(parameters, views, strict=True))
            outputs: Tensor = type(layer).forward(layer, rows)
            return outputs

        try:
            return self.map_function(run_segment, input, *parameters.values())
        finally:
            layer._parameters.update(parameters)
