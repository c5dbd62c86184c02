"""Runs a tail's standard layers on bfloat16 copies of their weights (journal/bfloat16-layers.md).

Only instances of exactly these classes are changed, and only while autocast is on. All else in the
tail, and any input that a kernel does not support, takes PyTorch's own path.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from cutlayer.protocol.bfloat16 import view_as_array
from cutlayer.tail.cpu import kernels
from cutlayer.tail.cpu.functions import OperationChain, convert_to_channels_last
from cutlayer.tail.cpu.operations import (
    Convolution,
    Flattening,
    GroupNormalization,
    LayerOperation,
    LinearMap,
    Rectification,
)
from cutlayer.tail.cpu.winograd import (
    WinogradConvolution,
    is_winograd_candidate,
    is_winograd_faster,
    load_transforms,
)
from cutlayer.tail.row_clipping import RowClipper
from cutlayer.tail.segments import Segments


class Bfloat16Layers:
    """Replaces the `forward` of a module's layers.

    `packed_weights` maps a float32 parameter to its copy, which receives the layer's gradient.
    While `is_channels_last`, convolutions and GroupNorm return channels-last tensors.
    `segments` are those of the next forward pass.
    """

    def __init__(self, module: nn.Module) -> None:
        self.packed_weights: dict[Tensor, Tensor] = {}
        self.segments = Segments()
        self._replaced_layers: set[nn.Module] = set()
        self.is_channels_last = any(map(_is_dense_convolution, module.modules()))
        for layer in module.modules():
            if "forward" in vars(layer):
                continue
            if type(layer) is nn.Linear and _has_plain_parameter(layer, "weight"):
                self._replace_forward(layer, self._run_linear)
            elif _is_dense_convolution(layer):
                self._replace_forward(layer, self._run_convolution)
            elif _is_affine_group_norm(layer):
                self._replace_forward(layer, self._run_group_norm)
            elif type(layer) is nn.Sequential and self.is_channels_last:
                self._replace_forward(layer, self._run_sequence)

    def pack_weights(self) -> None:
        """Bring every copy up to date with its parameter."""
        for parameter, packed in self.packed_weights.items():
            pack_weight(parameter, packed)

    def disable_channels_last(self) -> None:
        self.is_channels_last = False
        for parameter in [each for each in self.packed_weights if each.ndim > 2]:
            del self.packed_weights[parameter]

    def _replace_forward(self, layer: nn.Module, forward: Callable[[Any, Tensor], Tensor]) -> None:
        vars(layer)["forward"] = partial(forward, layer)
        if isinstance(layer, nn.Conv2d) and is_winograd_candidate(layer):
            load_transforms()
        self._replaced_layers.add(layer)
        if isinstance(layer, nn.Linear | nn.Conv2d):
            output_count, input_count, *kernel_size = layer.weight.shape
            self.packed_weights[layer.weight] = torch.empty(
                (output_count, math.prod(kernel_size), input_count),
                dtype=torch.bfloat16,
                requires_grad=layer.weight.requires_grad,
            )

    def _is_supported(self, inputs: Tensor) -> bool:
        return (
            torch.is_autocast_enabled("cpu")
            and inputs.layout == torch.strided
            and inputs.dtype in (torch.float32, torch.bfloat16)
        )

    def _is_supported_image(self, inputs: Tensor, channel_count: int) -> bool:
        is_image = inputs.ndim == 4 and inputs.shape[1] == channel_count and inputs.numel() > 0
        return self.is_channels_last and is_image and self._is_supported(inputs)

    # The argument is named `input` as in PyTorch, since a tail may pass it by keyword.
    def _run_linear(self, layer: nn.Linear, input: Tensor) -> Tensor:
        packed = self.packed_weights.get(layer.weight)
        if packed is None or not self._is_supported(input):
            return nn.Linear.forward(layer, input)
        if self.segments.count > 1 and input.ndim == 2:
            return _run_operations([LinearMap(layer, packed, self.segments)], input)
        return self.segments.map_function(_apply_linear, input, packed, layer.bias)

    def _run_convolution(self, layer: nn.Conv2d, input: Tensor) -> Tensor:
        packed = self.packed_weights.get(layer.weight)
        if packed is None or not self._is_supported_image(input, packed.shape[2]):
            return nn.Conv2d.forward(layer, input)
        if is_winograd_faster(layer, input):
            leaves = self.segments.get_leaves(packed, layer.bias)
            return _apply_function(WinogradConvolution, input, *leaves, self.segments)
        return _run_operations([Convolution(layer, packed, self.segments)], input)

    def _run_group_norm(self, layer: nn.GroupNorm, input: Tensor) -> Tensor:
        if input.dtype != torch.bfloat16 or not self._is_supported_image(input, layer.num_channels):
            # Both rounding and PyTorch's channels-last kernel lose a signal on a large offset.
            return nn.GroupNorm.forward(layer, input.contiguous())
        return _run_operations([GroupNormalization(layer, self.segments)], input)

    def _run_sequence(self, sequence: nn.Sequential, input: Tensor) -> Tensor:
        layers = list(sequence)
        while layers:
            operations = self._take_operations(layers, input)
            input = _run_operations(operations, input) if operations else layers.pop(0)(input)
        return input

    def _take_operations(self, layers: list[nn.Module], inputs: object) -> list[LayerOperation]:
        """Remove the leading `layers` that can run as one chain, and return their operations."""
        operations: list[LayerOperation] = []
        if not (isinstance(inputs, Tensor) and inputs.ndim == 4):
            return operations
        if not self._is_supported_image(inputs, inputs.shape[1]):
            return operations
        if inputs.dtype != torch.bfloat16 and type(layers[0]) is not nn.Conv2d:
            return operations
        channel_count: int | None = inputs.shape[1]
        while layers and (operation := self._create_operation(layers[0], channel_count)):
            previous = operations[-1] if operations else None
            if previous is None and not operation.parameters:
                break  # The tail may rely on an in-place ReLU or a view of `inputs`.
            layer = layers.pop(0)
            for hook in layer._forward_hooks.values():
                if isinstance(hook, RowClipper) and hook.row_count == len(inputs):
                    operation.row_clipper = hook
            if isinstance(layer, nn.Conv2d | nn.Flatten):
                channel_count = len(layer.weight) if isinstance(layer, nn.Conv2d) else None
            if isinstance(layer, nn.ReLU) and isinstance(previous, GroupNormalization):
                previous.include_relu()
            else:
                operations.append(operation)
        return operations

    def _create_operation(
        self, layer: nn.Module, channel_count: int | None
    ) -> LayerOperation | None:
        """Return None if no chain can include `layer`. Vectors have a `channel_count` of None."""
        is_image = channel_count is not None
        if _has_hooks(layer):
            return None
        if "forward" not in vars(layer):
            if type(layer) is nn.Flatten and (layer.start_dim, layer.end_dim) == (1, -1):
                return Flattening() if is_image else None
            return Rectification() if type(layer) is nn.ReLU else None
        if layer not in self._replaced_layers:
            return None
        if isinstance(layer, nn.GroupNorm):
            is_supported = layer.num_channels == channel_count
            return GroupNormalization(layer, self.segments) if is_supported else None
        if not isinstance(layer, nn.Linear | nn.Conv2d):
            return None
        if (packed := self.packed_weights.get(layer.weight)) is None:
            return None
        if isinstance(layer, nn.Linear):
            return None if is_image else LinearMap(layer, packed, self.segments)
        is_supported = packed.shape[2] == channel_count and not is_winograd_candidate(layer)
        return Convolution(layer, packed, self.segments) if is_supported else None


def pack_weight(parameter: Tensor, packed: Tensor) -> None:
    weights = parameter.detach().reshape(packed.mT.shape).contiguous()
    kernels.pack_weights(weights.numpy(), view_as_array(packed))


def _apply_linear(inputs: Tensor, packed_weight: Tensor, bias: Tensor | None) -> Tensor:
    return functional.linear(inputs, packed_weight.flatten(1), bias)


def _run_operations(operations: Sequence[LayerOperation], inputs: Tensor) -> Tensor:
    parameters = [parameter for operation in operations for parameter in operation.parameters]
    return _apply_function(OperationChain, inputs, operations, *parameters)


def _apply_function(function: Any, inputs: Tensor, *arguments: object) -> Tensor:
    outputs: Tensor = function.apply(convert_to_channels_last(inputs), *arguments)
    return outputs


def _has_plain_parameter(layer: nn.Module, name: str) -> bool:
    parameter = dict(layer.named_parameters(recurse=False)).get(name)
    return (
        parameter is not None
        and parameter.dtype == torch.float32
        and parameter.numel() > 0
        and not parameter._backward_hooks
    )


def _has_hooks(layer: nn.Module) -> bool:
    """A RowClipper does not count, since a chain applies it."""
    if not all(isinstance(hook, RowClipper) for hook in layer._forward_hooks.values()):
        return True
    return bool(layer._forward_pre_hooks or layer._backward_hooks or layer._backward_pre_hooks)


def _is_dense_convolution(layer: nn.Module) -> bool:
    return (
        type(layer) is nn.Conv2d
        and (layer.groups, layer.padding_mode) == (1, "zeros")
        and not isinstance(layer.padding, str)
        and _has_plain_parameter(layer, "weight")
        and layer.weight.shape[2:] == layer.kernel_size
    )


def _is_affine_group_norm(layer: nn.Module) -> bool:
    return (
        type(layer) is nn.GroupNorm
        and all(_has_plain_parameter(layer, name) for name in ("weight", "bias"))
        and layer.weight.shape == layer.bias.shape == (layer.num_channels,)
        and layer.num_channels % layer.num_groups == 0
    )
