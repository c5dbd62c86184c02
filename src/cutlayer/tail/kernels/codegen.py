"""Two kernels, generated with LLVM when first used: a gathering matrix product and a transpose.

The kernels take raw addresses and check nothing. Only `operations` calls them.
"""

import ctypes
import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

from llvmlite import binding, ir

LANE_COUNT = 16
# 6 x 4 accumulators, 4 operands and a broadcast value use 29 of the 32 vector registers.
TILE_ROW_COUNT = 6
TILE_VECTOR_COUNT = 4
TILE_RECORD_LENGTH = 2 + 2 * TILE_ROW_COUNT

_INDEX = ir.IntType(64)
_INT32 = ir.IntType(32)
_FLOAT = ir.FloatType()
_POINTER = ir.PointerType()
_VECTOR = ir.VectorType(_FLOAT, LANE_COUNT)
_MASK = ir.VectorType(ir.IntType(1), LANE_COUNT)
_LANES = ir.VectorType(_INT32, LANE_COUNT)

Value = Any  # An LLVM value; llvmlite has no type annotations.


class Kernels(NamedTuple):
    multiply: Callable[..., None]
    transpose: Callable[..., None]
    engine: object  # Owns the machine code.


class _Emitter:
    """Emits one function. Its arguments are 64-bit integers, and offsets count 4-byte elements."""

    def __init__(self, module: Value, name: str, argument_count: int) -> None:
        signature = ir.FunctionType(ir.VoidType(), [_INDEX] * argument_count)
        self.builder = ir.IRBuilder(ir.Function(module, signature, name).append_basic_block())

    @contextmanager
    def loop(self, start: Value, stop: Value, step: int = 1) -> Iterator[Value]:
        builder = self.builder
        entry = builder.block
        header, body, after = (builder.append_basic_block() for _ in range(3))
        builder.branch(header)
        builder.position_at_end(header)
        index = builder.phi(_INDEX)
        index.add_incoming(start, entry)
        builder.cbranch(builder.icmp_signed("<", index, stop), body, after)
        builder.position_at_end(body)
        yield index
        index.add_incoming(builder.add(index, _INDEX(step)), builder.block)
        builder.branch(header)
        builder.position_at_end(after)

    def get_pointer(self, base: Value, *offsets: Value) -> Value:
        pointer = self.builder.inttoptr(base, _POINTER) if base.type == _INDEX else base
        for offset in offsets:
            offset = _INDEX(offset) if isinstance(offset, int) else offset
            pointer = self.builder.gep(pointer, [offset], source_etype=_FLOAT)
        return pointer

    def load_index(self, base: Value, *offsets: Value) -> Value:
        value = self.builder.load(self.get_pointer(base, *offsets), typ=_INT32)
        return self.builder.sext(value, _INDEX)

    def broadcast(self, scalar: Value) -> Value:
        undefined = ir.VectorType(scalar.type, LANE_COUNT)(ir.Undefined)
        vector = self.builder.insert_element(undefined, scalar, _INT32(0))
        return self.builder.shuffle_vector(vector, undefined, _LANES(None))

    def create_mask(self, length: Value, first_lane: int = 0) -> Value:
        """Return the mask of the lanes whose number, from `first_lane`, is below `length`."""
        lanes = _LANES(list(range(first_lane, first_lane + LANE_COUNT)))
        limit = self.broadcast(self.builder.trunc(length, _INT32))
        return self.builder.icmp_signed("<", lanes, limit)

    def load_vector(self, pointer: Value, mask: Value) -> Value:
        arguments = (pointer, _INT32(4), mask, _VECTOR(None))
        return self.call("llvm.masked.load.v16f32.p0", _VECTOR, *arguments)

    def store_vector(self, vector: Value, pointer: Value, mask: Value) -> None:
        self.call("llvm.masked.store.v16f32.p0", ir.VoidType(), vector, pointer, _INT32(4), mask)

    def call(self, name: str, result_type: Value, *arguments: Value) -> Value:
        module = self.builder.module
        signature = ir.FunctionType(result_type, [argument.type for argument in arguments])
        function = module.globals.get(name) or ir.Function(module, signature, name)
        return self.builder.call(function, arguments)


