"""Checks that the columns of a label file have only one reading."""

import math
import re
from collections import Counter
from collections.abc import Callable, Sequence

from cutlayer.clinic.scans.headers import COLUMN_HEADERS_BY_KEYWORD
from cutlayer.clinic.scans.image_directory import IMAGE_EXTENSION
from cutlayer.clinic.scans.label_rows import LabelRow
from cutlayer.clinic.scans.label_values import (
    NEGATIVE,
    PLACEHOLDER_KEYS,
    POSITIVE,
    ClassNames,
    create_finding_values,
    is_ditto_mark,
    normalize_text,
)
from cutlayer.clinic.scans.row_filter import parse_quantity
from cutlayer.clinic.scans.table import Cells, Table
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.views import FRONTAL_VIEWS, KNOWN_VIEWS, normalize_view

HEADER_GROUPS: dict[str, list[tuple[str, ...]]] = {
    "image": [
        ("image", "image index", "path", "file", "file name", "image id"),
        *COLUMN_HEADERS_BY_KEYWORD.values(),
        ("study", "study id", "directory"),
    ],
    "label": [
        ("label", "labels", "finding labels", "findings", "finding"),
        ("finding label", "class name"),
    ],
    "patient": [
        ("patient", "patient id"),
        ("mrn", "patient mrn", "medical record number", "subject id", "participant id"),
        ("patient number", "patient no", "patient no.", "patient #", "pat id", "pt id", "pid"),
    ],
    "reader": [("reader id",), ("rad id",), ("reader",), ("radiologist",), ("annotator",)],
}
"""The default headers of each role. A group counts only if no earlier one has a column."""

VIEW_HEADERS = ("view", "projection", "view position", "ap/pa", "frontal/lateral")

EXAMINATION_HEADER = re.compile(
    r"(accession|acc\.?|study|exam(ination)?|visit|order|acquisition)"
    r"((instance)?u?id|n(o|r|um|umber)\.?|#|date(/?time)?)|accession"
)
"""The normalized header of an examination's ID or date. A plain `date` may be that of a reading."""

_PRESENCE_HEADERS = ("present", "presence", "positive", "value", "result", "status", "assertion")
_FINDING_VALUES = create_finding_values(blank="unknown", uncertain="unknown")
_POSITIVE_KEYS = {"present", "pos", *(k for k, v in _FINDING_VALUES.items() if v == POSITIVE)}
_PRESENCE_KEYS = {"absent", "neg", *_POSITIVE_KEYS, *_FINDING_VALUES}
_MIN_MATCHING_CELL_FRACTION = 0.75
_SCORE_HEADER = re.compile(
    r"prob(a|s?$)|conf(idence|$)|likelihood|certainty|logit|^(p|value|(ai|model|pred.*)?score)$"
)
_COORDINATE_HEADER = re.compile(
    r"(b?box\W*|c|cent(er|re))?([xywh]|left|top|right|bottom)(\d|min|max|cent(er|re))?\W*"
)
_METADATA_HEADER = re.compile(r"(patient\W?s?)?(age|sex|gender)\b|.*(width|height|spacing|date\b)")
_PATIENT_HEADER = re.compile(r"pa[tcz]ien|subj|person|^(pa?t|case)(\b|n|id)|^(name|id)$")
_IDENTIFIER = re.compile(
    r"(?!\d{4}-\d\d-\d\d$|\d\d-\d\d-\d{4}$)([^\W\d]+[ -]?\d+|\d[\d -]{4,}|[\da-f-]{8,})"
)
_MISSING_HEADER = re.compile(
    r"(unnamed:\d+|column\d+|\.\.\.\d+)?"
)  # pandas, Excel and R name them.
_HEADER_QUALIFIER = re.compile(r"\W*(left|right|bilateral|both|lt?|rt?|\d+)\W*")
_MIN_HEALTHY_ROW_COUNT = 5
_MAX_GRADE_COUNT = 5
_MAX_MEAN_IMAGES_PER_PATIENT = 20

# A column with more distinct cells holds IDs or free text.
_MAX_DISTINCT_LABEL_COUNT = 5000


def find_columns(header: Sequence[str], names: Sequence[str]) -> list[int]:
    keys = set(map(normalize_text, names))
    return [column for column, cell in enumerate(header) if normalize_text(cell) in keys]


def find_file_name_columns(table: Table, image_column: int) -> list[int]:
    """Return the columns of file names, if `image_column` holds what may be row numbers."""
    cells = list(filter(None, table.get_column(image_column)))
    if 2 * sum(_is_number(cell) for cell in cells) <= len(cells):
        return []
    return [
        column
        for column in range(len(table.header))
        if 2 * sum(bool(IMAGE_EXTENSION.search(c.lower())) for c in table.get_column(column))
        > len(cells)
    ]


