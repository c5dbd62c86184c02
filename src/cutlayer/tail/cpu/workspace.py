"""Reused operands of matrix products.

A product evicts PyTorch's code from the CPU's cache, after which even creating a view takes tens of
microseconds. So the views are created once, and compiled loops fill them.
"""

import contextlib
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from cutlayer.protocol.bfloat16 import Array, view_as_array

MAX_MATRIX_COUNT = 1024
HUGE_PAGE_HEAP_BYTES = 128 << 20

# In float32 `torch.mm` calls MKL, which uses no AVX-512 on AMD CPUs. With AVX2 it is faster.
_USES_ONEDNN = torch.cpu.get_capabilities().get("avx512_f") and hasattr(
    torch.ops.mkldnn, "_linear_pointwise"
)


class Matrix(NamedTuple):
    """Three views of the same values."""

    array: Array
    tensor: Tensor
    transposed: Tensor

    def transpose(self) -> "Matrix":
        return Matrix(self.array.T, self.transposed, self.tensor)


class Workspace:
    """Not thread-safe."""

    def __init__(self, dtype: torch.dtype) -> None:
        self._dtype = dtype
        self._buffers: dict[str, Tensor] = {}
        self._matrices: dict[tuple[str, int, int], Matrix] = {}

    def get_matrix(self, role: str, row_count: int, column_count: int) -> Matrix:
        """Return an uninitialized matrix. Those of one `role` may overlap."""
        key, size = (role, row_count, column_count), row_count * column_count
        if key not in self._matrices:
            if role not in self._buffers or len(self._buffers[role]) < size:
                self._buffers[role] = torch.empty(size, dtype=self._dtype)
                self._matrices.clear()
            if len(self._matrices) >= MAX_MATRIX_COUNT:
                self._matrices.clear()
            self._matrices[key] = create_matrix(self._buffers[role][:size].view(row_count, -1))
        return self._matrices[key]


def reserve_huge_pages() -> None:
    """Back the heap's next HUGE_PAGE_HEAP_BYTES with huge pages, which saves a pass TLB misses.

    NumPy requests them for a large array, and after `tune_process` glibc keeps its range in the
    heap. Nothing becomes resident before it is used.
    """
    with contextlib.suppress(MemoryError):
        np.empty(HUGE_PAGE_HEAP_BYTES, np.uint8)


def create_matrix(tensor: Tensor) -> Matrix:
    return Matrix(view_as_array(tensor), tensor, tensor.T)


def multiply_matrices(left: Matrix, right: Matrix, buffer: Matrix) -> Array:
    """Return the contiguous product. It may be in `buffer`, which has its shape."""
    if _USES_ONEDNN and left.array.itemsize == 4:
        product: Tensor = torch.ops.mkldnn._linear_pointwise.default(
            left.tensor, right.transposed, None, "none", [], ""
        )
        return product.numpy()
    torch.mm(left.tensor, right.tensor, out=buffer.tensor)
    return buffer.array
