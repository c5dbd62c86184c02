"""The formats "float32", "bfloat16" and "int8", which store one element for each value."""

import math

import torch
from torch import Tensor

from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.formats.codec import DecodedActivations, Shape, Tensors
from cutlayer.protocol.formats.fields import Fields
from cutlayer.protocol.tensor_body import Array


class DenseCodec:
    def __init__(self, dtype: torch.dtype) -> None:
        self._dtype = dtype

    def encode_activations(self, activations: Tensor) -> Tensors:
        return self.encode_tensor("activations", activations)

    def decode_activations(
        self, request: Fields, shape: Shape, dtype: torch.dtype
    ) -> DecodedActivations:
        return DecodedActivations(decode_tensor("activations", request))

    def encode_gradient(self, gradient: Tensor, mask: Array | None, seed: bytes) -> Tensors:
        return self.encode_tensor("gradient", gradient.float())

    def decode_gradient(self, reply: Fields, request: Fields, shape: Shape) -> Tensor:
        return decode_tensor("gradient", reply)

    def encode_tensor(self, name: str, tensor: Tensor) -> Tensors:
        if self._dtype != torch.int8:
            return {name: tensor.contiguous().to(self._dtype)}
        values, scale = quantize_int8(tensor.contiguous())
        return {name: values, f"{name}_scale": scale}


def decode_tensor(name: str, tensors: Fields) -> Tensor:
    """Return `tensors[name]` as float32. Raises InvalidBatchError."""
    if name not in tensors:
        raise InvalidBatchError(f"the body has tensors {sorted(tensors)}; expected {name!r}")
    values, scale = tensors[name], tensors.get(f"{name}_scale")
    if values.dtype_name not in ("F32", "BF16", "I8"):
        raise InvalidBatchError(f"{name} has dtype {values.dtype_name}; send float32")
    if values.dtype_name != "I8":
        if scale is not None:
            raise InvalidBatchError(f"{name} has dtype {values.dtype_name}; omit {name}_scale")
        return values.tensor.float()
    scale_shape = get_scale_shape(tuple(values.shape))
    if scale is None or scale.dtype_name != "F32" or scale.shape != scale_shape:
        raise InvalidBatchError(
            f"{name} has dtype int8; send a float32 {name}_scale of shape {scale_shape} with it"
        )
    return values.tensor.float().mul_(scale.tensor)


def quantize_int8(tensor: Tensor) -> tuple[Tensor, Tensor]:
    """Return int8 values and float32 scales whose product approximates `tensor`.

    There is one scale per row and channel, or per row below three dimensions. A non-finite
    value makes its scale non-finite, so it cannot pass for a finite one.
    """
    scale_shape = get_scale_shape(tuple(tensor.shape))
    groups = tensor.reshape(
        math.prod(scale_shape), math.prod(tensor.shape[_get_group_rank(tensor.dim()) :])
    )
    scale = groups.abs().amax(dim=1, keepdim=True).div_(127)
    values = (groups / scale.clamp(min=torch.finfo(torch.float32).tiny)).round_()
    return values.to(torch.int8).reshape(tensor.shape), scale.reshape(scale_shape)


def get_scale_shape(shape: Shape) -> Shape:
    group_rank = _get_group_rank(len(shape))
    return shape[:group_rank] + (1,) * (len(shape) - group_rank)


def _get_group_rank(rank: int) -> int:
    return 2 if rank > 2 else 1
