"""The join of label rows with image files, and the split by patient."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import xxhash

from cutlayer.client.scans.class_loss import ListedImage
from cutlayer.client.scans.image_cache import CachedImage, ImageCache
from cutlayer.client.scans.image_directory import ImageDirectory
from cutlayer.client.scans.images import DecodeFailure
from cutlayer.client.scans.label_values import Label, list_class_indices
from cutlayer.client.scans.labels import LabelFile, LabelRow
from cutlayer.client.scans.patients import PatientIds, assign_patients, normalize_patient_id
from cutlayer.client.scans.problems import Problem, RowError

_Matches = dict[str, str | RowError]
"""For each image cell, the name of its file or the reason why it has none."""


@dataclass(frozen=True)
class Sample:
    """A usable image. `digest` is that of its pixels, and `header_id` its DICOM PatientID."""

    name: str
    path: Path
    label: Label
    digest: str
    patient: str
    header_id: str = ""

    @property
    def key(self) -> str:
        """Identifies the image in the schedule."""
        return f"{self.path.name!a} {self.digest}"

    @property
    def group(self) -> str:
        """The unit of the split."""
        return f"patient {normalize_patient_id(self.patient)}" if self.patient else self.key


@dataclass(frozen=True)
class Inventory:
    """The usable samples, and everything that was skipped."""

    samples: list[Sample]
    problems: list[Problem]
    unlisted_file_count: int
    notes: list[str]
    listed_images: list[ListedImage]

    def count_skipped(self) -> dict[str, int]:
        """Count the skipped rows by reason, and the files that no valid row names."""
        counts = Counter(problem.reason for problem in self.problems)
        return dict(counts + Counter(unlisted_file=self.unlisted_file_count))

    def count_classes(self, class_names: Sequence[str]) -> dict[str, int]:
        """Count the samples of each class, or the positive samples of each finding."""
        counts = Counter(i for sample in self.samples for i in list_class_indices(sample.label))
        return {name: counts[index] for index, name in enumerate(class_names)}


def collect_samples(
    label_file: LabelFile, directory: ImageDirectory, cache: ImageCache
) -> Inventory:
    """Find and decode the image of every row. An image whose rows disagree is skipped."""
    matches = _match_images(label_file, directory)
    rows_by_name, problems = _group_rows(label_file, matches)
    # If any cell joins findings, each row is a complete label, and different rows contradict.
    has_row_per_finding = all(row.finding_count <= 1 for row in label_file.rows)
    accepted_rows, merged_names = {}, []
    for name, rows in rows_by_name.items():
        if has_row_per_finding and (merged_row := _merge_findings(rows)):
            accepted_rows[name] = merged_row
            merged_names.append(name)
            continue
        repeated = _report_repeated_rows(name, rows)
        problems += repeated
        if len(repeated) < len(rows):
            accepted_rows[name] = rows[0]
    results = cache.update([directory.paths[name] for name in accepted_rows])
    images: dict[str, CachedImage] = {}
    for name, row in accepted_rows.items():
        image = results[directory.paths[name]]
        if isinstance(image, DecodeFailure):
            problems.append(Problem(row.number, image.reason, f"image {name!r}: {image.detail}"))
        else:
            images[name] = image
    stated_ids = [PatientIds(accepted_rows[name].patient, images[name].patient) for name in images]
    samples = [
        Sample(name, directory.paths[name], accepted_rows[name].label, images[name].digest, *ids)
        for name, ids in zip(images, assign_patients(list(images), stated_ids), strict=True)
    ]
    notes = list(label_file.notes)
    if merged_names:
        notes.append(
            f"{len(merged_names)} images, such as {merged_names[0]!r}, have rows with different "
            "findings. Each has all the findings of its rows."
        )
    if anonymous_count := sum(not sample.patient for sample in samples):
        notes.append(
            f"{anonymous_count} images have no patient ID, so each counts as its own patient. "
            "Add a patient column, or held-out scores may be too high."
        )
    first_names: dict[str, str] = {}
    if copies := [s for s in samples if first_names.setdefault(s.digest, s.name) != s.name]:
        notes.append(
            f"{len(copies)} images have the pixels of another, such as {copies[0].name!r} and "
            f"{first_names[copies[0].digest]!r}. All are used; delete the rows of unwanted copies."
        )
    problems.sort(key=lambda problem: problem.row)
    listed_images = _list_images(label_file, matches, samples, problems)
    unlisted_file_count = len(directory.paths) - len(rows_by_name)
    return Inventory(samples, problems, unlisted_file_count, notes, listed_images)


def split_by_patient(
    samples: Sequence[Sample], holdout_fraction: float
) -> tuple[list[Sample], list[Sample]]:
    """Return the training and the held-out samples.

    A hash of the patient decides, so adding or reordering rows moves nobody into the holdout.
    With a positive `holdout_fraction` and two patients or more, neither part is empty.
    """
    ranks = [xxhash.xxh3_64_intdigest(sample.group.encode()) for sample in samples]
    threshold = int(holdout_fraction * 2**64)
    if ranks and holdout_fraction > 0:
        threshold = min(max(threshold, min(ranks) + 1), max(ranks))
    return (
        [sample for sample, rank in zip(samples, ranks, strict=True) if rank >= threshold],
        [sample for sample, rank in zip(samples, ranks, strict=True) if rank < threshold],
    )


def _match_images(label_file: LabelFile, directory: ImageDirectory) -> _Matches:
    matches: _Matches = {}
    for image in {row.image for row in label_file.rows} | {
        row.image for row in label_file.rejected_rows
    }:
        try:
            matches[image] = directory.find_name(image)
        except RowError as error:
            matches[image] = error.with_traceback(None)
    return matches


def _group_rows(
    label_file: LabelFile, matches: _Matches
) -> tuple[dict[str, list[LabelRow]], list[Problem]]:
    """Return the valid rows by image. A row with an invalid label discredits its image's others."""
    rejected_numbers = {
        matches[row.image]: row.problem.row
        for row in label_file.rejected_rows
        if row.problem.reason != "missing_label"
    }
    problems = label_file.problems
    rows_by_name = defaultdict(list)
    for row in label_file.rows:
        match = matches[row.image]
        if isinstance(match, RowError):
            problems.append(Problem(row.number, match.reason, str(match)))
        elif number := rejected_numbers.get(match):
            message = f"row {number} may give image {match!r} another label; correct that row"
            problems.append(Problem(row.number, "conflicting_rows", message))
        else:
            rows_by_name[match].append(row)
    return rows_by_name, problems


