"""Checks that the columns of a label file have only one reading."""

from collections import defaultdict
from collections.abc import Sequence

from cutlayer.client.scans.image_directory import IMAGE_EXTENSION
from cutlayer.client.scans.label_values import POSITIVE, create_finding_values, normalize_text
from cutlayer.client.scans.table import Table
from cutlayer.protocol.errors import ConfigurationError

_PRESENCE_HEADERS = ("present", "presence", "positive", "value", "result", "status", "assertion")
_FINDING_VALUES = create_finding_values(blank="unknown", uncertain="unknown")
_POSITIVE_KEYS = {"present", "pos", *(k for k, v in _FINDING_VALUES.items() if v == POSITIVE)}
_PRESENCE_KEYS = {"absent", "neg", *_POSITIVE_KEYS, *_FINDING_VALUES}
_MIN_PRESENCE_CELL_FRACTION = 0.9


def find_file_name_columns(table: Table, image_column: int) -> list[int]:
    """Return the columns of file names, if `image_column` holds what may be row numbers."""
    cells = [normalize_text(cell) for cell in table.get_column(image_column) if cell]
    if 2 * sum(map(str.isdecimal, cells)) <= len(cells):
        return []
    return [
        column
        for column in range(len(table.header))
        if 2 * sum(bool(IMAGE_EXTENSION.search(c.lower())) for c in table.get_column(column))
        > len(cells)
    ]


def require_equal_columns(table: Table, columns: Sequence[int], role: str) -> None:
    """Raise ConfigurationError if the candidate `columns` for `role` differ in any row."""
    for other in columns[1:]:
        names = table.header[columns[0]], table.header[other]
        pairs = zip(table.get_column(columns[0]), table.get_column(other), strict=True)
        for number, (cell, other_cell) in zip(table.rows, pairs, strict=True):
            if cell != other_cell:
                has_one_name = normalize_text(names[0]) == normalize_text(names[1])
                raise ConfigurationError(
                    f"two columns could hold the {role}, {names[0]!r} and {names[1]!r}, and row "
                    f"{number} has {cell[:80]!r} and {other_cell[:80]!r} in them; "
                    + ("rename one" if has_one_name else f"choose one with --{role}-column")
                )


def refuse_absent_findings(
    table: Table,
    findings: dict[int, tuple[str, str]],
    unused_columns: Sequence[int],
    has_healthy_rows: bool,
) -> None:
    """Raise ConfigurationError if rows also name findings that their images do not have.

    `findings` holds the image and the normalized label of each row that names a finding.
    """
    fix = "keep only the rows of present findings, or write one column per finding"
    for column in unused_columns:
        cells = dict(zip(table.rows, table.get_column(column), strict=True))
        pairs = [(image, cells[number]) for number, (image, _) in findings.items()]
        if _is_presence_column(table.header[column], pairs):
            raise ConfigurationError(
                f"column {table.header[column]!r} has {sorted({c for _, c in pairs})[:5]}, which "
                f"may say whether each row's finding is present; {fix}. If the column means "
                "something else, delete it"
            )
    labels_by_image = defaultdict(set)
    for image, label in findings.values():
        labels_by_image[image].add(label)
    label_sets = list(labels_by_image.values())
    is_uniform = all(len(labels) > 1 and labels == label_sets[0] for labels in label_sets)
    if is_uniform and len(label_sets) > 1 and not has_healthy_rows:
        raise ConfigurationError(
            f"every image has a row for each of {sorted(label_sets[0])[:20]}; {fix}"
        )


def _is_presence_column(header: str, pairs: Sequence[tuple[str, str]]) -> bool:
    """`pairs` holds each row's image and cell. A property of the image is equal in all its rows."""
    keys = [normalize_text(cell) for _, cell in pairs if cell]
    if sum(key in _PRESENCE_KEYS for key in keys) <= _MIN_PRESENCE_CELL_FRACTION * len(keys):
        return False
    if normalize_text(header) in _PRESENCE_HEADERS:
        return sum(key in _POSITIVE_KEYS for key in keys) < len(pairs)
    is_counter = "2" in keys
    return not is_counter and len(set(pairs)) > len(dict(pairs))
