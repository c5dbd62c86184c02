"""Which column of a label file holds what."""

import itertools

from cutlayer.clinic.scans.columns import (
    EXAMINATION_HEADER,
    HEADER_GROUPS,
    VIEW_HEADERS,
    find_columns,
    find_file_name_columns,
    find_possible_patient_headers,
    holds_views,
    require_equal_columns,
)
from cutlayer.clinic.scans.label_rows import LabelOptions
from cutlayer.clinic.scans.label_values import (
    ClassNames,
    compile_wildcards,
    normalize_text,
)
from cutlayer.clinic.scans.row_filter import parse_condition
from cutlayer.clinic.scans.table import UNCALCULATED_CELL, Cells, Table
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.views import normalize_view


class ColumnRoles:
    """`select_columns` fills the attributes. `finding_columns` maps a column to a class index."""

    def __init__(self, classes: ClassNames, is_multilabel: bool, options: LabelOptions) -> None:
        self.header: Cells = []
        self.finding_columns: dict[int, int] = {}
        self.no_finding_columns: list[int] = []
        self._classes = classes
        self._is_multilabel = is_multilabel
        self._options = options
        self._role_columns: dict[str, int | None] = {}
        self._view_columns: list[int] = []
        self._examination_columns: list[int] = []
        self._header_keys: set[str] = set()

    @property
    def label_column(self) -> int | None:
        return self._role_columns["label"]

    def is_header(self, cells: Cells) -> bool:
        return bool(
            self._find_columns(cells, "image")
            and (self._find_columns(cells, "label") or self._find_finding_columns(cells))
        )

    def select_columns(self, table: Table) -> None:
        """Find the column of each role."""
        self.header = header = table.header
        self._header_keys = set(
            map(normalize_text, itertools.chain(header, *HEADER_GROUPS["image"]))
        )
        for role in HEADER_GROUPS:
            columns = self._find_columns(header, role)
            self._role_columns[role] = columns[0] if columns else None
            name = self._get_column_option(role)
            if role == "image" and columns and not name:
                columns += find_file_name_columns(table, columns[0])
            require_equal_columns(table, columns, role)
            if role == "label" and not (columns and (name or not self._is_multilabel)):
                self.finding_columns = self._find_finding_columns(header)
            is_optional = role in ("patient", "reader") or (
                role == "label" and self.finding_columns
            )
            if not columns and (name or not is_optional):
                self.check_encoding("the header", *header)
                raise ConfigurationError(
                    f"no column is named {name or role!r} among {header[:30]}; "
                    f"name the right one with --{role}-column. If those are no column names, add "
                    "a header row, and separate the cells by commas, semicolons or tabs"
                )
        self.no_finding_columns = [
            column for column, cell in enumerate(header) if self._classes.means_no_finding(cell)
        ]
        self._examination_columns = [
            i for i, cell in enumerate(header) if EXAMINATION_HEADER.fullmatch(normalize_text(cell))
        ]
        header = self._hide_ignored_columns(header)
        self._view_columns = [i for name in VIEW_HEADERS for i in find_columns(header, [name])]
        self._role_columns["modality"] = min(find_columns(header, ["modality"]), default=None)
        if not self._view_columns:
            unused_columns = self.list_unused_columns()
            self._view_columns = [i for i in unused_columns if holds_views(table.get_column(i))]

    def list_possible_patient_headers(self, table: Table) -> list[str]:
        has_patients = len({self.get_cell(cells, "patient") for cells in table.rows.values()}) > 1
        columns = [] if has_patients else self.list_unused_columns()
        images = table.get_column(self._role_columns["image"] or 0)
        return find_possible_patient_headers(table, columns, images)

    @property
    def patient_column(self) -> int | None:
        return self._role_columns["patient"]

    def get_cell(self, cells: Cells, role: str) -> str:
        column = self._role_columns[role]
        return "" if column is None or column >= len(cells) else cells[column]

    def get_views(self, cells: Cells) -> tuple[str, ...]:
        texts = [cells[i] for i in self._view_columns if i < len(cells) and cells[i]] or [""]
        return tuple(normalize_view(text, self.get_cell(cells, "modality")) for text in texts)

    def refuse_other_header(self, number: int, cells: Cells) -> None:
        """The rows below a header with other columns would be read in the wrong order."""
        if self.is_further_header(cells) and any(
            normalize_text(cell) != normalize_text(name)
            for cell, name in itertools.zip_longest(cells, self.header, fillvalue="")
            if cell
        ):
            raise ConfigurationError(
                f"row {number} is a second header with other columns; give the table one header"
            )

    def is_further_header(self, cells: Cells) -> bool:
        image_key = normalize_text(self.get_cell(cells, "image"))
        return image_key in self._header_keys and self.is_header(cells)

    def check_encoding(self, location: str, *cells: str) -> None:
        for cell in cells:
            if "\N{REPLACEMENT CHARACTER}" in cell or "\0" in cell:
                raise ConfigurationError(
                    f"{location} has {cell[:80]!r}, which is not {self._options.encoding} text; "
                    "save the label file as CSV UTF-8 or XLSX, or pass --encoding (such as cp1252)"
                )

    def clear_uncalculated_cells(self, table: Table) -> dict[int, str]:
        """Empty such cells in the used columns, and return an error message by row number."""
        conditions = [parse_condition(each, self.header) for each in self._options.conditions]
        messages = {}
        for column in sorted(self._find_used_columns().union(each[0] for each in conditions)):
            for number, cell in zip(table.rows, table.get_column(column), strict=True):
                if cell == UNCALCULATED_CELL:
                    table.rows[number][column] = ""
                    messages[number] = (
                        f"row {number} has a formula without a stored result in column "
                        f"{self.header[column]!r}; open the workbook in a spreadsheet program, "
                        "recalculate all cells and save it, or write values instead of formulas"
                    )
        return messages

    def list_attribute_columns(self) -> list[int]:
        """Return the columns of the image, the patient, the reader, the modality and the view."""
        columns = [self._role_columns[role] for role in ("image", "patient", "reader", "modality")]
        return [column for column in columns if column is not None] + self._view_columns

    def list_label_columns(self) -> list[int]:
        columns = [self.label_column, *self.finding_columns, *self.no_finding_columns]
        return [column for column in columns if column is not None]

    def get_label_cells(self, cells: Cells) -> Cells:
        return [cells[i] if i < len(cells) else "" for i in self.list_label_columns()]

    def list_record_columns(self) -> list[int | None]:
        """Return the columns that identify a patient or an examination."""
        return [self.patient_column, *self._examination_columns]

    def get_examination_cells(self, cells: Cells) -> Cells:
        return [cells[i] if i < len(cells) else "" for i in self._examination_columns]

    def list_unused_columns(self) -> list[int]:
        used_columns = self._find_used_columns()
        ignored = [compile_wildcards(name) for name in self._options.ignored_columns]
        return [
            column
            for column, cell in enumerate(self.header)
            if column not in used_columns
            and not any(pattern.fullmatch(normalize_text(cell)) for pattern in ignored)
        ]

    def _find_used_columns(self) -> set[int]:
        columns = {column for column in self._role_columns.values() if column is not None}
        finding_columns = self._find_finding_columns(self.header)
        return columns.union(finding_columns, self.no_finding_columns, self._view_columns)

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

    def _find_finding_columns(self, header: Cells) -> dict[int, int]:
        """Map columns to the findings, or to the two or more classes, that they are named after."""
        indices = enumerate(map(self._classes.find_index, self._hide_ignored_columns(header)))
        columns = {column: index for column, index in indices if index is not None}
        return columns if self._is_multilabel or len(columns) > 1 else {}
