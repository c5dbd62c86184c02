"""Reads a label file, and sorts its rows into valid, skipped and unselected ones."""

import contextlib
import gc
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from cutlayer.clinic.scans.column_roles import ColumnRoles
from cutlayer.clinic.scans.continuation_rows import (
    expand_table,
    find_shared_image_cells,
    reject_continuation_rows,
)
from cutlayer.clinic.scans.label_rows import LabelFile, LabelOptions, RejectedRow
from cutlayer.clinic.scans.problems import Problem, RowError
from cutlayer.clinic.scans.row_filter import compile_condition
from cutlayer.clinic.scans.row_parser import RowParser
from cutlayer.clinic.scans.shared_images import find_visit_conflicts
from cutlayer.clinic.scans.table import Table, read_table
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
    parser: RowParser, original: Table, options: LabelOptions, views: ViewSelection
) -> LabelFile:
    roles = parser.roles
    truncated_number = max(original.rows, default=0) if original.may_be_truncated else 0
    roles.select_columns(original)
    id_columns = [*roles.list_attribute_columns(), *roles.list_record_columns()]
    original.fill_covered_cells(roles.list_label_columns(), id_columns, parser.is_missing_label)
    formula_errors = roles.clear_uncalculated_cells(original)
    errors_by_image = {
        roles.get_cell(original.rows[number], "image"): message
        for number, message in formula_errors.items()
    }
    expanded, continued_numbers = expand_table(original, parser, options, formula_errors)
    own_numbers = expanded.rows.keys() - continued_numbers
    table, notes = _select_rows(roles, expanded, options.conditions, views)
    _restore_label_cells(roles, table, original, own_numbers & table.rows.keys())
    image_header = roles.get_cell(table.header, "image")
    image_rows = {
        number: cells
        for number, cells in table.rows.items()
        if roles.get_cell(original.rows[number], "image")
    }
    image_table = Table(table.header, image_rows)
    notes += parser.inspect_labels(table, image_table)
    patient_headers = roles.list_possible_patient_headers(image_table)
    label_file = LabelFile(
        rows=[],
        rejected_rows=[],
        notes=notes,
        image_header=image_header,
        reader_rule=options.reader_rule,
        views=views,
        possible_patient_headers=patient_headers,
        excluded_views=_list_excluded_views(roles, expanded, own_numbers, views),
        continued_views=_list_excluded_views(roles, expanded, continued_numbers, views),
        formula_errors=errors_by_image,
        patient_cells=[
            (roles.get_cell(cells, "image"), roles.get_cell(cells, "patient"))
            for cells in expanded.rows.values()
        ],
    )
    shared_images = find_shared_image_cells(expanded, parser)
    for number, cells in table.rows.items():
        try:
            if number in formula_errors:
                raise RowError("invalid_label", formula_errors[number])
            label_file.rows.append(parser.parse_row(number, cells, number == truncated_number))
        except RowError as error:
            roles.refuse_other_header(number, cells)
            class_indices = parser.find_possible_classes(cells)
            image = roles.get_cell(cells, "image")
            problem = Problem(number, error.reason, str(error))
            label_file.rejected_rows.append(
                RejectedRow(problem, image, class_indices, shared_images.get(number, ""))
            )
    label_file.visit_conflicts.update(
        find_visit_conflicts(parser, original, expanded, continued_numbers, label_file)
    )
    reject_continuation_rows(label_file, continued_numbers)
    parser.check_named_findings(table, label_file.rows)
    parser.check_finding_columns(table, label_file.rows)
    return label_file


def _list_excluded_views(
    roles: ColumnRoles, table: Table, numbers: Iterable[int], views: ViewSelection
) -> dict[str, set[str]]:
    excluded_views = defaultdict(set)
    for cells in map(table.rows.__getitem__, numbers):
        if (view := views.find_excluded_view(roles.get_views(cells))) is not None:
            excluded_views[roles.get_cell(cells, "image")].add(view)
    return dict(excluded_views)


def _select_rows(
    roles: ColumnRoles, table: Table, conditions: Sequence[str], views: ViewSelection
) -> tuple[Table, list[str]]:
    tests = {
        f"--where {text!r}": compile_condition(text, table.header, roles.check_encoding)
        for text in conditions
    }
    tests[f"the task's views {views.names}"] = lambda cells: (
        False not in map(views.is_accepted, roles.get_views(cells))
    )
    rows, notes = dict(table.rows), []
    for name, is_selected in tests.items():
        numbers = [number for number, cells in rows.items() if not is_selected(cells)]
        if numbers:
            notes.append(f"{len(numbers)} rows, such as {numbers[:3]}, are left out by {name}.")
        for number in numbers:
            roles.refuse_other_header(number, rows.pop(number))
    return Table(table.header, rows), notes


def _restore_label_cells(
    roles: ColumnRoles, table: Table, original: Table, numbers: Iterable[int]
) -> None:
    """A label that trains is never taken from another row, since `same` may be a class."""
    columns = roles.list_label_columns()
    for number in numbers:
        if (cells := table.rows[number]) is not (own := original.rows[number]):
            table.rows[number] = [own[i] if i in columns else cell for i, cell in enumerate(cells)]
