"""A network described as data: standard layers, and operators from a fixed list.

A description can name no other code, so a clinic may build one that it receives. `cutlayer split`
writes them.
"""

import operator
from collections.abc import Callable
from typing import Any, Literal, Self

import msgspec
import torch
from torch import Tensor, nn
from torch.nn import functional

from cutlayer.protocol.errors import ConfigurationError

INPUT_NAME, BATCH_SIZE_NAME = "<input>", "<batch_size>"

_LAYER_TYPES: dict[str, Callable[..., nn.Module]] = {
    each.__name__: each
    for each in (nn.Conv2d, nn.Linear, nn.BatchNorm2d, nn.LayerNorm, nn.GroupNorm, nn.Dropout)
}
_ATEN_OPERATORS = (
    *("add.Tensor", "sub.Tensor", "mul.Tensor", "div.Tensor", "neg.default", "pow.Tensor_Scalar"),
    *("sqrt.default", "rsqrt.default", "matmul.default", "mean.dim", "sum.dim_IntList"),
    *("relu.default", "relu6.default", "leaky_relu.default", "gelu.default", "silu.default"),
    *("sigmoid.default", "tanh.default", "hardtanh.default", "hardswish.default"),
    *("hardsigmoid.default", "softmax.int"),
    *("conv2d.default", "linear.default", "layer_norm.default", "linalg_vector_norm.default"),
    *("max_pool2d.default", "avg_pool2d.default", "adaptive_avg_pool1d.default"),
    *("upsample_bicubic2d.vec", "upsample_bilinear2d.vec"),
    *("reshape.default", "flatten.using_ints", "permute.default", "transpose.int", "squeeze.dim"),
    *("unsqueeze.default", "expand.default", "cat.default", "slice.Tensor", "select.int"),
    *("index.Tensor", "unbind.int", "chunk.default", "pad.default", "roll.default"),
)
_MAX_UNFUSED_TOKEN_COUNT = 512
"""Unfused attention keeps one probability for each head and pair of tokens."""


def _compute_attention(
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attn_mask: Tensor | None = None,
    dropout_p: float = 0.0,
    is_causal: bool = False,
    scale: float | None = None,
    enable_gqa: bool = False,
) -> Tensor:
    """On a CPU in bfloat16, PyTorch's fused kernel takes over twice as long as two products."""
    is_plain = attn_mask is None and not (dropout_p or is_causal or enable_gqa)
    if is_plain and _is_cpu_bfloat16(query) and key.shape[-2] <= _MAX_UNFUSED_TOKEN_COUNT:
        scale = query.shape[-1] ** -0.5 if scale is None else scale
        return (query * scale @ key.mT).softmax(-1) @ value
    return functional.scaled_dot_product_attention(
        query, key, value, attn_mask, dropout_p, is_causal, scale=scale, enable_gqa=enable_gqa
    )


def _pool_adaptively(inputs: Tensor, output_size: Any) -> Tensor:
    """PyTorch's gradient is channels-first, which slows the channels-last layers before it."""
    if output_size == [1, 1] and inputs.ndim == 4 and _is_cpu_bfloat16(inputs):
        return inputs.permute(0, 2, 3, 1).mean((1, 2))[..., None, None]
    return functional.adaptive_avg_pool2d(inputs, output_size)


def _is_cpu_bfloat16(inputs: Tensor) -> bool:
    return inputs.is_cpu and torch.is_autocast_enabled("cpu")


OPERATORS: dict[str, Callable[..., Any]] = {
    "getitem": operator.getitem,
    "mul": operator.mul,
    "floordiv": operator.floordiv,
    **{name: operator.attrgetter(name)(torch.ops.aten) for name in _ATEN_OPERATORS},
    "scaled_dot_product_attention.default": _compute_attention,
    "adaptive_avg_pool2d.default": _pool_adaptively,
}


class Reference(msgspec.Struct, frozen=True):
    """The input, the batch size, a stored tensor, or the result of an earlier operation."""

    name: str


Scalar = bool | int | float | str | Reference | None
Argument = Scalar | list[Scalar]


class Layer(msgspec.Struct, frozen=True):
    """A class of torch.nn, and the keyword arguments of its constructor."""

    type: str
    options: dict[str, bool | int | float | list[int]]


