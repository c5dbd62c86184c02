"""The join of label rows with image files, and the split by patient."""

import contextlib
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import xxhash

from cutlayer.client.scans.image_cache import CachedImage, ImageCache
from cutlayer.client.scans.image_directory import ImageDirectory
from cutlayer.client.scans.images import DecodeFailure
from cutlayer.client.scans.label_values import POSITIVE, Label
from cutlayer.client.scans.labels import LabelFile, LabelRow
from cutlayer.client.scans.patients import PatientIds, assign_patients, normalize_patient_id
from cutlayer.client.scans.problems import Problem, RowError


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

    def count_skipped(self) -> dict[str, int]:
        """Count the skipped rows by reason, and the files that no valid row names."""
        counts = Counter(problem.reason for problem in self.problems)
        return dict(counts + Counter(unlisted_file=self.unlisted_file_count))

    def count_classes(self, class_names: Sequence[str]) -> dict[str, int]:
        """Count the samples of each class, or the positive samples of each finding."""
        counts: Counter[int] = Counter()
        for sample in self.samples:
            if isinstance(sample.label, int):
                counts[sample.label] += 1
            else:
                counts.update(i for i, value in enumerate(sample.label) if value == POSITIVE)
        return {name: counts[index] for index, name in enumerate(class_names)}


def collect_samples(
    label_file: LabelFile, directory: ImageDirectory, cache: ImageCache
) -> Inventory:
    """Find and decode the image of every row. An image whose rows disagree is skipped."""
    rows_by_name, problems = _match_rows(label_file, directory)
    accepted_rows = {}
    for name, rows in rows_by_name.items():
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
    return Inventory(samples, problems, len(directory.paths) - len(rows_by_name), notes)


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


def _match_rows(
    label_file: LabelFile, directory: ImageDirectory
) -> tuple[dict[str, list[LabelRow]], list[Problem]]:
    """Return the valid rows by image. A row with an invalid label discredits its image's others."""
    rejected_numbers = {}
    for number, image in label_file.mislabelled_images.items():
        with contextlib.suppress(RowError):
            rejected_numbers[directory.find_name(image)] = number
    problems = list(label_file.problems)
    rows_by_name = defaultdict(list)
    for row in label_file.rows:
        try:
            name = directory.find_name(row.image)
            if name in rejected_numbers:
                raise RowError(
                    "conflicting_rows",
                    f"row {rejected_numbers[name]} gives image {name!r} another label; keep one",
                )
            rows_by_name[name].append(row)
        except RowError as error:
            problems.append(Problem(row.number, error.reason, str(error)))
    return rows_by_name, problems


def _report_repeated_rows(name: str, rows: Sequence[LabelRow]) -> list[Problem]:
    if len({(row.label, normalize_patient_id(row.patient)) for row in rows}) == 1:
        message = f"image {name!r} is already in row {rows[0].number}"
        return [Problem(row.number, "duplicate_row", message) for row in rows[1:]]
    numbers = [row.number for row in rows[:10]]
    message = f"rows {numbers} give image {name!r} different labels or patients; keep one"
    return [Problem(row.number, "conflicting_rows", message) for row in rows]
