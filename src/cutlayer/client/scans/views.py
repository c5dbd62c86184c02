"""The view of an image, such as PA or lateral, under the names that tables and headers give it."""

import functools
import re
from collections.abc import Mapping, Sequence

from cutlayer.client.scans.label_values import PLACEHOLDER_KEYS, normalize_text

_PATTERNS = {
    "PA": r"\bpa\b|postero ?anterior",
    "AP": r"\bap\b|antero ?posterior",
    "LATERAL": r"^l$|\b(ll|rl|lat|lateral)\b",
}
_NON_RADIOGRAPHIC_MODALITIES = ("CT", "MR", "MRI", "US", "NM", "PT", "PET", "XA", "RF")
_FRONTAL_VIEWS = {"PA", "AP"}


@functools.lru_cache(maxsize=1024)
def normalize_view(text: str, modality: str = "") -> str:
    """Return the view in upper case, or "" if it is unknown. That of a slice is its modality."""
    if modality.upper() in _NON_RADIOGRAPHIC_MODALITIES:
        return modality.upper()
    words = " ".join(re.findall(r"[^\W_]+", text.replace(".", "").casefold()))
    views = [view for view, pattern in _PATTERNS.items() if re.search(pattern, words)]
    if len(views) > 1 or normalize_text(text) in PLACEHOLDER_KEYS:
        return ""
    return views[0] if views else words.upper()


def is_accepted_view(view: str, task_views: Sequence[str]) -> bool:
    """Return False only if the normalized `view` is known to be none of `task_views`."""
    if not (view and task_views):
        return True
    return any(_expand_view(view) & _expand_view(normalize_view(name)) for name in task_views)


def describe_views(view_counts: Mapping[str, int], task_views: Sequence[str]) -> list[str]:
    """Return a note if the usable images may have views that the task does not expect."""
    if task_views and "unknown" in view_counts:
        return [f"{view_counts['unknown']} images have no stated view, and are used."]
    views = view_counts.keys() - {"unknown"}
    if not task_views and len(views) > 1 and views - _FRONTAL_VIEWS - {"FRONTAL"}:
        return [f"The task names no views, so all of {dict(view_counts)} are used."]
    return []


def _expand_view(view: str) -> set[str]:
    return _FRONTAL_VIEWS if view == "FRONTAL" else {view}