def holds_views(cells: Cells) -> bool:
    """Return whether a column distinguishes frontal from lateral films, whatever its header."""
    if len(texts := set(cells)) > _MAX_DISTINCT_LABEL_COUNT:
        return False
    views = {text: normalize_view(text) for text in texts if not is_ditto_mark(text)}
    cells = [cell for cell in cells if cell in views]
    has_both = "LATERAL" in views.values() and not FRONTAL_VIEWS.isdisjoint(views.values())
    return has_both and _has_mostly(cells, lambda cell: views[cell] in KNOWN_VIEWS)


def _exclude_metadata(header: Cells, columns: Sequence[int]) -> list[int]:
    """Return `columns` without ages, dates, boxes and the like. A lone `y` may be a label."""
    keys = {column: normalize_text(header[column]) for column in columns}
    coordinates = [column for column in columns if _COORDINATE_HEADER.fullmatch(keys[column])]
    excluded = coordinates if len(coordinates) > 1 else []
    return [i for i in columns if i not in excluded and not _METADATA_HEADER.match(keys[i])]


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


def find_possible_patient_headers(table: Table, columns: Sequence[int], images: Cells) -> list[str]:
    """Return the headers of the `columns` whose cells are identifiers that a few images share."""
    headers, image_count = [], len(set(images))
    for column in _exclude_metadata(table.header, columns):
        cells, header = table.get_column(column), normalize_text(table.header[column])
        if (
            max(1, image_count / _MAX_MEAN_IMAGES_PER_PATIENT) < len(set(cells)) < image_count
            and (_PATIENT_HEADER.search(header) or _has_mostly(cells, _IDENTIFIER.fullmatch))
            and not _varies_within(images, cells)
        ):
            headers.append(table.header[column])
    return headers


def refuse_presence_columns(
    table: Table,
    rows: Sequence[LabelRow],
    label_column: int,
    columns: Sequence[int],
    is_multilabel: bool,
) -> None:
    """Raise ConfigurationError if unused `columns` may say whether a row's label applies."""
    named_rows = [row for row in rows if row.finding_count or not is_multilabel]
    images, labels = [row.image for row in named_rows], [row.label for row in named_rows]
    named_table = Table(table.header, {row.number: table.rows[row.number] for row in named_rows})
    has_row_per_finding = max((row.finding_count for row in rows), default=0) == 1
    # If the labels tell no image from another, or call none healthy, another column may do so.
    lacks_healthy_rows = len(named_rows) == len(rows)
    pair_count = len(set(zip(images, labels, strict=True)))
    is_uniform = 1 < len(set(images)) == pair_count / len(set(labels)) and lacks_healthy_rows
    healthy_numbers = {row.number for row in rows} - named_table.rows.keys()
    healthy_table = Table(table.header, {number: table.rows[number] for number in healthy_numbers})
    score_columns, label_keys = [], list(map(normalize_text, named_table.get_column(label_column)))
    for column in _exclude_metadata(table.header, columns):
        header = normalize_text(table.header[column])
        if not (is_uniform or has_row_per_finding or header in _PRESENCE_HEADERS):
            continue
        cells = named_table.get_column(column)
        keys = list(map(normalize_text, cells))
        has_score_header = has_row_per_finding and bool(_SCORE_HEADER.search(header))
        is_numeric, varies = _has_mostly(cells, _is_number), _varies_within(label_keys, keys)
        is_grade = varies and (is_numeric or len(set(keys)) <= _MAX_GRADE_COUNT)
        is_score = is_grade and lacks_healthy_rows and (is_uniform or has_row_per_finding)
        is_boolean = _has_mostly(keys, _PRESENCE_KEYS.__contains__)
        is_filled = sum(map(bool, keys)) >= _MIN_MATCHING_CELL_FRACTION * len(keys)
        if varies and is_filled and (is_numeric or is_boolean) and has_row_per_finding:
            is_score |= _is_unset(healthy_table.get_column(column))
        fractions = {n for n in map(_parse_number, set(cells) if is_numeric else ()) if 0 < n < 1}
        if not fractions and is_boolean:
            if header in _PRESENCE_HEADERS or has_score_header:
                # Beside a single class, a `result` column may only repeat the label.
                is_score |= is_multilabel or varies
            else:
                is_score |= "2" not in keys and _varies_within(images, keys)  # Not a counter.
        elif has_score_header and is_numeric:
            is_score = True
        elif fractions and _has_mostly(cells, lambda cell: 0 <= _parse_number(cell) <= 1):
            sides = {_parse_number(cell) < 0.5 for cell in set(cells) if _is_number(cell)}
            is_score |= len(sides) > 1 or _varies_within(images, keys)
        if is_score and not _POSITIVE_KEYS.issuperset(keys):
            score_columns.append(column)
    if score_columns:
        examples = (
            f"column {table.header[i]!r} has {sorted(set(named_table.get_column(i)))[:3]}"
            for i in score_columns
        )
        raise ConfigurationError(
            f"{', '.join(examples):.800}, which may say whether each row's finding is present; "
            "keep only the rows of present findings and a `No Finding` row for each other image. "
            "If a column means something else, pass --ignore-column HEADER (* for any text)"
        )


