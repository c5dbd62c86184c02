"""Standard layers and their derivatives on float32 or bfloat16 arrays.

Images are (row, height, width, channel) and vectors are (row, feature). All are contiguous.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from cutlayer.protocol.bfloat16 import Array, view_as_array, view_as_tensor
from cutlayer.protocol.transposition import make_contiguous
from cutlayer.tail.cpu import kernels
from cutlayer.tail.row_clipping import RowClipper
from cutlayer.tail.segments import Segments

Gradients = tuple[Array | None, ...]


class LayerOperation(ABC):
    """One layer in one pass. With `needs_outputs`, its derivative reads its outputs."""

    parameters: tuple[Tensor | None, ...] = ()
    needs_outputs = False
    row_clipper: RowClipper | None = None

    @abstractmethod
    def compute_outputs(self, inputs: Array) -> Array: ...

    @abstractmethod
    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        """Return the gradients of `inputs` and `parameters`. `is_needed` has the same order.

        A parameter's gradient has a first axis with an entry for each segment.
        """


class GroupNormalization(LayerOperation):
    def __init__(self, layer: nn.GroupNorm, segments: Segments) -> None:
        self.parameters = segments.get_leaves(layer.weight, layer.bias)
        self._segments = segments
        self._weight, self._bias = layer.weight.detach().numpy(), layer.bias.detach().numpy()
        self._group_size, self._epsilon = layer.num_channels // layer.num_groups, layer.eps
        self._lower_bound = -math.inf

    def include_relu(self) -> None:
        self._lower_bound, self.needs_outputs = 0.0, True

    def compute_outputs(self, inputs: Array) -> Array:
        outputs = np.empty_like(inputs)
        self._statistics = np.zeros((len(inputs), 2, len(self._weight)), np.float32)
        kernels.normalize_groups(
            merge_positions(inputs),
            self._weight,
            self._bias,
            self._group_size,
            self._epsilon,
            self._lower_bound,
            self._statistics,
            merge_positions(outputs),
        )
        return outputs

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        input_gradient = np.empty_like(inputs)
        ranges = self._segments.list_row_ranges(len(inputs))
        affine_gradients = np.zeros((len(ranges), 2, len(self._weight)), np.float32)
        for rows, sums in zip(ranges, affine_gradients, strict=True):
            kernels.differentiate_groups(
                merge_positions(inputs[rows]),
                # Without a ReLU any finite array masks nothing.
                merge_positions((outputs if self.needs_outputs else inputs)[rows]),
                merge_positions(gradient[rows]),
                self._weight,
                self._group_size,
                self._lower_bound,
                self._statistics[rows],
                merge_positions(input_gradient[rows]),
                sums,
            )
        return input_gradient, affine_gradients[:, 0], affine_gradients[:, 1]


class Rectification(LayerOperation):
    def compute_outputs(self, inputs: Array) -> Array:
        return _mask_values(inputs, inputs)

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        return (_mask_values(gradient, inputs),)


class Flattening(LayerOperation):
    """Converts images to vectors in PyTorch's order, which has the channel first."""

    def compute_outputs(self, inputs: Array) -> Array:
        return make_contiguous(merge_positions(inputs).mT).reshape(len(inputs), -1)

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        matrices = gradient.reshape(len(inputs), inputs.shape[3], -1)
        return (make_contiguous(matrices.mT).reshape(inputs.shape),)


class LinearMap(LayerOperation):
    """Maps the last axis, so on images it is a 1x1 convolution. `weight` may be a packed copy."""

    def __init__(self, layer: nn.Linear | nn.Conv2d, weight: Tensor, segments: Segments) -> None:
        self.parameters = segments.get_leaves(weight, layer.bias)
        self._segments = segments
        self._weight, self._bias = weight.detach().flatten(1), layer.bias

    def compute_outputs(self, inputs: Array) -> Array:
        bias = self._bias if self._bias is None else self._bias.to(self._weight.dtype)
        return view_as_array(functional.linear(view_as_tensor(inputs), self._weight, bias))

    def compute_gradients(
        self, inputs: Array, outputs: Array, gradient: Array, is_needed: Sequence[bool]
    ) -> Gradients:
        needs_input, needs_weight, needs_bias = is_needed
        ranges = self._segments.list_row_ranges(len(inputs))
        factor = view_as_tensor(gradient.reshape(-1, gradient.shape[-1]))
        input_gradient = weight_gradients = None
        if needs_input:
            input_gradient = view_as_array(torch.mm(factor, self._weight)).reshape(inputs.shape)
        if needs_weight:
            stack = self._weight.new_empty(len(ranges), *self._weight.shape)
            sizes = [(rows.stop - rows.start) * math.prod(inputs.shape[1:-1]) for rows in ranges]
            rights = view_as_tensor(inputs.reshape(len(factor), -1)).split_with_sizes(sizes)
            lefts = factor.T.split_with_sizes(sizes, 1)
            for left, right, result in zip(lefts, rights, stack, strict=True):
                torch.mm(left, right, out=result)
            weight_gradients = view_as_array(stack)
        bias_gradients = sum_channels(gradient, ranges) if needs_bias else None
        return input_gradient, weight_gradients, bias_gradients


def reject_second_derivative() -> None:
    """Call this in `backward`. With `once_differentiable`, `autograd.grad` would omit a term."""
    if torch.is_grad_enabled():
        raise NotImplementedError("a compiled layer has no second derivative")


def merge_positions(images: Array) -> Array:
    return images.reshape(len(images), -1, images.shape[3])


def view_channels_last(tensor: Tensor) -> Array:
    """Return a contiguous array with the channel last. It is a copy only if it must be."""
    array = view_as_array(tensor)
    if array.ndim != 4:
        return np.ascontiguousarray(array)
    row_count, channel_count, height, width = array.shape
    images = make_contiguous(array.reshape(row_count, channel_count, -1).mT)
    return images.reshape(row_count, height, width, channel_count)


def view_channels_first(array: Array) -> Tensor:
    return view_as_tensor(array.transpose(0, -1, *range(1, array.ndim - 1)))


def sum_channels(values: Array, ranges: Sequence[slice]) -> Array:
    """Return each row range's float32 sum over all axes but the last."""
    sums = np.zeros((len(ranges), values.shape[-1]), np.float32)
    for rows, result in zip(ranges, sums, strict=True):
        kernels.add_rows(values[rows].reshape(-1, len(result)), result)
    return sums


def _mask_values(values: Array, inputs: Array) -> Array:
    masked = np.empty_like(inputs)
    kernels.mask_values(values.reshape(-1), inputs.reshape(-1), masked.reshape(-1))
    return masked
