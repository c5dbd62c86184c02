"""Rows without an image of their own that may describe the image above them."""

import itertools
import re
from collections.abc import Container, Sequence

from cutlayer.clinic.scans.combination import collect_labels_and_patients, combine_rows
from cutlayer.clinic.scans.ditto_marks import resolve_ditto_marks
from cutlayer.clinic.scans.label_rows import LabelFile, LabelOptions, LabelRow, RejectedRow
from cutlayer.clinic.scans.label_values import Label, list_class_indices
from cutlayer.clinic.scans.patients import are_different_patients
from cutlayer.clinic.scans.problems import Problem, RowError
from cutlayer.clinic.scans.row_parser import EMPTY_IMAGE_MESSAGE, RowParser
from cutlayer.clinic.scans.table import Cells, Table
from cutlayer.protocol.errors import ConfigurationError

_MIN_EMBEDDED_ID_LENGTH = 4


def expand_table(
    table: Table, parser: RowParser, options: LabelOptions, formula_numbers: Container[int]
) -> tuple[Table, set[int]]:
    """Return `table` written out, and the numbers of its continuation rows.

    Ditto marks are resolved, and a continuation row's empty cells are read as merged cells.
    """
    roles, label_columns = parser.roles, parser.roles.list_label_columns()
    expanded = resolve_ditto_marks(table, roles, options.conditions)
    numbers = set()
    first = above = separate = Cells()
    for number, cells in expanded.rows.items():
        image = roles.get_cell(cells, "image")
        if image and image == roles.get_cell(table.rows[number], "image"):
            if _omits_embedded_patient(parser, cells, above):
                expanded.rows[number] = _fill_cells(cells, above, [roles.patient_column])
            first = above = expanded.rows[number]
            separate = []
            continue
        # Below a record without a film, an empty patient or examination cell is that record's.
        record = _fill_cells(cells, separate, roles.list_record_columns())
        if above and (image or _may_continue(parser, record, above, number in formula_numbers)):
            # In a column that the image's first row leaves empty, an empty cell is a value.
            columns = {i for i, cell in enumerate(first) if cell}.difference(label_columns)
            is_healthy = options.blank_rows == "healthy" and _has_other_reader(parser, cells, above)
            if not (is_healthy or any(roles.get_label_cells(cells))):
                columns.update(label_columns)
            above, separate = _fill_cells(cells, above, columns), []
            expanded.rows[number] = above
            numbers.add(number)
        elif sum(map(bool, cells)) > 1 and (  # A single cell may be a heading.
            has_other_patient(parser, record, above)
            or _has_other_examination(parser, record, above)
        ):
            separate = record
    return expanded, numbers


def _fill_cells(cells: Cells, above: Cells, columns: Container[int | None]) -> Cells:
    pairs = enumerate(itertools.zip_longest(cells, above, fillvalue=""))
    return [own or (cell if i in columns else "") for i, (own, cell) in pairs]


def _omits_embedded_patient(parser: RowParser, cells: Cells, above: Cells) -> bool:
    """Return whether the patient cell is empty, and both image cells contain the ID above it."""
    get_cell = parser.roles.get_cell
    if get_cell(cells, "patient") or len(cells) != len(above):
        return False
    patient = get_cell(above, "patient")
    if not (any(map(str.isalpha, patient)) and any(map(str.isdecimal, patient))):
        return False  # A number or a word can occur in any path, as `0001` in `IM-0001-0001.dcm`.
    return len(patient) >= _MIN_EMBEDDED_ID_LENGTH and all(
        re.search(rf"(?<![^\W_]){re.escape(patient)}(?![^\W_])", get_cell(row, "image"))
        for row in (cells, above)
    )


def has_other_patient(parser: RowParser, cells: Cells, above: Cells) -> bool:
    patient, patient_above = (parser.roles.get_cell(row, "patient") for row in (cells, above))
    # An unquoted separator can shift a finding into the patient cell.
    return are_different_patients(patient, patient_above) and not parser.names_finding(patient)


def _has_other_reader(parser: RowParser, cells: Cells, above: Cells) -> bool:
    get_cell = parser.roles.get_cell
    return get_cell(cells, "reader") not in ("", get_cell(above, "reader"))


def _has_other_examination(parser: RowParser, cells: Cells, above: Cells) -> bool:
    if len(cells) > max(len(above), len(parser.roles.header)):
        return False  # An unquoted separator may have shifted `cells`.
    pairs = zip(*map(parser.roles.get_examination_cells, (cells, above)), strict=True)
    # These cells have the same placeholders and number formats as patient IDs.
    return any(itertools.starmap(are_different_patients, pairs))


