"""Image cells that may name the films of several examinations, of which not all have its label."""

import re
from collections import defaultdict
from collections.abc import Container, Sequence

from cutlayer.clinic.scans.combination import combine_rows
from cutlayer.clinic.scans.continuation_rows import (
    MIN_EMBEDDED_ID_LENGTH,
    fill_cells,
    has_other_examination,
    has_other_patient,
)
from cutlayer.clinic.scans.image_directory import split_path
from cutlayer.clinic.scans.label_rows import LabelFile, SharedImage
from cutlayer.clinic.scans.label_values import Label, normalize_text
from cutlayer.clinic.scans.patients import are_different_patients, normalize_patient_id
from cutlayer.clinic.scans.problems import RowError
from cutlayer.clinic.scans.row_parser import RowParser
from cutlayer.clinic.scans.table import Cells, Table
from cutlayer.protocol.errors import ConfigurationError


class SharedImageFinder:
    """Groups the rows of each image cell by examination, and compares the groups' labels.

    `expanded` is `original` written out. `label_file.rows` must still have the continuation rows.
    """

    def __init__(
        self,
        parser: RowParser,
        original: Table,
        expanded: Table,
        selected_numbers: Container[int],
        label_file: LabelFile,
    ) -> None:
        self._parser, self._roles = parser, parser.roles
        self._original, self._cells = original.rows, dict(expanded.rows)
        self._selected_numbers = selected_numbers
        self._has_row_per_finding = label_file.has_row_per_finding
        self._reader_rule = label_file.reader_rule
        self._labelled_rows = {
            row.number: row
            for row in label_file.rows
            if self._get_own_cell(row.number, "image") or self._has_label_cell(row.number)
        }
        self._date_columns = [
            column
            for column in self._roles.list_unused_columns()
            if normalize_text(original.header[column]) in ("date", "visit")
        ]
        self._separate_numbers: set[int] = set()  # Rows without an image that continue no row.
        self._contradicting_numbers: set[int] = set()

    def find_shared_images(self) -> dict[str, SharedImage]:
        """Return the image cells whose rows may describe more than one examination."""
        return {
            image: shared
            for image, numbers in self._assign_rows().items()
            if len(numbers) > 1 and (shared := self._compare_examinations(numbers))
        }

    def _assign_rows(self) -> dict[str, list[int]]:
        """Return the row numbers by image cell, as if each were merged over the rows below it."""
        roles, numbers_by_image, above = self._roles, defaultdict(list), Cells()
        last_number = max((n for n in self._cells if self._get_own_cell(n, "image")), default=0)
        for number, cells in self._cells.items():
            if image := roles.get_cell(cells, "image"):
                # A short ID, such as a visit's number, can occur in any name.
                is_one_examination = any(
                    cell == image or (len(cell) >= MIN_EMBEDDED_ID_LENGTH and cell in image)
                    for cell in roles.get_examination_cells(cells)
                )
                above = [] if is_one_examination else cells
            elif has_other_patient(self._parser, cells, above):
                above = []
            elif above:
                if self._is_heading_or_totals(cells, above, number > last_number):
                    continue
                self._add_separate_row(number, above)
            if above:
                numbers_by_image[roles.get_cell(above, "image")].append(number)
        return numbers_by_image

    def _is_heading_or_totals(self, cells: Cells, above: Cells, is_below_images: bool) -> bool:
        if not any(self._roles.get_label_cells(cells)):
            return _is_heading(cells, above)
        record = [self._roles.get_cell(cells, "patient"), *self._roles.get_examination_cells(cells)]
        is_caption = _is_heading(cells, above) and any(map(str.isalpha, "".join(cells)))
        return (
            (is_below_images or is_caption) and not any(record) and self._parser.has_totals(cells)
        )

    def _add_separate_row(self, number: int, above: Cells) -> None:
        """Parse a row without an image as a row of the image in `above`."""
        parser, cells = self._parser, self._cells[number]
        columns = set(range(len(above))).difference(self._roles.list_label_columns())
        self._cells[number] = fill_cells(cells, above, columns)
        self._separate_numbers.add(number)
        if number not in self._selected_numbers:
            return
        is_examination = has_other_examination(parser, cells, above)
        try:
            row = self._labelled_rows[number] = parser.parse_row(number, self._cells[number], False)
            is_contradiction = (is_examination or bool(row.patient)) and (
                row.label != parser.parse_row(number, above, False).label
            )
        except RowError as error:
            # In a column of names, text such as `cancelled` is no label.
            is_label = not parser.has_named_findings or parser.may_name_finding(cells)
            is_contradiction = is_examination and is_label and error.reason != "missing_label"
        except ConfigurationError:
            return  # The row has no label.
        if is_contradiction:
            self._contradicting_numbers.add(number)

    def _compare_examinations(self, numbers: Sequence[int]) -> SharedImage | None:
        if contradicting_numbers := self._contradicting_numbers.intersection(numbers):
            return SharedImage(max(contradicting_numbers), is_certain=True, is_contradiction=True)
        if len(groups := self._group_by_examination(numbers)) == 1:
            return None
        labels = self._combine_labels([n for n in numbers if n not in self._separate_numbers])
        conflicts = {g[0]: own for g in groups if (own := self._combine_labels(g)) != labels}
        if len(labels) != 1 or not conflicts:  # Rows that do not combine skip their image anyway.
            return SharedImage()
        first, *others = (self._cells[n] for n in numbers if self._get_own_cell(n, "image"))
        is_certain = self._names_patient(first) or any(
            has_other_examination(self._parser, cells, first) for cells in others
        )
        return SharedImage(max(conflicts), is_certain, is_certain and any(conflicts.values()))

    def _group_by_examination(self, numbers: Sequence[int]) -> list[list[int]]:
        rows = [self._cells[number] for number in numbers]
        keys = list(map(self._roles.get_examination_cells, rows))
        # With several readers, a plain date may be that of a reading.
        if not any(map(any, keys)) and len({self._roles.get_cell(c, "reader") for c in rows}) == 1:
            keys = [["".join(cells[i : i + 1]) for i in self._date_columns] for cells in rows]
        if not (key := next(filter(any, keys), None)):
            further = {n for n in numbers if self._may_be_undated_examination(n, numbers)}
            groups = [[n for n in numbers if n not in further], *([n] for n in sorted(further))]
            return list(filter(None, groups))
        numbers_by_key = defaultdict(list)
        for number, own_key in zip(numbers, keys, strict=True):
            is_different = own_key != key and any(map(are_different_patients, own_key, key))
            if is_different and not _is_heading(self._original[number], rows[0]):
                key = own_key
            numbers_by_key[tuple(map(normalize_patient_id, key))].append(number)
        return list(numbers_by_key.values())

    def _may_be_undated_examination(self, number: int, numbers: Sequence[int]) -> bool:
        """Return False for a row that may as well describe a finding, a reader or a film."""
        if number in self._separate_numbers:
            return True
        if number in self._labelled_rows or number not in self._selected_numbers:
            return False
        roles, cells = self._roles, self._cells[number]
        if self._get_own_cell(number, "image"):
            is_record = self._names_patient(cells)
        else:
            is_record = bool(self._get_own_cell(number, "patient")) or self._has_label_cell(number)
        return is_record and any(
            (row.reader, row.views) == (roles.get_cell(cells, "reader"), roles.get_views(cells))
            for row in filter(None, map(self._labelled_rows.get, numbers))
        )

    def _combine_labels(self, numbers: Sequence[int]) -> set[Label]:
        rows = list(filter(None, map(self._labelled_rows.get, numbers)))
        combined = combine_rows(rows, self._has_row_per_finding, self._reader_rule)
        return {row.label for row in ([combined] if combined else rows)}

    def _names_patient(self, cells: Cells) -> bool:
        """Return whether the image cell ends in the patient's ID, as `scans/p007` does for `7`."""
        patient = normalize_patient_id(self._roles.get_cell(cells, "patient"))
        name = "".join(split_path(self._roles.get_cell(cells, "image"))[-1:]).casefold()
        prefix = name.removesuffix(patient)
        return prefix != name and bool(re.fullmatch(r"\D*0*", prefix))

    def _get_own_cell(self, number: int, role: str) -> str:
        return self._roles.get_cell(self._original[number], role)

    def _has_label_cell(self, number: int) -> bool:
        return any(self._roles.get_label_cells(self._original[number]))


def _is_heading(cells: Cells, above: Cells) -> bool:
    """Return whether `cells` has one value, in another format than the value above it."""
    return sum(map(bool, cells)) == 1 and any(
        own and _mask_value(own) != _mask_value(cell)
        for own, cell in zip(cells, above, strict=False)
    )


def _mask_value(text: str) -> str:
    """Return the format of an ID or a date: `0-a-0` for `17-Sep-2026`."""
    return re.sub(r"\d+", "0", re.sub(r"[^\W\d]+", "a", text))
