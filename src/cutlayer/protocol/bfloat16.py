"""bfloat16 for NumPy and Numba, which lack the type: a uint16 array holds the bits."""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from cutlayer.protocol.jit import compile_kernel

Array = NDArray[Any]


def view_as_array(tensor: Tensor) -> Array:
    return (tensor.view(torch.uint16) if tensor.dtype == torch.bfloat16 else tensor).numpy()


def view_as_tensor(array: Array) -> Tensor:
    tensor = torch.from_numpy(array)
    return tensor.view(torch.bfloat16) if array.dtype == np.uint16 else tensor


@compile_kernel("f4(f4)", "f4(u2)")
def convert_to_float(value: Any) -> Any:
    if isinstance(value, np.uint16):
        return np.uint32(value << 16).view(np.float32)
    return value


@compile_kernel("u2(f4)")
def convert_to_bfloat16(value: Any) -> Any:
    """Round to nearest, with ties away from zero."""
    return np.uint32(np.float32(value).view(np.uint32) + 0x8000) >> 16
