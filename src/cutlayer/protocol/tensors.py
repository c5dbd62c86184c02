"""Batches and replies as safetensors bodies, and the validation of a received batch."""

import functools
import importlib
import math
from dataclasses import dataclass
from typing import Literal, cast, get_args

import numpy as np
import torch
import xxhash
import zstandard
from torch import Tensor

from cutlayer.protocol.batch_checks import UNKNOWN_LABEL as UNKNOWN_LABEL
from cutlayer.protocol.batch_checks import (
    check_argument,
    check_labels,
    check_magnitude,
    check_shape,
    get_label_format,
)
from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.formats import dense
from cutlayer.protocol.formats.codec import Codec
from cutlayer.protocol.formats.fields import MASK_FLAG, Fields, get_vector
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

Encoding = WireFormat | Literal["adaptive"]
"""The form of one body. The wire format "int4" uses one of `_INT4_STEP_ENCODINGS` for each."""

CONTENT_DIGEST_SIZE = 15

_INT4_STEP_ENCODINGS: tuple[Encoding, ...] = ("int4", "adaptive", "sparse")
_DENSE_ENCODINGS: dict[str, Encoding] = {"BF16": "bfloat16", "I8": "int8"}
_DENSE_CODECS = {
    "float32": dense.DenseCodec(torch.float32),
    "bfloat16": dense.DenseCodec(torch.bfloat16),
    "int8": dense.DenseCodec(torch.int8),
}
# The first name identifies the encoding. Each also has `activations_shape`.
_COMPACT_NAMES: dict[Encoding, tuple[str, ...]] = {
    "int4": ("activations_codes", "activations_scale", "activations_offset"),
    "adaptive": ("activations_levels", "activations_exponents", "activations_outliers"),
    "sparse": ("activations_bitmap", "activations_values"),
}
_COMPRESSED_NAMES = {"activations_codes", "activations_levels"}
_MAX_FLOAT = torch.finfo(torch.bfloat16).max
_NO_GRADIENT_BODY = b"".join(serialize_tensors({"no_gradient": np.empty(0, np.float32)}))


@dataclass(frozen=True)
class Batch:
    """A validated batch. `digest` covers the names, types, shapes and data of its tensors.

    The reply omits the gradient where `gradient_mask`, which is in the encoding's order, is 0.
    `decoded_size` is the number of bytes that the batch holds in addition to its body.
    """

    activations: Tensor
    labels: Tensor | None
    wire_format: Encoding
    digest: bytes
    gradient_mask: Array | None = None
    decoded_size: int = 0


def load_kernels() -> None:
    """Load the kernels of "int4" now. Its first use would otherwise block for up to seconds."""
    for encoding in _INT4_STEP_ENCODINGS:
        _load_codec(encoding)


def encode_batch(
    activations: Tensor,
    labels: Tensor | None,
    wire_format: WireFormat,
    *,
    is_rectified: bool = False,
    approximate: bool = False,
) -> bytes:
    """Return a snapshot of a batch, from any device and with any strides.

    The compact formats request no gradient at the zeros of a ReLU, which they find in the autograd
    graph of `activations`. `is_rectified` asserts that ReLU for activations without a graph.
    With `approximate`, a batch without labels is encoded as a step would be.
    Raises InvalidBatchError for a batch that no task accepts.
    """
    check_argument("activations", activations, (torch.float32,))
    values = activations.detach().cpu().resolve_neg()
    encoding, tensors = next(
        (encoding, dict(encoded))
        for encoding in _list_encodings(
            wire_format, values, is_step=approximate or labels is not None
        )
        if (encoded := _load_codec(encoding).encode_activations(values))
    )
    if encoding in _COMPACT_NAMES:
        tensors["activations_shape"] = np.array(activations.shape, np.int64)
        tensors[MASK_FLAG] = np.array([is_rectified or is_relu_output(activations)], np.uint8)
    if labels is not None:
        check_argument("labels", labels, (torch.int64, torch.float32))
        tensors["labels"] = labels.detach().cpu().resolve_neg().contiguous()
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
    encoding = _get_encoding(tensors)
    codec = _load_codec(encoding)
    activations, mask, magnitude_bound = codec.decode_activations(tensors, shape, dtype)
    if magnitude_bound > min(task.max_activation, _MAX_FLOAT):
        check_magnitude(activations, task)
    decoded_size = 0 if encoding == "float32" else activations.nbytes
    decoded_size += 0 if mask is None else mask.nbytes
    digest = _compute_digest(tensors)
    return Batch(activations, labels, encoding, digest, mask, decoded_size)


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
    codec = _load_codec(batch.wire_format)
    tensors = codec.encode_gradient(gradient.detach().cpu(), batch.gradient_mask, batch.digest)
    return serialize_tensors(tensors)


def decode_gradient(reply_body: bytes | bytearray, request_body: bytes) -> Tensor:
    """Return the float32 gradient in the reply to `request_body`, a result of `encode_batch`.

    A frozen head gets zeros. Raises InvalidBatchError if the reply is malformed.
    """
    request = parse_tensors(request_body)
    shape = _get_activation_shape(request)
    if reply_body == _NO_GRADIENT_BODY:
        return torch.zeros(shape)
    codec = _load_codec(_get_encoding(request))
    return codec.decode_gradient(parse_tensors(reply_body), request, shape)


