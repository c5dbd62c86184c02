"""What a DICOM header says about an image's study and view. No pixel is read."""

import warnings
from pathlib import Path

import msgspec
from pydicom.dataset import Dataset
from pydicom.filereader import read_partial
from pydicom.tag import Tag

from cutlayer.clinic.scans.images import DICOM_PREFIX_SIZE, has_dicom_prefix
from cutlayer.protocol.views import KNOWN_VIEWS, normalize_view

COLUMN_HEADERS_BY_KEYWORD = {
    "SOPInstanceUID": ("sop instance uid", "instance uid", "sop uid"),
    "SeriesInstanceUID": ("series instance uid", "series uid"),
    "StudyInstanceUID": ("study instance uid", "study uid"),
    "AccessionNumber": ("accession number", "accession", "accession no", "accession #"),
}
"""The DICOM attributes by which a row can name images, from the most specific."""

HEADER_REVISION = 6
"""Increase it when `read_header` changes, so that cached headers are read again."""

_VIEW_KEYWORDS = ("ViewPosition", "ViewCodeSequence", "PatientOrientation", "SeriesDescription")
_KEYWORDS = (*COLUMN_HEADERS_BY_KEYWORD, "PatientID")
_TAGS = [Tag(keyword) for keyword in (*_KEYWORDS, *_VIEW_KEYWORDS, "Modality")]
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
            view = _get_view(dataset)
    except Exception:  # pydicom raises many unrelated types on damaged input.
        return None
    patient = values.pop("PatientID")
    return FileHeader(values, patient, view)


def _get_view(dataset: Dataset) -> str:
    """Many devices leave ViewPosition empty, and state the view in another attribute."""
    position, modality = (str(dataset.get(k) or "").strip() for k in ("ViewPosition", "Modality"))
    if (view := normalize_view(position, modality)) in KNOWN_VIEWS:
        return view
    if (dataset.get("PatientOrientation") or [""])[0] in ("A", "P"):  # The direction of the rows.
        return "LATERAL"
    codes = dataset.get("ViewCodeSequence") or ()
    coded_views = [normalize_view(str(code.get("CodeMeaning") or "")) for code in codes]
    # A description is free text, so it counts only if it names a known view.
    views = (*coded_views, normalize_view(str(dataset.get("SeriesDescription"))))
    return view or next(filter(KNOWN_VIEWS.__contains__, views), max(coded_views, default=""))
