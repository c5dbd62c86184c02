"""Reads a label file, and sorts its rows into valid, skipped and unselected ones."""

import contextlib
import gc
import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

from cutlayer.clinic.scans.column_roles import ColumnRoles
from cutlayer.clinic.scans.ditto_marks import resolve_condition_marks, resolve_ditto_marks
from cutlayer.clinic.scans.label_rows import LabelFile, LabelOptions, RejectedRow
from cutlayer.clinic.scans.problems import Problem, RowError
from cutlayer.clinic.scans.row_filter import compile_condition
from cutlayer.clinic.scans.row_parser import RowParser
from cutlayer.clinic.scans.table import Cells, Table, read_table
from cutlayer.clinic.scans.views import ViewSelection
from cutlayer.protocol.errors import ConfigurationError


@contextlib.contextmanager
def _pause_garbage_collection() -> Iterator[None]:
    """Rows form no cycles, and traversing them again and again doubles the reading time."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@_pause_garbage_collection()
def read_labels(
    path: Path,
    class_names: Sequence[str],
    is_multilabel: bool,
    options: LabelOptions,
    task_views: Sequence[str] = (),
) -> LabelFile:
    """Read a CSV file or workbook. Raises ConfigurationError if it has no usable header."""
    parser = RowParser(class_names, is_multilabel, options)
    try:
        # Another encoding does no harm in the columns that are not used, such as names and notes.
        table = read_table(
            path, options.sheet, parser.roles.is_header, encoding=options.encoding, errors="replace"
        )
        return _parse_table(parser, table, options, ViewSelection(task_views, options.view_aliases))
    except ConfigurationError as error:
        raise ConfigurationError(f"label file {path}: {error}") from error


def _parse_table(
    parser: RowParser, table: Table, options: LabelOptions, views: ViewSelection
) -> LabelFile:
    roles, previous_image = parser.roles, ""
    truncated_number = max(table.rows, default=0) if table.may_be_truncated else 0
    roles.select_columns(table)
    formula_errors = roles.clear_uncalculated_cells(table)
    ditto_numbers = resolve_ditto_marks(table, roles)
    errors_by_image = {roles.get_cell(table.rows[n], "image"): e for n, e in formula_errors.items()}
    excluded_views = _list_excluded_views(roles, table, views)
    table, notes = _select_rows(parser, table, options.conditions, views, ditto_numbers)
    notes += parser.inspect_labels(table)
    image_header = roles.get_cell(table.header, "image")
    patient_headers = roles.list_possible_patient_headers(table)
    label_file = LabelFile(
        rows=[],
        rejected_rows=[],
        notes=notes,
        image_header=image_header,
        reader_rule=options.reader_rule,
        views=views,
        possible_patient_headers=patient_headers,
        excluded_views=excluded_views,
        formula_errors=errors_by_image,
    )
    for number, cells in table.rows.items():
        image = roles.get_cell(cells, "image")
        previous_image = image or previous_image
        try:
            if number in formula_errors:
                raise RowError("invalid_label", formula_errors[number])
            label_file.rows.append(parser.parse_row(number, cells, number == truncated_number))
        except RowError as error:
            roles.refuse_other_header(number, cells)
            class_indices = parser.find_possible_classes(cells)
            may_have_finding = class_indices or number in formula_errors
            if may_have_finding and (parser.has_named_findings or number in ditto_numbers):
                image = previous_image  # A further finding may leave the image cell empty.
            problem = Problem(number, error.reason, str(error))
            label_file.rejected_rows.append(RejectedRow(problem, image, class_indices))
    parser.check_named_findings(table, label_file.rows)
    parser.check_finding_columns(table, label_file.rows)
    return label_file


def _list_excluded_views(
    roles: ColumnRoles, table: Table, views: ViewSelection
) -> dict[str, set[str]]:
    excluded_views = defaultdict(set)
    for cells in table.rows.values():
        if (view := views.find_excluded_view(roles.get_views(cells))) is not None:
            excluded_views[roles.get_cell(cells, "image")].add(view)
    return dict(excluded_views)


def _select_rows(
    parser: RowParser,
    table: Table,
    conditions: Sequence[str],
    views: ViewSelection,
    ditto_numbers: set[int],
) -> tuple[Table, list[str]]:
    roles = parser.roles
    resolved = resolve_condition_marks(table, roles, conditions)
    image_rows = _find_continued_rows(roles, resolved)
    if not parser.has_named_findings:
        image_rows = {number: image_rows[number] for number in image_rows.keys() & ditto_numbers}
    tests = {
        f"--where {text!r}": compile_condition(text, table.header, roles.check_encoding)
        for text in conditions
    }
    tests[f"the task's views {views.names}"] = lambda cells: (
        False not in map(views.is_accepted, roles.get_views(cells))
    )
    rows, notes = dict(table.rows), []
    for name, is_selected in tests.items():
        numbers = []
        for number in rows:
            cells = resolved.rows[number]
            if (above := image_rows.get(number)) is None:
                is_kept = is_selected(cells)
            else:
                pairs = itertools.zip_longest(cells, above, fillvalue="")
                is_kept = is_selected(above) and is_selected([own or cell for own, cell in pairs])
            if not is_kept:
                numbers.append(number)
        if numbers:
            notes.append(f"{len(numbers)} rows, such as {numbers[:3]}, are left out by {name}.")
        for number in numbers:
            roles.refuse_other_header(number, rows.pop(number))
    # A mark in a column without a role must not look like a second value of that column.
    unused_columns = set(roles.list_unused_columns())
    for number, cells in rows.items():
        if (resolved_cells := resolved.rows[number]) is not cells:
            rows[number] = [
                resolved_cells[i] if i in unused_columns else cell for i, cell in enumerate(cells)
            ]
    return Table(table.header, rows), notes


def _find_continued_rows(roles: ColumnRoles, table: Table) -> dict[int, Cells]:
    """Map the number of each row that may hold a further finding to the cells of its image's row.

    Such a row has no image cell, and no patient other than that of the image above it.
    """
    image_rows: dict[int, Cells] = {}
    above = None
    for number, cells in table.rows.items():
        if roles.get_cell(cells, "image"):
            above = cells
        elif above and roles.get_cell(cells, "patient") in ("", roles.get_cell(above, "patient")):
            image_rows[number] = above
    return image_rows
