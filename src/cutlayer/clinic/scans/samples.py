"""The join of label rows with image files, and the split by patient."""

import functools
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Container, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import xxhash

from cutlayer.clinic.scans.class_coverage import ListedImage
from cutlayer.clinic.scans.combination import collect_labels_and_patients, combine_rows
from cutlayer.clinic.scans.headers import FileHeader
from cutlayer.clinic.scans.image_cache import CachedImage, ImageCache
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.images import DecodeFailure
from cutlayer.clinic.scans.label_rows import LabelFile, LabelRow
from cutlayer.clinic.scans.label_values import Label, list_class_indices
from cutlayer.clinic.scans.matching import match_images
from cutlayer.clinic.scans.patients import (
    PatientIds,
    assign_patients,
    find_ambiguous_id,
    is_valid_id,
    normalize_patient_id,
)
from cutlayer.clinic.scans.problems import OtherExportError, Problem, RowError
from cutlayer.clinic.scans.relocation import Matches
from cutlayer.clinic.scans.views import get_name_view
from cutlayer.protocol.errors import ConfigurationError


@dataclass(frozen=True)
class Sample:
    """A usable image. `digest` is that of its pixels, and `header_id` its DICOM PatientID.

    `file_patient` is the patient that it would have without a patient column. `study` is the
    cell of its row, if that names several images. `ambiguous_id` is a PatientID that may be an
    anonymizer's. `other_names` are the cached file names of equal pixels, as before a renaming.
    """

    name: str
    path: Path
    label: Label
    digest: str
    patient: str
    header_id: str = ""
    file_patient: str = ""
    study: str = ""
    ambiguous_id: str = ""
    other_names: frozenset[str] = frozenset()

    @property
    def key(self) -> str:
        """Identifies the image in the schedule."""
        return self.format_key(self.path.name)

    @property
    def group(self) -> str:
        """The unit of the split."""
        if self.patient:
            return f"patient {normalize_patient_id(self.patient)}"
        return f"study {self.study!a}" if self.study else self.key

    def format_key(self, file_name: str) -> str:
        return f"{file_name!a} {self.digest}"


@dataclass(frozen=True)
class Inventory:
    """The usable samples, and everything that was skipped.

    `load_unused_images` returns the other images of the given samples' patients. It needs the
    open ImageCache.
    """

    samples: list[Sample]
    problems: list[Problem]
    unlisted_file_count: int
    notes: list[str]
    listed_images: list[ListedImage]
    load_unused_images: Callable[[Sequence[Sample]], list[Sample]] = field(compare=False)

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
    cells = {row.image for row in label_file.rows} | {r.image for r in label_file.rejected_rows}
    cells.update(label_file.formula_errors)
    matches, notes = match_images(cells, label_file.image_header, directory, cache)
    for cell, message in label_file.formula_errors.items():
        if _list_names(matches[cell]):  # A row of totals names no file.
            raise ConfigurationError(message)
    notes = label_file.notes + notes
    headers = cache.read_headers(
        {name: directory.paths[name] for match in matches.values() for name in _list_names(match)}
    )
    stated_views, view_problems = _list_stated_views(label_file, matches, headers)
    other_views, view_notes = label_file.views.find_excluded(stated_views)
    all_matches, matches = matches, _remove_files(matches, other_views)
    rows_by_name, problems = _group_rows(label_file, matches, view_problems)
    rows = _select_one_row_per_image(label_file, rows_by_name, problems, notes)
    cached_names = cache.list_file_names()
    results = cache.update([directory.paths[name] for name in rows])
    images: dict[str, CachedImage] = {}
    file_problems = {}
    for name, row in rows.items():
        image = results[directory.paths[name]]
        if isinstance(image, DecodeFailure):
            message = f"image {name!r}: {image.detail}"
            file_problems[name] = Problem(row.number, image.reason, message)
        else:
            images[name] = image
    for name, message in _find_files_of_several_visits(label_file, all_matches, headers, images):
        file_problems[name] = Problem(rows[name].number, "conflicting_rows", message)
    images = {name: image for name, image in images.items() if name not in file_problems}
    stated_ids = [PatientIds(rows[name].patient, images[name].patient) for name in images]
    file_ids = [PatientIds("", image.patient) for image in images.values()]
    patients = assign_patients(list(images), stated_ids, [rows[name].image for name in images])
    file_patients = assign_patients(list(images), file_ids)
    common_id = find_ambiguous_id([image.patient for image in images.values()])
    samples, image_counts = [], Counter(rows[name].image for name in images)
    for name, ids, (file_patient, _) in zip(images, patients, file_patients, strict=True):
        row, path, digest = rows[name], directory.paths[name], images[name].digest
        study = row.image if image_counts[row.image] > 1 else ""
        ambiguous_id = common_id if images[name].patient and not ids.patient else ""
        other_names = frozenset(cached_names.get(digest, ())) - {path.name}
        samples.append(
            Sample(
                name, path, row.label, digest, *ids, file_patient, study, ambiguous_id, other_names
            )
        )
    if label_file.possible_patient_headers and not all(sample.patient for sample in samples):
        raise ConfigurationError(
            f"images have no patient ID, and columns {label_file.possible_patient_headers} may "
            "hold one; pass --patient-column HEADER, or else --ignore-column HEADER for each"
        )
    notes += _describe_samples(samples) + view_notes
    if names := directory.unreadable_directories:
        notes.append(f"{len(names)} directories, such as {names[0]!r}, cannot be read.")
    return Inventory(
        samples,
        sorted([*problems, *file_problems.values()], key=lambda problem: problem.row),
        len(directory.paths) - len(rows_by_name) - len(other_views),
        notes,
        _list_images(label_file, matches, images, problems, file_problems),
        functools.partial(_load_unused_images, label_file, directory, cache, images),
    )


