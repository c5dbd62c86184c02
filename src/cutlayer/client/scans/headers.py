"""What a DICOM header says about an image's study and view. No pixel is read."""

import warnings
from pathlib import Path

import msgspec
from pydicom.filereader import read_partial
from pydicom.tag import Tag

from cutlayer.client.scans.images import DICOM_PREFIX_SIZE, has_dicom_prefix
from cutlayer.protocol.views import normalize_view

COLUMN_HEADERS_BY_KEYWORD = {
    "SOPInstanceUID": ("sop instance uid", "instance uid", "sop uid"),
    "SeriesInstanceUID": ("series instance uid", "series uid"),
    "StudyInstanceUID": ("study instance uid", "study uid"),
    "AccessionNumber": ("accession number", "accession", "accession no", "accession #"),
}
"""The DICOM attributes by which a row can name images, from the most specific."""

_KEYWORDS = (*COLUMN_HEADERS_BY_KEYWORD, "PatientID", "ViewPosition", "Modality")
_TAGS = [Tag(keyword) for keyword in _KEYWORDS]
_LAST_TAG = int(max(_TAGS))


class FileHeader(msgspec.Struct, frozen=True):
    """`identifiers` has the keys of COLUMN_HEADERS_BY_KEYWORD. Other files have empty fields."""

    identifiers: dict[str, str] = {}
    patient: str = ""
    view: str = ""


def read_header(path: Path) -> FileHeader | None:
    """Return None if the file is unreadable or damaged. No content makes it raise."""
    try:
        with path.open("rb") as file, warnings.catch_warnings(action="ignore"):
            if not has_dicom_prefix(file.read(DICOM_PREFIX_SIZE)):
                return FileHeader()
            file.seek(0)
            dataset = read_partial(
                file, lambda tag, *_: int(tag) > _LAST_TAG, force=True, specific_tags=list(_TAGS)
            )
            values = {keyword: str(dataset.get(keyword) or "").strip() for keyword in _KEYWORDS}
    except Exception:  # pydicom raises many unrelated types on damaged input.
        return None
    view = normalize_view(values.pop("ViewPosition"), values.pop("Modality"))
    patient = values.pop("PatientID")
    return FileHeader(values, patient, view)
