"""Finds the formulas that a program wrote into an XLSX file without their results.

The workbook reader returns such a cell as an empty one, and has no access to formulas.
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
    """Yield row and column indices, from 0. Other formats than XLSX have no such cells."""
    if not zipfile.is_zipfile(file := io.BytesIO(content)):
        return
    with zipfile.ZipFile(file) as archive:
        if _WORKBOOK_MEMBER not in archive.namelist():
            return
        sheet = archive.read(_find_sheet_member(archive, sheet_name))
    if not _FORMULA_TAG.search(sheet):
        return
    row_number = 0
    for _, row in ElementTree.iterparse(io.BytesIO(sheet)):
        if row.tag.rpartition("}")[2] != "row":
            continue
        row_number, column_number = int(row.get("r", row_number + 1)), 0
        for cell in row.iterfind("{*}c"):
            column_number = _parse_column_number(cell.get("r", "")) or column_number + 1
            value = cell.findtext("{*}v")
            has_result = value or (value == "" and cell.get("t") == "str")
            if not has_result and cell.find("{*}f") is not None:
                yield row_number - 1, column_number - 1
        row.clear()


def _find_sheet_member(archive: zipfile.ZipFile, sheet_name: str) -> str:
    workbook = ElementTree.fromstring(archive.read(_WORKBOOK_MEMBER))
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
