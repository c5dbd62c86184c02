"""How to read a label file, and the result."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from cutlayer.clinic.scans.label_values import Label
from cutlayer.clinic.scans.problems import Problem
from cutlayer.clinic.scans.views import ViewSelection


@dataclass(frozen=True)
class LabelOptions:
    """How to read a label file. `blank`, `uncertain` and `unreported` are keys of POLICIES.

    `aliases` maps the file's names of classes to the task's; "" ignores a finding.
    `conditions` are those of --where, and `reader_rule` is a key of READER_RULES.
    """

    image_column: str | None = None
    label_column: str | None = None
    patient_column: str | None = None
    sheet: str | None = None
    encoding: str = "utf-8"
    blank: str | None = None
    blank_rows: str = "unread"
    unreported: str = "unknown"
    uncertain: str = "unknown"
    aliases: Mapping[str, str] = field(default_factory=dict)
    conditions: Sequence[str] = ()
    ignores_other_findings: bool = False
    reader_column: str | None = None
    reader_rule: str = "any"
    ignored_columns: Sequence[str] = ()
    view_aliases: Mapping[str, str] = field(default_factory=dict)


@dataclass(slots=True)
class LabelRow:
    """A row whose label is valid. `image` and `patient` are the cells as written.

    `finding_count` is the number of findings that the label cell names, ignored ones included.
    """

    number: int
    image: str
    label: Label
    patient: str
    finding_count: int = 0
    reader: str = ""
    views: tuple[str, ...] = ()


@dataclass(frozen=True)
class RejectedRow:
    """A skipped row, with the image and the classes to which it may refer.

    It may also refer to `shared_image`, the cell above it, if that names several files.
    """

    problem: Problem
    image: str
    class_indices: set[int]
    shared_image: str = ""


@dataclass(frozen=True)
class VisitConflict:
    """A row of a visit that does not have the label of its image cell.

    `is_explicit` is false if the row may belong to the same visit, or to one without a film.
    """

    row_number: int
    is_explicit: bool


@dataclass(frozen=True)
class LabelFile:
    """The valid rows, the skipped rows, and notes on how the file was understood.

    `excluded_views` maps an image cell to the views outside the task's that any of its rows states.
    `continued_views` has those of its continuation rows, which describe further films.
    `formula_errors` maps an image cell to the message for an uncalculated formula in its row.
    `patient_cells` has the image cell and the patient cell of every row, unselected ones included.
    """

    rows: list[LabelRow]
    rejected_rows: list[RejectedRow]
    notes: list[str]
    image_header: str
    reader_rule: str
    views: ViewSelection
    possible_patient_headers: list[str]
    excluded_views: Mapping[str, set[str]]
    continued_views: Mapping[str, set[str]]
    formula_errors: Mapping[str, str]
    patient_cells: Sequence[tuple[str, str]]
    visit_conflicts: dict[str, VisitConflict] = field(default_factory=dict)

    @property
    def has_row_per_finding(self) -> bool:
        """If any cell joins findings, each row is a whole label, and different rows contradict."""
        return all(row.finding_count <= 1 for row in self.rows)

    @property
    def problems(self) -> list[Problem]:
        return [row.problem for row in self.rejected_rows]
