"""Limits PyTorch's bfloat16 and channels-last kernels to the cases in which they are right.

- If an image is small against the kernel, the padding or the stride, oneDNN's convolutions may
  return wrong results and access memory out of bounds.
- LayerNorm sums its parameters' gradients in bfloat16, which loses the later tokens of a batch.
- GroupNorm crashes on a channels-last input that needs no gradient, as replayed rows do not.
  It does so in float32 too.
"""

import re
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch._prims_common import suggest_memory_format
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

_KERNEL_NAME = re.compile(r"conv(_transpose)?[123]d|(layer|group)_norm")
_CONVOLUTION_ARGUMENTS = ("input", "weight", "bias", "stride", "padding", "dilation")


class SmallImageGuard(TorchFunctionMode):
    """Runs the other cases in float32. It slows every call, so keep it only if `is_needed`."""

    is_needed = False

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        match = _KERNEL_NAME.match(func.__name__)
        if not match:
            return func(*args, **kwargs)
        name, inputs = match[0], args[0] if args else kwargs["input"]
        # `is_contiguous` is also true for a channels-last image of one pixel.
        memory_format = (
            suggest_memory_format(inputs) if name == "group_norm" else torch.contiguous_format
        )
        is_channels_last = memory_format != torch.contiguous_format
        if not torch.is_autocast_enabled("cpu"):
            if name == "group_norm" and is_channels_last:
                self.is_needed = True
                if torch.is_grad_enabled() and not inputs.requires_grad:
                    args, kwargs = tree_map_only(Tensor, _copy_as_float32, (args, kwargs))
                    return func(*args, **kwargs).to(inputs.dtype, memory_format=memory_format)
            return func(*args, **kwargs)
        if name in ("conv1d", "conv2d"):
            named = dict(zip(_CONVOLUTION_ARGUMENTS, args, strict=False)) | kwargs
            is_right = _is_regular_geometry(**named)
        elif name == "layer_norm":
            is_right = inputs.dtype != torch.bfloat16
        else:
            is_right = name == "group_norm" and inputs.is_contiguous() and not is_channels_last
        if is_right:
            return func(*args, **kwargs)
        self.is_needed = True
        args, kwargs = tree_map_only(Tensor, _copy_as_float32, (args, kwargs))
        with torch.autocast("cpu", enabled=False):
            return func(*args, **kwargs).to(inputs.dtype if "norm" in name else torch.bfloat16)


def _copy_as_float32(tensor: Tensor) -> Tensor:
    """The channels-last kernels have such defects in float32 too."""
    return tensor.to(torch.float32, copy=True, memory_format=torch.contiguous_format)


def _is_regular_geometry(
    input: Tensor, weight: Tensor, stride: Any = 1, padding: Any = 0, dilation: Any = 1, **_: Any
) -> bool:
    """The kernel fits into the image, and with a stride it does so twice.

    A stride is 2 without dilation, or divides the unpadded image into patches.
    """
    kernel_size, strides = np.array(weight.shape[2:]), np.array(stride)
    paddings = np.array(0 if isinstance(padding, str) else padding)
    is_patching = (strides == kernel_size).all() and not paddings.any()
    if strides.max() > (np.inf if is_patching else 2) or min(strides.max(), np.max(dilation)) > 1:
        return False
    distances = np.multiply(dilation, kernel_size - 1)
    spans = distances + np.where(strides > 1, strides, 0)
    return bool(((spans < input.shape[-len(spans) :]) & (paddings <= distances)).all())