def _emit_multiply(emitter: _Emitter) -> None:
    """For every tile, each of its rows, and each column below `column_count`:

        output[output_row + column] = addend[addend_stride * output_row + column]
            + sum(left[left_row + i] * right[j + column] for i, j in terms[first_term:last_term])

    A tile is the int32 record (first_term, last_term, 6 left rows, 6 output rows). Each term also
    prefetches the next `prefetch_step` bytes from `prefetch`, which hides the memory latency of
    the following call behind this one's arithmetic.
    """
    builder = emitter.builder
    tiles, tile_count, terms, column_count, left, right, output, *others = builder.function.args
    addend, addend_stride, prefetch, prefetch_step = others
    rows = range(TILE_ROW_COUNT)
    lanes = range(0, TILE_VECTOR_COUNT * LANE_COUNT, LANE_COUNT)
    sums = {(row, lane): builder.alloca(_VECTOR) for row in rows for lane in lanes}
    prefetch_address = builder.alloca(_INDEX)
    builder.store(prefetch, prefetch_address)
    tiles_length = builder.mul(tile_count, _INDEX(TILE_RECORD_LENGTH))
    with emitter.loop(_INDEX(0), column_count, lanes.stop) as column:
        masks = {
            lane: emitter.create_mask(builder.sub(column_count, column), lane) for lane in lanes
        }
        with emitter.loop(_INDEX(0), tiles_length, TILE_RECORD_LENGTH) as tile:
            first_term, last_term, *offsets = (
                emitter.load_index(tiles, tile, field) for field in range(TILE_RECORD_LENGTH)
            )
            output_rows = offsets[TILE_ROW_COUNT:]
            for (row, lane), total in sums.items():
                addend_row = builder.mul(addend_stride, output_rows[row])
                pointer = emitter.get_pointer(addend, addend_row, column, lane)
                builder.store(emitter.load_vector(pointer, masks[lane]), total)
            with emitter.loop(first_term, last_term) as term:
                left_offset, right_offset = (
                    emitter.load_index(terms, term, term, field) for field in (0, 1)
                )
                right_row = emitter.get_pointer(right, column, right_offset)
                vectors = {
                    lane: emitter.load_vector(emitter.get_pointer(right_row, lane), masks[lane])
                    for lane in lanes
                }
                for row in rows:
                    pointer = emitter.get_pointer(left, offsets[row], left_offset)
                    factor = emitter.broadcast(builder.load(pointer, typ=_FLOAT))
                    for lane in lanes:
                        operands = (factor, vectors[lane], builder.load(sums[row, lane]))
                        total = emitter.call("llvm.fmuladd.v16f32", _VECTOR, *operands)
                        builder.store(total, sums[row, lane])
                address = builder.add(builder.load(prefetch_address), prefetch_step)
                builder.store(address, prefetch_address)
                hints = (_INT32(0), _INT32(2), _INT32(1))  # Read, into L2, data.
                emitter.call(
                    "llvm.prefetch.p0", ir.VoidType(), emitter.get_pointer(address), *hints
                )
            for (row, lane), total in sums.items():
                pointer = emitter.get_pointer(output, output_rows[row], column, lane)
                emitter.store_vector(builder.load(total), pointer, masks[lane])
    builder.ret_void()


def _emit_transpose(emitter: _Emitter) -> None:
    """Transpose `matrix_count` consecutive row-major matrices, in blocks of 16 x 16."""
    builder = emitter.builder
    source, target, matrix_count, row_count, column_count = builder.function.args
    half = LANE_COUNT // 2
    interleavings = [
        _LANES([start + lane // 2 + lane % 2 * LANE_COUNT for lane in range(LANE_COUNT)])
        for start in (0, half)
    ]

    def iterate_lines(
        base: Value, row: Value, column: Value, height: Value, width: Value
    ) -> Iterator[tuple[Value, Value]]:
        """Yield the pointer and the mask of each of a block's 16 rows."""
        mask = emitter.create_mask(builder.sub(width, column))
        for line in range(LANE_COUNT):
            index = builder.add(row, _INDEX(line))
            line_mask = builder.select(builder.icmp_signed("<", index, height), mask, _MASK(None))
            yield emitter.get_pointer(base, builder.mul(index, width), column), line_mask

    with (
        emitter.loop(_INDEX(0), matrix_count) as matrix,
        emitter.loop(_INDEX(0), row_count, LANE_COUNT) as row,
        emitter.loop(_INDEX(0), column_count, LANE_COUNT) as column,
    ):
        offset = builder.mul(matrix, builder.mul(row_count, column_count))
        source_matrix, target_matrix = (emitter.get_pointer(p, offset) for p in (source, target))
        lines = iterate_lines(source_matrix, row, column, row_count, column_count)
        vectors = [emitter.load_vector(*line) for line in lines]
        for _ in range(4):  # Four perfect shuffles swap the row and column bits of every index.
            vectors = [
                builder.shuffle_vector(vectors[index], vectors[index + half], interleaving)
                for index in range(half)
                for interleaving in interleavings
            ]
        lines = iterate_lines(target_matrix, column, row, column_count, row_count)
        for vector, line in zip(vectors, lines, strict=True):
            emitter.store_vector(vector, *line)
    builder.ret_void()


@functools.cache
def is_supported() -> bool:
    """Return whether this CPU has AVX-512. Elsewhere the kernels are correct but slow."""
    return bool(binding.get_host_cpu_features().get("avx512f"))


@functools.cache
def compile_kernels() -> Kernels:
    binding.initialize_native_target()
    binding.initialize_native_asmprinter()
    module = ir.Module()
    _emit_multiply(_Emitter(module, "multiply", 11))
    _emit_transpose(_Emitter(module, "transpose", 5))
    machine = binding.Target.from_default_triple().create_target_machine(
        cpu=binding.get_host_cpu_name(),
        features=binding.get_host_cpu_features().flatten(),
        jit=True,
    )
    parsed_module = binding.parse_assembly(str(module))
    passes = binding.create_new_module_pass_manager()
    passes.add_sroa_pass()
    options = binding.create_pipeline_tuning_options()
    passes.run(parsed_module, binding.create_pass_builder(machine, options))
    engine = binding.create_mcjit_compiler(parsed_module, machine)
    engine.finalize_object()

    def load_function(name: str) -> Callable[..., None]:
        argument_types = [ctypes.c_int64] * len(module.get_global(name).args)
        return ctypes.CFUNCTYPE(None, *argument_types)(engine.get_function_address(name))

    return Kernels(load_function("multiply"), load_function("transpose"), engine)
