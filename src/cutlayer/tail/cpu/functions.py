"""Runs consecutive operations as one node of the autograd graph."""

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor

from cutlayer.protocol.bfloat16 import view_as_array, view_as_tensor
from cutlayer.tail.cpu.convolution import Convolution
from cutlayer.tail.cpu.operations import (
    LayerOperation,
    reject_second_derivative,
    view_channels_first,
    view_channels_last,
)


class OperationChain(torch.autograd.Function):
    """`tensors` are the parts of the input, and then the operations' `parameters` in their order.

    The parts have the operations' type and any layout. Only a Convolution takes several.
    """

    @staticmethod
    def forward(context: Any, operations: Sequence[LayerOperation], *tensors: Tensor) -> Tensor:
        part_count = len(tensors) - sum(len(operation.parameters) for operation in operations)
        first, parts = operations[0], list(map(view_channels_last, tensors[:part_count]))
        if isinstance(first, Convolution):
            arrays = [first.compute_part_outputs(parts)]
        else:
            arrays = [first.compute_outputs(*parts)]
        for operation in operations[1:]:
            arrays.append(operation.compute_outputs(arrays[-1]))
        outputs = view_channels_first(arrays[-1])
        # Autograd checks that these are unchanged. Otherwise the next layer may work in place.
        checked = [*tensors[:part_count], *[outputs] * operations[-1].needs_outputs]
        context.save_for_backward(*map(torch.from_numpy, parts + arrays), *checked)
        context.operations, context.part_count = operations, part_count
        return outputs

    @staticmethod
    def backward(context: Any, output_gradient: Tensor) -> tuple[Tensor | None, ...]:
        reject_second_derivative()
        operations, part_count = context.operations, context.part_count
        arrays = [each.numpy() for each in context.saved_tensors[: part_count + len(operations)]]
        gradient = view_channels_last(output_gradient)
        is_needed = context.needs_input_grad[1:]
        results: list[Tensor | None] = [None] * len(is_needed)
        start = len(is_needed)
        for operation in reversed(operations):
            start, stop = start - len(operation.parameters), start
            outputs = arrays.pop()
            is_first = operation is operations[0]
            parts = arrays if is_first else arrays[-1:]
            needs_parts = is_needed[:start] if is_first else (any(is_needed[:start]),)
            if clipper := operation.row_clipper:
                # The first part holds all rows that have a limit.
                input_rms = clipper.measure_inputs(view_as_tensor(parts[0]))
                gradient = view_as_array(clipper.clip_gradient(input_rms, view_as_tensor(gradient)))
            needs = (*needs_parts, *is_needed[start:stop])
            if is_first and isinstance(operation, Convolution):
                gradients = operation.compute_part_gradients(parts, gradient, needs)
            else:
                gradients = operation.compute_gradients(parts[0], outputs, gradient, needs)
            results[start:stop] = (
                each if each is None else view_as_tensor(each.reshape(parameter.shape))
                for each, parameter in zip(
                    gradients[len(parts) :], operation.parameters, strict=True
                )
            )
            if is_first:
                results[:start] = (
                    view_channels_first(each) if needs_part and each is not None else None
                    for each, needs_part in zip(gradients[:start], needs_parts, strict=True)
                )
            if gradients[0] is None or not needs_parts[0]:
                break
            gradient = gradients[0]
        return None, *results


def run_operations(operations: Sequence[LayerOperation], *parts: Tensor) -> Tensor:
    parameters = [parameter for operation in operations for parameter in operation.parameters]
    outputs: Tensor = OperationChain.apply(operations, *parts, *parameters)  # type: ignore[no-untyped-call]
    return outputs
