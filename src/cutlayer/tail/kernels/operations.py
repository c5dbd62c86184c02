"""Convolution and matrix product on the generated kernels. Tensors are float32, on the CPU.

A convolution runs on a few samples at a time, so that their channels-last copy, the weights and
the result stay in the L2 cache, and each input crosses the memory bus once per pass.
"""

import functools
from collections.abc import Iterator

import torch
from torch import Tensor

from cutlayer.tail.kernels.codegen import compile_kernels
from cutlayer.tail.kernels.plans import (
    ConvolutionPlans,
    Geometry,
    Plan,
    plan_convolution,
    plan_matrix_product,
)

CHUNK_BYTES = 256 * 1024


def multiply_matrices(left: Tensor, right: Tensor) -> Tensor:
    """Return left @ right."""
    if left.shape[1] != right.shape[0] or {left.dtype, right.dtype} != {torch.float32}:
        raise ValueError(
            f"cannot multiply {left.dtype} {left.shape} by {right.dtype} {right.shape}"
        )
    right = transpose_matrices(right.T) if right.T.is_contiguous() else right.contiguous()
    width = right.shape[1]
    output = left.new_empty(len(left), width)
    _multiply(plan_matrix_product(left.shape, left.stride(), width), left, right, output)
    return output


def transpose_matrices(matrices: Tensor) -> Tensor:
    """Return a contiguous copy with the last two dimensions swapped."""
    matrices = matrices.contiguous()
    *batch_shape, row_count, column_count = matrices.shape
    output = matrices.new_empty(*batch_shape, column_count, row_count)
    count = matrices.numel() // (row_count * column_count)
    compile_kernels().transpose(
        matrices.data_ptr(), output.data_ptr(), count, row_count, column_count
    )
    return output


def convolve(geometry: Geometry, inputs: Tensor, weight: Tensor, bias: Tensor | None) -> Tensor:
    """Return the convolution of contiguous `inputs`. The caller checks them against `geometry`."""
    outputs = inputs.new_empty(len(inputs), geometry.output_channels, *geometry.output_size)
    source, target = _create_stages(inputs, outputs)
    right = transpose_matrices(weight.flatten(1))
    for plans, start, count in _iterate_chunks(geometry, len(inputs), source.chunk_size):
        source.load(start, count)
        next_inputs = source.get_span(start + count)
        _multiply(plans.forward, source.chunk, right, target.chunk, bias, next_inputs)
        target.store(start, count)
    return outputs


def differentiate_convolution(
    geometry: Geometry,
    inputs: Tensor,
    weight: Tensor,
    output_gradient: Tensor,
    needs_input_gradient: bool,
    needs_weight_gradient: bool,
) -> tuple[Tensor | None, Tensor | None]:
    """Return the gradients of `inputs` and of `weight`, or None where one is not needed."""
    source, gradient = _create_stages(inputs, output_gradient.contiguous())
    input_gradient = torch.empty_like(inputs) if needs_input_gradient else None
    target = source if input_gradient is None else _Stage(input_gradient, source.chunk)
    right = transpose_matrices(weight.flatten(2))
    total = weight.new_empty(weight.numel() // len(weight), len(weight))
    for plans, start, count in _iterate_chunks(geometry, len(inputs), source.chunk_size):
        gradient.load(start, count)
        if needs_input_gradient:
            span = target.get_span(start)
            _multiply(plans.input_gradient, gradient.chunk, right, target.chunk, None, span)
            target.store(start, count)
        if needs_weight_gradient:
            source.load(start, count)
            addend, span = total if start else None, source.get_span(start + count)
            _multiply(plans.weight_gradient, source.chunk, gradient.chunk, total, addend, span)
    weight_gradient = transpose_matrices(total).view_as(weight) if needs_weight_gradient else None
    return input_gradient, weight_gradient


class _Stage:
    """Moves samples between a contiguous (N, C, H, W) tensor and a channels-last chunk."""

    def __init__(self, tensor: Tensor, chunk: Tensor) -> None:
        self.chunk, self._tensor = chunk, tensor
        self.chunk_size = len(chunk)
        self._sample_count, self._channels, height, width = tensor.shape
        self._area = height * width
        self._sample_bytes = 4 * self._channels * self._area

    def get_span(self, start: int) -> tuple[int, int]:
        """Return the address and the size in bytes of the chunk that begins at sample `start`."""
        count = min(self.chunk_size, self._sample_count - start)
        return self._tensor.data_ptr() + start * self._sample_bytes, count * self._sample_bytes

    def load(self, start: int, count: int) -> None:
        source, target = self.get_span(start)[0], self.chunk.data_ptr()
        compile_kernels().transpose(source, target, count, self._channels, self._area)

    def store(self, start: int, count: int) -> None:
        source, target = self.chunk.data_ptr(), self.get_span(start)[0]
        compile_kernels().transpose(source, target, count, self._area, self._channels)


def _create_stages(*tensors: Tensor) -> list[_Stage]:
    sizes = [tensor.numel() // len(tensor) for tensor in tensors]
    chunk_size = max(1, CHUNK_BYTES // (4 * sum(sizes)))
    return [
        _Stage(tensor, tensor.new_empty(chunk_size, size))
        for tensor, size in zip(tensors, sizes, strict=True)
    ]


def _iterate_chunks(
    geometry: Geometry, sample_count: int, chunk_size: int
) -> Iterator[tuple[ConvolutionPlans, int, int]]:
    for start in range(0, sample_count, chunk_size):
        count = min(chunk_size, sample_count - start)
        yield plan_convolution(geometry, count), start, count


@functools.lru_cache(maxsize=1024)
def _get_zeros(length: int) -> Tensor:
    return torch.zeros(length, dtype=torch.float32)


def _multiply(
    plan: Plan,
    left: Tensor,
    right: Tensor,
    output: Tensor,
    addend: Tensor | None = None,
    prefetch_span: tuple[int, int] = (0, 0),
) -> None:
    """Run `plan`. `addend` is one row, or `output` itself to accumulate."""
    addend = _get_zeros(plan.arguments[3]) if addend is None else addend
    prefetch_address, prefetch_size = prefetch_span
    compile_kernels().multiply(
        *plan.arguments,
        left.data_ptr(),
        right.data_ptr(),
        output.data_ptr(),
        addend.data_ptr(),
        addend is output,
        prefetch_address if prefetch_size else right.data_ptr(),
        -(-prefetch_size // max(1, plan.iteration_count)),
    )
