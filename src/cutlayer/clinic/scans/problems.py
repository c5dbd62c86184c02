"""Why rows of a label file are skipped."""

import msgspec


class RowError(Exception):
    """One row cannot be used; the others can. `reason` is the category under which it counts."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(message)
        self.reason = reason


class OtherExportError(RowError):
    """A file has the name of the row's image, which may still be absent from --images."""


class Problem(msgspec.Struct, frozen=True):
    """A skipped row. `row` is the number that a spreadsheet shows, counted from 1."""

    row: int
    reason: str
    message: str
