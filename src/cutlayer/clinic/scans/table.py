"""CSV files and workbooks as rows of text, starting at the header row."""

import codecs
import contextlib
import csv
import gzip
import io
import itertools
import zipfile
import zlib
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO
from xml.etree.ElementTree import ParseError

from python_calamine import CalamineError, CalamineWorkbook, CellError, SheetVisibleEnum

from cutlayer.clinic.scans.formulas import find_uncalculated_cells
from cutlayer.protocol.errors import ConfigurationError

MAX_FILE_MIB = 256
MAX_CELL_COUNT = 20_000_000
UNCALCULATED_CELL = "#UNCALCULATED!"
_MERGED_ID_CELL = "#MERGED WITH THE CELL TO ITS LEFT!"
_MAX_HEADER_ROW = 100
_MIN_ROUNDED_NUMBER = 1e15  # Spreadsheets keep 15 significant digits.
_DELIMITERS = ",;\t|"
_GZIP_SIGNATURE = b"\x1f\x8b"
_WORKBOOK_MEMBERS = {"[Content_Types].xml", "mimetype"}
_WORKBOOK_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")

Cells = list[str]


class _CoveredCell(str):
    """An empty cell of a workbook that is merged with the one to its left."""


@dataclass(frozen=True)
class Table:
    """A header, and the non-empty rows below it by row number. Cells are stripped.

    Text without a final line break `may_be_truncated`.
    """

    header: Cells
    rows: dict[int, Cells]
    may_be_truncated: bool = False

    def get_column(self, column: int) -> Cells:
        return [cells[column] if column < len(cells) else "" for cells in self.rows.values()]

    def fill_covered_cells(
        self,
        columns: Container[int],
        id_columns: Container[int | None],
        is_missing: Callable[[str], bool],
    ) -> None:
        """Repeat a merged cell in those of `columns` that it covers, unless it is a heading.

        A cell of `id_columns` makes them invalid unless `is_missing`: patient `1` is no label.
        """
        for cells in self.rows.values():
            if _CoveredCell in map(type, cells) and sum(map(bool, cells)) > 1:
                value = ""
                for column, cell in enumerate(cells):
                    if not isinstance(cell, _CoveredCell):
                        is_id = column in id_columns and not is_missing(cell)
                        value = _MERGED_ID_CELL if is_id else cell
                    elif column in columns:
                        cells[column] = value


def read_table(
    path: Path,
    sheet_name: str | None,
    is_header: Callable[[Cells], bool],
    *,
    encoding: str = "utf-8",
    errors: str = "strict",
) -> Table:
    """Read the table whose header satisfies `is_header`, which also selects the delimiter.

    If no row does, the widest of the first rows is the header, for the caller's error message.
    `encoding` and `errors` are those of bytes.decode; a UTF-16 byte-order mark has priority.
    """
    try:
        with _open_content(path) as file:
            content = file.read((MAX_FILE_MIB << 20) + 1)
    except (EOFError, RuntimeError, gzip.BadGzipFile, zipfile.BadZipFile, zlib.error) as error:
        raise ConfigurationError(f"the archive is unreadable ({error}); unpack it") from error
    if len(content) > MAX_FILE_MIB << 20:
        raise ConfigurationError(f"it exceeds the limit of {MAX_FILE_MIB} MiB")
    is_workbook = content.startswith(_WORKBOOK_SIGNATURES)
    may_be_truncated = False
    if is_workbook:
        candidates = _read_sheets(content, sheet_name)
    else:
        text = _decode_text(content, encoding, errors)
        may_be_truncated = not text.endswith(("\r", "\n"))
        candidates = [(each, _parse_rows(text, each, is_header)) for each in _DELIMITERS]
    tables: dict[str, Table] = {}
    widest_row: Cells = []
    for name, cell_rows in candidates:
        rows = enumerate(cell_rows, start=1)
        for _, cells in itertools.islice(rows, _MAX_HEADER_ROW):
            if is_header(cells):
                filled_rows = {number: row for number, row in rows if any(row)}
                tables[name] = Table(cells, filled_rows, may_be_truncated)
                break
            widest_row = max(widest_row, cells, key=lambda row: sum(map(bool, row)))
        if tables and not is_workbook:
            break
    if len(tables) > 1:
        raise ConfigurationError(f"sheets {list(tables)} all have labels; choose one with --sheet")
    return next(iter(tables.values()), Table(widest_row, {}))


