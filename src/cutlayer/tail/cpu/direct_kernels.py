"""Convolutions without patches, by AVX-512's bfloat16 dot product (journal/direct-convolution.md).

That instruction multiplies pairs of values, so the operands are uint32 arrays in which each word
has two consecutive values of the summed axis. Numba cannot emit it, so one function writes LLVM IR.
"""

from typing import Any

import numba
import numpy as np
from llvmlite import binding, ir
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic

from cutlayer.protocol.bfloat16 import Array, convert_to_bfloat16
from cutlayer.protocol.jit import compile_kernel

# A tile's sums take 24 of the 32 vector registers.
TILE_HEIGHT, TILE_WIDTH, _LANE_COUNT = 6, 64, 16

_CPU_FEATURES = cpu_target.target_context.codegen().magic_tuple()[2].split(",")
IS_SUPPORTED = "+avx512bf16" in _CPU_FEATURES and "+amx-bf16" not in _CPU_FEATURES
"""With AMX, oneDNN's matrix products have several times the peak rate of this instruction."""


@intrinsic
def _add_product(typing_context: Any, left: Any, right: Any, sums: Any) -> Any:
    """Add `left @ right` to the tile `sums`. If `left` has fewer rows, its last one is repeated."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        if not IS_SUPPORTED:
            return  # The assembler would abort the process. No caller then runs this kernel.
        binding.initialize_native_asmparser()
        left, right, sums = (
            context.make_array(kind)(context, builder, value)
            for kind, value in zip(signature.args, arguments, strict=True)
        )
        index, word = ir.IntType(64), ir.IntType(32)
        floats, words = (ir.VectorType(kind, _LANE_COUNT) for kind in (ir.FloatType(), word))

        def get_pointer(base: Any, position: Any, stride: Any, kind: Any) -> Any:
            start = builder.bitcast(base, cgutils.voidptr_t)
            address = builder.gep(start, [builder.mul(position, stride)])
            return builder.bitcast(address, kind.as_pointer())

        height, depth = cgutils.unpack_tuple(builder, left.shape)
        row_stride, left_stride = cgutils.unpack_tuple(builder, left.strides)
        right_stride, _ = cgutils.unpack_tuple(builder, right.strides)
        last_row, rows = builder.sub(height, index(1)), []
        for row in map(index, range(TILE_HEIGHT)):
            row = builder.select(builder.icmp_signed("<", row, height), row, last_row)
            rows.append(get_pointer(left.data, row, row_stride, word))
        vector_count, vector_size = TILE_WIDTH // _LANE_COUNT, index(4 * _LANE_COUNT)
        targets = [
            get_pointer(sums.data, index(each), vector_size, floats)
            for each in range(TILE_HEIGHT * vector_count)
        ]
        totals = [cgutils.alloca_once_value(builder, builder.load(t, align=4)) for t in targets]
        function_type = ir.FunctionType(floats, [floats, words, words])
        with cgutils.for_range(builder, depth) as loop:
            start = get_pointer(right.data, loop.index, right_stride, word)
            vectors = [
                builder.load(get_pointer(start, index(each), vector_size, words), align=4)
                for each in range(vector_count)
            ]
            for row_index, row in enumerate(rows):
                pair = builder.load(get_pointer(row, loop.index, left_stride, word))
                pairs = builder.insert_element(words(None), pair, word(0))
                pairs = builder.shuffle_vector(pairs, pairs, words(None))
                for vector, total in zip(vectors, totals[row_index * vector_count :], strict=False):
                    operands = [builder.load(total), pairs, vector]
                    instruction = "vdpbf16ps $3, $2, $0", "=v,0,v,v"
                    builder.store(builder.asm(function_type, *instruction, operands, False), total)
        for target, total in zip(targets, totals, strict=True):
            builder.store(builder.load(total), target, align=4)

    return numba.void(left, right, sums), generate_code


@compile_kernel("void(u4[:, :, :], u4[:, :, :], i8[::1], i8[:, ::1], f4[::1], u2[:, :, ::1])")
def multiply_sparsely(
    left: Array, right: Array, offsets: Array, terms: Array, bias: Array, outputs: Array
) -> None:
    """Set `outputs[:, p]` to `bias` plus `left[:, i] @ right[j]` for each term (i, j) of p.

    The last axis of `right` is contiguous, and its length is a multiple of TILE_WIDTH.
    """
    row_count, position_count, channel_count = outputs.shape
    sums = np.empty((TILE_HEIGHT, TILE_WIDTH), np.float32)
    for start in range(0, channel_count, TILE_WIDTH):
        initial = bias[start:]
        for first_row in range(0, row_count, TILE_HEIGHT):
            rows = left[first_row : first_row + TILE_HEIGHT]
            for position in range(position_count):
                for row in range(TILE_HEIGHT):
                    for channel in range(TILE_WIDTH):
                        sums[row, channel] = initial[channel]
                for term in range(offsets[position], offsets[position + 1]):
                    first, second = rows[:, terms[term, 0]], right[terms[term, 1], :, start:]
                    _add_product(first, second, sums)  # type: ignore[call-arg]
                for row in range(len(rows)):
                    results = outputs[first_row + row, position, start:]
                    for channel in range(TILE_WIDTH):
                        results[channel] = convert_to_bfloat16(sums[row, channel])


@compile_kernel("void(u2[:, ::1], u4[:, ::1])")
def pair_rows(matrix: Array, pairs: Array) -> None:
    """Combine each two rows of `matrix` into one of `pairs`. An odd row is paired with zeros."""
    for row in range(len(matrix) // 2):
        first, second = matrix[2 * row], matrix[2 * row + 1]
        for column in range(len(first)):
            pairs[row, column] = np.uint32(first[column]) | np.uint32(second[column]) << 16
    if len(matrix) % 2:
        for column in range(matrix.shape[1]):
            pairs[-1, column] = matrix[-1, column]