def _is_unset(healthy_cells: Cells) -> bool:
    """Return whether a column is blank in every healthy row, or constant in several."""
    keys = set(map(normalize_text, set(healthy_cells))).difference(("", "-"), PLACEHOLDER_KEYS)
    return not keys or (len(keys) == 1 and len(healthy_cells) >= _MIN_HEALTHY_ROW_COUNT)


def _parse_number(text: str) -> float:
    """Return NaN unless `text` is a number or a percentage."""
    try:
        number, _, unit = parse_quantity(text)
    except ValueError:
        return math.nan
    return number / {"": 1, "%": 100}.get(unit, math.nan)


def _is_number(text: str) -> bool:
    return not math.isnan(_parse_number(text))


def _has_mostly(keys: Sequence[str], predicate: Callable[[str], object]) -> bool:
    counts = Counter(filter(None, keys))
    match_count = sum(count for key, count in counts.items() if predicate(key))
    return match_count > 0 and match_count >= _MIN_MATCHING_CELL_FRACTION * counts.total()


def _varies_within(groups: Sequence[object], keys: Sequence[str]) -> bool:
    return len(set(zip(groups, keys, strict=True))) > len(set(groups))


def refuse_further_findings(
    table: Table, rows: Sequence[LabelRow], column: int, classes: ClassNames
) -> None:
    """A finding that only the unused `column` names would train as negative."""
    texts = {text for text in table.get_column(column) if not text.isdecimal()}
    if len(texts) > _MAX_DISTINCT_LABEL_COUNT:
        return
    named = {text: indices for text in texts if (indices := classes.find_named_classes(text))}
    for row in rows if named else ():
        text = "".join(table.rows[row.number][column : column + 1])
        if isinstance(row.label, tuple) and NEGATIVE in (row.label[i] for i in named.get(text, ())):
            raise ConfigurationError(
                f"row {row.number} has {text[:80]!r} in column {table.header[column]!r}, but not "
                "in its label; join all findings in the label column with |, or name that column "
                "with --label-column to ignore the others"
            )


def refuse_second_finding_column(
    table: Table, rows: Sequence[LabelRow], column: int, classes: ClassNames
) -> None:
    """A positive in a finding's second, unused `column` would be lost, as under a merged header."""
    first_column = _find_first_finding_column(table.header, column, classes)
    if first_column is None or (index := classes.find_index(table.header[first_column])) is None:
        return
    keys = dict(zip(table.rows, map(normalize_text, table.get_column(column)), strict=True))
    if not _has_mostly([keys[row.number] for row in rows], _PRESENCE_KEYS.__contains__):
        return
    for row in rows:
        is_positive = isinstance(row.label, tuple) and row.label[index] == POSITIVE
        if keys[row.number] in _POSITIVE_KEYS and not is_positive:
            header = table.header[column]
            raise ConfigurationError(
                f"row {row.number} is positive in column {column + 1} ({header or 'no header'}), "
                f"which may belong to the finding {table.header[first_column]!r}, and not in that "
                "finding's own column; combine them into one column. If it means something else, "
                f"pass --ignore-column {header!r}"
            )


def _find_first_finding_column(header: Cells, column: int, classes: ClassNames) -> int | None:
    """Return the column whose header `column` shares, or repeats with a side or a number."""
    keys = list(map(normalize_text, header))
    if _MISSING_HEADER.fullmatch(keys[column]):
        return max(
            (i for i in range(column) if not _MISSING_HEADER.fullmatch(keys[i])), default=None
        )
    for other, key in enumerate(keys):
        has_qualifier = key in keys[column] and _HEADER_QUALIFIER.fullmatch(
            keys[column].replace(key, "", 1)
        )
        if has_qualifier and classes.find_index(header[other]) is not None:
            return other
    return None
