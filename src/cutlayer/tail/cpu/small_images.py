"""Keeps images that are smaller than the kernel or padding from PyTorch's bfloat16 convolutions.

For some of them oneDNN returns a wrong weight gradient, and accesses memory out of bounds.
"""

import re
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

_CONVOLUTION_NAME = re.compile(r"conv(_transpose)?[123]d")


class SmallImageGuard(TorchFunctionMode):
    """Runs those convolutions in float32. It slows every call, so keep it only if `is_needed`."""

    is_needed = False

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        match = _CONVOLUTION_NAME.match(func.__name__)
        if not (match and torch.is_autocast_enabled("cpu")):
            return func(*args, **kwargs)
        names = ["input", "weight", "bias", "stride", "padding"]
        names += ["output_padding", "groups", "dilation"] if match[1] else ["dilation"]
        named = {"padding": 0, "dilation": 1, **dict(zip(names, args, strict=False)), **kwargs}
        distances = np.multiply(named["dilation"], np.subtract(named["weight"].shape[2:], 1))
        if not isinstance(named["padding"], str):
            distances = np.maximum(distances, named["padding"])
        if (distances < named["input"].shape[-len(distances) :]).all():
            return func(*args, **kwargs)
        self.is_needed = True
        args, kwargs = tree_map_only(Tensor, Tensor.float, (args, kwargs))
        with torch.autocast("cpu", enabled=False):
            return func(*args, **kwargs).bfloat16()
