"""The label file: which columns mean what, and each row's label in the task's terms."""

import contextlib
import functools
import gc
import itertools
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from cutlayer.clinic.scans.columns import (
    HEADER_GROUPS,
    VIEW_HEADERS,
    find_columns,
    find_file_name_columns,
    find_possible_patient_headers,
    holds_views,
    refuse_further_findings,
    refuse_presence_columns,
    require_equal_columns,
)
from cutlayer.clinic.scans.label_rows import LabelFile, LabelOptions, LabelRow, RejectedRow
from cutlayer.clinic.scans.label_values import (
    CERTAIN_VALUES,
    POLICIES,
    POSITIVE,
    UNKNOWN,
    ClassNames,
    Label,
    compile_wildcards,
    create_finding_values,
    normalize_text,
)
from cutlayer.clinic.scans.problems import Problem, RowError
from cutlayer.clinic.scans.row_filter import compile_condition
from cutlayer.clinic.scans.table import Cells, Table, read_table
from cutlayer.clinic.scans.views import ViewSelection
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.views import KNOWN_VIEWS, normalize_view

_RUN_LENGTH_MASK = re.compile(r"(?=.*\d\d)\d+ [1-9]\d*( \d+ [1-9]\d*)*")
_INDEX_HEADER = r"((is|has)?{}|class|labels?|findings?|target|category|y|name|id|index)+"
_ROUNDED_NUMBER = re.compile(r"\d([.,]\d+)?[eE]\+\d+")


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
    parser = _RowParser(class_names, is_multilabel, options)
    try:
        # Another encoding does no harm in the columns that are not used, such as names and notes.
        table = read_table(
            path, options.sheet, parser.is_header, encoding=options.encoding, errors="replace"
        )
        return _parse_table(parser, table, options, ViewSelection(task_views, options.view_aliases))
    except ConfigurationError as error:
        raise ConfigurationError(f"label file {path}: {error}") from error


def _parse_table(
    parser: "_RowParser", table: Table, options: LabelOptions, views: ViewSelection
) -> LabelFile:
    previous_image = ""
    truncated_number = max(table.rows, default=0) if table.may_be_truncated else 0
    parser.select_columns(table)
    table, notes = _select_rows(parser, table, options.conditions, views)
    notes += parser.inspect_labels(table)
    image_header = parser.get_cell(table.header, "image")
    patient_headers = parser.list_possible_patient_headers(table)
    label_file = LabelFile([], [], notes, image_header, options.reader_rule, views, patient_headers)
    for number, cells in table.rows.items():
        image = parser.get_cell(cells, "image")
        previous_image = image or previous_image
        try:
            label_file.rows.append(parser.parse_row(number, cells, number == truncated_number))
        except RowError as error:
            parser.refuse_other_header(number, cells)
            class_indices = parser.find_possible_classes(cells)
            if class_indices and parser.has_named_findings:
                image = previous_image  # A further finding may leave the image cell empty.
            problem = Problem(number, error.reason, str(error))
            label_file.rejected_rows.append(RejectedRow(problem, image, class_indices))
    parser.check_named_findings(table, label_file.rows)
    return label_file


def _select_rows(
    parser: "_RowParser", table: Table, conditions: Sequence[str], views: ViewSelection
) -> tuple[Table, list[str]]:
    tests = {f"--where {text!r}": compile_condition(text, table.header) for text in conditions}
    tests[f"the task's views {views.names}"] = lambda cells: (
        views.is_accepted(parser.get_view(cells)) is not False
    )
    rows, notes = dict(table.rows), []
    for name, is_selected in tests.items():
        if numbers := [number for number, cells in rows.items() if not is_selected(cells)]:
            notes.append(f"{len(numbers)} rows, such as {numbers[:3]}, are left out by {name}.")
        for number in numbers:
            parser.refuse_other_header(number, rows.pop(number))
    return Table(table.header, rows), notes


