"""Runs a tail's standard layers on bfloat16 copies of their weights.

Only instances of exactly these classes are changed, and only while autocast is on. All else in the
tail, and any input that a kernel does not support, takes PyTorch's own path. In float32, only the
convolutions that gain from Winograd's algorithm are changed.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from cutlayer.protocol.bfloat16 import view_as_array
from cutlayer.tail.cpu import kernels
from cutlayer.tail.cpu.chains import ChainBuilder
from cutlayer.tail.cpu.convolution import Convolution
from cutlayer.tail.cpu.functions import run_operations
from cutlayer.tail.cpu.operations import GroupNormalization, LayerOperation, LinearMap
from cutlayer.tail.cpu.winograd import (
    apply_convolution,
    is_winograd_candidate,
    is_winograd_faster,
    load_transforms,
)
from cutlayer.tail.segments import Segments


class Bfloat16Layers(ChainBuilder):
    """Replaces the `forward` of a module's layers.

    `packed_weights` maps a float32 parameter to its copy, which receives the layer's gradient.
    While `is_channels_last`, convolutions and GroupNorm return channels-last tensors.
    With `packs_on_use`, a layer first renews its copy, since the tail may have written the weight.
    """

    dtype = torch.bfloat16

    def __init__(self, module: nn.Module, packs_on_use: bool = False) -> None:
        super().__init__(module)
        self.packs_on_use = packs_on_use
        self.packed_weights: dict[Tensor, Tensor] = {}
        self.is_channels_last = any(type(layer) is nn.Conv2d for layer in self.standard_layers)
        forwards: dict[type, Callable[[Any, Tensor], Tensor]] = {
            nn.Linear: self._run_linear,
            nn.Conv2d: self._run_convolution,
            nn.GroupNorm: self._run_group_norm,
        }
        for layer in module.modules():
            if "forward" in vars(layer):
                continue
            if layer in self.standard_layers:
                self._replace_forward(layer, forwards[type(layer)])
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
            load_transforms(self.dtype)
        if isinstance(layer, nn.Linear | nn.Conv2d):
            output_count, input_count, *kernel_size = layer.weight.shape
            self.packed_weights[layer.weight] = torch.empty(
                (output_count, math.prod(kernel_size), input_count),
                dtype=torch.bfloat16,
                requires_grad=layer.weight.requires_grad,
            )

    def _get_packed_weight(self, layer: nn.Linear | nn.Conv2d) -> Tensor | None:
        packed = self.packed_weights.get(layer.weight)
        if packed is not None and self.packs_on_use and torch.is_autocast_enabled("cpu"):
            pack_weight(layer.weight, packed)
        return packed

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
        packed = self._get_packed_weight(layer)
        if packed is None or not self._is_supported(input):
            return nn.Linear.forward(layer, input)
        if self.segments.count > 1 and input.ndim == 2:
            return _run_operations([LinearMap(layer, packed, self.segments)], input)
        return self.segments.map_function(_apply_linear, input, packed, layer.bias)

    def _run_convolution(self, layer: nn.Conv2d, input: Tensor) -> Tensor:
        packed = self._get_packed_weight(layer)
        if packed is None or not self._is_supported_image(input, packed.shape[2]):
            return nn.Conv2d.forward(layer, input)
        if is_winograd_faster(layer, input, self.dtype):
            return apply_convolution(input, packed, layer.bias, self.segments)
        if (layer.kernel_size, layer.stride, layer.padding) == ((1, 1), (1, 1), (0, 0)):
            return _run_operations([LinearMap(layer, packed, self.segments)], input)
        return _run_operations([Convolution(layer, packed, self.segments, self._workspace)], input)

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
        if not (isinstance(inputs, Tensor) and inputs.ndim == 4):
            return []
        if not self._is_supported_image(inputs, inputs.shape[1]):
            return []
        if inputs.dtype != torch.bfloat16 and type(layers[0]) is not nn.Conv2d:
            return []
        return self.take_operations(layers, len(inputs), inputs.shape[1])

    def _create_linear_map(self, layer: nn.Linear) -> LayerOperation | None:
        packed = self._get_packed_weight(layer)
        return None if packed is None else LinearMap(layer, packed, self.segments)

    def _create_convolution(self, layer: nn.Conv2d) -> LayerOperation | None:
        packed = self._get_packed_weight(layer)
        if packed is None or is_winograd_candidate(layer):
            return None
        return Convolution(layer, packed, self.segments, self._workspace)


class Float32Layers(ChainBuilder):
    """Runs wide 3x3 convolutions by Winograd's algorithm while `is_enabled`."""

    def __init__(self, module: nn.Module) -> None:
        super().__init__(module)
        self.is_enabled, self._is_probing = True, False
        self._winograd_layers = set()
        for layer in self.standard_layers:
            if isinstance(layer, nn.Conv2d) and is_winograd_candidate(layer):
                vars(layer)["forward"] = partial(self._run_convolution, layer)
                self._winograd_layers.add(layer)
                load_transforms(self.dtype)

    def probe_tail(self, can_differentiate: Callable[[], bool]) -> None:
        """Keep Winograd's algorithm, unless the tail fails on it, as a call of `vmap` does."""
        self._is_probing = True
        if self._winograd_layers and not can_differentiate():
            self._winograd_layers.clear()
        self._is_probing = False

    def _run_convolution(self, layer: nn.Conv2d, input: Tensor) -> Tensor:
        is_image = input.ndim == 4 and input.shape[1] == layer.weight.shape[1]
        is_float32 = input.dtype == self.dtype and not torch.is_autocast_enabled("cpu")
        is_supported = (
            self.is_enabled and layer in self._winograd_layers and is_image and is_float32
        )
        # InputScaler calls the tail between passes, when `segments` are stale.
        segments = self.segments if torch.is_grad_enabled() else Segments()
        if is_supported and (self._is_probing or is_winograd_faster(layer, input, self.dtype)):
            # The tail may call `view`, which fails on a channels-last tensor.
            return apply_convolution(input, layer.weight, layer.bias, segments).contiguous()
        return segments.map_function(layer._conv_forward, input, layer.weight, layer.bias)

    def _create_convolution(self, layer: nn.Conv2d) -> LayerOperation | None:
        return None if is_winograd_candidate(layer) else super()._create_convolution(layer)


def pack_weight(parameter: Tensor, packed: Tensor) -> None:
    weights = parameter.detach().reshape(packed.mT.shape).contiguous()
    kernels.pack_weights(weights.numpy(), view_as_array(packed))


def _apply_linear(inputs: Tensor, packed_weight: Tensor, bias: Tensor | None) -> Tensor:
    return functional.linear(inputs, packed_weight.flatten(1), bias)


def _run_operations(operations: list[LayerOperation], inputs: Tensor) -> Tensor:
    return run_operations(operations, inputs.bfloat16())
