"""Cells that refer to the row above, instead of having a value."""

import itertools
import re
from collections.abc import Container, Iterator, Sequence

from cutlayer.clinic.scans.column_roles import ColumnRoles
from cutlayer.clinic.scans.label_values import is_ditto_mark, normalize_text
from cutlayer.clinic.scans.row_filter import compile_condition, parse_condition
from cutlayer.clinic.scans.table import Table
from cutlayer.protocol.errors import ConfigurationError

# In a column of unknown meaning, these may be values: unchanged, elevated, or an empty DICOM name.
_AMBIGUOUS_MARK = re.compile("same|[\N{UPWARDS ARROW}^]+")


def resolve_ditto_marks(table: Table, roles: ColumnRoles, conditions: Sequence[str]) -> Table:
    """Return a copy of `table` in which each ditto mark is replaced by the value above it.

    A mark that one of the `conditions` on its column names is a value.
    """
    rows = dict(table.rows)
    marks = set(filter(is_ditto_mark, set(itertools.chain.from_iterable(rows.values()))))
    for column, name in enumerate(table.header if marks else ()):
        tests, value_keys = [], set[str]()
        for condition in conditions:
            condition_column, _, values = parse_condition(condition, table.header)
            if condition_column == column and column not in roles.list_attribute_columns():
                tests.append(compile_condition(condition, table.header, roles.check_encoding))
                value_keys.update(map(normalize_text, values.split("|")))
        column_marks = {mark for mark in marks if normalize_text(mark) not in value_keys}
        for number, value in _find_marks(table, roles, column, column_marks):
            cells, mark = table.rows[number], table.rows[number][column]
            rows[number] = resolved = [*rows[number][:column], value, *rows[number][column + 1 :]]
            if (
                _AMBIGUOUS_MARK.fullmatch(normalize_text(mark))
                and mark != roles.get_cell(cells, "image")
                and any(is_selected(resolved) != is_selected(cells) for is_selected in tests)
            ):
                raise ConfigurationError(
                    f"row {number} has {mark!r} in column {name!r}. If that means {value!r} above, "
                    f"write the value out; otherwise name it in a --where on that column, such as "
                    f"--where '{name}!={mark}', or --where '{name}=*|{mark}' to keep such rows"
                )
    return Table(table.header, rows)


def _find_marks(
    table: Table, roles: ColumnRoles, column: int, marks: Container[str]
) -> Iterator[tuple[int, str]]:
    """Yield the row number of each of `marks` in `column`, and the value above it.

    An empty cell is no value in a row without an image, or in a heading of one cell.
    """
    value = ""
    for (number, cells), cell in zip(table.rows.items(), table.get_column(column), strict=True):
        if cell in marks:
            yield number, value
        elif cell or (
            value
            and (image := roles.get_cell(cells, "image"))
            and image not in marks
            and sum(map(bool, cells)) > 1
        ):
            value = cell
