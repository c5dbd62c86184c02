"""Checked access to the tensors of a received body."""

from collections.abc import Mapping
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor

from cutlayer.protocol.errors import InvalidBatchError


def get_vector(
    tensors: Mapping[str, Tensor], name: str, dtype: torch.dtype, length: int | None = None
) -> NDArray[Any]:
    """Return `tensors[name]`. Raises InvalidBatchError unless it has `dtype` and `length`."""
    if (tensor := tensors.get(name)) is None:
        raise InvalidBatchError(f"the body has tensors {sorted(tensors)}; {name} is missing")
    if tensor.dtype != dtype or tensor.dim() != 1 or length not in (None, tensor.numel()):
        raise InvalidBatchError(
            f"{name} has dtype {tensor.dtype} and shape {tuple(tensor.shape)}; "
            f"expected {dtype} and ({'N' if length is None else length},)"
        )
    return tensor.numpy()
