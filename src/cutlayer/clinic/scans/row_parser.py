"""The label of each row of a label file, in the task's terms."""

import functools
import re
import statistics
from collections import Counter
from collections.abc import Sequence

from cutlayer.clinic.scans.column_roles import ColumnRoles
from cutlayer.clinic.scans.columns import (
    HEADER_GROUPS,
    refuse_further_findings,
    refuse_presence_columns,
    refuse_second_finding_column,
)
from cutlayer.clinic.scans.label_rows import LabelOptions, LabelRow
from cutlayer.clinic.scans.label_values import (
    CERTAIN_VALUES,
    POLICIES,
    POSITIVE,
    UNKNOWN,
    ClassNames,
    Label,
    create_finding_values,
    normalize_text,
)
from cutlayer.clinic.scans.problems import RowError
from cutlayer.clinic.scans.table import Cells, Table
from cutlayer.protocol.errors import ConfigurationError

EMPTY_IMAGE_MESSAGE = "the image cell is empty or a ditto mark; write the image in every row"

_RUN_LENGTH_MASK = re.compile(r"(?=.*\d\d)\d+ [1-9]\d*( \d+ [1-9]\d*)*")
_INDEX_HEADER = r"((is|has)?{}|class|labels?|findings?|target|category|y|name|id|index)+"
_ROUNDED_NUMBER = re.compile(r"\d([.,]\d+)?[eE]\+\d+")


