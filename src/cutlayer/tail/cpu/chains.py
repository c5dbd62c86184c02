"""Finds the consecutive layers of a Sequential that can run as one OperationChain."""

from collections.abc import Sequence
from typing import cast

import torch
from torch import Tensor, nn

from cutlayer.tail.cpu.convolution import Convolution
from cutlayer.tail.cpu.operations import (
    Flattening,
    GroupNormalization,
    LayerOperation,
    LinearMap,
    Rectification,
)
from cutlayer.tail.cpu.workspace import Workspace
from cutlayer.tail.row_clipping import RowClipper
from cutlayer.tail.segments import Segments


class ChainBuilder:
    """Creates float32 operations for the `standard_layers` of a module.

    `segments` are those of the next forward pass.
    """

    dtype = torch.float32

    def __init__(self, module: nn.Module) -> None:
        self.segments = Segments()
        self.standard_layers = {
            layer
            for layer in module.modules()
            if "forward" not in vars(layer) and _is_standard_layer(layer)
        }
        self._module, self._workspace = module, Workspace(self.dtype)
        self._is_sequence = type(module) is nn.Sequential and "forward" not in vars(module)

    def find_leading_chain(
        self, batches: Sequence[Tensor]
    ) -> tuple[list[LayerOperation], list[nn.Module]] | None:
        """Return a chain that takes `batches` as its parts, and the module's remaining layers.

        It must end with vectors, since the remaining layers may fail on channels-last images.
        """
        module = self._module
        if not self._is_sequence or _has_hooks(module) or batches[0].ndim != 4:
            return None
        layers = list(cast(nn.Sequential, module))
        if not (layers and type(layers[0]) is nn.Conv2d and all(map(Tensor.numel, batches))):
            return None
        operations = self.take_operations(layers, sum(map(len, batches)), batches[0].shape[1])
        has_vectors = any(isinstance(operation, Flattening) for operation in operations)
        return (operations, layers) if has_vectors else None

    def take_operations(
        self, layers: list[nn.Module], row_count: int, channel_count: int | None
    ) -> list[LayerOperation]:
        """Remove the leading `layers` that can run as one chain, and return their operations."""
        operations: list[LayerOperation] = []
        while layers and (operation := self._create_operation(layers[0], channel_count)):
            previous = operations[-1] if operations else None
            if previous is None and not operation.parameters:
                break  # The tail may rely on an in-place ReLU or a view of its input.
            layer = layers.pop(0)
            for hook in layer._forward_hooks.values():
                if isinstance(hook, RowClipper) and hook.row_count == row_count:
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
        if layer not in self.standard_layers:
            if "forward" in vars(layer):
                return None
            if type(layer) is nn.Flatten and (layer.start_dim, layer.end_dim) == (1, -1):
                return Flattening() if is_image else None
            return Rectification() if type(layer) is nn.ReLU else None
        if isinstance(layer, nn.GroupNorm):
            is_supported = layer.num_channels == channel_count
            return GroupNormalization(layer, self.segments) if is_supported else None
        if isinstance(layer, nn.Linear):
            return None if is_image else self._create_linear_map(layer)
        assert isinstance(layer, nn.Conv2d)
        return self._create_convolution(layer) if layer.weight.shape[1] == channel_count else None

    def _create_linear_map(self, layer: nn.Linear) -> LayerOperation | None:
        return LinearMap(layer, layer.weight, self.segments)

    def _create_convolution(self, layer: nn.Conv2d) -> LayerOperation | None:
        return Convolution(layer, layer.weight, self.segments, self._workspace)


def _is_standard_layer(layer: nn.Module) -> bool:
    is_linear = type(layer) is nn.Linear and _has_plain_parameter(layer, "weight")
    return is_linear or _is_dense_convolution(layer) or _is_affine_group_norm(layer)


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
