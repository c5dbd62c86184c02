"""Runs consecutive operations as one node of the autograd graph (journal/bfloat16-layers.md)."""

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor
from torch.autograd.function import once_differentiable

from cutlayer.protocol.bfloat16 import Array, view_as_array, view_as_tensor
from cutlayer.tail.cpu.operations import LayerOperation


class OperationChain(torch.autograd.Function):
    """`inputs` are channels-last bfloat16. The operations' `parameters` follow, in their order."""

    @staticmethod
    def forward(
        context: Any,
        inputs: Tensor,
        operations: Sequence[LayerOperation],
        *parameters: Tensor | None,
    ) -> Tensor:
        arrays = [_view_channels_last(inputs)]
        for operation in operations:
            arrays.append(operation.compute_outputs(arrays[-1]))
        outputs = _view_channels_first(arrays[-1])
        # Unless the outputs are saved, the next layer may work in place.
        last = outputs if operations[-1].needs_outputs else inputs
        context.save_for_backward(inputs, *map(torch.from_numpy, arrays[1:-1]), last)
        context.operations = operations
        return outputs

    @staticmethod
    @once_differentiable
    def backward(context: Any, output_gradient: Tensor) -> tuple[Tensor | None, ...]:
        first, *intermediates, last = context.saved_tensors
        arrays = [_view_channels_last(first), *map(view_as_array, intermediates)]
        outputs = _view_channels_last(last)
        gradient = _view_channels_last(convert_to_channels_last(output_gradient))
        is_needed = context.needs_input_grad
        results: list[Tensor | None] = [None] * len(is_needed)
        start = len(is_needed)
        for operation, inputs in zip(reversed(context.operations), reversed(arrays), strict=True):
            start, stop = start - len(operation.parameters), start
            needs_input = any(is_needed[:start])
            if clipper := operation.row_clipper:
                input_rms = clipper.measure_inputs(view_as_tensor(inputs))
                gradient = view_as_array(clipper.clip_gradient(input_rms, view_as_tensor(gradient)))
            gradient, *others = operation.compute_gradients(
                inputs, outputs, gradient, (needs_input, *is_needed[start:stop])
            )
            results[start:stop] = (
                each if each is None else view_as_tensor(each.reshape(parameter.shape))
                for each, parameter in zip(others, operation.parameters, strict=True)
            )
            if not needs_input:
                return tuple(results)
            outputs = inputs
        return _view_channels_first(gradient), *results[1:]


def convert_to_channels_last(tensor: Tensor) -> Tensor:
    memory_format = torch.channels_last if tensor.ndim == 4 else torch.contiguous_format
    return tensor.bfloat16().contiguous(memory_format=memory_format)


def create_channels_last_tensor(shape: tuple[int, ...]) -> Tensor:
    return torch.empty(shape, dtype=torch.bfloat16, memory_format=torch.channels_last)


def get_position_bits(tensor: Tensor) -> Array:
    """Return the (row, position, channel) view of a channels-last tensor."""
    bits = view_as_array(tensor)
    return bits.transpose(0, 2, 3, 1).reshape(len(bits), -1, bits.shape[1])


def _view_channels_last(tensor: Tensor) -> Array:
    return view_as_array(tensor).transpose(0, *range(2, tensor.ndim), 1)


def _view_channels_first(array: Array) -> Tensor:
    return view_as_tensor(array.transpose(0, -1, *range(1, array.ndim - 1)))
