"""The conditions of `--where`, which select rows of a label file by any column."""

import math
import operator
import re
import unicodedata
from collections.abc import Callable

from cutlayer.clinic.scans.label_values import PLACEHOLDER_KEYS, compile_wildcards, normalize_text
from cutlayer.clinic.scans.table import Cells
from cutlayer.protocol.errors import ConfigurationError

_CONDITION = re.compile(r"(.+?)(!=|<=|>=|==?|<|>)(.*)")
_COMPARISONS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}
# "1,234" does not match, since its comma may separate thousands or decimals.
_QUANTITY = re.compile(
    r"(>=?|≥)?(?![-+]?[1-9]\d{0,2},\d{3}(?!\d))([-+]?(?:\d*[.,])?\d+(?:e[-+]?\d+)?)(\+)?(\D*)"
)
_DICOM_AGE = re.compile(r"\d{3}[dwm]")
_AGE_UNIT = re.compile(r"y|yo|yrs?|(year|month|week|day)s?")
_UNITS_PER_YEAR = {"y": 1, "m": 12, "w": 365.25 / 7, "d": 365.25}


def parse_condition(condition: str, header: Cells) -> tuple[int, str, str]:
    """Return the column, the relation and the value. Raises ConfigurationError."""
    if not (match := _CONDITION.fullmatch(condition)):
        raise ConfigurationError(f"--where {condition!r} is not of the form COLUMN=VALUE")
    name, relation, value = match.groups()
    columns = [i for i, cell in enumerate(header) if normalize_text(cell) == normalize_text(name)]
    if len(columns) != 1:
        raise ConfigurationError(
            f"--where {condition!r}: {len(columns)} columns are named {name!r} among {header[:40]}"
        )
    return columns[0], relation, value


def compile_condition(
    condition: str, header: Cells, check_encoding: Callable[[str, str], None]
) -> Callable[[Cells], bool]:
    """Return the test of a row. Both functions raise ConfigurationError."""
    column, relation, value = parse_condition(condition, header)
    # A wildcard stands for characters, so it must see a code's leading zeros.
    patterns = [(compile_wildcards(each), "*" not in each) for each in value.split("|")]

    def is_match(cell: str) -> bool:
        return any(
            pattern.fullmatch(normalize_text(cell, converts_numbers))
            for pattern, converts_numbers in patterns
        )

    def is_selected(cells: Cells) -> bool:
        cell = cells[column] if column < len(cells) else ""
        if relation not in _COMPARISONS:
            # An undecodable byte can only equal a letter outside ASCII, or be a no-break space.
            readable_text = cell.replace("\N{REPLACEMENT CHARACTER}", "")
            if readable_text != cell and (
                not value.isascii() or is_match(readable_text) != is_match(cell)
            ):
                check_encoding(f"the column of --where {condition!r}", cell)
            return is_match(cell) != (relation == "!=")
        if normalize_text(cell).lstrip("#") in ("", "-", "?", "none", *PLACEHOLDER_KEYS):
            return False
        try:
            return _compare_quantities(cell, relation, value)
        except ValueError as error:
            raise ConfigurationError(f"--where {condition!r} needs numbers: {error}") from error

    return is_selected


def _compare_quantities(cell: str, relation: str, value: str) -> bool:
    (*bounds, unit), (limit, _, limit_unit) = parse_quantity(cell), parse_quantity(value)
    results = {_COMPARISONS[relation](bound, limit) for bound in bounds}
    if unit != limit_unit or len(results) > 1:
        raise ValueError(f"{cell!r} cannot be compared with {value!r}; write both in one form")
    return True in results


def parse_quantity(text: str) -> tuple[float, float, str]:
    """Return the lowest and highest value, which differ for `90+`, and the unit. Ages are years."""
    key = "".join(unicodedata.normalize("NFKC", text).split()).casefold()
    if not (match := _QUANTITY.fullmatch(key.replace("\N{MINUS SIGN}", "-"))):
        raise ValueError(f"{text!r} is no number or is ambiguous; write it like 1234.5")
    number, unit = float(match[2].replace(",", ".")), match[4]
    if _DICOM_AGE.fullmatch(match[0]) or _AGE_UNIT.fullmatch(unit):
        number, unit = number / _UNITS_PER_YEAR[unit[0]], ""
    return number, math.inf if match[1] or match[3] else number, unit
