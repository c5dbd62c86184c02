"""Batches and replies as safetensors bodies, and the validation of a received batch."""

import math
from dataclasses import dataclass
from typing import Literal, get_args

import numpy as np
import torch
import xxhash
from torch import Tensor

from cutlayer.protocol.errors import BatchTooLargeError, InvalidBatchError
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensor_body import (
    LENGTH_SIZE,
    MAX_HEADER_SIZE,
    ParsedTensor,
    parse_tensors,
    serialize_tensors,
)

WireFormat = Literal["float32", "bfloat16", "int8"]

UNKNOWN_LABEL = -1.0

_WIRE_FORMATS: dict[torch.dtype, WireFormat] = {
    torch.float32: "float32",
    torch.bfloat16: "bfloat16",
    torch.int8: "int8",
}


@dataclass(frozen=True)
class Batch:
    """A validated batch. `digest` covers the names, types, shapes and data of its tensors."""

    activations: Tensor
    labels: Tensor | None
    wire_format: WireFormat
    digest: bytes


def encode_batch(activations: Tensor, labels: Tensor | None, wire_format: WireFormat) -> bytes:
    """Return a snapshot of a batch, from any device and with any strides.

    Raises InvalidBatchError for a batch that no task accepts.
    """
    _check_argument("activations", activations, (torch.float32,))
    tensors = _compress("activations", activations, wire_format)
    if labels is not None:
        _check_argument("labels", labels, (torch.int64, torch.float32))
        tensors["labels"] = _make_contiguous(labels)
    return b"".join(serialize_tensors(tensors))


def decode_batch(body: bytes | bytearray, task: TaskSettings, *, labeled: bool) -> Batch:
    """Parse a request body and check it against the task. Raises InvalidBatchError.

    The batch may share memory with a mutable `body`.
    """
    parsed = parse_tensors(body)
    tensors = {name: entry.tensor for name, entry in parsed.items()}
    expected_names = ["activations", "labels"] if labeled else ["activations"]
    if sorted(tensors.keys() - {"activations_scale"}) != expected_names:
        raise InvalidBatchError(f"the body has tensors {sorted(tensors)}; send {expected_names}")
    shape = tuple(tensors["activations"].shape)
    if shape[1:] != task.activation_shape:
        expected_shape = ", ".join(map(str, task.activation_shape))
        raise InvalidBatchError(
            f"activations has shape {shape}; the task expects (N, {expected_shape})"
        )
    if shape[0] > task.max_batch_size:
        raise BatchTooLargeError(
            f"activations has {shape[0]} rows; send at most max_batch_size = {task.max_batch_size}"
        )
    activations = _decompress("activations", tensors)
    magnitude = _get_finite_magnitude("activations", activations)
    if magnitude > task.max_activation:
        raise InvalidBatchError(
            f"activations has a value of magnitude {magnitude:.3g}, above max_activation = "
            f"{task.max_activation:.3g}; normalize the head's output"
        )
    if labeled:
        _check_labels(tensors["labels"], shape[0], task)
    wire_format = _WIRE_FORMATS[tensors["activations"].dtype]
    return Batch(activations, tensors.get("labels"), wire_format, _compute_digest(parsed))


def get_max_body_size(task: TaskSettings) -> int:
    """Return the size in bytes of the largest body that can be a valid batch."""
    label_size = {"cross_entropy": 8, "multilabel": 4 * task.class_count}.get(
        task.loss, 8 * task.max_label_values
    )
    shape = (task.max_batch_size, *task.activation_shape)
    return get_max_tensor_body_size(shape) + task.max_batch_size * label_size


def get_max_tensor_body_size(shape: tuple[int, ...]) -> int:
    """Return the size in bytes of the largest body with one tensor of `shape`, in any format."""
    value_count, scale_count = math.prod(shape), math.prod(_get_scale_shape(shape))
    return LENGTH_SIZE + MAX_HEADER_SIZE + max(4 * value_count, value_count + 4 * scale_count)


def encode_tensor(name: str, tensor: Tensor, wire_format: WireFormat) -> list[memoryview]:
    """Return the parts of a reply body. They may share memory with the float32 `tensor`."""
    return serialize_tensors(_compress(name, tensor, wire_format))


def decode_tensor(name: str, body: bytes | bytearray) -> Tensor:
    """Return the float32 tensor of a reply body. Raises InvalidBatchError if it is malformed."""
    parsed = parse_tensors(body, requires_rows=False)
    tensors = {key: entry.tensor for key, entry in parsed.items()}
    if name not in tensors:
        raise InvalidBatchError(f"the body has tensors {sorted(tensors)}; expected {name!r}")
    return _decompress(name, tensors)


def quantize_int8(tensor: Tensor) -> tuple[Tensor, Tensor]:
    """Return int8 values and float32 scales whose product approximates `tensor`.

    There is one scale per row and channel, or per row below three dimensions. A non-finite
    value makes its scale non-finite, so it cannot pass for a finite one.
    """
    scale_shape = _get_scale_shape(tuple(tensor.shape))
    groups = tensor.reshape(
        math.prod(scale_shape), math.prod(tensor.shape[_get_group_rank(tensor.dim()) :])
    )
    scale = groups.abs().amax(dim=1, keepdim=True).div_(127)
    values = (groups / scale.clamp(min=torch.finfo(torch.float32).tiny)).round_()
    return values.to(torch.int8).reshape(tensor.shape), scale.reshape(scale_shape)


