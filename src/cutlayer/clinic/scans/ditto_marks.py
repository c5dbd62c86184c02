"""Cells that refer to the row above, instead of having a value."""

from collections.abc import Iterator, Sequence

from cutlayer.clinic.scans.column_roles import ColumnRoles
from cutlayer.clinic.scans.label_values import is_ditto_mark, normalize_text
from cutlayer.clinic.scans.row_filter import compile_condition, parse_condition
from cutlayer.clinic.scans.table import Table
from cutlayer.protocol.errors import ConfigurationError

# In a column of unknown meaning, these may be values, as in better, same, worse.
_AMBIGUOUS_MARKS = ("same", "\N{UPWARDS ARROW}")


def resolve_ditto_marks(table: Table, roles: ColumnRoles) -> set[int]:
    """Change `table` in place, and return the numbers of the rows with a ditto mark as image.

    These lose all their ditto marks, and so read as rows with an empty image cell.
    In other rows, a ditto mark as patient, reader, modality or view becomes the last value above.
    """
    numbers = set()
    for number, cells in table.rows.items():
        if is_ditto_mark(roles.get_cell(cells, "image")):
            numbers.add(number)
            cells[:] = ["" if is_ditto_mark(cell) else cell for cell in cells]
    for column in roles.list_attribute_columns():
        for number, value in _find_marks(table, column):
            table.rows[number][column] = value
    return numbers


def resolve_condition_marks(table: Table, roles: ColumnRoles, conditions: Sequence[str]) -> Table:
    """Return a copy of `table` for `conditions`, whose columns may hold labels too.

    A mark that a condition on its column names is a value.
    """
    rows = dict(table.rows)
    parsed = [parse_condition(condition, table.header) for condition in conditions]
    for condition, (column, _, _) in zip(conditions, parsed, strict=True):
        is_selected = compile_condition(condition, table.header, roles.check_encoding)
        values = [each for i, _, text in parsed if i == column for each in text.split("|")]
        for number, value in _find_marks(table, column, list(map(normalize_text, values))):
            cells, mark = table.rows[number], table.rows[number][column]
            rows[number] = resolved = [*rows[number][:column], value, *rows[number][column + 1 :]]
            is_ambiguous = normalize_text(mark) in _AMBIGUOUS_MARKS
            if is_ambiguous and is_selected(resolved) != is_selected(cells):
                name = table.header[column]
                raise ConfigurationError(
                    f"row {number} has {mark!r} in column {name!r}. If that means {value!r} above, "
                    f"write the value out; otherwise name it in a --where on that column, such as "
                    f"--where '{name}!={mark}', or --where '{name}=*|{mark}' to keep such rows"
                )
    return Table(table.header, rows)


def _find_marks(
    table: Table, column: int, value_keys: Sequence[str] = ()
) -> Iterator[tuple[int, str]]:
    """Yield the row number of each ditto mark outside `value_keys`, and the last value above it."""
    value = ""
    for number, cell in zip(table.rows, table.get_column(column), strict=True):
        if is_ditto_mark(cell) and normalize_text(cell) not in value_keys:
            yield number, value
        else:
            value = cell or value