def _load_unused_images(
    label_file: LabelFile,
    directory: ImageDirectory,
    cache: ImageCache,
    usable_names: Container[str],
    samples: Sequence[Sample],
) -> list[Sample]:
    """Return the files outside `usable_names` that any row gives a patient of `samples`.

    Their labels are empty. They are matched separately, so they affect no usable sample.
    """
    patient_ids = {normalize_patient_id(sample.patient) for sample in samples if sample.patient}
    pairs = [
        (cell, patient)
        for cell, patient in label_file.patient_cells
        if cell and is_valid_id(patient) and normalize_patient_id(patient) in patient_ids
    ]
    cells = {row.image for row in label_file.rows} | {cell for cell, _ in pairs}
    try:
        matches, _ = match_images(cells, label_file.image_header, directory, cache)
    except ConfigurationError:
        return []  # Rows of another archive can make the column ambiguous.
    files = {
        (name, directory.paths[name], patient)
        for cell, patient in pairs
        for name in _list_names(matches[cell])
        if name not in usable_names
    }
    images = cache.update(sorted({path for _, path, _ in files}))
    unused = [
        Sample(name, path, (), image.digest, patient)
        for name, path, patient in files
        if isinstance(image := images[path], CachedImage)
    ]
    # An image of several patients, such as a viewer's logo, identifies none of them.
    patient_counts = Counter(digest for digest, _ in {(each.digest, each.group) for each in unused})
    return [each for each in unused if patient_counts[each.digest] == 1]


def _list_stated_views(
    label_file: LabelFile, matches: Matches, headers: Mapping[str, FileHeader]
) -> tuple[dict[str, list[str]], dict[str, str]]:
    """Return each file's views, and a message for each file whose view its rows leave open.

    A row of a study may describe only one of its films, so there a file's name counts too.
    """
    stated_views = {name: [header.view] for name, header in headers.items()}
    messages = {}
    for row in label_file.rows:
        names = _list_names(matches[row.image])
        excluded_views = label_file.excluded_views.get(row.image, set())
        if len(names) > 1:
            excluded_views = excluded_views.union(label_file.continued_views.get(row.image, ()))
        for name in names:
            own_view = headers[name].view
            if label_file.views.is_accepted(own_view) is None and (excluded_views or names[1:]):
                name_view = get_name_view(name)
                own_view = name_view if excluded_views or name_view == "LATERAL" else own_view
            stated_views[name] += [own_view, *row.views]
            if excluded_views and not label_file.views.is_distinguished(
                [own_view or headers[name].view], excluded_views
            ):
                messages[name] = (
                    f"a row of {row.image!r} has the view {min(excluded_views)}, and neither the "
                    f"header nor the name of {name!r} tells its view; name each file in its row"
                )
    return stated_views, messages


def _find_files_of_several_visits(
    label_file: LabelFile,
    matches: Matches,
    headers: Mapping[str, FileHeader],
    decoded_names: Container[str],
) -> Iterator[tuple[str, str]]:
    """Yield the name and a message for each film that may get the label of another visit."""
    for cell, conflict in label_file.visit_conflicts.items():
        identifiers = {
            name: headers[name].identifiers for name in _list_names(matches.get(cell, []))
        }
        accessions = {each.get("AccessionNumber", "") for each in identifiers.values()}
        if (
            not conflict.is_explicit
            and len(accessions) == 1
            and is_valid_id(accessions.pop().lstrip("0"))
        ):
            continue  # An anonymizer can give each file of one study its own UID.
        study_uids = {name: each.get("StudyInstanceUID", "") for name, each in identifiers.items()}
        names = [name for name in study_uids if name in decoded_names]
        may_be_several_studies = len(names) > 1 and not all(study_uids[name] for name in names)
        if len(set(study_uids.values()) - {""}) > 1 or (
            conflict.is_explicit and may_be_several_studies
        ):
            for name in names:
                message = (
                    f"row {conflict.row_number} may give image {name!r} another label or none, "
                    f"since {cell!r} may hold several examinations; name each one's own "
                    "file or directory in its row, and delete the rows of those without a film"
                )
                yield name, message


