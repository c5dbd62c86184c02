"""The safetensors format, written and read without copying the tensors' data.

The `safetensors` package copies every body that it writes or reads, which costs 8% of a machine's
throughput. The tests compare this module with that package.
"""

import functools
import math
from collections.abc import Mapping
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from cutlayer.protocol.errors import InvalidBatchError

Array = NDArray[Any]

MAX_HEADER_SIZE = 4096
LENGTH_SIZE = 8
MAX_RANK = 16

_METADATA_KEY = "__metadata__"
_DTYPES: dict[str, np.dtype[Any]] = {
    "F32": np.dtype(np.float32),
    "BF16": np.dtype(np.uint16),
    "U8": np.dtype(np.uint8),
    "I8": np.dtype(np.int8),
    "I16": np.dtype(np.int16),
    "I64": np.dtype(np.int64),
}
_DTYPE_NAMES = {dtype: name for name, dtype in _DTYPES.items()}


class _HeaderEntry(msgspec.Struct, frozen=True):
    dtype: str
    shape: tuple[Annotated[int, msgspec.Meta(ge=0)], ...]
    data_offsets: tuple[int, int]


class ParsedTensor(NamedTuple):
    """`data` is a view of the body."""

    dtype_name: str
    shape: tuple[int, ...]
    data: memoryview
    is_aligned: bool

    @property
    def tensor(self) -> Tensor:
        """A view of `data`, or of a copy if that is immutable or unaligned."""
        return view_as_tensor(self.array)

    @property
    def array(self) -> Array:
        """As `tensor`, but a bfloat16 value is a uint16."""
        data = self.data if self.is_aligned and not self.data.readonly else bytearray(self.data)
        return np.ndarray(self.shape, _DTYPES[self.dtype_name], data)


def view_as_array(tensor: Tensor) -> Array:
    """Return a view of a CPU tensor, in which a bfloat16 value is a uint16."""
    return (tensor.view(torch.uint16) if tensor.dtype == torch.bfloat16 else tensor).numpy()


def view_as_tensor(array: Array) -> Tensor:
    tensor = torch.from_numpy(array)
    return tensor.view(torch.bfloat16) if array.dtype == np.uint16 else tensor


def serialize_tensors(tensors: Mapping[str, Tensor | Array]) -> list[memoryview]:
    """Return a body's parts: the header, and a view of each contiguous CPU tensor."""
    arrays = {
        name: view_as_array(tensor) if isinstance(tensor, Tensor) else tensor
        for name, tensor in tensors.items()
    }
    entries, parts, offset = {}, [], 0
    # With the largest elements first, every tensor is aligned.
    for name, array in sorted(arrays.items(), key=lambda item: (-item[1].itemsize, item[0])):
        offsets = (offset, offset := offset + array.nbytes)
        entries[name] = _HeaderEntry(_DTYPE_NAMES[array.dtype], array.shape, offsets)
        parts.append(array.ravel().view(np.uint8).data)
    header = msgspec.json.encode(entries)
    header += b" " * (-len(header) % LENGTH_SIZE)
    return [memoryview(len(header).to_bytes(LENGTH_SIZE, "little") + header), *parts]


def parse_tensors(body: bytes | bytearray) -> dict[str, ParsedTensor]:
    """Return views of `body`. Raises InvalidBatchError."""
    header_size = int.from_bytes(body[:LENGTH_SIZE], "little")
    if header_size > MAX_HEADER_SIZE:
        raise InvalidBatchError(
            f"the body declares a header of {header_size} bytes; send safetensors with a header "
            f"of at most {MAX_HEADER_SIZE}"
        )
    data_start = LENGTH_SIZE + header_size
    view = memoryview(body)
    layout = _read_layout(bytes(view[LENGTH_SIZE:data_start]), len(body))
    return {
        name: ParsedTensor(entry.dtype, entry.shape, view[span], is_aligned)
        for name, entry, span, is_aligned in layout
    }


@functools.lru_cache(maxsize=64)
def _read_layout(header: bytes, body_size: int) -> list[tuple[str, _HeaderEntry, slice, bool]]:
    """Return each tensor's name, entry, range and alignment. Most bodies are parsed twice."""
    layout, data_start, offset = [], LENGTH_SIZE + len(header), 0
    for name, entry in _parse_header(header):
        if (dtype := _DTYPES.get(entry.dtype)) is None:
            raise InvalidBatchError(
                f"{name} has dtype {entry.dtype}; send float32, or int64 for labels"
            )
        start, offset = offset, offset + math.prod(entry.shape) * dtype.itemsize
        if entry.data_offsets != (start, offset) or data_start + offset > body_size:
            raise _create_format_error(
                f"{name} of shape {entry.shape} has data_offsets {entry.data_offsets} "
                f"in a body of {body_size} bytes"
            )
        # The length of the body does not limit the other sizes of an empty tensor.
        if len(entry.shape) > MAX_RANK or math.prod(filter(None, entry.shape)) >= 1 << 48:
            raise InvalidBatchError(
                f"{name} has shape {entry.shape}; send at most {MAX_RANK} dimensions, "
                "with fewer than 2^48 values"
            )
        span = slice(data_start + start, data_start + offset)
        layout.append((name, entry, span, span.start % dtype.itemsize == 0))
    if data_start + offset != body_size:
        raise _create_format_error(f"it has {body_size} bytes; expected {data_start + offset}")
    return layout


def _parse_header(header: bytes) -> list[tuple[str, _HeaderEntry]]:
    """Return the entries in the order of their data."""
    try:
        items = msgspec.json.decode(header, type=dict[str, object])
        msgspec.convert(items.pop(_METADATA_KEY, None), dict[str, str] | None)
        entries = msgspec.convert(items, dict[str, _HeaderEntry])
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise _create_format_error(str(error)) from error
    return sorted(entries.items(), key=lambda item: item[1].data_offsets)


def _create_format_error(reason: str) -> InvalidBatchError:
    return InvalidBatchError(f"the body is not valid safetensors: {reason}")
