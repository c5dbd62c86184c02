"""The selection of images by view, which training, evaluation and prediction share."""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import PurePath

from cutlayer.clinic.scans.label_values import PLACEHOLDER_KEYS
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.views import FRONTAL_VIEWS, KNOWN_VIEWS, expand_views, normalize_view

_LATERAL_WORD = re.compile(r"(?<![a-z])lat(eral)?(?![a-z])", re.IGNORECASE)
_UNSTATED_VIEWS = {"", "NONE", *map(normalize_view, PLACEHOLDER_KEYS)}


class ViewSelection:
    """Selects `task_views`, or frontal films if it is empty. `aliases` are those of --view."""

    def __init__(self, task_views: Sequence[str], aliases: Mapping[str, str]) -> None:
        self.names = list(task_views or ("PA", "AP"))
        accepted = expand_views(task_views)
        self._is_accepted = {view: view in accepted for view in (*KNOWN_VIEWS, "OTHER", *accepted)}
        self._is_accepted.pop("", None)
        for word, view in aliases.items():
            if normalize_view(view) not in self._is_accepted:
                raise ConfigurationError(
                    f"--view {word}={view}: {view!r} is not one of {list(self._is_accepted)}"
                )
            key = word if word == "*" else normalize_view(word)
            self._is_accepted[key] = self._is_accepted[normalize_view(view)]

    def is_accepted(self, view: str) -> bool | None:
        """Return None if the normalized `view` is unstated or unrecognized."""
        return self._is_accepted.get(view)

    def find_excluded_view(self, stated: Iterable[str]) -> str | None:
        """Return the one of the `stated` views by which an image is left out, if any."""
        return self._decide_views(stated).get(False)

    def is_distinguished(self, stated: Iterable[str], excluded_views: Collection[str]) -> bool:
        """Return whether a file's own `stated` views decide if it has one of `excluded_views`."""
        is_frontal_enough = FRONTAL_VIEWS.isdisjoint(excluded_views)
        decisions = self._decide_views(v for v in stated if v != "FRONTAL" or is_frontal_enough)
        return True in decisions or False in decisions

    def _decide_views(self, stated: Iterable[str]) -> dict[bool | None, str]:
        decisions = {self.is_accepted(v): v for v in stated if v not in _UNSTATED_VIEWS}
        if decisions.keys() == {None}:
            return {self.is_accepted("*"): decisions[None]}
        return decisions

    def find_excluded(self, views: Mapping[str, Iterable[str]]) -> tuple[dict[str, str], list[str]]:
        """Return the view of each image to leave out, and notes for the user.

        `views` has what each image's header and rows state. Raises ConfigurationError if that is
        only an unrecognized word, which may mean a frontal film as well as any other.
        """
        excluded, unstated_count = {}, 0
        unrecognized: Counter[str] = Counter()
        for name, stated in views.items():
            decisions = self._decide_views(stated)
            if not decisions and get_name_view(name) == "LATERAL":
                decisions = self._decide_views(["LATERAL"])
            unstated_count += not decisions
            if False in decisions:
                excluded[name] = decisions[False]
            elif True not in decisions:
                unrecognized.update(decisions.values())
        if counts := dict(unrecognized.most_common(20)):
            raise ConfigurationError(
                f"images have the unrecognized views {counts}, and the task takes {self.names}; "
                f"for each, pass --view '{min(counts)}={self.names[-1]}' to use its images, or "
                f"--view '{min(counts)}=other' to leave them out (* stands for all such views)"
            )
        notes = []
        if unstated_count:
            notes.append(f"{unstated_count} files have no stated view, and count as the task's.")
        if counts := dict(Counter(sorted(excluded.values()))):
            notes.append(f"Files are left out by the task's views {self.names}: {counts}.")
        return excluded, notes


def get_name_view(path: str) -> str:
    """Return the frontal or lateral view that a file's name states, or "".

    Directories do not count, since one may be named after a study of several views.
    """
    name = re.sub(r"\.|(?<=[a-zA-Z]{3})\d+", " ", PurePath(path).name)  # PA0001 is an ID.
    view = normalize_view(name)
    if view in ("LATERAL", "OBLIQUE") and _LATERAL_WORD.search(name):
        return "LATERAL"
    return view if view in FRONTAL_VIEWS else ""