def _select_one_row_per_image(
    label_file: LabelFile,
    rows_by_name: Mapping[str, list[LabelRow]],
    problems: list[Problem],
    notes: list[str],
) -> dict[str, LabelRow]:
    """Combine the rows of each image, and append what happened to `problems` and `notes`."""
    has_row_per_finding = label_file.has_row_per_finding
    accepted_rows, combined_names = {}, []
    for name, rows in rows_by_name.items():
        if len(rows) == 1:
            accepted_rows[name] = rows[0]
        elif combined_row := combine_rows(rows, has_row_per_finding, label_file.reader_rule):
            accepted_rows[name] = combined_row
            combined_names.append(name)
        else:
            repeated = _report_repeated_rows(name, rows)
            problems += repeated
            if len(repeated) < len(rows):
                accepted_rows[name] = rows[0]
    if combined_names:
        notes.append(
            f"{len(combined_names)} images, such as {combined_names[0]!r}, have several rows. One "
            f"reader's findings add up, and readers combine by --readers {label_file.reader_rule}."
        )
    return accepted_rows


def _describe_samples(samples: Sequence[Sample]) -> list[str]:
    notes = []
    if anonymous_count := sum(not sample.patient for sample in samples):
        notes.append(
            f"{anonymous_count} images have no patient ID, so each counts as its own patient. "
            "Name a column with --patient-column, and write the ID in every row (CSV loses merged "
            "cells), or held-out scores may be too high."
        )
    first_names: dict[str, str] = {}
    if copies := [s for s in samples if first_names.setdefault(s.digest, s.name) != s.name]:
        notes.append(
            f"{len(copies)} images have the pixels of another, such as {copies[0].name!r} and "
            f"{first_names[copies[0].digest]!r}. All are used; delete the rows of extra copies."
        )
    return notes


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


def _group_rows(
    label_file: LabelFile, matches: Matches, view_problems: Mapping[str, str]
) -> tuple[dict[str, list[LabelRow]], list[Problem]]:
    """Return the valid rows by image. An invalid label excludes all rows of its image."""
    rejected_numbers = {
        name: row.problem.row
        for row in label_file.rejected_rows
        if row.problem.reason != "missing_label"
        for name in _list_names(matches[row.image])
    }
    for rejected in label_file.rejected_rows:
        if len(names := _list_names(matches.get(rejected.shared_image, []))) > 1:
            rejected_numbers.update(dict.fromkeys(names, rejected.problem.row))
    problems = label_file.problems
    rows_by_name = defaultdict(list)
    for row in label_file.rows:
        match = matches[row.image]
        if isinstance(match, RowError):
            problems.append(Problem(row.number, match.reason, str(match)))
        for name in _list_names(match):
            if number := rejected_numbers.get(name):
                message = f"row {number} may give image {name!r} another label; correct that row"
                problems.append(Problem(row.number, "conflicting_rows", message))
            elif name in view_problems:
                problems.append(Problem(row.number, "ambiguous_image", view_problems[name]))
            else:
                rows_by_name[name].append(row)
    return rows_by_name, problems


def _list_names(match: list[str] | RowError) -> list[str]:
    return match if isinstance(match, list) else []


def _remove_files(matches: Matches, names: Container[str]) -> Matches:
    return {
        cell: [name for name in match if name not in names] if isinstance(match, list) else match
        for cell, match in matches.items()
    }


def _list_images(
    label_file: LabelFile,
    matches: Matches,
    usable_names: Container[str],
    row_problems: Sequence[Problem],
    file_problems: Mapping[str, Problem],
) -> list[ListedImage]:
    problems_by_number = {problem.row: problem for problem in row_problems}
    other_files = {name for name, p in file_problems.items() if p.reason == "not_an_image"}
    images: dict[str | int, ListedImage] = {}

    def add_row(number: int, cell: str, class_indices: Collection[int], is_valid: bool) -> None:
        match = matches[cell]
        has_file = isinstance(match, list) or (
            match.reason == "ambiguous_image" and not isinstance(match, OtherExportError)
        )
        names = match if isinstance(match, list) else [cell]
        if len(names) > 1 and not other_files.issuperset(names):
            names = [name for name in names if name not in other_files]  # A study's reports.
        for name in names:
            is_usable = isinstance(match, list) and name in usable_names
            image = images.setdefault(name or number, ListedImage(has_file, is_usable))
            image.has_valid_label |= is_valid
            image.class_indices.update(class_indices)
            if problem := file_problems.get(name) or problems_by_number.get(number):
                image.problems.append(problem)

    for row in label_file.rows:
        add_row(row.number, row.image, list_class_indices(row.label), is_valid=True)
    for rejected in label_file.rejected_rows:
        add_row(rejected.problem.row, rejected.image, rejected.class_indices, is_valid=False)
    return list(images.values())


def _report_repeated_rows(name: str, rows: Sequence[LabelRow]) -> list[Problem]:
    if len(collect_labels_and_patients(rows)) == 1:
        message = f"image {name!r} is already in row {rows[0].number}"
        return [Problem(row.number, "duplicate_row", message) for row in rows[1:]]
    numbers = [row.number for row in rows[:10]]
    message = f"rows {numbers} give image {name!r} different labels or patients; keep one"
    return [Problem(row.number, "conflicting_rows", message) for row in rows]
