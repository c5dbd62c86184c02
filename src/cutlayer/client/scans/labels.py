"""The label file: which columns mean what, and each row's label in the task's terms."""

import functools
import re
import unicodedata
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from cutlayer.client.scans.problems import Problem, RowError
from cutlayer.client.scans.table import Cells, Table, read_table
from cutlayer.protocol.errors import ConfigurationError

POSITIVE, NEGATIVE, UNKNOWN = 1, 0, -1
POLICIES = {"positive": POSITIVE, "negative": NEGATIVE, "unknown": UNKNOWN}

Label = int | tuple[int, ...]
"""A class index, or POSITIVE, NEGATIVE or UNKNOWN for each finding."""

_DEFAULT_HEADERS = {
    "image": ("image", "image index", "path", "file", "file name", "image id"),
    "label": ("label", "labels", "finding labels", "findings", "finding"),
    "patient": ("patient", "patient id"),
}
_NO_FINDING_NAMES = ("nofinding", "nofindings", "normal")
_WHOLE_NUMBER = re.compile(r"\+?(-?\d{1,9})(?:[.,]0*)?")


@dataclass(frozen=True)
class LabelOptions:
    """How to read a label file. `blank` and `uncertain` are keys of POLICIES.

    `aliases` maps the file's names of classes to the task's; "" ignores a finding.
    """

    image_column: str | None = None
    label_column: str | None = None
    patient_column: str | None = None
    sheet: str | None = None
    encoding: str = "utf-8"
    blank: str = "negative"
    uncertain: str = "unknown"
    aliases: Mapping[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class LabelRow:
    """A row whose label is valid. `image` and `patient` are the cells as written."""

    number: int
    image: str
    label: Label
    patient: str


@dataclass(frozen=True)
class LabelFile:
    """The valid rows, the skipped rows, and notes on how the file was understood."""

    rows: list[LabelRow]
    problems: list[Problem]
    notes: list[str]


def read_labels(
    path: Path, class_names: Sequence[str], is_multilabel: bool, options: LabelOptions
) -> LabelFile:
    """Read a CSV file or workbook. Raises ConfigurationError if it has no usable header."""
    parser = _RowParser(class_names, is_multilabel, options)
    try:
        # Another encoding does no harm in the columns that are not used, such as names and notes.
        table = read_table(
            path, options.sheet, parser.is_header, encoding=options.encoding, errors="replace"
        )
        notes = parser.select_columns(table)
    except ConfigurationError as error:
        raise ConfigurationError(f"label file {path}: {error}") from error
    label_file = LabelFile([], [], notes)
    for number, cells in table.rows.items():
        try:
            label_file.rows.append(parser.parse_row(number, cells))
        except RowError as error:
            label_file.problems.append(Problem(number, error.reason, str(error)))
    return label_file


@functools.lru_cache(maxsize=4096)
def _normalize(text: str) -> str:
    """Reduce a header or label to what distinguishes it: no case, spacing or number format."""
    text = unicodedata.normalize("NFKC", text).strip().replace("\N{MINUS SIGN}", "-")
    if number := _WHOLE_NUMBER.fullmatch(text):
        return str(int(number[1]))
    return re.sub(r"[\s_\u200b\ufeff]|(?<=[^\W\d])-(?=\w)", "", text).casefold()


class _RowParser:
    def __init__(
        self, class_names: Sequence[str], is_multilabel: bool, options: LabelOptions
    ) -> None:
        self._class_names = class_names
        self._is_multilabel = is_multilabel
        self._options = options
        self._class_indices = {_normalize(name): index for index, name in enumerate(class_names)}
        if len(self._class_indices) < len(class_names):
            raise ConfigurationError(
                f"the task's class_names {list(class_names)} differ only in case or spacing"
            )
        self._ignored_names = set()
        for alias, name in options.aliases.items():
            if not name and is_multilabel:
                self._ignored_names.add(_normalize(alias))
            elif _normalize(name) in map(_normalize, class_names):
                index = [_normalize(other) for other in class_names].index(_normalize(name))
                self._class_indices[_normalize(alias)] = index
            else:
                raise ConfigurationError(
                    f"--alias {alias}={name}: {name!r} is not one of {list(class_names)}"
                )
        # If a class is named "1", the cell "2" could be a name or an index, so indices are off.
        # In a multilabel task, 0 and 1 more likely mean normal and abnormal than two findings.
        self._accepts_indices = not (is_multilabel or any(map(str.isdecimal, self._class_indices)))
        has_punctuation = any(re.search("[;,]", name) for name in (*class_names, *options.aliases))
        self._finding_separator = re.compile(r"\|" if has_punctuation else "[|;,]")
        self._values = {
            **dict.fromkeys(("1", "yes", "y", "true", "x", "positive"), POSITIVE),
            **dict.fromkeys(("0", "no", "n", "false", "negative"), NEGATIVE),
            **dict.fromkeys(("-1", "?", "uncertain"), POLICIES[options.uncertain]),
            **dict.fromkeys(("na", "n/a", "unknown"), UNKNOWN),
            "": POLICIES[options.blank],
        }
        self._header: Cells = []
        self._columns: dict[str, int | None] = {}
        self._finding_columns: dict[int, int] = {}

    def is_header(self, cells: Cells) -> bool:
        return bool(
            self._find_columns(cells, "image")
            and (self._find_columns(cells, "label") or self._find_finding_columns(cells))
        )

    def select_columns(self, table: Table) -> list[str]:
        """Prepare for the rows of `table`, and return notes for the user."""
        self._header = header = table.header
        for role in _DEFAULT_HEADERS:
            columns = self._find_columns(header, role)
            self._columns[role] = columns[0] if columns else None
            if len(columns) > 1:
                raise ConfigurationError(
                    f"two columns are named {header[columns[0]]!r}; rename one"
                )
            if role == "label" and not columns:
                self._finding_columns = self._find_finding_columns(header)
            name = self._get_column_option(role)
            is_optional = role == "patient" or (role == "label" and self._finding_columns)
            if not columns and (name or not is_optional):
                self._check_encoding("the header", *header)
                raise ConfigurationError(
                    f"no column is named {name or role!r} among {header[:30]}; "
                    f"name the right one with --{role}-column"
                )
        if self._finding_columns:
            return self._describe_finding_columns(table)
        return self._describe_indices(table) if self._accepts_indices else []

    def parse_row(self, number: int, cells: Cells) -> LabelRow:
        if any(cells[len(self._header) :]):
            raise RowError(
                "malformed_row",
                f"it has {len(cells)} cells and the header has {len(self._header)}; "
                "quote the cells that contain the separator",
            )
        cells = cells + [""] * (len(self._header) - len(cells))
        image, text, patient = (
            "" if column is None else cells[column] for column in self._columns.values()
        )
        self._check_encoding(f"row {number}", image, text)
        if not image:
            raise RowError("missing_image", "the image cell is empty")
        label: Label
        if self._finding_columns:
            label = self._parse_finding_cells(cells)
        elif not text.strip("|;, "):
            raise RowError("missing_label", f"image {image!r} has no label")
        elif self._is_multilabel:
            label = self._parse_joined_findings(text)
        else:
            label = self._parse_class(text)
        return LabelRow(number, image, label, patient)

    def _check_encoding(self, location: str, *cells: str) -> None:
        for cell in cells:
            if "\N{REPLACEMENT CHARACTER}" in cell or "\0" in cell:
                raise ConfigurationError(
                    f"{location} has {cell[:80]!r}, which is not {self._options.encoding} text; "
                    "save the label file as CSV UTF-8 or XLSX, or pass --encoding (such as cp1252)"
                )

    def _get_column_option(self, role: str) -> str | None:
        name: str | None = getattr(self._options, f"{role}_column")
        return name

    def _find_columns(self, header: Cells, role: str) -> list[int]:
        name = self._get_column_option(role)
        keys = [_normalize(cell) for cell in header]
        for expected in map(_normalize, [name] if name else _DEFAULT_HEADERS[role]):
            if expected in keys:
                return [column for column, key in enumerate(keys) if key == expected]
        return []

    def _find_finding_columns(self, header: Cells) -> dict[int, int]:
        """Map columns to the findings after which they are named."""
        return {
            column: self._class_indices[key]
            for column, key in enumerate(map(_normalize, header))
            if self._is_multilabel and key in self._class_indices
        }

    def _describe_indices(self, table: Table) -> list[str]:
        """Say how numbers are read. Numbers that start at 1 would shift every class."""
        column, class_count = self._columns["label"] or 0, len(self._class_names)
        keys = {_normalize(cells[column]) for cells in table.rows.values() if cells[column:]}
        if {"1", str(class_count)} <= keys and "0" not in keys:
            raise ConfigurationError(
                f"the labels go from 1 to {class_count}, and the task's classes count from 0; "
                f"write the class names, or pass --alias 1={self._class_names[0]} and so on"
            )
        pairs = [f"{i} = {name}" for i, name in enumerate(self._class_names) if str(i) in keys]
        note = (
            f"Numbers are read as {', '.join(pairs[:20])}. Change that with --alias NUMBER=CLASS."
        )
        return [note] if pairs else []

    def _describe_finding_columns(self, table: Table) -> list[str]:
        indices = list(self._finding_columns.values())
        for index, name in enumerate(self._class_names):
            if indices.count(index) > 1:
                raise ConfigurationError(f"two columns hold the finding {name!r}; rename one")
        notes = [
            f"One column per finding: blank cells count as {self._options.blank} (--blank), "
            f"and -1 as {self._options.uncertain} (--uncertain)."
        ]
        used_columns = {*self._finding_columns, *self._columns.values()}
        if unused := [
            name for i, name in enumerate(self._header) if name and i not in used_columns
        ]:
            notes.append(f"Columns that are no finding of the task are ignored: {unused}.")
        if absent := [name for i, name in enumerate(self._class_names) if i not in indices]:
            self._check_encoding("the header", *self._header)
            notes.append(
                f"Findings without a column count as unknown: {absent}. "
                "Match them with --alias COLUMN=FINDING."
            )
        filled_columns = {
            i for cells in table.rows.values() for i, cell in enumerate(cells) if cell
        }
        if empty := [self._header[i] for i in self._finding_columns if i not in filled_columns]:
            notes.append(
                f"Columns {empty} are blank in every row. Delete them if nobody assessed them."
            )
        blank_rows = [
            number
            for number, cells in table.rows.items()
            if not any(cell for i, cell in enumerate(cells) if i in self._finding_columns)
        ]
        if blank_rows and self._options.blank == "negative":
            notes.append(
                f"{len(blank_rows)} rows, such as {blank_rows[:3]}, are blank for every finding "
                "and count as healthy. Delete them if nobody has read those images."
            )
        return notes

    def _parse_class(self, text: str) -> int:
        key = _normalize(text)
        if key in self._class_indices:
            return self._class_indices[key]
        if self._accepts_indices and key in map(str, range(len(self._class_names))):
            return int(key)
        raise RowError(
            "unknown_label",
            f"label {text!r} is not one of the task's {list(self._class_names[:20])}; "
            "correct it or pass --alias",
        )

    def _parse_joined_findings(self, text: str) -> tuple[int, ...]:
        parts = self._finding_separator.split(text)
        names = {_normalize(name): name.strip() for name in parts if name.strip()}
        positives = set()
        for key, name in names.items():
            if key in _NO_FINDING_NAMES and key not in self._class_indices:
                if len(names) > 1:
                    raise RowError("invalid_label", f"label {text!r} contradicts itself")
            elif key not in self._ignored_names:
                positives.add(self._parse_class(name))
        return tuple(int(index in positives) for index in range(len(self._class_names)))

    def _parse_finding_cells(self, cells: Cells) -> tuple[int, ...]:
        label = [UNKNOWN] * len(self._class_names)
        for column, index in self._finding_columns.items():
            value = self._values.get(cells[column] and _normalize(cells[column]))
            if value is None:
                raise RowError(
                    "invalid_label",
                    f"column {self._header[column]!r} has {cells[column]!r}; "
                    "expected 1, 0, -1 or a blank",
                )
            label[index] = value
        if max(label) == UNKNOWN:
            raise RowError("missing_label", "every finding is unknown")
        return tuple(label)
