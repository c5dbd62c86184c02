"""The interface of an encoding. A module or an object can implement it."""

import math
from collections.abc import Mapping
from typing import NamedTuple, Protocol

import torch
from torch import Tensor

from cutlayer.protocol.formats.fields import Fields
from cutlayer.protocol.tensor_body import Array

Shape = tuple[int, ...]
Tensors = Mapping[str, Tensor | Array]


class DecodedActivations(NamedTuple):
    """`mask` is in the codec's own order. No value's magnitude exceeds `magnitude_bound`."""

    activations: Tensor
    mask: Array | None = None
    magnitude_bound: float = math.inf


class Codec(Protocol):
    """Encoders take detached CPU tensors with any strides. Decoders raise InvalidBatchError.

    The caller has checked `shape` against the task.
    """

    def encode_activations(self, activations: Tensor) -> Tensors | None:
        """Return tensors that depend on the values alone, or None for unsuitable values.

        A value that is not finite must not decode to a finite one.
        """

    def decode_activations(
        self, request: Fields, shape: Shape, dtype: torch.dtype
    ) -> DecodedActivations:
        """Return float32 activations, or activations of the preferred `dtype`."""

    def encode_gradient(self, gradient: Tensor, mask: Array | None, seed: bytes) -> Tensors:
        """Encode a finite float32 or bfloat16 `gradient` where `mask` is not 0."""

    def decode_gradient(self, reply: Fields, request: Fields, shape: Shape) -> Tensor:
        """Return the contiguous float32 gradient."""
