"""What the text of one cell means: a class, several findings, or the value of one finding."""

import contextlib
import difflib
import functools
import re
import unicodedata
from collections import Counter
from collections.abc import Mapping, Sequence

import msgspec

from cutlayer.clinic.scans.problems import RowError
from cutlayer.protocol.errors import ConfigurationError

POSITIVE, NEGATIVE, UNKNOWN = 1, 0, -1
POLICIES = {"positive": POSITIVE, "negative": NEGATIVE, "unknown": UNKNOWN}

Label = int | tuple[int, ...]
"""A class index, or POSITIVE, NEGATIVE or UNKNOWN for each finding."""

CERTAIN_VALUES = {
    **dict.fromkeys(("1", "yes", "y", "true", "x", "positive"), POSITIVE),
    **dict.fromkeys(("0", "no", "n", "false", "negative"), NEGATIVE),
}

PLACEHOLDER_KEYS = ("na", "n/a", "nan", "null", "unk", "unknown", "todo", "pending", "unread")

_QUOTED_NAME = re.compile(r"""(['"])(.*?)\1""")
_DITTO_MARK = re.compile(
    r"-?[\"'\u2018-\u201f\u2032\u3003\u2191^]+-?|same|do\.|-do-"
    r"|((see|(same)?as)above|ditto|idem|dto)\.?"
)
_MIN_SIMILARITY = 0.75
_MAX_LISTED_NAME_COUNT = 30
_NO_FINDING_NAMES = ("nofinding", "nofindings", "normal")
_WHOLE_NUMBER = re.compile(r"\+?(-?\d{1,9})(?:[.,]0*)?")


@functools.lru_cache(maxsize=4096)
def normalize_text(text: str, converts_numbers: bool = True) -> str:
    """Reduce a header or label to what distinguishes it: no case, spacing or number format."""
    text = unicodedata.normalize("NFKC", text).strip().replace("\N{MINUS SIGN}", "-")
    if converts_numbers and (number := _WHOLE_NUMBER.fullmatch(text)):
        return str(int(number[1]))
    return re.sub(r"[\s_\u200b\ufeff]|(?<=[^\W\d])-(?=\w)", "", text).casefold()


def is_ditto_mark(text: str) -> bool:
    return bool(_DITTO_MARK.fullmatch(normalize_text(text)))


