"""Cuts a traced model into a head for grayscale images and a tail, and checks the result."""

from dataclasses import dataclass

import msgspec
import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only

from cutlayer.model.graph import (
    INPUT_NAME,
    OPERATORS,
    Graph,
    GraphOperation,
    Reference,
    build_graph_module,
)
from cutlayer.pretrained.tracing import Trace
from cutlayer.protocol.errors import ConfigurationError

_MAX_RELATIVE_ERROR = 1e-3


@dataclass(frozen=True)
class Part:
    """The head or the tail."""

    graph: Graph
    weights: dict[str, Tensor]

    def build_module(self) -> nn.Module:
        module = build_graph_module(msgspec.json.encode(self.graph))
        module.load_state_dict(self.weights)
        return module.eval()


@dataclass(frozen=True)
class SplitModel:
    """`activations` are the head's output for a few random images."""

    head: Part
    tail: Part
    activations: Tensor


def split_model(
    model: nn.Module,
    layer: str | None,
    image_shape: tuple[int, int, int],
    prefixes: tuple[str, ...] = (),
) -> SplitModel:
    """Cut `model` so that the tail starts with `layer`. Raises ConfigurationError.

    The head takes one channel, and acts as `model` does on `image_shape[0]` equal ones.
    """
    grayscale = torch.randn(3, 1, *image_shape[1:], generator=torch.Generator().manual_seed(0))
    images = grayscale.repeat(1, image_shape[0], 1, 1)
    try:
        with torch.no_grad():
            expected = model.eval()(images)
        trace = Trace(model, images[:2].clone(), prefixes)
    except Exception as error:
        raise ConfigurationError(
            f"the model cannot be traced on images of shape {image_shape} ({error!r:.300}); "
            "try another --image-size or another model"
        ) from error
    if not (expected.isfinite().all() and expected.any()):
        raise ConfigurationError(
            "the model's outputs for random images are all zero or not finite, as with the random "
            "weights of a deep network; name a model with trained weights"
        )
    cuts = _find_cuts(trace)
    if layer not in cuts:
        outermost_layers: dict[str, str] = {}
        for name, value_name in cuts.items():
            outermost_layers.setdefault(value_name, name)
        raise ConfigurationError(
            f"--layer is {repr(layer) if layer else 'missing'}; the tail can start with:\n  "
            + "\n  ".join(outermost_layers.values())
        )
    head = _convert_to_grayscale(_extract_part(trace, INPUT_NAME, cuts[layer]), image_shape[0])
    head = Part(replace(head.graph, has_frozen_statistics=True), head.weights)
    tail = _extract_part(trace, cuts[layer], trace.output_name)
    with torch.no_grad():
        activations = head.build_module()(grayscale)
        if len(activations) != len(images):
            raise ConfigurationError(
                f"the input of --layer {layer!r} has no row for each image; choose another layer"
            )
        expected = expected.double()  # The squares of very small outputs underflow in float32.
        difference = (tail.build_module()(activations) - expected).norm() / expected.norm()
    if not difference <= _MAX_RELATIVE_ERROR:
        raise ConfigurationError(
            f"the outputs of the split model differ from the original's by {difference:.1%}; "
            "choose another model, or write the head and the tail as Python modules"
        )
    return SplitModel(head, tail, activations)


def _select_operations(trace: Trace, input_name: str, output_name: str) -> list[GraphOperation]:
    """Return the operations that compute `output_name` from `input_name`, in order."""
    required_names, operations = {output_name}, []
    for operation in reversed(trace.graph.operations):
        if operation.name in required_names and operation.name != input_name:
            required_names.update(operation.list_inputs())
            operations.append(operation)
    return operations[::-1]


def _find_cuts(trace: Trace) -> dict[str, str]:
    """Map each module with weights before which only one tensor is live to that tensor."""
    operations = _select_operations(trace, INPUT_NAME, trace.output_name)
    operations = [each for each in operations if each.name in trace.scopes]
    last_users = {name: each for each in operations for name in each.list_inputs()}
    layer_calls = (each for each in operations if each.target in trace.graph.layers)
    unvisited = {scope for each in layer_calls for scope in trace.scopes[each.name]}
    cuts, live_names, has_head_layer = {}, [INPUT_NAME], False
    for operation in operations:
        for scope in trace.scopes[operation.name]:
            if scope in unvisited and has_head_layer and len(live_names) == 1:
                cuts[scope] = live_names[0]
            unvisited.discard(scope)
        live_names = [name for name in live_names if last_users[name] is not operation]
        live_names.append(operation.name)
        has_head_layer |= operation.target in trace.graph.layers
    return cuts


def _extract_part(trace: Trace, input_name: str, output_name: str) -> Part:
    graph, operations = trace.graph, _select_operations(trace, input_name, output_name)
    targets = [each.target for each in operations]
    if unsupported := sorted(set(targets) - graph.layers.keys() - OPERATORS.keys()):
        raise ConfigurationError(
            f"the model uses the operators {unsupported}, which a network description cannot "
            "hold; choose another model, or write the head and the tail as Python modules"
        )
    layers = {name: graph.layers[name] for name in targets if name in graph.layers}
    inputs = {name for each in operations for name in each.list_inputs()}
    tensors = {name: stored for name, stored in graph.tensors.items() if name in inputs}
    weights = {
        name: tensor.clone(memory_format=torch.contiguous_format)
        for name, tensor in trace.weights.items()
        if name in tensors or name.rpartition(".")[0] in layers
    }
    return Part(Graph(layers, tensors, _rename_input(operations, input_name, INPUT_NAME)), weights)


def _rename_input(
    operations: list[GraphOperation], old_name: str, new_name: str
) -> list[GraphOperation]:
    def rename_reference(reference: Reference) -> Reference:
        return Reference(new_name) if reference.name == old_name else reference

    return [
        replace(
            each,
            arguments=tree_map_only(Reference, rename_reference, each.arguments),
            keywords=tree_map_only(Reference, rename_reference, each.keywords),
        )
        for each in operations
    ]


def _convert_to_grayscale(head: Part, channel_count: int) -> Part:
    """Sum the first convolution's weights over the channels, or else repeat the input."""
    graph = head.graph
    name, *other_readers = (o.target for o in graph.operations if INPUT_NAME in o.list_inputs())
    layer = graph.layers.get(name)
    if layer and layer.options.get("groups") == 1 and not other_readers:
        layers = graph.layers | {name: replace(layer, options=layer.options | {"in_channels": 1})}
        weight = head.weights[f"{name}.weight"].sum(dim=1, keepdim=True)
        return Part(replace(graph, layers=layers), head.weights | {f"{name}.weight": weight})
    expansion = GraphOperation(
        "<channels>", "expand.default", [Reference(INPUT_NAME), [-1, channel_count, -1, -1]]
    )
    operations = [expansion, *_rename_input(graph.operations, INPUT_NAME, expansion.name)]
    return Part(replace(graph, operations=operations), head.weights)
