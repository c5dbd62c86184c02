"""Batches and replies as safetensors bodies, and the validation of a received batch."""

import importlib
import math
from dataclasses import dataclass
from typing import get_args

import numpy as np
import torch
import xxhash
from torch import Tensor

from cutlayer.protocol.batch_checks import UNKNOWN_LABEL as UNKNOWN_LABEL
from cutlayer.protocol.batch_checks import (
    check_argument,
    check_labels,
    check_magnitude,
    check_shape,
)
from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.formats import sparse
from cutlayer.protocol.formats.fields import Fields, get_vector
from cutlayer.protocol.formats.masking import is_relu_output
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.task import WireFormat as WireFormat
from cutlayer.protocol.tensor_body import (
    LENGTH_SIZE,
    MAX_HEADER_SIZE,
    MAX_RANK,
    Array,
    parse_tensors,
    serialize_tensors,
)

_WIRE_FORMATS: dict[str, WireFormat] = {"F32": "float32", "BF16": "bfloat16", "I8": "int8"}
_MASK_FLAG = "mask_gradient"
_COMPACT_NAMES = {
    "sparse": {"activations_shape", "activations_bitmap", "activations_values"},
    "int4": {"activations_shape", "activations_codes", "activations_scale", "activations_offset"},
}
_MAX_FLOAT = torch.finfo(torch.bfloat16).max
_NO_GRADIENT_BODY = b"".join(serialize_tensors({"no_gradient": np.empty(0, np.float32)}))


@dataclass(frozen=True)
class Batch:
    """A validated batch. `digest` covers the names, types, shapes and data of its tensors.

    The reply omits the gradient where `gradient_mask`, which is in the wire format's order, is 0.
    `decoded_size` is the number of bytes that the batch holds in addition to its body.
    """

    activations: Tensor
    labels: Tensor | None
    wire_format: WireFormat
    digest: bytes
    gradient_mask: Array | None = None
    decoded_size: int = 0


def load_kernels() -> None:
    """Load the kernels of "int4" now. Its first use would otherwise block for up to seconds."""
    importlib.import_module("cutlayer.protocol.formats.int4")


def encode_batch(
    activations: Tensor,
    labels: Tensor | None,
    wire_format: WireFormat,
    *,
    is_rectified: bool = False,
) -> bytes:
    """Return a snapshot of a batch, from any device and with any strides.

    The compact formats request no gradient at the zeros of a ReLU, which they find in the autograd
    graph of `activations`. `is_rectified` asserts that ReLU for activations without a graph.
    Raises InvalidBatchError for a batch that no task accepts.
    """
    check_argument("activations", activations, (torch.float32,))
    tensors: dict[str, Tensor | Array] = {}
    if wire_format in _COMPACT_NAMES and activations.dim() > 1:
        # The rows of "int4" share their scales, and a prediction must not depend on other rows.
        if wire_format == "int4" and labels is not None:
            from cutlayer.protocol.formats import int4

            tensors |= int4.encode_activations(activations.detach().cpu().resolve_neg())
        else:
            tensors |= sparse.encode_tensor("activations", _make_contiguous(activations))
        tensors["activations_shape"] = np.array(activations.shape, np.int64)
        is_masked = is_rectified or is_relu_output(activations)
        tensors[_MASK_FLAG] = np.array([is_masked], np.uint8)
    else:
        tensors |= _compress("activations", activations, wire_format)
    if labels is not None:
        check_argument("labels", labels, (torch.int64, torch.float32))
        tensors["labels"] = _make_contiguous(labels)
    return b"".join(serialize_tensors(tensors))


def decode_batch(
    body: bytes | bytearray,
    task: TaskSettings,
    *,
    labeled: bool,
    dtype: torch.dtype = torch.float32,
) -> Batch:
    """Parse a request body and check it against the task. Raises InvalidBatchError.

    The activations of "int4" are channels-last and have `dtype`, float32 or bfloat16. All others
    are contiguous float32. The batch may share memory with a mutable `body`.
    """
    tensors = parse_tensors(body)
    _check_names(tensors, labeled)
    shape = _get_activation_shape(tensors)
    check_shape(shape, task)
    labels = tensors["labels"].tensor if labeled else None
    if labels is not None:
        check_labels(labels, shape[0], task)
    wire_format, mask, magnitude_bound = _get_compact_format(tensors), None, math.inf
    if wire_format == "int4":
        from cutlayer.protocol.formats import int4

        activations, codes, magnitude_bound = int4.decode_activations(tensors, shape, dtype)
        mask = codes if _is_masked(tensors) else None
    elif wire_format == "sparse":
        activations = sparse.decode_tensor("activations", tensors, shape)
        mask = (activations.numpy() != 0).view(np.uint8) if _is_masked(tensors) else None
    else:
        activations = _decompress("activations", tensors)
        wire_format = _WIRE_FORMATS[tensors["activations"].dtype_name]
    if magnitude_bound > min(task.max_activation, _MAX_FLOAT):
        check_magnitude(activations, task)
    decoded_size = 0 if wire_format == "float32" else activations.nbytes
    decoded_size += 0 if mask is None else mask.nbytes
    digest = _compute_digest(tensors)
    return Batch(activations, labels, wire_format, digest, mask, decoded_size)


def read_row_count(body: bytes | bytearray, task: TaskSettings, *, labeled: bool) -> int:
    """Return the rows of a request body without decoding them. Raises InvalidBatchError."""
    tensors = parse_tensors(body)
    _check_names(tensors, labeled)
    check_shape(shape := _get_activation_shape(tensors), task)
    return shape[0]