class RowParser:
    """Call `roles.select_columns` and then `inspect_labels` before the first `parse_row`."""

    def __init__(
        self, class_names: Sequence[str], is_multilabel: bool, options: LabelOptions
    ) -> None:
        self._class_names = class_names
        self._is_multilabel = is_multilabel
        self._options = options
        self._classes = ClassNames(class_names, is_multilabel, options.aliases)
        self.roles = ColumnRoles(self._classes, is_multilabel, options)
        self._values = create_finding_values(options.blank or "unknown", options.uncertain)
        self._unreported_indices: set[int] = set()
        self._max_cell_count = 0
        self._parse_label = functools.cache(self._parse_label_cell)
        self._find_named_classes = functools.cache(self._classes.find_named_classes)

    def inspect_labels(self, table: Table, image_table: Table) -> list[str]:
        """Prepare for the labels in `table`, and return notes for the user.

        `image_table` has the rows of `table` whose image cell is not empty in the file.
        """
        # Some programs end every row with a separator, and the header without one.
        cell_counts = statistics.multimode(map(len, table.rows.values()))
        self._max_cell_count = max(len(table.header), min(cell_counts, default=0))
        if (column := self.roles.label_column) is None:
            return self._describe_finding_columns() + self._find_unreported_findings(image_table)
        texts = Counter(table.get_column(column))
        notes = self._classes.resolve_other_names(texts, self._options.ignores_other_findings)
        notes += self._find_unreported_findings(image_table)
        if self.roles.finding_columns:
            return [
                f"The labels come from column {table.header[column]!r}, and the "
                "findings' own columns must agree with it. To use those alone, rename that column.",
                *notes,
            ]
        return notes + (self._describe_indices(table) if self._classes.accepts_indices else [])

    @property
    def has_named_findings(self) -> bool:
        return self._is_multilabel and self.roles.label_column is not None

    def check_named_findings(self, table: Table, rows: Sequence[LabelRow]) -> None:
        """A row that names a class or finding must mean that the image has it."""
        if (label_column := self.roles.label_column) is None:
            return
        columns = self.roles.list_unused_columns()
        refuse_presence_columns(table, rows, label_column, columns, self._is_multilabel)
        if self._is_multilabel and not self._options.label_column:
            for column in columns:
                refuse_further_findings(table, rows, column, self._classes)

    def check_finding_columns(self, table: Table, rows: Sequence[LabelRow]) -> None:
        """All positives of a finding must be in the finding's own column."""
        if self._is_multilabel and self.roles.label_column is None:
            for column in self.roles.list_unused_columns():
                refuse_second_finding_column(table, rows, column, self._classes)

    def find_possible_classes(self, cells: Cells) -> set[int]:
        """Return the classes that a skipped row names, or whose cell is positive or unreadable."""
        if self.roles.is_further_header(cells):
            return set()
        indices = set(self._find_named_classes(self.roles.get_cell(cells, "label")))
        indices.update(
            index
            for column, index in self.roles.finding_columns.items()
            if cells[column:]
            and self._values.get(normalize_text(cells[column])) in (POSITIVE, None)
        )
        return indices

    def is_missing_label(self, text: str) -> bool:
        return self._classes.is_missing(text)

    def names_finding(self, text: str) -> bool:
        return (
            self.has_named_findings
            and not text.isdecimal()
            and self._classes.find_index(text) is not None
        )

    def may_add_finding(self, cells: Cells) -> bool:
        if self.has_named_findings:
            return self.may_name_finding(cells, self._options.ignores_other_findings)
        return self._is_multilabel and bool(self.find_possible_classes(cells))

    def may_name_finding(self, cells: Cells, accepts_unknown_name: bool = False) -> bool:
        label = self.roles.get_cell(cells, "label")
        return (
            self.has_named_findings
            and self._classes.count_findings(label) > 0
            and (accepts_unknown_name or self._classes.may_name_finding(label))
        )

    def has_totals(self, cells: Cells) -> bool:
        """Return whether a label cell has a number that is no class and no value of a finding."""
        label = self.roles.get_cell(cells, "label")
        if self._classes.is_known(label) or self._classes.means_no_finding(label):
            return False  # Beside a label, a finding's column may hold sizes or scores.
        indices = range(len(self._class_names) if self._classes.accepts_indices else 0)
        return normalize_text(label) not in map(str, indices) and any(
            re.search(r"\b\d", cell)
            and normalize_text(cell) not in self._values
            and not (self._classes.is_known(cell) or _RUN_LENGTH_MASK.fullmatch(cell))
            for cell in self.roles.get_label_cells(cells)
        )

    def parse_row(self, number: int, cells: Cells, may_be_truncated: bool) -> LabelRow:
        if may_be_truncated and self._ends_within_labels(cells):
            raise RowError(
                "malformed_row",
                "the file ends within this row; copy it again, or end it with a line break if "
                "the row is complete",
            )
        self._check_cell_count(cells)
        cells = cells + [""] * (len(self.roles.header) - len(cells))
        image, text, patient, reader = [self.roles.get_cell(cells, role) for role in HEADER_GROUPS]
        self.roles.check_encoding(f"row {number}", image, text)
        if self._options.reader_rule == "majority":  # Two readers' names could become one.
            self.roles.check_encoding(f"row {number}", reader)
        for cell in filter(_ROUNDED_NUMBER.fullmatch, (image, patient)):
            raise ConfigurationError(
                f"row {number} has the ID {cell!r}, whose last digits a spreadsheet has rounded "
                "away; export the table again, with that column formatted as text"
            )
        if not image:
            raise RowError("missing_image", EMPTY_IMAGE_MESSAGE)
        label: Label
        finding_count = 0
        if self.roles.label_column is None:
            label = self._parse_finding_cells(number, cells)
        elif (parsed := self._parse_label(text)) is None:
            raise RowError("missing_label", f"image {image!r} has no label")
        else:
            label, finding_count = parsed
            if isinstance(label, tuple):
                self._check_agreement(label, cells)
        if isinstance(label, tuple) and max(label) == UNKNOWN:
            raise RowError("missing_label", "every finding is unknown; see --blank, --unreported")
        return LabelRow(
            number, image, label, patient, finding_count, reader, self.roles.get_views(cells)
        )

    def _check_cell_count(self, cells: Cells) -> None:
        """An unquoted separator shifts the cells after it, also if the last of them is empty."""
        header_length, remedy = len(self.roles.header), "quote the cells that contain the separator"
        # A shift needs another column. An image cell that is split names no file.
        has_other_columns = header_length > len(self.roles.list_label_columns()) + 1
        if (has_other_columns and len(cells) > self._max_cell_count) or any(cells[header_length:]):
            raise RowError(
                "malformed_row",
                f"it has {len(cells)} cells and the header has {header_length}; {remedy}, "
                "and delete stray separators at the end of the row",
            )
        if not self.has_named_findings:
            return
        column = (self.roles.label_column or 0) + 1
        cell = "".join(cells[column : column + 1])
        may_be_shifted = len(cells) > header_length or column == self.roles.patient_column
        if may_be_shifted and self.names_finding(cell):
            raise RowError("malformed_row", f"the finding {cell!r} follows its label; {remedy}")

    def _ends_within_labels(self, cells: Cells) -> bool:
        """Whether a label may have followed `cells`, which end a file without a line break."""
        last_column = max([*self.roles.finding_columns, self.roles.label_column or 0])
        if len(cells) - 1 != last_column:
            return len(cells) - 1 < last_column
        if last_column == self.roles.label_column:
            return not cells[-1] or cells[-1].endswith(("|", ";", ","))
        is_blank_unknown = self._values[""] == UNKNOWN and self._options.blank_rows != "healthy"
        return not (cells[-1] or is_blank_unknown)

    def _parse_label_cell(self, text: str) -> tuple[Label, int] | None:
        if self._is_multilabel and not text and self._options.blank_rows == "healthy":
            text = "No Finding"
        if self._classes.is_missing(text):
            return None
        if self._is_multilabel:
            label = self._classes.parse_joined_findings(text)
            return self._apply_unreported(label), self._classes.count_findings(text)
        return self._classes.parse_class(text), 0

    def _describe_indices(self, table: Table) -> list[str]:
        """Say how numbers are read. Numbers that start at 1 would shift every class."""
        column, class_count = self.roles.label_column or 0, len(self._class_names)
        keys = {normalize_text(cells[column]) for cells in table.rows.values() if cells[column:]}
        if {"1", str(class_count)} <= keys and "0" not in keys:
            raise ConfigurationError(
                f"the labels go from 1 to {class_count}, and the task's classes count from 0; "
                f"write the class names, or pass --alias 1={self._class_names[0]} and so on"
            )
        header = self.roles.header[column]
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
        indices = list(self.roles.finding_columns.values())
        for index, name in enumerate(self._class_names):
            if indices.count(index) > 1:
                raise ConfigurationError(f"two columns hold the finding {name!r}; rename one")
        notes = [f"One column per class: -1 counts as {self._options.uncertain} (--uncertain)."]
        if unused := [
            self.roles.header[i] for i in self.roles.list_unused_columns() if self.roles.header[i]
        ]:
            notes.append(f"Columns that are no finding of the task are ignored: {unused}.")
        if absent := [name for i, name in enumerate(self._class_names) if i not in indices]:
            self.roles.check_encoding("the header", *self.roles.header)
            notes.append(
                f"Findings without a column count as unknown: {absent}. "
                "Match them with --alias COLUMN=FINDING."
            )
        return notes

    def _find_unreported_findings(self, table: Table) -> list[str]:
        """Record the findings that no image's row mentions, which this clinic may never assess."""
        indices = set(self.roles.finding_columns.values())
        if self.roles.label_column is not None:
            indices = {i for name in self._class_names for i in self._find_named_classes(name)}
        for cells in table.rows.values():
            if (
                indices
                and (mentioned := indices & self._find_mentioned_findings(cells))
                and not (self.has_totals(cells) or self.roles.is_further_header(cells))
            ):
                indices -= mentioned
        if not (indices and self._is_multilabel):
            return []
        self._unreported_indices = indices
        return [
            f"No row mentions {[self._class_names[i] for i in sorted(indices)]}, "
            f"so they count as {self._options.unreported} (--unreported)."
        ]

    def _find_mentioned_findings(self, cells: Cells) -> set[int]:
        if self._options.blank_rows == "healthy" and not any(self.roles.get_label_cells(cells)):
            return set(self._find_named_classes("No Finding"))
        indices = {i for c, i in self.roles.finding_columns.items() if any(cells[c : c + 1])}
        return indices.union(self._find_named_classes(self.roles.get_cell(cells, "label")))

    def _apply_unreported(self, label: Sequence[int]) -> tuple[int, ...]:
        values = list(label)
        for index in self._unreported_indices:
            if values[index] != POSITIVE:  # A continuation row may have an unreported finding.
                values[index] = POLICIES[self._options.unreported]
        return tuple(values)

    def _check_agreement(self, label: tuple[int, ...], cells: Cells) -> None:
        for column, index in self.roles.finding_columns.items():
            value = CERTAIN_VALUES.get(normalize_text(cells[column]))
            if value not in (None, label[index]):
                raise RowError(
                    "invalid_label",
                    f"label {self.roles.get_cell(cells, 'label')!r} contradicts {cells[column]!r} "
                    f"in column {self.roles.header[column]!r}",
                )

    def _parse_finding_cells(self, number: int, cells: Cells) -> Label:
        label = [UNKNOWN] * len(self._class_names)
        marks = [
            CERTAIN_VALUES.get(normalize_text(cells[i])) for i in self.roles.no_finding_columns
        ]
        is_healthy = POSITIVE in marks
        if not any(cells[i] for i in (*self.roles.finding_columns, *self.roles.no_finding_columns)):
            if self._options.blank_rows != "healthy":
                raise RowError("missing_label", "it is blank for every finding (--blank-rows)")
            is_healthy = True
        requires_choice = self._is_multilabel and not self._options.blank
        for column, index in self.roles.finding_columns.items():
            cell = cells[column]
            if is_healthy and not cell:
                cell = "1" if index == self._classes.find_index("No Finding") else "0"
            if not cell and requires_choice and index not in self._unreported_indices:
                raise ConfigurationError(
                    f"row {number} is blank in column {self.roles.header[column]!r}; pass --blank "
                    "negative if a blank means absent, or --blank unknown if it means not assessed"
                )
            value = self._values.get(normalize_text(cell))
            if value is None and _RUN_LENGTH_MASK.fullmatch(cell):
                value = POSITIVE
            if value is None:
                raise RowError(
                    "invalid_label",
                    f"column {self.roles.header[column]!r} has {cell[:80]!r}; "
                    "expected 1, 0, -1 or a blank",
                )
            label[index] = value
        if self._is_multilabel:
            return self._apply_unreported(label)
        if (count := label.count(POSITIVE)) != 1:
            raise RowError("invalid_label", f"{count} classes are marked; the task needs one")
        return label.index(POSITIVE)
