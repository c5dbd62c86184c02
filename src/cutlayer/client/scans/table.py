"""CSV files and workbooks as rows of text, starting at the header row."""

import csv
import io
import itertools
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import charset_normalizer
from python_calamine import CalamineError, CalamineWorkbook, SheetVisibleEnum

from cutlayer.protocol.errors import ConfigurationError

MAX_FILE_MIB = 256
_MAX_HEADER_ROW = 100
_DELIMITERS = ",;\t|"
_WORKBOOK_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")

Cells = list[str]


@dataclass(frozen=True)
class Table:
    """A header, and the non-empty rows below it by row number. Cells are stripped."""

    header: Cells
    rows: dict[int, Cells]


def read_table(path: Path, sheet_name: str | None, is_header: Callable[[Cells], bool]) -> Table:
    """Read the table whose header satisfies `is_header`, which also selects the delimiter.

    If no row does, the widest of the first rows is the header, for the caller to complain about.
    """
    if path.stat().st_size > MAX_FILE_MIB << 20:
        raise ConfigurationError(f"it exceeds the limit of {MAX_FILE_MIB} MiB")
    content = path.read_bytes()
    is_workbook = content.startswith(_WORKBOOK_SIGNATURES)
    candidates = _read_sheets(content, sheet_name) if is_workbook else _read_delimited(content)
    tables: dict[str, Table] = {}
    widest_row: Cells = []
    for name, raw_rows in candidates:
        rows = enumerate(([_format_cell(cell) for cell in row] for row in raw_rows), start=1)
        for _, cells in itertools.islice(rows, _MAX_HEADER_ROW):
            if is_header(cells):
                tables[name] = Table(cells, {number: row for number, row in rows if any(row)})
                break
            widest_row = max(widest_row, cells, key=lambda row: sum(map(bool, row)))
        if tables and not is_workbook:
            break
    if len(tables) > 1:
        raise ConfigurationError(f"sheets {list(tables)} all have labels; choose one with --sheet")
    return next(iter(tables.values()), Table(widest_row, {}))


def _read_sheets(
    content: bytes, sheet_name: str | None
) -> list[tuple[str, Iterable[Iterable[object]]]]:
    try:
        workbook = CalamineWorkbook.from_filelike(io.BytesIO(content))
        if sheet_name is not None and sheet_name not in workbook.sheet_names:
            raise ConfigurationError(f"--sheet {sheet_name!r} is not one of {workbook.sheet_names}")
        visible_names = [
            sheet.name
            for sheet in workbook.sheets_metadata
            if sheet.visible == SheetVisibleEnum.Visible
        ]
        return [
            (name, _read_sheet(workbook, name))
            for name in ([sheet_name] if sheet_name else visible_names)
        ]
    except CalamineError as error:
        raise ConfigurationError(f"the workbook is damaged or has a password: {error}") from error


def _read_sheet(workbook: CalamineWorkbook, name: str) -> Iterable[Iterable[object]]:
    return workbook.get_sheet_by_name(name).to_python(skip_empty_area=False)


def _read_delimited(content: bytes) -> list[tuple[str, Iterable[Iterable[object]]]]:
    text = charset_normalizer.from_bytes(
        content, threshold=1, cp_isolation=["utf_8", "utf_16", "cp1252"]
    ).best()
    if text is None:
        raise ConfigurationError("it is neither a workbook nor text; save it as CSV UTF-8 or XLSX")
    return [(delimiter, _parse_rows(str(text), delimiter)) for delimiter in _DELIMITERS]


def _parse_rows(text: str, delimiter: str) -> Iterator[Cells]:
    lines = io.StringIO(text, newline="").readlines()
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    first_line = 0
    try:
        for cells in reader:
            if reader.line_num > first_line + 1:
                # A quote that is never closed would silently absorb the rows below it.
                record = lines[first_line : reader.line_num]
                next(csv.reader(record, delimiter=delimiter, skipinitialspace=True, strict=True))
            first_line = reader.line_num
            yield cells
    except csv.Error as error:
        if delimiter in lines[first_line]:
            raise ConfigurationError(
                f"line {first_line + 1} has an unmatched quote or an oversized cell ({error})"
            ) from error


def _format_cell(cell: object) -> str:
    if isinstance(cell, float) and cell.is_integer():
        return str(int(cell))
    return str(cell).strip()
