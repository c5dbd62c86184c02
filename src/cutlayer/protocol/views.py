"""The names of views, such as PA or lateral, in `clinic.views`, label files and DICOM headers."""

import functools
import re
from collections.abc import Iterable, Sequence

_PATTERNS = {
    "PA": r"\bpa\b|postero ?anterior",
    "AP": r"\bap\b|antero ?posterior",
    "FRONTAL": r"\bfrontal\b",
    "LATERAL": r"^l$|\b(ll|rl|lat|lateral)\b",
    "OBLIQUE": r"\b(obliques?|obl|[lr][ap]o)\b",
}
_CONJUNCTION = re.compile(r"[+&/]|\b(and|with)\b", re.IGNORECASE)
_NON_RADIOGRAPHIC_MODALITIES = ("CT", "MR", "MRI", "US", "NM", "PT", "PET", "XA", "RF")

FRONTAL_VIEWS = frozenset(("PA", "AP", "FRONTAL"))
KNOWN_VIEWS = (
    *_PATTERNS,
    *("RLO", "LLO", "RLD", "LLD", "AXIAL", "CORONAL", "SAGITTAL"),
    *_NON_RADIOGRAPHIC_MODALITIES,
)


@functools.lru_cache(maxsize=1024)
def normalize_view(text: str, modality: str = "") -> str:
    """Return one of KNOWN_VIEWS, or else the words of `text` in upper case.

    The view of a slice is its modality. A text that names several views, apart from oblique,
    gives "".
    """
    if modality.upper() in _NON_RADIOGRAPHIC_MODALITIES:
        return modality.upper()
    words = " ".join(re.findall(r"[^\W_]+", text.replace(".", "").casefold()))
    views = [view for view, pattern in _PATTERNS.items() if re.search(pattern, words)]
    if not views:
        return words.upper()
    is_oblique = len(views) > 1 and views[-1] == "OBLIQUE"
    other_views = views[:-1] if is_oblique else views
    if other_views[1:] not in ([], ["FRONTAL"]):
        return ""
    # "AP oblique" is one view, and "lateral/oblique" at least no frontal one.
    return "OBLIQUE" if is_oblique and not _CONJUNCTION.search(text) else other_views[0]


def expand_views(task_views: Sequence[str]) -> set[str]:
    """Return the normalized views that a value of `clinic.views` selects."""
    views = set(map(normalize_view, task_views or ("FRONTAL",)))
    views |= FRONTAL_VIEWS if "FRONTAL" in views else set()
    return views | {"FRONTAL"} if views & FRONTAL_VIEWS else views


def check_views(views: Iterable[str]) -> None:
    """Raise ValueError unless each element of a new `clinic.views` names one known view.

    A stored task is not checked, since release 0.4.0 accepted any text.
    """
    for view in views:
        if "," in view or normalize_view(view) not in KNOWN_VIEWS:
            raise ValueError(
                f"clinic.views has {view!r}; each element must be one of {', '.join(KNOWN_VIEWS)}"
            )
