"""Reused operands of matrix products (journal/sample-budget.md).

A product evicts PyTorch's code from the CPU's cache, after which even creating a view takes tens of
microseconds. So the views are created once, and compiled loops fill them.
"""

from typing import NamedTuple

import torch
from torch import Tensor

from cutlayer.protocol.bfloat16 import Array, view_as_array

MAX_MATRIX_COUNT = 1024


class Matrix(NamedTuple):
    """Three views of the same bfloat16 values."""

    array: Array
    tensor: Tensor
    transposed: Tensor


class Workspace:
    """Not thread-safe."""

    def __init__(self) -> None:
        self._buffers: dict[str, Tensor] = {}
        self._matrices: dict[tuple[str, int, int], Matrix] = {}
        self._weights: dict[Tensor, Matrix] = {}

    def get_matrix(self, role: str, row_count: int, column_count: int) -> Matrix:
        """Return an uninitialized matrix. Those of one `role` may overlap."""
        key, size = (role, row_count, column_count), row_count * column_count
        if key not in self._matrices:
            if role not in self._buffers or len(self._buffers[role]) < size:
                self._buffers[role] = torch.empty(size, dtype=torch.bfloat16)
                self._matrices.clear()
            if len(self._matrices) >= MAX_MATRIX_COUNT:
                self._matrices.clear()
            self._matrices[key] = _create_views(self._buffers[role][:size].view(row_count, -1))
        return self._matrices[key]

    def get_weight(self, packed_weight: Tensor) -> Matrix:
        """Return `packed_weight` with a row for each output."""
        if packed_weight not in self._weights:
            self._weights[packed_weight] = _create_views(packed_weight.detach().flatten(1))
        return self._weights[packed_weight]


def _create_views(tensor: Tensor) -> Matrix:
    return Matrix(view_as_array(tensor), tensor, tensor.T)
