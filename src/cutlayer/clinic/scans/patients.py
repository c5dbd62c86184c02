"""Which patient an image belongs to, from the label file, the DICOM header or the path."""

import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

_PATIENT_DIRECTORY = re.compile(r"(?:^|/)(patient[ _-]?\d+)/", re.IGNORECASE)
_PLACEHOLDER = re.compile(
    r"anon(ym[a-z]*)?|unknown|none|null|nan|n/?a|[-?.]+|#n/a|#[a-z/0]+[!?]|#+", re.IGNORECASE
)
_IMAGE_EXTENSION = re.compile(r"(\.(dcm|dicom|png|jpe?g))+$", re.IGNORECASE)
ZERO_FRACTION = re.compile(r"^(\d+)\.0$")
_MIN_PLACEHOLDER_IMAGE_COUNT = 100


class PatientIds(NamedTuple):
    """An image's patient and its DICOM PatientID. Each is "" if there is none."""

    patient: str
    header_id: str


def normalize_patient_id(patient_id: str) -> str:
    """Return the same text for IDs that saving a table would make equal: 0042, 42 and 42.0."""
    return ZERO_FRACTION.sub(r"\1", patient_id).casefold().lstrip("0")


def is_valid_id(text: str) -> bool:
    """Return whether `text` is neither empty nor a placeholder."""
    return bool(text) and not _PLACEHOLDER.fullmatch(text)


def are_different_patients(*patient_ids: str) -> bool:
    """Return whether `patient_ids` differ, apart from empty cells and placeholders."""
    return len(set(map(normalize_patient_id, filter(is_valid_id, patient_ids)))) > 1


def assign_patients(
    names: Sequence[str], stated_ids: Sequence[PatientIds], image_cells: Sequence[str] = ()
) -> list[PatientIds]:
    """Drop the IDs that identify nobody, and fill in the patients that the label file lacks.

    With `image_cells`, the cell of each image's row, related images share their patient.
    """
    valid_ids = [
        PatientIds(*("" if _PLACEHOLDER.fullmatch(text) else text for text in ids))
        for ids in stated_ids
    ]
    patients_by_header_id: dict[str, dict[str, str]] = defaultdict(dict)
    for patient, header_id in valid_ids:
        if patient and header_id:
            patients_by_header_id[header_id][normalize_patient_id(patient)] = patient
    shared_id = _find_shared_id([ids.header_id for ids in stated_ids if ids.header_id])
    assigned_ids = []
    for patient, header_id in valid_ids:
        if header_id == shared_id or len(patients_by_header_id[header_id]) > 1:
            header_id = ""
        patient = patient or min(patients_by_header_id[header_id].values(), default=header_id)
        assigned_ids.append(PatientIds(patient, header_id))
    patients = [ids.patient for ids in assigned_ids]
    if image_cells:
        patients = _share_patients(names, image_cells, patients)
    return [
        PatientIds(patient or _find_patient_directory(name), ids.header_id)
        for name, patient, ids in zip(names, patients, assigned_ids, strict=True)
    ]


def find_ambiguous_id(header_ids: Sequence[str]) -> str:
    """Return the PatientID of all of a few files, which is one patient's or an anonymizer's."""
    valid_ids = [header_id for header_id in header_ids if header_id]
    is_ambiguous = len(set(valid_ids)) == 1 and len(valid_ids) <= _MIN_PLACEHOLDER_IMAGE_COUNT
    return valid_ids[0] if is_ambiguous and not _PLACEHOLDER.fullmatch(valid_ids[0]) else ""


def _share_patients(
    names: Sequence[str], image_cells: Sequence[str], patients: Sequence[str]
) -> list[str]:
    """Give an image without a patient that of the narrowest scope that has exactly one."""
    scopes_by_image = list(map(_list_scopes, names, image_cells))
    patients_by_scope: dict[tuple[str, ...], dict[str, str]] = defaultdict(dict)
    for scopes, patient in zip(scopes_by_image, patients, strict=True):
        for scope in scopes if patient else ():
            patients_by_scope[scope][normalize_patient_id(patient)] = patient
    shared = {key: min(ids.values()) for key, ids in patients_by_scope.items() if len(ids) == 1}
    return [
        patient or next((shared[scope] for scope in scopes if scope in shared), "")
        for scopes, patient in zip(scopes_by_image, patients, strict=True)
    ]


def _list_scopes(name: str, image_cell: str) -> list[tuple[str, ...]]:
    """Return keys for: the path without its extension, a row's directory, a row, a patient."""
    scopes = [
        ("stem", _IMAGE_EXTENSION.sub("", name)),
        ("row directory", image_cell, name.rpartition("/")[0]),
        ("row", image_cell),
    ]
    if directory := _find_patient_directory(name):
        scopes.append(("patient directory", directory))
    return scopes


def _find_patient_directory(name: str) -> str:
    return "".join(_PATIENT_DIRECTORY.findall(name)[:1])


def _find_shared_id(header_ids: Sequence[str]) -> str | None:
    """Return the PatientID that an anonymizer gave to all files, or to most of many."""
    for header_id, count in Counter(header_ids).most_common(1):
        is_majority = count > max(_MIN_PLACEHOLDER_IMAGE_COUNT, len(header_ids) / 2)
        if is_majority or count == len(header_ids):
            return header_id
    return None
