"""The one label of an image that has a row for each finding, or for each reader."""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import replace

from cutlayer.clinic.scans.label_rows import LabelRow
from cutlayer.clinic.scans.label_values import NEGATIVE, POSITIVE, UNKNOWN, Label, normalize_text
from cutlayer.clinic.scans.patients import normalize_patient_id

_Rule = Callable[[Sequence[int]], int]


def _take_majority(values: Sequence[int]) -> int:
    """An uncertain reader counts toward the total, and for neither side."""
    return next((v for v in (POSITIVE, NEGATIVE) if 2 * values.count(v) > len(values)), UNKNOWN)


READER_RULES: dict[str, _Rule] = {"any": max, "majority": _take_majority}


def combine_rows(
    rows: Sequence[LabelRow], has_row_per_finding: bool, reader_rule: str
) -> LabelRow | None:
    """Return the combined row, or None if `rows` only repeat or contradict each other."""
    patients = {normalize_patient_id(row.patient): row.patient for row in rows if row.patient}
    if len(patients) > 1 or len({(row.label, row.reader) for row in rows}) < 2:
        return None
    rows_by_reader = defaultdict(list)
    for row in rows:
        rows_by_reader[normalize_text(row.reader)].append(row)
    votes = []
    for own_rows in rows_by_reader.values():
        labels = {row.label for row in own_rows}
        is_list = has_row_per_finding and all(row.finding_count for row in own_rows)
        vote = _combine_labels(list(labels), max)
        if vote is None or (len(labels) > 1 and not is_list):
            return None
        votes.append(vote)
    label = _combine_labels(votes, READER_RULES[reader_rule])
    if label is None:
        return None
    return replace(rows[0], label=label, patient=min(patients.values(), default=""))


def collect_labels_and_patients(rows: Sequence[LabelRow]) -> set[tuple[Label, str]]:
    return {(row.label, normalize_patient_id(row.patient)) for row in rows}


def _combine_labels(labels: Sequence[Label], rule: _Rule) -> Label | None:
    """Apply `rule` to each finding. A class needs an absolute majority."""
    if findings := [label for label in labels if isinstance(label, tuple)]:
        values = tuple(map(rule, zip(*findings, strict=True)))
        return values if max(values) != UNKNOWN else None
    ((label, count),) = Counter(labels).most_common(1)
    return label if 2 * count > len(labels) else None