class _RowParser:
    def __init__(
        self, class_names: Sequence[str], is_multilabel: bool, options: LabelOptions
    ) -> None:
        self._class_names = class_names
        self._is_multilabel = is_multilabel
        self._options = options
        self._classes = ClassNames(class_names, is_multilabel, options.aliases)
        self._values = create_finding_values(options.blank or "unknown", options.uncertain)
        self._header: Cells = []
        self._columns: dict[str, int | None] = {}
        self._finding_columns: dict[int, int] = {}
        self._no_finding_columns: list[int] = []
        self._view_columns: list[int] = []
        self._unreported_indices: set[int] = set()
        self._header_keys: set[str] = set()
        self._parse_label = functools.cache(self._parse_label_cell)
        self._find_named_classes = functools.cache(self._classes.find_named_classes)

    def is_header(self, cells: Cells) -> bool:
        return bool(
            self._find_columns(cells, "image")
            and (self._find_columns(cells, "label") or self._find_finding_columns(cells))
        )

    def select_columns(self, table: Table) -> None:
        """Find the column of each role."""
        self._header = header = table.header
        self._header_keys = set(
            map(normalize_text, itertools.chain(header, *HEADER_GROUPS["image"]))
        )
        for role in HEADER_GROUPS:
            columns = self._find_columns(header, role)
            self._columns[role] = columns[0] if columns else None
            name = self._get_column_option(role)
            if role == "image" and columns and not name:
                columns += find_file_name_columns(table, columns[0])
            require_equal_columns(table, columns, role)
            if role == "label" and not (columns and (name or not self._is_multilabel)):
                self._finding_columns = self._find_finding_columns(header)
            is_optional = role in ("patient", "reader") or (
                role == "label" and self._finding_columns
            )
            if not columns and (name or not is_optional):
                self._check_encoding("the header", *header)
                raise ConfigurationError(
                    f"no column is named {name or role!r} among {header[:30]}; "
                    f"name the right one with --{role}-column. If those are no column names, add "
                    "a header row, and separate the cells by commas, semicolons or tabs"
                )
        self._no_finding_columns = [
            column for column, cell in enumerate(header) if self._classes.means_no_finding(cell)
        ]
        header = self._hide_ignored_columns(header)
        self._view_columns = [i for name in VIEW_HEADERS for i in find_columns(header, [name])]
        self._columns["modality"] = min(find_columns(header, ["modality"]), default=None)
        if not self._view_columns:
            unused_columns = self._list_unused_columns()
            self._view_columns = [i for i in unused_columns if holds_views(table.get_column(i))]

    def inspect_labels(self, table: Table) -> list[str]:
        """Prepare for the labels in `table`, and return notes for the user."""
        if (column := self._columns["label"]) is None:
            return self._describe_finding_columns() + self._find_unreported_findings(table, ())
        texts = Counter(table.get_column(column))
        notes = self._classes.resolve_other_names(texts, self._options.ignores_other_findings)
        notes += self._find_unreported_findings(table, texts)
        if self._finding_columns:
            return [
                f"The labels come from column {table.header[column]!r}, and the "
                "findings' own columns must agree with it. To use those alone, rename that column.",
                *notes,
            ]
        return notes + (self._describe_indices(table) if self._classes.accepts_indices else [])

    @property
    def has_named_findings(self) -> bool:
        return self._is_multilabel and self._columns["label"] is not None

    def check_named_findings(self, table: Table, rows: Sequence[LabelRow]) -> None:
        """A row that names a class or finding must mean that the image has it."""
        if (label_column := self._columns["label"]) is None:
            return
        columns = self._list_unused_columns()
        refuse_presence_columns(table, rows, label_column, columns, self._is_multilabel)
        if self._is_multilabel and not self._options.label_column:
            for column in columns:
                refuse_further_findings(table, rows, column, self._classes)

    def list_possible_patient_headers(self, table: Table) -> list[str]:
        has_patients = len({self.get_cell(cells, "patient") for cells in table.rows.values()}) > 1
        columns = [] if has_patients else self._list_unused_columns()
        images = table.get_column(self._columns["image"] or 0)
        return find_possible_patient_headers(table, columns, images)

    def find_possible_classes(self, cells: Cells) -> set[int]:
        """Return the classes that a skipped row names, or whose cell is positive or unreadable."""
        if self._is_further_header(cells):
            return set()
        indices = set(self._find_named_classes(self.get_cell(cells, "label")))
        indices.update(
            index
            for column, index in self._finding_columns.items()
            if cells[column:]
            and self._values.get(normalize_text(cells[column])) in (POSITIVE, None)
        )
        return indices

    def get_cell(self, cells: Cells, role: str) -> str:
        column = self._columns[role]
        return "" if column is None or column >= len(cells) else cells[column]

    def get_view(self, cells: Cells) -> str:
        texts = [cells[i] for i in self._view_columns if i < len(cells) and cells[i]] or [""]
        views = (normalize_view(text, self.get_cell(cells, "modality")) for text in texts)
        return max(views, key=KNOWN_VIEWS.__contains__)

    def refuse_other_header(self, number: int, cells: Cells) -> None:
        """The rows below a header with other columns would be read in the wrong order."""
        if self._is_further_header(cells) and any(
            normalize_text(cell) != normalize_text(name)
            for cell, name in itertools.zip_longest(cells, self._header, fillvalue="")
            if cell
        ):
            raise ConfigurationError(
                f"row {number} is a second header with other columns; give the table one header"
            )

    def parse_row(self, number: int, cells: Cells, may_be_truncated: bool) -> LabelRow:
        if may_be_truncated and len(cells) <= max(self._finding_columns, default=0):
            raise RowError("malformed_row", "the file ends within this row; copy it again")
        if any(cells[len(self._header) :]):
            raise RowError(
                "malformed_row",
                f"it has {len(cells)} cells and the header has {len(self._header)}; "
                "quote the cells that contain the separator",
            )
        cells = cells + [""] * (len(self._header) - len(cells))
        image, text, patient, reader = [self.get_cell(cells, role) for role in HEADER_GROUPS]
        self._check_encoding(f"row {number}", image, text)
        for cell in filter(_ROUNDED_NUMBER.fullmatch, (image, patient)):
            raise ConfigurationError(
                f"row {number} has the ID {cell!r}, whose last digits a spreadsheet has rounded "
                "away; export the table again, with that column formatted as text"
            )
        if not image:
            raise RowError("missing_image", "the image cell is empty")
        label: Label
        finding_count = 0
        if self._columns["label"] is None:
            label = self._parse_finding_cells(number, cells)
        elif (parsed := self._parse_label(text)) is None:
            raise RowError("missing_label", f"image {image!r} has no label")
        else:
            label, finding_count = parsed
            if isinstance(label, tuple):
                self._check_agreement(label, cells)
        if isinstance(label, tuple) and max(label) == UNKNOWN:
            raise RowError("missing_label", "every finding is unknown; see --blank, --unreported")
        return LabelRow(number, image, label, patient, finding_count, reader, self.get_view(cells))

    def _parse_label_cell(self, text: str) -> tuple[Label, int] | None:
        if self._is_multilabel and not text and self._options.blank_rows == "healthy":
            text = "No Finding"
        if self._classes.is_missing(text):
            return None
        if self._is_multilabel:
            label = self._classes.parse_joined_findings(text)
            return self._apply_unreported(label), self._classes.count_findings(text)
        return self._classes.parse_class(text), 0

    def _is_further_header(self, cells: Cells) -> bool:
        image_key = normalize_text(self.get_cell(cells, "image"))
        return image_key in self._header_keys and self.is_header(cells)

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
        groups = [(name,)] if name else HEADER_GROUPS[role]
        header = header if name else self._hide_ignored_columns(header)
        return next(filter(None, (find_columns(header, names) for names in groups)), [])

    def _hide_ignored_columns(self, header: Cells) -> Cells:
        keys = set(map(normalize_text, self._options.ignored_columns))
        return ["" if normalize_text(cell) in keys else cell for cell in header]

    def _list_unused_columns(self) -> list[int]:
        finding_columns = self._find_finding_columns(self._header)
        used_columns = {*finding_columns, *self._no_finding_columns, *self._columns.values()}
        ignored = [compile_wildcards(name) for name in self._options.ignored_columns]
        return [
            column
            for column, cell in enumerate(self._header)
            if column not in used_columns.union(self._view_columns)
            and not any(pattern.fullmatch(normalize_text(cell)) for pattern in ignored)
        ]

    def _find_finding_columns(self, header: Cells) -> dict[int, int]:
        """Map columns to the findings, or to the two or more classes, that they are named after."""
        indices = enumerate(map(self._classes.find_index, self._hide_ignored_columns(header)))
        columns = {column: index for column, index in indices if index is not None}
        return columns if self._is_multilabel or len(columns) > 1 else {}

    def _describe_indices(self, table: Table) -> list[str]:
        """Say how numbers are read. Numbers that start at 1 would shift every class."""
        column, class_count = self._columns["label"] or 0, len(self._class_names)
        keys = {normalize_text(cells[column]) for cells in table.rows.values() if cells[column:]}
        if {"1", str(class_count)} <= keys and "0" not in keys:
            raise ConfigurationError(
                f"the labels go from 1 to {class_count}, and the task's classes count from 0; "
                f"write the class names, or pass --alias 1={self._class_names[0]} and so on"
            )
        header = self._header[column]
        # In a column named after the second of two classes, 1 means that class either way.
        second_name = normalize_text(self._class_names[1]) if class_count == 2 else "class"
        is_index = re.fullmatch(
            _INDEX_HEADER.format(re.escape(second_name)), normalize_text(header)
        )
        if set(filter(str.isdecimal, keys)) - {"0"} == {"1"} and not is_index:
            raise ConfigurationError(
                f"column {header!r} holds only 0 and 1, so its 1 may not mean class 1, "
                f"{self._class_names[1 % class_count]!r}; pass --alias 1=CLASS --alias 0=CLASS, "
                "or omit --label-column if each class has a column"
            )
        pairs = [f"{i} = {name}" for i, name in enumerate(self._class_names) if str(i) in keys]
        note = (
            f"Numbers are read as {', '.join(pairs[:20])}. Change that with --alias NUMBER=CLASS."
        )
        return [note] if pairs else []

    def _describe_finding_columns(self) -> list[str]:
        indices = list(self._finding_columns.values())
        for index, name in enumerate(self._class_names):
            if indices.count(index) > 1:
                raise ConfigurationError(f"two columns hold the finding {name!r}; rename one")
        notes = [f"One column per class: -1 counts as {self._options.uncertain} (--uncertain)."]
        if unused := [self._header[i] for i in self._list_unused_columns() if self._header[i]]:
            notes.append(f"Columns that are no finding of the task are ignored: {unused}.")
        if absent := [name for i, name in enumerate(self._class_names) if i not in indices]:
            self._check_encoding("the header", *self._header)
            notes.append(
                f"Findings without a column count as unknown: {absent}. "
                "Match them with --alias COLUMN=FINDING."
            )
        return notes

    def _find_unreported_findings(self, table: Table, label_texts: Iterable[str]) -> list[str]:
        """Record the findings that no cell mentions, which this clinic may never assess."""
        indices = set(self._finding_columns.values())
        if self._columns["label"] is not None:
            indices = {i for name in self._class_names for i in self._find_named_classes(name)}
        indices -= {i for c, i in self._finding_columns.items() if any(table.get_column(c))}
        for text in label_texts:
            indices.difference_update(self._find_named_classes(text))
        if not (indices and self._is_multilabel):
            return []
        self._unreported_indices = indices
        return [
            f"No row mentions {[self._class_names[i] for i in sorted(indices)]}, "
            f"so they count as {self._options.unreported} (--unreported)."
        ]

    def _apply_unreported(self, label: Sequence[int]) -> tuple[int, ...]:
        values = list(label)
        for index in self._unreported_indices:
            values[index] = POLICIES[self._options.unreported]
        return tuple(values)

    def _check_agreement(self, label: tuple[int, ...], cells: Cells) -> None:
        for column, index in self._finding_columns.items():
            value = CERTAIN_VALUES.get(normalize_text(cells[column]))
            if value not in (None, label[index]):
                raise RowError(
                    "invalid_label",
                    f"label {self.get_cell(cells, 'label')!r} contradicts {cells[column]!r} "
                    f"in column {self._header[column]!r}",
                )

    def _parse_finding_cells(self, number: int, cells: Cells) -> Label:
        label = [UNKNOWN] * len(self._class_names)
        marks = [CERTAIN_VALUES.get(normalize_text(cells[i])) for i in self._no_finding_columns]
        is_healthy = POSITIVE in marks
        if not any(cells[i] for i in (*self._finding_columns, *self._no_finding_columns)):
            if self._options.blank_rows != "healthy":
                raise RowError("missing_label", "it is blank for every finding (--blank-rows)")
            is_healthy = True
        requires_choice = self._is_multilabel and not self._options.blank
        for column, index in self._finding_columns.items():
            cell = cells[column]
            if is_healthy and not cell:
                cell = "1" if index == self._classes.find_index("No Finding") else "0"
            if not cell and requires_choice and index not in self._unreported_indices:
                raise ConfigurationError(
                    f"row {number} is blank in column {self._header[column]!r}; pass --blank "
                    "negative if a blank means absent, or --blank unknown if it means not assessed"
                )
            value = self._values.get(normalize_text(cell))
            if value is None and _RUN_LENGTH_MASK.fullmatch(cell):
                value = POSITIVE
            if value is None:
                raise RowError(
                    "invalid_label",
                    f"column {self._header[column]!r} has {cell[:80]!r}; "
                    "expected 1, 0, -1 or a blank",
                )
            label[index] = value
        if self._is_multilabel:
            return self._apply_unreported(label)
        if (count := label.count(POSITIVE)) != 1:
            raise RowError("invalid_label", f"{count} classes are marked; the task needs one")
        return label.index(POSITIVE)