def _merge_findings(rows: Sequence[LabelRow]) -> LabelRow | None:
    """Return the union of rows that name different findings of one patient, else None."""
    labels = {row.label for row in rows if isinstance(row.label, tuple)}
    if len(labels) < 2 or not all(row.finding_count for row in rows):
        return None
    patients = {normalize_patient_id(row.patient): row.patient for row in rows if row.patient}
    if len(patients) > 1:
        return None
    label = tuple(max(values) for values in zip(*labels, strict=True))
    return replace(rows[0], label=label, patient=min(patients.values(), default=""))


def _list_images(
    label_file: LabelFile, matches: _Matches, samples: Sequence[Sample], problems: Sequence[Problem]
) -> list[ListedImage]:
    usable_names = {sample.name for sample in samples}
    problems_by_number = {problem.row: problem for problem in problems}
    images: dict[str | int, ListedImage] = {}

    def add_row(number: int, cell: str, class_indices: Iterable[int], is_valid: bool) -> None:
        match = matches[cell]
        key = match if isinstance(match, str) else cell or number
        image = images.setdefault(key, ListedImage(isinstance(match, str), match in usable_names))
        image.has_valid_label |= is_valid
        image.class_indices.update(class_indices)
        if number in problems_by_number:
            image.problems.append(problems_by_number[number])

    for row in label_file.rows:
        add_row(row.number, row.image, list_class_indices(row.label), is_valid=True)
    for rejected in label_file.rejected_rows:
        add_row(rejected.problem.row, rejected.image, rejected.class_indices, is_valid=False)
    return list(images.values())


def _report_repeated_rows(name: str, rows: Sequence[LabelRow]) -> list[Problem]:
    if len({(row.label, normalize_patient_id(row.patient)) for row in rows}) == 1:
        message = f"image {name!r} is already in row {rows[0].number}"
        return [Problem(row.number, "duplicate_row", message) for row in rows[1:]]
    numbers = [row.number for row in rows[:10]]
    message = f"rows {numbers} give image {name!r} different labels or patients; keep one"
    return [Problem(row.number, "conflicting_rows", message) for row in rows]
