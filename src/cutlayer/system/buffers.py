"""MessagePack for values as large as a tail, without a copy that would hold the GIL.

A field of type `Buffer` is decoded as a view of the message, and encoded as a part of its own.
NumPy is imported on use, so that the admin's commands start without it.
"""

import asyncio
import copy
import functools
import secrets
from collections.abc import AsyncIterator, Sequence
from typing import TYPE_CHECKING, Any, get_args

import msgspec

if TYPE_CHECKING:
    from numpy.typing import NDArray

    Buffer = bytes | bytearray | memoryview
else:
    Buffer = memoryview

MIN_PART_BYTES = 1 << 20
_BIN_32 = b"\xc6"
_PLACEHOLDER = secrets.token_bytes(16)


def view_bytes(array: "NDArray[Any]") -> memoryview:
    return array.view("uint8").data.toreadonly()


def allocate_buffer(byte_count: int) -> memoryview:
    """Return uninitialized memory. A bytearray would be zeroed with the GIL held."""
    import numpy as np

    return np.empty(byte_count, np.uint8).data


def encode_parts(message: object) -> list[Buffer]:
    """Return parts whose concatenation is `msgspec.msgpack.encode(message)`."""
    buffers: list[Buffer] = []
    encoded = msgspec.msgpack.encode(_extract_buffers(message, buffers))
    first, *others = encoded.split(_PLACEHOLDER, len(buffers))
    return [first, *(part for pair in zip(buffers, others, strict=True) for part in pair)]


def join_parts(parts: Sequence[Buffer]) -> Buffer:
    """Concatenate `parts` with the GIL released."""
    if len(parts) == 1:
        return parts[0]
    import numpy as np

    return view_bytes(np.concatenate([np.frombuffer(part, np.uint8) for part in parts]))


def slice_parts(parts: Sequence[Buffer], start: int, stop: int) -> memoryview:
    """Return a range of the concatenation. It is a copy only if it spans parts."""
    selected = []
    for part in parts:
        if start < len(part) and stop >= 0:
            selected.append(memoryview(part)[max(0, start) : stop])
        start, stop = start - len(part), stop - len(part)
    return memoryview(join_parts(selected))


async def split_chunks(parts: Sequence[Buffer]) -> AsyncIterator[memoryview]:
    """Let the event loop run after each full chunk: a write to a fast reader never waits."""
    for part in parts:
        for offset in range(0, len(part), MIN_PART_BYTES):
            if offset:
                await asyncio.sleep(0)
            yield memoryview(part)[offset : offset + MIN_PART_BYTES]


def _extract_buffers(value: Any, buffers: list[Buffer]) -> Any:
    """Return `value` with a placeholder for each large buffer, which is appended to `buffers`."""
    if isinstance(value, msgspec.Struct):
        if names := _list_buffer_fields(type(value)):
            value = copy.copy(value)
            for name in names:
                field = _extract_buffers(getattr(value, name), buffers)
                msgspec.structs.force_setattr(value, name, field)
    elif isinstance(value, dict):
        value = {key: _extract_buffers(item, buffers) for key, item in value.items()}
    elif isinstance(value, tuple):
        value = tuple(_extract_buffers(item, buffers) for item in value)
    elif isinstance(value, bytes | bytearray | memoryview) and len(value) >= MIN_PART_BYTES:
        buffers.append(value)
        value = msgspec.Raw(_BIN_32 + len(value).to_bytes(4) + _PLACEHOLDER)
    return value


@functools.cache
def _list_buffer_fields(struct_type: Any) -> list[str]:
    return [field.name for field in msgspec.structs.fields(struct_type) if has_buffer(field.type)]


def has_buffer(annotation: Any) -> bool:
    if isinstance(annotation, msgspec.StructMeta):
        return bool(_list_buffer_fields(annotation))
    return annotation is memoryview or any(map(has_buffer, get_args(annotation)))
