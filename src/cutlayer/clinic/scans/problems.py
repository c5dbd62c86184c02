"""Why rows of a label file are skipped."""

import msgspec


class RowError(Exception):
    """One row cannot be used; the others can. `reason` is the category under which it counts."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(message)
        self.reason = reason


class Problem(msgspec.Struct, frozen=True):
    """A skipped row. `row` is the number that a spreadsheet shows, counted from 1."""

    row: int
    reason: str
    message: str
