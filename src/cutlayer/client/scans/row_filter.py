"""The conditions of `--where`, which select rows of a label file by any column."""

import operator
import re
from collections.abc import Callable

from cutlayer.client.scans.label_values import compile_wildcards, normalize_text
from cutlayer.client.scans.table import Cells
from cutlayer.protocol.errors import ConfigurationError

_CONDITION = re.compile(r"(.+?)(!=|<=|>=|==?|<|>)(.*)")
_COMPARISONS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}


def compile_condition(condition: str, header: Cells) -> Callable[[Cells], bool]:
    """Return the test of a row. Both functions raise ConfigurationError."""
    if not (match := _CONDITION.fullmatch(condition)):
        raise ConfigurationError(f"--where {condition!r} is not of the form COLUMN=VALUE")
    name, relation, value = match.groups()
    columns = [i for i, cell in enumerate(header) if normalize_text(cell) == normalize_text(name)]
    if len(columns) != 1:
        raise ConfigurationError(
            f"--where {condition!r}: {len(columns)} columns are named {name!r} among {header[:40]}"
        )
    pattern = compile_wildcards(*value.split("|"))

    def is_selected(cells: Cells) -> bool:
        cell = cells[columns[0]] if columns[0] < len(cells) else ""
        if relation not in _COMPARISONS:
            return bool(pattern.fullmatch(normalize_text(cell))) != (relation == "!=")
        try:
            return bool(cell and _COMPARISONS[relation](float(cell), float(value)))
        except ValueError as error:
            raise ConfigurationError(f"--where {condition!r} needs numbers: {error}") from error

    return is_selected