class StoredTensor(msgspec.Struct, frozen=True):
    """A parameter or a buffer that belongs to no layer."""

    shape: list[int]
    dtype: Literal["float32", "int64", "bool"]
    is_parameter: bool


class GraphOperation(msgspec.Struct, frozen=True, omit_defaults=True):
    """Calls `target`, a layer's name or a key of OPERATORS, and names the result."""

    name: str
    target: str
    arguments: list[Argument]
    keywords: dict[str, Argument] = msgspec.field(default_factory=dict)

    def list_inputs(self) -> list[str]:
        arguments = (*self.arguments, *self.keywords.values())
        lists = (each if isinstance(each, list) else [each] for each in arguments)
        return [item.name for items in lists for item in items if isinstance(item, Reference)]


class Graph(msgspec.Struct, frozen=True):
    """The last operation's result is the output. The weights are stored separately.

    With `has_frozen_statistics`, BatchNorm uses its stored statistics in training too.
    """

    layers: dict[str, Layer]
    tensors: dict[str, StoredTensor]
    operations: list[GraphOperation]
    format_version: Literal[1] = 1
    has_frozen_statistics: bool = False


class GraphModule(nn.Module):
    """Runs a Graph. Its layers are ordinary submodules, so the CPU kernels apply to them."""

    def __init__(self, graph: Graph) -> None:
        super().__init__()
        self._graph = graph
        for name, layer in graph.layers.items():
            owner, attribute = self._create_owner(name)
            owner.add_module(attribute, _LAYER_TYPES[layer.type](**layer.options))
        for name, stored in graph.tensors.items():
            owner, attribute = self._create_owner(name)
            tensor = torch.ones(stored.shape, dtype=getattr(torch, stored.dtype))
            if stored.is_parameter:
                owner.register_parameter(attribute, nn.Parameter(tensor))
            else:
                owner.register_buffer(attribute, tensor)
        targets = OPERATORS | {name: self.get_submodule(name) for name in graph.layers}
        last_users = {name: each for each in graph.operations for name in each.list_inputs()}
        self._calls = [
            (each, targets[each.target], {n for n in each.list_inputs() if last_users[n] is each})
            for each in graph.operations
        ]
        self.train()

    def forward(self, inputs: Tensor) -> Tensor:
        values: dict[str, Any] = {INPUT_NAME: inputs, BATCH_SIZE_NAME: len(inputs)}
        values |= {name: operator.attrgetter(name)(self) for name in self._graph.tensors}

        def get_value(argument: Argument) -> Any:
            if isinstance(argument, list):
                return list(map(get_value, argument))
            return values[argument.name] if isinstance(argument, Reference) else argument

        result = inputs
        for operation, function, expired_names in self._calls:
            keywords = {key: get_value(each) for key, each in operation.keywords.items()}
            result = function(*map(get_value, operation.arguments), **keywords)
            values[operation.name] = result
            for name in expired_names:
                del values[name]
        return result

    def list_input_consumers(self) -> list[object]:
        """Return the layers and operators that read the input."""
        return [target for each, target, _ in self._calls if INPUT_NAME in each.list_inputs()]

    def train(self, mode: bool = True) -> Self:
        super().train(mode)
        for layer in self.modules():
            if self._graph.has_frozen_statistics and isinstance(layer, nn.BatchNorm2d):
                layer.eval()
        return self

    def _create_owner(self, name: str) -> tuple[nn.Module, str]:
        *path, attribute = name.split(".")
        owner: nn.Module = self
        for part in path:
            if part not in dict(owner.named_children()):
                owner.add_module(part, nn.Module())
            owner = owner.get_submodule(part)
        return owner, attribute


def build_graph_module(text: str | bytes) -> GraphModule:
    """Build the Graph in the JSON `text`, with untrained weights. Raises ConfigurationError."""
    try:
        return GraphModule(msgspec.json.decode(text, type=Graph))
    except (msgspec.DecodeError, KeyError, TypeError, ValueError, RuntimeError) as error:
        raise ConfigurationError(
            f"the network description is invalid ({error!r}); use the release of cutlayer whose "
            "`cutlayer split` wrote it"
        ) from error
