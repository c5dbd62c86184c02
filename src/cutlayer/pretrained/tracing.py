"""Converts a model to a Graph, through torch.export."""

from typing import Any

import torch
from torch import Tensor, fx, nn
from torch.fx.operator_schemas import normalize_function

from cutlayer.model.graph import (
    BATCH_SIZE_NAME,
    INPUT_NAME,
    Graph,
    GraphOperation,
    Layer,
    Reference,
    StoredTensor,
)

_IDENTITY_OPERATORS = ("to", "contiguous", "clone", "alias", "dropout")
_LAYER_OPERATORS = ("conv2d", "linear", "batch_norm", "layer_norm", "group_norm")
_LAYER_TENSORS = ("weight", "bias", "running_mean", "running_var")


class Trace:
    """What `model` computes in evaluation mode for any number of images shaped like `images`.

    Attributes:
        weights: the tensors of `graph`, named as in `model` but without `prefixes`.
        scopes: the enclosing modules, outermost first, of each operation that depends on pixels.
    """

    def __init__(self, model: nn.Module, images: Tensor, prefixes: tuple[str, ...] = ()) -> None:
        self.graph = Graph({}, {}, [])
        self.weights: dict[str, Tensor] = {}
        self.scopes: dict[str, list[str]] = {INPUT_NAME: []}
        self._prefixes = prefixes
        self._names: dict[fx.Node, str] = {}
        self._constants: set[fx.Node] = set()
        dynamic_shapes = ({0: torch.export.Dim.DYNAMIC},)
        program = torch.export.export(model.eval(), (images,), dynamic_shapes=dynamic_shapes)
        module = program.module(check_guards=False)
        interpreter = fx.Interpreter(module, garbage_collect_values=False)
        with torch.no_grad():
            interpreter.run(images)
        self._values: dict[fx.Node, Any] = interpreter.env
        for node in module.graph.nodes:
            if node.op == "placeholder":
                self._names[node] = INPUT_NAME
            elif node.op == "output":
                self.output_name = self._names[node.all_input_nodes[0]]
            elif node.op == "get_attr":
                self._add_tensor(node, self._shorten_name(node.target))
            elif self._constants.issuperset(node.all_input_nodes):
                self._add_tensor(node, f"constants.{node.name}_value")
            else:
                self._add_operation(node)

    def _shorten_name(self, name: str) -> str:
        name += "."
        for prefix in self._prefixes:
            name = name.removeprefix(f"{prefix}.")
        return name.removesuffix(".")

    def _add_tensor(self, node: fx.Node, name: str) -> None:
        value, self._names[node] = self._values[node], name
        is_parameter = node.op == "get_attr" and isinstance(value, nn.Parameter)
        if not is_parameter:
            self._constants.add(node)
        if isinstance(value, Tensor):
            dtype: Any = str(value.dtype).removeprefix("torch.")
            self.graph.tensors[name] = StoredTensor(list(value.shape), dtype, is_parameter)
            self.weights[name] = value.detach()

    def _add_operation(self, node: Any) -> None:
        # Operators in place become functional, and `view` fails on channels-last tensors.
        target = node.target.__name__.replace("_.", ".").replace("view.default", "reshape.default")
        kind, source = target.partition(".")[0], node.all_input_nodes[0]
        arguments, keywords = list(node.args), dict(node.kwargs)
        if kind == "sym_size" and node.meta["val"].node.expr.is_Symbol:
            self._names[node] = BATCH_SIZE_NAME
            return
        if kind == "dropout" and arguments[1] > 0:
            target = f"dropouts.{node.name}"
            self.graph.layers[target] = Layer("Dropout", {"p": arguments[1]})
            arguments, keywords = [source], {}
        elif kind in _IDENTITY_OPERATORS and self._values[node].dtype == self._values[source].dtype:
            self._names[node] = self._names[source]
            return
        elif kind in _LAYER_OPERATORS and (layer_name := self._add_layer(node, target)):
            target, arguments, keywords = layer_name, [source], {}
        elif kind == "scaled_dot_product_attention" and self._is_full_mask(*arguments[3:4]):
            arguments[3] = None
        operation = GraphOperation(
            node.name,
            target,
            self._convert_argument(arguments),
            {key: self._convert_argument(value) for key, value in keywords.items()},
        )
        self._names[node] = node.name
        self.graph.operations.append(operation)
        if self.scopes.keys() & operation.list_inputs():
            paths = (path for path, _ in node.meta.get("nn_module_stack", {}).values())
            self.scopes[node.name] = list(filter(None, map(self._shorten_name, paths)))

    def _is_full_mask(self, mask: fx.Node | None = None) -> bool:
        """Return whether an attention mask admits every token, whatever the image."""
        if mask is None or self._names[mask] in self.scopes:
            return False
        return bool(self._values[mask].dtype == torch.bool and self._values[mask].all())

    def _convert_argument(self, value: Any) -> Any:
        if isinstance(value, list | tuple):
            return list(map(self._convert_argument, value))
        return Reference(self._names[value]) if isinstance(value, fx.Node) else value

    def _add_layer(self, node: Any, target: str) -> str | None:
        """Add the standard layer that computes `node`, if there is one, and return its name."""
        normalized = normalize_function(
            node.target, node.args, node.kwargs, normalize_to_only_use_kwargs=True
        )
        assert normalized
        call = normalized.kwargs
        names = {role: self._names[call[role]] for role in _LAYER_TENSORS if call.get(role)}
        owner = names.get("weight", "").removesuffix(".weight")
        if not owner or any(name != f"{owner}.{role}" for role, name in names.items()):
            return None
        shape, has_bias = list(self.weights[names["weight"]].shape), "bias" in names
        keys = ("stride", "padding", "dilation", "groups", "num_groups", "eps")
        options = {key: self._convert_argument(call[key]) for key in keys if key in call}
        if target == "conv2d.default":
            options |= {"in_channels": shape[1] * call["groups"], "out_channels": shape[0]}
            layer = Layer("Conv2d", options | {"kernel_size": shape[2:], "bias": has_bias})
        elif target == "linear.default":
            options |= {"in_features": shape[1], "out_features": shape[0], "bias": has_bias}
            layer = Layer("Linear", options)
        elif target == "layer_norm.default":
            layer = Layer("LayerNorm", options | {"normalized_shape": shape, "bias": has_bias})
        elif target == "group_norm.default" and has_bias:
            layer = Layer("GroupNorm", options | {"num_channels": shape[0]})
        elif len(names) == len(_LAYER_TENSORS) and self._values[node].ndim == 4:
            layer = Layer("BatchNorm2d", options | {"num_features": shape[0]})
        else:
            return None
        self.graph.layers[owner] = layer
        return owner