def encode_gradient(gradient: Tensor | None, batch: Batch) -> list[memoryview]:
    """Return the parts of the reply to `batch`. They may share memory with `gradient`.

    `gradient` is finite, float32 or bfloat16, and has any strides. None is for a frozen head.
    """
    if gradient is None:
        return [memoryview(_NO_GRADIENT_BODY)]
    if batch.wire_format == "int4":
        from cutlayer.protocol.formats import int4

        return serialize_tensors(int4.encode_gradient(gradient, batch.gradient_mask, batch.digest))
    if batch.wire_format != "sparse":
        return encode_tensor("gradient", gradient.float(), batch.wire_format)
    gradient = _make_contiguous(gradient.float())
    if batch.gradient_mask is not None:
        # The product of floats would be -0.0 for half of them, which "sparse" preserves.
        bits = gradient.numpy().view(np.int32) * batch.gradient_mask
        gradient = torch.from_numpy(bits.view(np.float32))
    return serialize_tensors(sparse.encode_tensor("gradient", gradient))


def decode_gradient(reply_body: bytes | bytearray, request_body: bytes) -> Tensor:
    """Return the float32 gradient in the reply to `request_body`, a result of `encode_batch`.

    A frozen head gets zeros. Raises InvalidBatchError if the reply is malformed.
    """
    if reply_body == _NO_GRADIENT_BODY:
        return torch.zeros(_get_activation_shape(parse_tensors(request_body)))
    if "activations" in parse_tensors(request_body):
        return decode_tensor("gradient", reply_body)
    request, reply = parse_tensors(request_body), parse_tensors(reply_body)
    shape = _get_activation_shape(request)
    if _get_compact_format(request) == "sparse":
        return sparse.decode_tensor("gradient", reply, shape)
    from cutlayer.protocol.formats import int4

    mask = int4.decode_activation_codes(request, shape) if _is_masked(request) else None
    return int4.decode_gradient(reply, shape, mask)


def compute_batch_digest(body: bytes) -> bytes:
    """Return the digest that the ledger records for `body`, a result of `encode_batch`.

    It does not depend on the autograd graph, which a restarted program's saved batch lacks.
    """
    return _compute_digest(parse_tensors(body))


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
    int8_size = value_count + 4 * scale_count
    sparse_size = 4 * value_count + value_count // 8
    int4_size = value_count + 8 * math.prod(shape[1:2])
    # The shape, the mask flag and the header of a Zstandard frame take less than 256 bytes.
    return LENGTH_SIZE + MAX_HEADER_SIZE + 256 + max(int8_size, sparse_size, int4_size)


def encode_tensor(name: str, tensor: Tensor, wire_format: WireFormat) -> list[memoryview]:
    """Return the parts of a dense reply. They may share memory with the float32 `tensor`."""
    return serialize_tensors(_compress(name, tensor, wire_format))


def decode_tensor(name: str, body: bytes | bytearray) -> Tensor:
    """Return the float32 tensor of a reply body. Raises InvalidBatchError if it is malformed."""
    tensors = parse_tensors(body)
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


def _get_compact_format(tensors: Fields) -> WireFormat | None:
    if "activations_codes" in tensors:
        return "int4"
    return "sparse" if "activations_bitmap" in tensors else None


def _get_activation_shape(tensors: Fields) -> tuple[int, ...]:
    if "activations" in tensors:
        return tensors["activations"].shape
    sizes = get_vector(tensors, "activations_shape", "I64")
    if len(sizes) > MAX_RANK:
        raise InvalidBatchError(
            f"activations_shape has {len(sizes)} sizes; the limit is {MAX_RANK}"
        )
    return tuple(sizes.tolist())


def _is_masked(tensors: Fields) -> bool:
    return _MASK_FLAG in tensors and bool(get_vector(tensors, _MASK_FLAG, "U8", 1)[0])


def _check_names(tensors: Fields, labeled: bool) -> None:
    names, optional_name = {"activations"}, "activations_scale"
    if compact_format := _get_compact_format(tensors):
        names, optional_name = _COMPACT_NAMES[compact_format], _MASK_FLAG
    expected_names = sorted(names | {"labels"} if labeled else names)
    if sorted(tensors.keys() - {optional_name}) != expected_names:
        raise InvalidBatchError(f"the body has tensors {sorted(tensors)}; send {expected_names}")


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


def _decompress(name: str, tensors: Fields) -> Tensor:
    values, scale = tensors[name], tensors.get(f"{name}_scale")
    if values.dtype_name not in _WIRE_FORMATS:
        raise InvalidBatchError(f"{name} has dtype {values.dtype_name}; send float32")
    if values.dtype_name != "I8":
        if scale is not None:
            raise InvalidBatchError(f"{name} has dtype {values.dtype_name}; omit {name}_scale")
        return values.tensor.float()
    scale_shape = _get_scale_shape(tuple(values.shape))
    if scale is None or scale.dtype_name != "F32" or scale.shape != scale_shape:
        raise InvalidBatchError(
            f"{name} has dtype int8; send a float32 {name}_scale of shape {scale_shape} with it"
        )
    return values.tensor.float().mul_(scale.tensor)


def _compute_digest(parsed: Fields) -> bytes:
    digest = xxhash.xxh3_128()
    for name in sorted(parsed.keys() - {_MASK_FLAG}):
        dtype_name, shape, data, _ = parsed[name]
        digest.update(f"{name}:{dtype_name}:{shape}".encode())
        digest.update(data)
    return digest.digest()