def _get_group_rank(rank: int) -> int:
    return 2 if rank > 2 else 1


def _get_scale_shape(shape: tuple[int, ...]) -> tuple[int, ...]:
    group_rank = _get_group_rank(len(shape))
    return shape[:group_rank] + (1,) * (len(shape) - group_rank)


def _make_contiguous(tensor: Tensor) -> Tensor:
    return tensor.detach().cpu().resolve_neg().contiguous()


def _compress(name: str, tensor: Tensor, wire_format: WireFormat) -> dict[str, Tensor]:
    if wire_format not in get_args(WireFormat):
        raise InvalidBatchError(
            f"wire_format is {wire_format!r}; use one of {get_args(WireFormat)}"
        )
    tensor = _make_contiguous(tensor)
    if wire_format == "int8":
        values, scale = quantize_int8(tensor)
        return {name: values, f"{name}_scale": scale}
    return {name: tensor.bfloat16() if wire_format == "bfloat16" else tensor}


def _decompress(name: str, tensors: dict[str, Tensor]) -> Tensor:
    values, scale = tensors[name], tensors.get(f"{name}_scale")
    if values.dtype not in _WIRE_FORMATS:
        raise InvalidBatchError(f"{name} has dtype {values.dtype}; send float32")
    if values.dtype != torch.int8:
        if scale is not None:
            raise InvalidBatchError(f"{name} has dtype {values.dtype}; omit {name}_scale")
        return values.float()
    scale_shape = _get_scale_shape(tuple(values.shape))
    if scale is None or scale.dtype != torch.float32 or scale.shape != scale_shape:
        raise InvalidBatchError(
            f"{name} has dtype int8; send a float32 {name}_scale of shape {scale_shape} with it"
        )
    return values.float().mul_(scale)


def _compute_digest(parsed: dict[str, ParsedTensor]) -> bytes:
    digest = xxhash.xxh3_128()
    for name in sorted(parsed):
        dtype_name, data, tensor = parsed[name]
        digest.update(f"{name}:{dtype_name}:{tuple(tensor.shape)}".encode())
        digest.update(data)
    return digest.digest()


def _check_argument(name: str, value: object, dtypes: tuple[torch.dtype, ...]) -> None:
    if not isinstance(value, Tensor):
        raise InvalidBatchError(f"{name} has type {type(value).__name__}; pass a torch.Tensor")
    if value.layout != torch.strided or value.is_nested or value.is_meta:
        raise InvalidBatchError(f"{name} is a sparse, nested or meta tensor; pass a dense one")
    if value.dtype not in dtypes:
        expected_dtypes = " or ".join(map(str, dtypes))
        raise InvalidBatchError(f"{name} has dtype {value.dtype}; convert it to {expected_dtypes}")
    if value.dim() == 0 or value.numel() == 0:
        raise InvalidBatchError(f"{name} has shape {tuple(value.shape)}; pass at least one row")


def _get_finite_magnitude(name: str, tensor: Tensor) -> float:
    minimum, maximum = map(float, tensor.aminmax())
    if not (math.isfinite(minimum) and math.isfinite(maximum)):
        raise InvalidBatchError(f"{name} contains NaN or infinity; send finite values only")
    return max(-minimum, maximum)


def _check_labels(labels: Tensor, row_count: int, task: TaskSettings) -> None:
    values = labels.numpy() if labels.dtype != torch.bfloat16 else np.empty(0)
    if task.loss == "cross_entropy":
        _check_label_type(labels, (torch.int64,), (row_count,))
        invalid_values = values[(values < 0) | (values >= task.class_count)]
        expected_values = f"class indices from 0 to {task.class_count - 1}"
    elif task.loss == "multilabel":
        _check_label_type(labels, (torch.float32,), (row_count, task.class_count))
        invalid_values = values[(values != 0) & (values != 1) & (values != UNKNOWN_LABEL)]
        expected_values = "1, 0, or -1 for unknown"
    else:
        _check_label_type(labels, (torch.int64, torch.float32), (row_count, *labels.shape[1:]))
        if values[0].size > task.max_label_values:
            raise BatchTooLargeError(
                f"labels has {values[0].size} values per row; send at most max_label_values = "
                f"{task.max_label_values}"
            )
        invalid_values = values[~np.isfinite(values)]
        expected_values = "finite values"
    if invalid_values.size:
        raise InvalidBatchError(
            f"labels contains {invalid_values[0]}; the task expects {expected_values}"
        )


def _check_label_type(
    labels: Tensor, dtypes: tuple[torch.dtype, ...], shape: tuple[int, ...]
) -> None:
    if labels.dtype not in dtypes:
        expected_dtypes = " or ".join(map(str, dtypes))
        raise InvalidBatchError(
            f"labels has dtype {labels.dtype}; the task expects {expected_dtypes}"
        )
    if labels.shape != shape:
        raise InvalidBatchError(f"labels has shape {tuple(labels.shape)}; the task expects {shape}")
