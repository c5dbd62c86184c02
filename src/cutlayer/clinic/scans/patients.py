"""Which patient an image belongs to, from the label file, the DICOM header or the path."""

import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

_PATIENT_DIRECTORY = re.compile(r"(?:^|/)(patient[ _-]?\d+)/", re.IGNORECASE)
_PLACEHOLDER = re.compile(
    r"anon(ym[a-z]*)?|unknown|none|null|nan|n/?a|[-?.]+|#n/a|#[a-z/0]+[!?]|#+", re.IGNORECASE
)
ZERO_FRACTION = re.compile(r"^(\d+)\.0$")
_MIN_PLACEHOLDER_IMAGE_COUNT = 100


class PatientIds(NamedTuple):
    """An image's patient and its DICOM PatientID. Each is "" if there is none."""

    patient: str
    header_id: str


def normalize_patient_id(patient_id: str) -> str:
    """Return the same text for IDs that saving a table would make equal: 0042, 42 and 42.0."""
    return ZERO_FRACTION.sub(r"\1", patient_id).casefold().lstrip("0")


def assign_patients(names: Sequence[str], stated_ids: Sequence[PatientIds]) -> list[PatientIds]:
    """Drop the IDs that identify nobody, and fill in the patients that the label file lacks."""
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
    for name, (patient, header_id) in zip(names, valid_ids, strict=True):
        if header_id == shared_id or len(patients_by_header_id[header_id]) > 1:
            header_id = ""
        patient = patient or min(patients_by_header_id[header_id].values(), default=header_id)
        patient = patient or "".join(_PATIENT_DIRECTORY.findall(name)[:1])
        assigned_ids.append(PatientIds(patient, header_id))
    return assigned_ids


def _find_shared_id(header_ids: Sequence[str]) -> str | None:
    """Return the PatientID that an anonymizer gave to all files, or to most of many."""
    for header_id, count in Counter(header_ids).most_common(1):
        is_majority = count > max(_MIN_PLACEHOLDER_IMAGE_COUNT, len(header_ids) / 2)
        if is_majority or count == len(header_ids):
            return header_id
    return None
