"""Routing a tail's small Conv2d and Linear layers through the generated kernels.

The layers keep their class, parameters, hooks and contiguous outputs. Any input that the kernels
do not cover goes to the layer's own `forward`, which also reports the errors.
"""

from functools import partial
from typing import Any, cast

import torch
from torch import Tensor, nn

from cutlayer.tail.kernels import codegen, operations
from cutlayer.tail.kernels.plans import Geometry

# PyTorch's kernels are as fast or faster outside these limits (journal/tail-compute.md).
MIN_CHANNEL_COUNT = 32
MAX_WEIGHT_BYTES = 1 << 20
MAX_SAMPLE_BYTES = 1 << 19


def install_kernels(module: nn.Module) -> None:
    """Replace `forward` on each layer of `module` that the kernels speed up."""
    codegen.compile_kernels()
    for layer in module.modules():
        if "forward" in vars(layer):
            continue
        if type(layer) is nn.Linear and _is_in_range(layer.weight):
            vars(layer)["forward"] = partial(_forward_linear, layer)
        elif (
            type(layer) is nn.Conv2d
            and _is_in_range(layer.weight)
            and (layer.groups, layer.padding_mode) == (1, "zeros")
            and not isinstance(layer.padding, str)
        ):
            vars(layer)["forward"] = partial(_forward_convolution, layer)


class _Convolution(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any, geometry: Geometry, inputs: Tensor, weight: Tensor, bias: Tensor | None
    ) -> Tensor:
        context.geometry = geometry
        context.save_for_backward(inputs, weight)
        return operations.convolve(geometry, inputs, weight, bias)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor | None, ...]:
        inputs, weight = _get_saved_tensors(context)
        _, needs_inputs, needs_weight, needs_bias = context.needs_input_grad
        bias_gradient = gradients[0].sum(dim=(0, 2, 3)) if needs_bias else None
        input_gradient, weight_gradient = operations.differentiate_convolution(
            context.geometry, inputs, weight, gradients[0], needs_inputs, needs_weight
        )
        return None, input_gradient, weight_gradient, bias_gradient


class _Linear(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, inputs: Tensor, weight: Tensor, bias: Tensor | None) -> Tensor:
        context.save_for_backward(inputs, weight)
        # Transposing the batch costs less than transposing the weights.
        outputs = operations.transpose_matrices(operations.multiply_matrices(weight, inputs.T))
        return outputs if bias is None else outputs.add_(bias)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor | None, ...]:
        inputs, weight = _get_saved_tensors(context)
        needs_inputs, needs_weight, needs_bias = context.needs_input_grad
        gradient = gradients[0]
        return (
            operations.multiply_matrices(gradient, weight) if needs_inputs else None,
            operations.multiply_matrices(gradient.T, inputs) if needs_weight else None,
            gradient.sum(dim=0) if needs_bias else None,
        )


def _get_saved_tensors(context: Any) -> tuple[Tensor, ...]:
    if torch.is_grad_enabled():
        raise RuntimeError("create_graph is True; set generated_kernels = false in the task file")
    return tuple(context.saved_tensors)


def _is_in_range(weight: Tensor) -> bool:
    return min(weight.shape[:2]) >= MIN_CHANNEL_COUNT and weight.nbytes <= MAX_WEIGHT_BYTES


def _is_covered(layer: nn.Linear | nn.Conv2d, inputs: Tensor) -> bool:
    weight, bias = layer.weight, layer.bias
    tensors = (inputs, weight) if bias is None else (inputs, weight, bias)
    return (
        all(type(tensor) in (Tensor, nn.Parameter) for tensor in tensors)
        and all(
            t.is_cpu and t.dtype == torch.float32 and t.layout == torch.strided for t in tensors
        )
        and inputs.dim() == weight.dim()
        and inputs.shape[1] == weight.shape[1]
        and 0 < inputs.nbytes <= MAX_SAMPLE_BYTES * len(inputs)
        and (bias is None or (bias.shape == weight.shape[:1] and bias.is_contiguous()))
        and not torch.is_autocast_enabled("cpu")
    )


def _forward_linear(layer: nn.Linear, input: Tensor) -> Tensor:
    if not _is_covered(layer, input):
        return nn.Linear.forward(layer, input)
    return cast(Tensor, cast(Any, _Linear).apply(input, layer.weight, layer.bias))


def _forward_convolution(layer: nn.Conv2d, input: Tensor) -> Tensor:
    if not _is_covered(layer, input):
        return nn.Conv2d.forward(layer, input)
    weight, input_size = layer.weight, tuple(input.shape[2:])
    window = (weight.shape[2:], layer.stride, cast(tuple[int, ...], layer.padding), layer.dilation)
    output_size = tuple(
        (size + 2 * padding - dilation * (kernel_size - 1) - 1) // stride + 1
        for size, kernel_size, stride, padding, dilation in zip(input_size, *window, strict=True)
    )
    if min(output_size) < 1:
        return nn.Conv2d.forward(layer, input)
    geometry = Geometry(weight.shape[1], weight.shape[0], input_size, output_size, *window)
    return cast(
        Tensor, cast(Any, _Convolution).apply(geometry, input.contiguous(), weight, layer.bias)
    )