def _may_continue(parser: RowParser, cells: Cells, above: Cells, has_formula: bool) -> bool:
    """Return False if `cells`, with an empty image cell, are totals or a record without a film."""
    roles = parser.roles
    patient, patient_above = roles.get_cell(cells, "patient"), roles.get_cell(above, "patient")
    omits_patient = bool(patient_above) and not patient
    if has_other_patient(parser, cells, above) or roles.is_further_header(above):
        return False
    has_single_cell = sum(map(bool, cells)) == 1
    if parser.has_totals(cells):
        return has_single_cell and parser.may_name_finding(cells)  # As in `Effusion 2 cm`.
    if has_single_cell and parser.may_name_finding(cells, accepts_unknown_name=omits_patient):
        return True
    if _has_other_examination(parser, cells, above):
        if omits_patient and patient_above == roles.get_cell(above, "image"):
            return True  # The image cell names the films of all of this patient's examinations.
        # Named findings add up, and the image cell may name a directory of several examinations.
        return parser.has_named_findings and (has_formula or parser.may_name_finding(cells))
    if _has_other_reader(parser, cells, above):
        return True
    if has_formula:
        return parser.has_named_findings
    if not any(labels := roles.get_label_cells(cells)) or labels == roles.get_label_cells(above):
        return True
    if not parser.may_add_finding(cells):
        return False  # One reader would contradict the row above.
    if parser.has_named_findings or omits_patient:
        return True
    # A column per finding needs no second row, so another name or date marks another record.
    role_columns = {*roles.list_label_columns(), *roles.list_attribute_columns()}
    pairs = enumerate(itertools.zip_longest(cells, above, fillvalue=""))
    return all(own in ("", cell) for i, (own, cell) in pairs if i not in role_columns)


def find_shared_image_cells(expanded: Table, parser: RowParser) -> dict[int, str]:
    """Map each row without an image that may be a later examination to the image cell above it.

    If that cell names several files, some may be this examination's. Rows with the same label are
    omitted, and so are image cells that state their own examination.
    """
    roles, image_cells, above = parser.roles, {}, Cells()
    for number, cells in expanded.rows.items():
        if image := roles.get_cell(cells, "image"):
            # A short ID, such as a visit's number, can occur in any name.
            is_one_examination = any(
                cell == image or (len(cell) >= _MIN_EMBEDDED_ID_LENGTH and cell in image)
                for cell in roles.get_examination_cells(cells)
            )
            above = [] if is_one_examination else cells
        elif has_other_patient(parser, cells, above):
            above = []
        elif above and _may_contradict(parser, number, cells, above):
            image_cells[number] = roles.get_cell(above, "image")
    return image_cells


def _may_contradict(parser: RowParser, number: int, cells: Cells, above: Cells) -> bool:
    has_other_examination = _has_other_examination(parser, cells, above)
    if not (has_other_examination or parser.roles.get_cell(above, "patient")):
        return False
    columns = set(range(len(above))).difference(parser.roles.list_label_columns())
    try:
        row = parser.parse_row(number, _fill_cells(cells, above, columns), False)
        return row.label != parser.parse_row(number, above, False).label
    except RowError as error:
        # In a column of names, text such as `cancelled` is no label.
        is_label = not parser.has_named_findings or parser.may_name_finding(cells)
        # Beside a patient's ID, a number such as `1?` or `2` is a reading and no total.
        is_reading = bool(parser.roles.get_cell(cells, "patient")) and parser.has_totals(cells)
        is_record = has_other_examination or is_reading
        return is_record and is_label and error.reason != "missing_label"
    except ConfigurationError:
        return False  # The caller raises it, unless a condition excludes the row.


def reject_continuation_rows(label_file: LabelFile, numbers: Container[int]) -> None:
    """Reject the valid rows with these `numbers`, since each may also mean an unnamed image.

    If they change their image's label or patient, they keep its name, which skips the image.
    """
    has_row_per_finding = label_file.has_row_per_finding

    def combine_labels(rows: Sequence[LabelRow]) -> set[tuple[Label, str]]:
        combined = combine_rows(rows, has_row_per_finding, label_file.reader_rule)
        return collect_labels_and_patients([combined] if combined else rows)

    rows_by_image = {
        row.image: list[LabelRow]() for row in label_file.rows if row.number in numbers
    }
    for row in label_file.rows:
        if row.image in rows_by_image:
            rows_by_image[row.image].append(row)
    for image, rows in rows_by_image.items():
        own_rows = [row for row in rows if row.number not in numbers]
        is_changed = combine_labels(rows) != combine_labels(own_rows)
        label_file.rejected_rows.extend(
            RejectedRow(
                Problem(row.number, "missing_image", EMPTY_IMAGE_MESSAGE),
                image if is_changed else "",
                set(list_class_indices(row.label) if is_changed else ()),
            )
            for row in rows
            if row.number in numbers
        )
    label_file.rows[:] = [row for row in label_file.rows if row.number not in numbers]
    label_file.rejected_rows.sort(key=lambda row: row.problem.row)
