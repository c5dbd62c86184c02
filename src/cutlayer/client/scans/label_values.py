"""What the text of one cell means: a class, several findings, or the value of one finding."""

import functools
import re
import unicodedata
from collections.abc import Mapping, Sequence

from cutlayer.client.scans.problems import RowError
from cutlayer.protocol.errors import ConfigurationError

POSITIVE, NEGATIVE, UNKNOWN = 1, 0, -1
POLICIES = {"positive": POSITIVE, "negative": NEGATIVE, "unknown": UNKNOWN}

Label = int | tuple[int, ...]
"""A class index, or POSITIVE, NEGATIVE or UNKNOWN for each finding."""

CERTAIN_VALUES = {
    **dict.fromkeys(("1", "yes", "y", "true", "x", "positive"), POSITIVE),
    **dict.fromkeys(("0", "no", "n", "false", "negative"), NEGATIVE),
}

_NO_FINDING_NAMES = ("nofinding", "nofindings", "normal")
_WHOLE_NUMBER = re.compile(r"\+?(-?\d{1,9})(?:[.,]0*)?")


@functools.lru_cache(maxsize=4096)
def normalize_text(text: str) -> str:
    """Reduce a header or label to what distinguishes it: no case, spacing or number format."""
    text = unicodedata.normalize("NFKC", text).strip().replace("\N{MINUS SIGN}", "-")
    if number := _WHOLE_NUMBER.fullmatch(text):
        return str(int(number[1]))
    return re.sub(r"[\s_\u200b\ufeff]|(?<=[^\W\d])-(?=\w)", "", text).casefold()


def create_finding_values(blank: str, uncertain: str) -> dict[str, int]:
    """Map the normalized cells of a finding's column to values, under these POLICIES."""
    return {
        **CERTAIN_VALUES,
        **dict.fromkeys(("-1", "?", "uncertain"), POLICIES[uncertain]),
        **dict.fromkeys(("na", "n/a", "unknown"), UNKNOWN),
        "": POLICIES[blank],
    }


def list_class_indices(label: Label) -> list[int]:
    """Return the class, or the positive findings."""
    if isinstance(label, int):
        return [label]
    return [index for index, value in enumerate(label) if value == POSITIVE]


class ClassNames:
    """The task's classes under their names and `aliases`. An alias of "" ignores a finding."""

    def __init__(
        self, names: Sequence[str], is_multilabel: bool, aliases: Mapping[str, str]
    ) -> None:
        self._names = names
        task_indices = {normalize_text(name): index for index, name in enumerate(names)}
        if len(task_indices) < len(names):
            raise ConfigurationError(
                f"the task's class_names {list(names)} differ only in case or spacing"
            )
        self._indices = dict(task_indices)
        self._ignored_keys = set()
        for alias, name in aliases.items():
            if not name and is_multilabel:
                self._ignored_keys.add(normalize_text(alias))
                self._indices.pop(normalize_text(alias), None)
            elif normalize_text(name) in task_indices:
                self._indices[normalize_text(alias)] = task_indices[normalize_text(name)]
            else:
                raise ConfigurationError(
                    f"--alias {alias}={name}: {name!r} is not one of {list(names)}"
                )
        # If a class is named "1", the cell "2" could be a name or an index, so indices are off.
        # In a multilabel task, 0 and 1 more likely mean normal and abnormal than two findings.
        self.accepts_indices = not (is_multilabel or any(map(str.isdecimal, self._indices)))
        has_punctuation = any(re.search("[;,]", name) for name in (*names, *aliases))
        self._finding_separator = re.compile(r"\|" if has_punctuation else "[|;,]")
        # A finding that a cell does not name is absent, unless no cell can name it.
        self._unnamed_values = [
            NEGATIVE if index in self._indices.values() else UNKNOWN for index in range(len(names))
        ]

    def find_index(self, text: str) -> int | None:
        return self._indices.get(normalize_text(text))

    def find_named_classes(self, text: str) -> list[int]:
        """Return the classes that a cell names, even if it is invalid as a whole."""
        indices = map(self.find_index, [text, *self.split_findings(text)])
        return [index for index in indices if index is not None]

    def means_no_finding(self, text: str) -> bool:
        return normalize_text(text) in _NO_FINDING_NAMES and self.find_index(text) is None

    def parse_class(self, text: str) -> int:
        key = normalize_text(text)
        if key in self._indices:
            return self._indices[key]
        if self.accepts_indices and key in map(str, range(len(self._names))):
            return int(key)
        raise RowError(
            "unknown_label",
            f"label {text!r} is not one of the task's {list(self._names[:20])}; "
            "correct it or pass --alias",
        )

    def split_findings(self, text: str) -> dict[str, str]:
        """Return the distinct names in `text`, by their normalized form."""
        parts = self._finding_separator.split(text)
        return {normalize_text(name): name.strip() for name in parts if name.strip()}

    def count_findings(self, text: str) -> int:
        """Count the names in `text`. `No Finding` is none, even as a class of the task."""
        return len(self.split_findings(text).keys() - _NO_FINDING_NAMES)

    def parse_joined_findings(self, text: str) -> tuple[int, ...]:
        names = self.split_findings(text)
        label = self._unnamed_values.copy()
        for key, name in names.items():
            if self.means_no_finding(name):
                if len(names) > 1:
                    raise RowError("invalid_label", f"label {text!r} contradicts itself")
            elif key not in self._ignored_keys:
                label[self.parse_class(name)] = POSITIVE
        return tuple(label)
