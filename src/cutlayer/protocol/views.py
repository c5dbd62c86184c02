"""The names of views, such as PA or lateral, in `clinic.views`, label files and DICOM headers."""

import functools
import re
from collections.abc import Iterable

_PATTERNS = {
    "PA": r"\bpa\b|postero ?anterior",
    "AP": r"\bap\b|antero ?posterior",
    "LATERAL": r"^l$|\b(ll|rl|lat|lateral)\b",
}
_NON_RADIOGRAPHIC_MODALITIES = ("CT", "MR", "MRI", "US", "NM", "PT", "PET", "XA", "RF")

KNOWN_VIEWS = (
    *_PATTERNS,
    *("FRONTAL", "OBLIQUE", "RLO", "LLO", "RLD", "LLD", "AXIAL", "CORONAL", "SAGITTAL"),
    *_NON_RADIOGRAPHIC_MODALITIES,
)


@functools.lru_cache(maxsize=1024)
def normalize_view(text: str, modality: str = "") -> str:
    """Return one of KNOWN_VIEWS, or else the words of `text` in upper case.

    The view of a slice is its modality. A text that names several views gives "".
    """
    if modality.upper() in _NON_RADIOGRAPHIC_MODALITIES:
        return modality.upper()
    words = " ".join(re.findall(r"[^\W_]+", text.replace(".", "").casefold()))
    views = [view for view, pattern in _PATTERNS.items() if re.search(pattern, words)]
    return "" if len(views) > 1 else views[0] if views else words.upper()


def check_views(views: Iterable[str]) -> None:
    """Raise ValueError unless each element of a new `clinic.views` names one known view.

    A stored task is not checked, since release 0.4.0 accepted any text.
    """
    for view in views:
        if normalize_view(view) not in KNOWN_VIEWS:
            raise ValueError(
                f"clinic.views has {view!r}; each element must be one of {', '.join(KNOWN_VIEWS)}"
            )
