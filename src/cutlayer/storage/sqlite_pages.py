"""Reads the rows of a damaged SQLite database from its leaf pages, without its schema or B-trees.

SQLite reaches a row only through the schema and each page above it, and Python's module lacks the
recovery extension. The layout is that of SQLite's "Database File Format".
"""

import contextlib
import io
import os
import struct
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from pathlib import Path

Value = int | float | str | None
_PageReader = Callable[[], bytes]

_LEAF_HEADER = struct.Struct(">B2xH3x")  # page type, cell count
_TABLE_LEAF_TYPE = 13
_PAGE_NUMBER_SIZE = 4
_WAL_HEADER_SIZE, _FRAME_HEADER_SIZE = 32, 24
_INTEGER_SIZES = {1: 1, 2: 2, 3: 3, 4: 4, 5: 6, 6: 8}  # By serial type.
_CONSTANTS = {0: None, 8: 0, 9: 1}
_FLOAT_TYPE, _FIRST_STRING_TYPE = 7, 12
_READ_ERRORS = (OSError, LookupError, ValueError, OverflowError, struct.error)


def read_leaf_rows(path: Path, page_size: int) -> Iterator[list[Value]]:
    """Yield the rows of all tables, from every version of a page in the file and in its WAL.

    Rows can repeat, be damaged or have been deleted, so the caller must verify each.
    """
    with contextlib.ExitStack() as stack:
        pages: list[tuple[int, _PageReader]] = []
        descriptor = stack.enter_context(path.open("rb")).fileno()
        for number, offset in enumerate(range(0, path.stat().st_size, page_size), 1):
            pages.append((number, partial(os.pread, descriptor, page_size, offset)))
        if (wal_path := Path(f"{path}-wal")).exists():
            descriptor = stack.enter_context(wal_path.open("rb")).fileno()
            frame_size = _FRAME_HEADER_SIZE + page_size
            for offset in range(_WAL_HEADER_SIZE, wal_path.stat().st_size, frame_size):
                with contextlib.suppress(OSError):
                    number = int.from_bytes(os.pread(descriptor, _PAGE_NUMBER_SIZE, offset))
                    start = offset + _FRAME_HEADER_SIZE
                    pages.append((number, partial(os.pread, descriptor, page_size, start)))
        latest_pages = dict(pages)
        for _, read_page in pages:
            with contextlib.suppress(*_READ_ERRORS):
                yield from _read_page_rows(read_page().ljust(page_size, b"\0"), latest_pages)


def _read_page_rows(page: bytes, pages: Mapping[int, _PageReader]) -> Iterator[list[Value]]:
    page_type, cell_count = _LEAF_HEADER.unpack_from(page)
    if page_type == _TABLE_LEAF_TYPE:
        for (offset,) in struct.iter_unpack(">H", page[_LEAF_HEADER.size :][: 2 * cell_count]):
            with contextlib.suppress(*_READ_ERRORS):
                yield _decode_record(_read_payload(page, offset, pages))


def _read_payload(page: bytes, cell_offset: int, pages: Mapping[int, _PageReader]) -> bytes:
    """Return a cell's record. The end of a long one is in a linked list of overflow pages."""
    cell = io.BytesIO(page[cell_offset:])
    size, _row_id = _read_varint(cell), _read_varint(cell)
    max_local_size, min_local_size = len(page) - 35, (len(page) - 12) * 32 // 255 - 23
    if size <= max_local_size:
        return cell.read(size)
    local_size = min_local_size + (size - min_local_size) % (len(page) - _PAGE_NUMBER_SIZE)
    local_part = cell.read(local_size if local_size <= max_local_size else min_local_size)
    parts: dict[int, bytes] = {}
    while (number := int.from_bytes(cell.read(_PAGE_NUMBER_SIZE))) and number not in parts:
        cell = io.BytesIO(pages[number]())
        parts[number] = cell.getvalue()[_PAGE_NUMBER_SIZE:]
    return b"".join([local_part, *parts.values()])[:size]


def _decode_record(payload: bytes) -> list[Value]:
    header = io.BytesIO(payload)
    header_size = _read_varint(header)
    body = io.BytesIO(payload[header_size:])
    values: list[Value] = []
    while header.tell() < header_size:
        serial_type = _read_varint(header)
        if serial_type >= _FIRST_STRING_TYPE:
            values.append(body.read((serial_type - _FIRST_STRING_TYPE) // 2).decode())
        elif serial_type == _FLOAT_TYPE:
            values += struct.unpack(">d", body.read(8))
        elif serial_type in _INTEGER_SIZES:
            values.append(int.from_bytes(body.read(_INTEGER_SIZES[serial_type]), signed=True))
        else:
            values.append(_CONSTANTS[serial_type])
    return values


def _read_varint(stream: io.BytesIO) -> int:
    value = 0
    for _ in range(8):
        byte = stream.read(1)[0]
        value = value << 7 | byte & 0x7F
        if byte < 0x80:
            return value
    return value << 8 | stream.read(1)[0]