@contextlib.contextmanager
def _open_content(path: Path) -> Iterator[IO[bytes] | gzip.GzipFile]:
    """Open the file, or the one table in it if it is a gzip file or a ZIP archive."""
    with path.open("rb") as file:
        signature = file.peek(2)[:2]
        if signature != b"PK" or not zipfile.is_zipfile(path):
            yield gzip.GzipFile(fileobj=file) if signature == _GZIP_SIGNATURE else file
            return
        with zipfile.ZipFile(path) as archive:
            names = [n for n in archive.namelist() if n[-1] != "/" and "__MACOSX" not in n]
            if _WORKBOOK_MEMBERS.intersection(names):
                yield file
            elif len(names) == 1:
                with archive.open(names[0]) as member:
                    yield member
            else:
                raise ConfigurationError(f"the archive has {names[:10]}; unpack the one table")


def _read_sheets(content: bytes, sheet_name: str | None) -> list[tuple[str, Iterator[Cells]]]:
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
            (name, _read_sheet(workbook, content, name))
            for name in ([sheet_name] if sheet_name else visible_names)
        ]
    except (CalamineError, KeyError, ParseError, ValueError, zipfile.BadZipFile) as error:
        raise ConfigurationError(
            f"the workbook is unreadable ({error}); copy the table alone into a new XLSX file "
            "without a password"
        ) from error


def _read_sheet(workbook: CalamineWorkbook, content: bytes, name: str) -> Iterator[Cells]:
    """Return the cells. A cell that is merged over several rows has its value in each."""
    sheet = workbook.get_sheet_by_name(name, load_merged_cells=True)
    last_row, last_column = sheet.end or (0, 0)
    if (last_row + 1) * (last_column + 1) > MAX_CELL_COUNT:
        raise ConfigurationError(
            f"sheet {name!r} reaches row {last_row + 1} and column {last_column + 1}, which "
            f"exceeds {MAX_CELL_COUNT:,} cells; delete stray cells, or save it as CSV"
        )
    cells = sheet.to_python(skip_empty_area=False, preserve_errors=True)
    rows: list[list[object]] = [list(row) for row in cells]
    for row_index, column in find_uncalculated_cells(content, name):
        if row_index < len(rows) and rows[row_index][column : column + 1] in ([""], [0]):
            rows[row_index][column] = UNCALCULATED_CELL
    for (top, column), (bottom, right) in sheet.merged_cell_ranges:
        for row in rows[top : bottom + 1]:
            row[column : column + 1] = rows[top][column : column + 1]
            row[column + 1 : right + 1] = [_CoveredCell() for _ in row[column + 1 : right + 1]]
    return (list(map(_format_cell, row)) for row in rows)


def _decode_text(content: bytes, encoding: str, errors: str) -> str:
    is_utf16 = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        return content.decode("utf-16" if is_utf16 else encoding, errors).removeprefix("\ufeff")
    except (UnicodeError, LookupError) as error:
        raise ConfigurationError(f"{error}; save it as CSV UTF-8 or XLSX") from error


def _parse_rows(text: str, delimiter: str, is_header: Callable[[Cells], bool]) -> Iterator[Cells]:
    """Above the header, an unreadable line without `delimiter` only rules that delimiter out."""
    lines = io.StringIO(text, newline="").readlines()
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    first_line, has_header = 0, False
    try:
        for cells in reader:
            if reader.line_num > first_line + 1:
                # A quote that is never closed would silently absorb the rows below it.
                record = lines[first_line : reader.line_num]
                next(csv.reader(record, delimiter=delimiter, skipinitialspace=True, strict=True))
                _check_ditto_marks(record, delimiter)
            first_line = reader.line_num
            stripped_cells = list(map(str.strip, cells))
            has_header = has_header or is_header(stripped_cells)
            yield stripped_cells
    except csv.Error as error:
        if has_header or delimiter in lines[first_line]:
            raise ConfigurationError(
                f"line {first_line + 1} has an unmatched quote or an oversized cell ({error})"
            ) from error


def _check_ditto_marks(record: list[str], delimiter: str) -> None:
    """Two cells that hold only a quote read as one cell, which has the rows between them."""
    first, last = ([cell.strip() for cell in record[i].split(delimiter)] for i in (0, -1))
    if len(first) == len(last) > 1 and '"' in first and '"' in last:
        raise csv.Error("a cell holds the following rows")


def _format_cell(cell: object) -> str:
    if isinstance(cell, _CoveredCell):
        return cell
    if isinstance(cell, CellError):
        return cell.value
    if isinstance(cell, float) and cell.is_integer():
        return str(int(cell)) if abs(cell) < _MIN_ROUNDED_NUMBER else f"{cell:.14E}"
    return str(cell).strip()