def compute_batch_digest(body: bytes) -> bytes:
    """Return the digest that the ledger records for `body`, a result of `encode_batch`.

    It does not depend on the autograd graph, which a restarted program's saved batch lacks.
    """
    return _compute_digest(parse_tensors(body))


def compute_content_digest(body: bytes) -> bytes:
    """Like `compute_batch_digest`, but equal for all versions of Zstandard.

    It is empty for a body without compressed tensors.
    """
    tensors = dict(parse_tensors(body))
    names = _COMPRESSED_NAMES & tensors.keys()
    for name in names:
        data = memoryview(zstandard.decompress(tensors[name].data))
        tensors[name] = tensors[name]._replace(shape=(len(data),), data=data)
    return _compute_digest(tensors)[:CONTENT_DIGEST_SIZE] if names else b""


def get_max_body_size(task: TaskSettings) -> int:
    """Return the size in bytes of the largest body that can be a valid batch."""
    dtypes, row_shape, *_ = get_label_format(task)
    label_count = task.max_label_values if task.has_custom_loss else math.prod(row_shape)
    shape = (task.max_batch_size, *task.activation_shape)
    return get_max_tensor_body_size(shape) + task.max_batch_size * label_count * dtypes[0].itemsize


def get_max_tensor_body_size(shape: tuple[int, ...]) -> int:
    """Return the size in bytes of the largest request with activations of `shape` alone."""
    value_count, scale_count = math.prod(shape), math.prod(dense.get_scale_shape(shape))
    int8_size = value_count + 4 * scale_count
    sparse_size = 4 * value_count + value_count // 8
    int4_size = value_count + 8 * math.prod(shape[1:2])
    # The shape, the mask flag and the header of a Zstandard frame take less than 256 bytes.
    return LENGTH_SIZE + MAX_HEADER_SIZE + 256 + max(int8_size, sparse_size, int4_size)


def encode_tensor(name: str, tensor: Tensor, wire_format: WireFormat) -> list[memoryview]:
    """Return the parts of a dense reply. They may share memory with the float32 `tensor`."""
    return serialize_tensors(_DENSE_CODECS[wire_format].encode_tensor(name, tensor.detach().cpu()))


def decode_tensor(name: str, body: bytes | bytearray) -> Tensor:
    """Return the float32 tensor of a reply body. Raises InvalidBatchError if it is malformed."""
    return dense.decode_tensor(name, parse_tensors(body))


@functools.cache
def _load_codec(encoding: Encoding) -> Codec:
    """A module is imported on first use, since its compiled kernels take time and memory."""
    if encoding in _DENSE_CODECS:
        return _DENSE_CODECS[encoding]
    return cast(Codec, importlib.import_module(f"cutlayer.protocol.formats.{encoding}"))


def _list_encodings(
    wire_format: WireFormat, activations: Tensor, *, is_step: bool
) -> tuple[Encoding, ...]:
    """Return the encodings to try in order. The last one accepts all values."""
    if wire_format not in get_args(WireFormat):
        raise InvalidBatchError(
            f"wire_format is {wire_format!r}; use one of {get_args(WireFormat)}"
        )
    if wire_format == "int4":
        # The rows of a lossy batch share their scales, and a prediction must not depend on others.
        # The error bounds depend on differences between rows, which a single row does not have.
        is_lossy = is_step and activations.dim() > 1 and len(activations) > 1
        return _INT4_STEP_ENCODINGS if is_lossy else ("sparse",)
    return (wire_format,)


def _get_encoding(request: Fields) -> Encoding:
    """Identify a request by its tensors. The default is "float32", whose checks then apply."""
    for encoding, names in _COMPACT_NAMES.items():
        if names[0] in request:
            return encoding
    dtype_name = request["activations"].dtype_name if "activations" in request else ""
    return _DENSE_ENCODINGS.get(dtype_name, "float32")


def _get_activation_shape(tensors: Fields) -> tuple[int, ...]:
    if "activations" in tensors:
        return tensors["activations"].shape
    sizes = get_vector(tensors, "activations_shape", "I64")
    if len(sizes) > MAX_RANK:
        raise InvalidBatchError(
            f"activations_shape has {len(sizes)} sizes; the limit is {MAX_RANK}"
        )
    return tuple(sizes.tolist())


def _check_names(tensors: Fields, labeled: bool) -> None:
    names, optional_name = {"activations"}, "activations_scale"
    if compact_names := _COMPACT_NAMES.get(_get_encoding(tensors)):
        names, optional_name = {"activations_shape", *compact_names}, MASK_FLAG
    expected_names = sorted(names | {"labels"} if labeled else names)
    if sorted(tensors.keys() - {optional_name}) != expected_names:
        raise InvalidBatchError(f"the body has tensors {sorted(tensors)}; send {expected_names}")


def _compute_digest(parsed: Fields) -> bytes:
    digest = xxhash.xxh3_128()
    for name in sorted(parsed.keys() - {MASK_FLAG}):
        dtype_name, shape, data, _ = parsed[name]
        digest.update(f"{name}:{dtype_name}:{shape}".encode())
        digest.update(data)
    return digest.digest()
