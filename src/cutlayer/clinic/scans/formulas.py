"""Finds the formulas that a program wrote into an XLSX file without their results.

The workbook reader returns such a cell as an empty one, or as the 0 that the program stored in
place of the result, and has no access to formulas.
"""

import io
import posixpath
import re
import zipfile
from collections.abc import Iterator
from xml.etree import ElementTree

_WORKBOOK_MEMBER = "xl/workbook.xml"
_FORMULA_TAG = re.compile(rb"[<:]f[ >/]")


def find_uncalculated_cells(content: bytes, sheet_name: str) -> Iterator[tuple[int, int]]:
    """Yield row and column indices, from 0. Other formats than XLSX have no such cells.

    In a workbook that awaits a calculation, 0 is no result if all formulas of its column have it.
    """
    if not zipfile.is_zipfile(file := io.BytesIO(content)):
        return
    with zipfile.ZipFile(file) as archive:
        if _WORKBOOK_MEMBER not in archive.namelist():
            return
        workbook = ElementTree.fromstring(archive.read(_WORKBOOK_MEMBER))
        sheet = archive.read(_find_sheet_member(archive, workbook, sheet_name))
    if not _FORMULA_TAG.search(sheet):
        return
    zero_cells, calculated_columns = [], set()
    for row_index, column, cell in _iterate_formula_cells(sheet):
        value, cell_type = cell.findtext("{*}v"), cell.get("t", "n")
        if not value and (value is None or cell_type != "str"):
            yield row_index, column
        elif value == "0" and cell_type == "n":
            zero_cells.append((row_index, column))
        else:
            calculated_columns.add(column)
    if _is_calculation_pending(workbook):
        yield from (cell for cell in zero_cells if cell[1] not in calculated_columns)


def _is_calculation_pending(workbook: ElementTree.Element) -> bool:
    return any(
        settings.get("fullCalcOnLoad") in ("1", "true")
        or settings.get("calcOnSave") in ("0", "false")
        for settings in workbook.iterfind("{*}calcPr")
    )


def _iterate_formula_cells(sheet: bytes) -> Iterator[tuple[int, int, ElementTree.Element]]:
    row_number = 0
    for _, row in ElementTree.iterparse(io.BytesIO(sheet)):
        if row.tag.rpartition("}")[2] != "row":
            continue
        row_number, column_number = int(row.get("r", row_number + 1)), 0
        for cell in row.iterfind("{*}c"):
            column_number = _parse_column_number(cell.get("r", "")) or column_number + 1
            if cell.find("{*}f") is not None:
                yield row_number - 1, column_number - 1, cell
        row.clear()


def _find_sheet_member(
    archive: zipfile.ZipFile, workbook: ElementTree.Element, sheet_name: str
) -> str:
    relationships = ElementTree.fromstring(archive.read("xl/_rels/workbook.xml.rels"))
    targets = {each.get("Id"): each.attrib["Target"] for each in relationships}
    targets_by_name = {
        sheet.get("name"): targets[value]
        for sheet in workbook.iterfind("{*}sheets/{*}sheet")
        for key, value in sheet.items()
        if key.endswith("}id")
    }
    return posixpath.normpath(posixpath.join("/xl", targets_by_name[sheet_name])).lstrip("/")


def _parse_column_number(reference: str) -> int:
    """Return 28 for `AB7`, and 0 for an empty reference."""
    letters = reversed(reference.rstrip("0123456789").upper())
    return sum((ord(letter) - ord("A") + 1) * 26**power for power, letter in enumerate(letters))
