"""bfloat16 for NumPy and Numba, which lack the type: a uint16 array holds the bits."""

from typing import Any

import numpy as np

from cutlayer.protocol.jit import compile_kernel
from cutlayer.protocol.tensor_body import Array as Array
from cutlayer.protocol.tensor_body import view_as_array as view_as_array
from cutlayer.protocol.tensor_body import view_as_tensor as view_as_tensor


@compile_kernel("f4(f4)", "f4(u2)")
def convert_to_float(value: Any) -> Any:
    if isinstance(value, np.uint16):
        return np.uint32(value << 16).view(np.float32)
    return value


@compile_kernel("u2(f4)")
def convert_to_bfloat16(value: Any) -> Any:
    """Round to nearest, with ties away from zero."""
    return np.uint32(np.float32(value).view(np.uint32) + 0x8000) >> 16


@compile_kernel("f4(f4, f4)", "u2(f4, u2)")
def convert_like(value: Any, element: Any) -> Any:
    """Convert a float32 `value` to the type of `element`."""
    if isinstance(element, np.uint16):
        return convert_to_bfloat16(value)
    return value