def compile_wildcards(*patterns: str) -> re.Pattern[str]:
    """Return an expression for normalized text. In each alternative, `*` stands for any text."""
    return re.compile("|".join(re.escape(normalize_text(p)).replace(r"\*", ".*") for p in patterns))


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
        self._is_multilabel = is_multilabel
        self.split_findings = functools.cache(self._split_findings)
        task_indices = {normalize_text(name): index for index, name in enumerate(names)}
        if len(task_indices) < len(names):
            raise ConfigurationError(
                f"the task's class_names {list(names)} differ only in case or spacing"
            )
        self._indices = dict(task_indices)
        for key in filter(task_indices.__contains__, _NO_FINDING_NAMES if is_multilabel else ()):
            self._indices = dict.fromkeys(_NO_FINDING_NAMES, task_indices[key]) | self._indices
        self._other_indices: dict[str, list[int]] = {}  # Empty for an ignored finding.
        self._patterns = [
            (compile_wildcards(alias), task_indices.get(normalize_text(name)))
            for alias, name in aliases.items()
            if "*" in alias
        ]
        for alias, name in aliases.items():
            if not name and is_multilabel:
                self._other_indices[normalize_text(alias)] = []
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

    def resolve_other_names(self, cell_counts: Counter[str], ignores_others: bool) -> list[str]:
        """Apply the aliases with wildcards to a label column, and return notes for the user."""
        names: dict[str, str] = {}
        for text, _ in cell_counts.most_common():
            names |= self.split_findings(text)
        aliased, ignored = {}, []
        for key, name in names.items():
            is_known = key in self._indices or key in self._other_indices
            is_healthy = self._is_multilabel and key in _NO_FINDING_NAMES
            # A number, `?` or `#REF!` is no finding, and would make its image healthy.
            is_name = key not in PLACEHOLDER_KEYS and key[0].isalpha() and not is_ditto_mark(key)
            if is_known or is_healthy or not is_name:
                continue
            matches = [index for pattern, index in self._patterns if pattern.fullmatch(key)]
            indices = [index for index in matches if index is not None]
            if indices:
                self._other_indices[key] = indices if self._is_multilabel else indices[:1]
                aliased[name] = "|".join(self._names[i] for i in self._other_indices[key])
            elif matches or ignores_others:
                self._other_indices[key] = []
                ignored += [] if matches else [name]
        self._check_ignored_names(ignored)
        pairs = [f"{name} = {classes}" for name, classes in aliased.items()]
        examples_by_subject = {"labels match a wildcard": pairs, "findings are ignored": ignored}
        return [
            f"{len(examples)} {subject}: {examples[:_MAX_LISTED_NAME_COUNT]}."
            for subject, examples in examples_by_subject.items()
            if examples
        ]

    def _check_ignored_names(self, names: Sequence[str]) -> None:
        """Ignoring another name of a task's finding would turn its positives into negatives."""
        if names and not self._is_multilabel:
            raise ConfigurationError(
                f"--ignore-other-findings leaves label {names[0]!r} without a class, since the "
                "task is not multilabel; pass --alias, or leave such rows out with --where"
            )
        if similar := [name for name in names if self._resembles_finding(normalize_text(name))]:
            raise ConfigurationError(
                f"--ignore-other-findings would ignore {similar}, which resemble findings of the "
                "task; pass --alias NAME=CLASS or --alias NAME= for each (NAME may contain *)"
            )

    def _resembles_finding(self, key: str) -> bool:
        keys = self._indices.keys() - _NO_FINDING_NAMES
        return any(other in key or key in other for other in keys) or bool(
            difflib.get_close_matches(key, keys, cutoff=_MIN_SIMILARITY)
        )

    def may_name_finding(self, text: str) -> bool:
        """Return whether `text` has a finding, its misspelling or an alias, unlike `cancelled`."""
        return self.is_known(text) or any(
            key in self._other_indices or self._resembles_finding(key)
            for key in self.split_findings(text)
        )

    def is_missing(self, text: str) -> bool:
        """Return whether a label cell is empty, or only says that nobody has read the image."""
        return not (self._is_multilabel and text == "[]") and all(
            key in PLACEHOLDER_KEYS and key not in self._indices and key not in self._other_indices
            for key in self.split_findings(text)
        )

    def find_index(self, text: str) -> int | None:
        return self._indices.get(normalize_text(text))

    def find_named_classes(self, text: str) -> list[int]:
        """Return the classes that a cell names, even if it is invalid as a whole."""
        keys = [normalize_text(text), *self.split_findings(text)]
        aliased = [index for key in keys for index in self._other_indices.get(key, ())]
        return [self._indices[key] for key in keys if key in self._indices] + aliased

    def is_known(self, text: str) -> bool:
        """Return whether a cell names a class or matches an alias, before `resolve_other_names`."""
        return bool(self.find_named_classes(text)) or any(
            pattern.fullmatch(key)
            for pattern, _ in self._patterns
            for key in self.split_findings(text)
        )

    def means_no_finding(self, text: str) -> bool:
        return normalize_text(text) in _NO_FINDING_NAMES and self.find_index(text) is None

    def parse_class(self, text: str) -> int:
        keys = list(self.split_findings(text))
        key = keys[0] if len(keys) == 1 else normalize_text(text)
        if key in self._indices:
            return self._indices[key]
        if indices := self._other_indices.get(key):
            return indices[0]
        if self.accepts_indices and key in map(str, range(len(self._names))):
            return int(key)
        raise RowError(
            "unknown_label",
            f"label {text!r} is not one of the task's {list(self._names[:20])}; "
            "correct it or pass --alias"
            + (" or --ignore-other-findings" if self._is_multilabel else ""),
        )

    def _split_findings(self, text: str) -> dict[str, str]:
        """Return the distinct names in `text`, by their normalized form."""
        with contextlib.suppress(msgspec.DecodeError, KeyError):  # An export of Label Studio.
            text = str(msgspec.json.decode(text, type=dict[str, list[str]])["choices"])
        if text[:1] + text[-1:] in ("[]", "{}") and self.find_index(text) is None:
            quoted_names = [name for _, name in _QUOTED_NAME.findall(text)]
            is_quoted = not _QUOTED_NAME.sub("", text[1:-1]).strip(", \n")
            parts = quoted_names if is_quoted else [p.strip(' "') for p in text[1:-1].split(",")]
        else:
            parts = self._finding_separator.split(text) if self._is_multilabel else [text]
        return {key: name.strip() for name in parts if (key := normalize_text(name)).strip("|;,")}

    def count_findings(self, text: str) -> int:
        """Count the names in `text`. `No Finding` is none, even as a class of the task."""
        return len(self.split_findings(text).keys() - _NO_FINDING_NAMES)

    def parse_joined_findings(self, text: str) -> tuple[int, ...]:
        names = self.split_findings(text) or self.split_findings("No Finding")
        label = self._unnamed_values.copy()
        for key, name in names.items():
            if self.means_no_finding(name):
                if len(names) > 1:
                    raise RowError("invalid_label", f"label {text!r} contradicts itself")
            elif key in self._other_indices:
                for index in self._other_indices[key]:
                    label[index] = POSITIVE
            else:
                label[self.parse_class(name)] = POSITIVE
        return tuple(label)
