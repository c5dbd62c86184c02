"""Image cells that name the films of several visits, of which one lacks the cell's label."""

import re
from collections import defaultdict
from collections.abc import Container, Mapping, Sequence

from cutlayer.clinic.scans.columns import EXAMINATION_HEADER
from cutlayer.clinic.scans.combination import combine_rows
from cutlayer.clinic.scans.continuation_rows import has_other_patient
from cutlayer.clinic.scans.label_rows import LabelFile, LabelRow, VisitConflict
from cutlayer.clinic.scans.label_values import Label, normalize_text
from cutlayer.clinic.scans.patients import is_valid_id, normalize_patient_id
from cutlayer.clinic.scans.row_parser import RowParser
from cutlayer.clinic.scans.table import Cells, Table

_AMBIGUOUS_HEADER = re.compile("order.*|acquisition.*|.*time|date")
"""The normalized header of a value that can differ within one visit."""
_TIME_OF_DAY = re.compile(r"[ T]\d\d?:\d\d.*")


def find_visit_conflicts(
    parser: RowParser,
    original: Table,
    expanded: Table,
    continued_numbers: Container[int],
    label_file: LabelFile,
) -> dict[str, VisitConflict]:
    """Return the conflicts by image cell. `label_file.rows` must include continuation rows."""
    roles, headers = parser.roles, list(map(normalize_text, original.header))
    columns = [
        column
        for column, header in enumerate(headers)
        if header in ("date", "visit") or EXAMINATION_HEADER.fullmatch(header)
        if any(is_valid_id("".join(cells[column : column + 1])) for cells in expanded.rows.values())
    ]
    visit_columns = [i for i in columns if not _AMBIGUOUS_HEADER.fullmatch(headers[i])]
    labelled_rows = {
        row.number: row
        for row in label_file.rows
        if row.number not in continued_numbers
        or any(roles.get_label_cells(original.rows[row.number]))
    }

    def find_conflicting_row(numbers: Sequence[int], column: int) -> int | None:
        if len(visits := _group_by_visit(expanded, numbers, column)) < 2:
            return None
        labels = _combine_labels(numbers, labelled_rows, label_file)
        return next(
            (v[0] for v in visits if _combine_labels(v, labelled_rows, label_file) != labels), None
        )

    conflicts = {}
    for numbers in _group_by_image(parser, expanded, label_file) if columns else ():
        if number := next(filter(None, (find_conflicting_row(numbers, i) for i in columns)), None):
            own_numbers = [n for n in numbers if roles.get_cell(original.rows[n], "image")]
            is_explicit = bool(visit_columns) and all(
                find_conflicting_row(own_numbers, column) for column in visit_columns
            )
            for image in (roles.get_cell(original.rows[n], "image") for n in own_numbers):
                conflicts[image] = VisitConflict(number, is_explicit)
    return conflicts


def _group_by_image(parser: RowParser, table: Table, label_file: LabelFile) -> list[list[int]]:
    """Group the row numbers by image cell, as if each were merged over the empty cells below it.

    Rows of excluded views are omitted, and so are rows without an image that repeat its label.
    """
    roles, numbers_by_image, above = parser.roles, defaultdict(list), Cells()
    for number, cells in table.rows.items():
        if roles.get_cell(cells, "image"):
            above = cells
        elif has_other_patient(parser, cells, above):
            above = []
        elif roles.get_label_cells(cells) == roles.get_label_cells(above):
            continue
        if above and False not in map(label_file.views.is_accepted, roles.get_views(cells)):
            numbers_by_image[roles.get_cell(above, "image").rstrip("/\\")].append(number)
    return [numbers for numbers in numbers_by_image.values() if len(numbers) > 1]


def _group_by_visit(table: Table, numbers: Sequence[int], column: int) -> list[list[int]]:
    """Group `numbers` by `column`. An empty cell or a placeholder means the value above it."""
    cells = [_TIME_OF_DAY.sub("", "".join(table.rows[n][column : column + 1])) for n in numbers]
    numbers_by_value, value = defaultdict(list), next(filter(is_valid_id, cells), "")
    for number, cell in zip(numbers, cells, strict=True):
        value = cell if is_valid_id(cell) else value
        numbers_by_value[normalize_patient_id(value)].append(number)
    return list(numbers_by_value.values())


def _combine_labels(
    numbers: Sequence[int], labelled_rows: Mapping[int, LabelRow], label_file: LabelFile
) -> set[Label]:
    rows = [labelled_rows[number] for number in numbers if number in labelled_rows]
    combined = combine_rows(rows, label_file.has_row_per_finding, label_file.reader_rule)
    return {row.label for row in ([combined] if combined else rows)}
