"""Traces how a tail's matrix layers and layers with running statistics are connected."""

import contextlib
import operator
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.autograd.graph import Node
from torch.utils._pytree import tree_leaves

from cutlayer.model.attributes import find_generators, preserve_attributes
from cutlayer.model.layout import MATRIX_LAYERS
from cutlayer.model.normalization import find_running_statistics

TAIL_INPUT, TAIL_OUTPUT = "<input>", "<output>"

LayerHook = Callable[[str, Tensor, Tensor], Tensor | None]
"""Gets a layer's name, input and output, and may return another output."""


@dataclass
class LayerGraph:
    """Layers are named as in `named_modules`.

    Attributes:
        sources: for each layer, the layers whose outputs reach it with no other in between.
        norm_names: the layers with running statistics, in the order of execution.
        following_norms: for a layer whose output goes only into one of those, that one.
    """

    sources: dict[str, set[str]] = field(default_factory=dict)
    norm_names: list[str] = field(default_factory=list)
    following_norms: dict[str, str] = field(default_factory=dict)


@contextlib.contextmanager
def replace_tensors(tail: nn.Module, tensors: Mapping[str, Tensor]) -> Iterator[None]:
    """Within the block, `tail` has `tensors` in place of its own of the same names.

    `functional_call` does not restore a layer that is used twice, and ends before the backward
    pass, in which a checkpointed layer runs again.
    """
    with contextlib.ExitStack() as stack:
        for name, tensor in tensors.items():
            path, _, attribute = name.rpartition(".")
            # A wrapper, as for checkpointing, gives its own name to its submodule's tensors.
            table: Any = next(
                each
                for owner in tail.get_submodule(path).modules()
                for each in (owner._parameters, owner._buffers)
                if attribute in each
            )
            stack.callback(operator.setitem, table, attribute, table[attribute])
            table[attribute] = tensor
        yield


def run_with_hook(tail: nn.Module, inputs: Tensor, hook: LayerHook) -> list[Tensor]:
    """Return the outputs in evaluation mode. `tail` is left unchanged."""

    def call_hook(name: str, _: nn.Module, arguments: tuple[Tensor], output: Tensor) -> object:
        return hook(name, arguments[0], output)

    norms = find_running_statistics(tail)
    generators = find_generators(tail).values()
    with preserve_attributes(tail, (), generators), contextlib.ExitStack() as stack:
        for name, layer in tail.named_modules():
            if isinstance(layer, MATRIX_LAYERS) or layer in norms:
                stack.enter_context(layer.register_forward_hook(partial(call_hook, name)))
        tail.eval()
        outputs = tail(inputs)
    return [leaf for leaf in tree_leaves(outputs) if isinstance(leaf, Tensor)]


def trace_layers(tail: nn.Module, activation_shape: Sequence[int]) -> LayerGraph:
    """Return an empty graph if `tail` has no running statistics or rejects dummy activations."""
    graph, norms = LayerGraph(), find_running_statistics(tail)
    if not norms:
        return graph
    names_by_node: dict[Node | None, str] = {}

    def mark_source(name: str, tensor: Tensor) -> Tensor:
        tensor = tensor.detach().requires_grad_().clone()
        names_by_node[tensor.grad_fn] = name
        names_by_node.pop(None, None)
        return tensor

    def record_sources(name: str, tensor: Tensor) -> None:
        sources, nodes = graph.sources.setdefault(name, set()), {tensor.grad_fn}
        while nodes:
            sources.update(names_by_node[node] for node in nodes & names_by_node.keys())
            inner_nodes = filter(None, nodes - names_by_node.keys())
            nodes = {parent for node in inner_nodes for parent, _ in node.next_functions}

    def record_layer(name: str, inputs: Tensor, output: Tensor) -> Tensor:
        record_sources(name, inputs)
        if tail.get_submodule(name) in norms:
            graph.norm_names.append(name)
            if inputs.grad_fn in names_by_node:
                graph.following_norms[names_by_node[inputs.grad_fn]] = name
        return mark_source(name, output)

    try:
        with torch.enable_grad():
            inputs = mark_source(TAIL_INPUT, torch.ones(2, *activation_shape))
            outputs = run_with_hook(tail, inputs, record_layer)
    except Exception:
        return LayerGraph()
    for output in outputs:
        record_sources(TAIL_OUTPUT, output)
    for name, sources in graph.sources.items():
        for source in sources:
            if source == TAIL_INPUT or graph.following_norms.get(source) != name:
                graph.following_norms.pop(source, None)
    return graph


def find_redundant_biases(tail: nn.Module, graph: LayerGraph) -> set[str]:
    """Name the biases of the matrix layers whose output goes only into a running mean."""
    return {
        f"{name}.bias"
        for name in graph.following_norms
        if isinstance(tail.get_submodule(name), MATRIX_LAYERS)
    }
