"""Paths that were written on another machine, or under another top directory."""

import itertools
import re
from collections import Counter
from collections.abc import Mapping, Sequence

from cutlayer.clinic.scans.image_directory import ImageDirectory, fold_case, split_path
from cutlayer.clinic.scans.problems import OtherExportError, RowError

Matches = dict[str, list[str] | RowError]
"""For each image cell, the names of its files or the reason why it has none."""

YEAR = re.compile(r"19[89]\d|20[0-3]\d")

_NUMBER = re.compile(r"\d+")
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_DATE_FIELD = re.compile(
    rf"\d+|(?<![a-z])(?:{'|'.join(_MONTHS)})"
    r"(?=(?:r?uary|ch|il|[eyt]|ust|(?:t?em|o)ber)?(?![a-z]))"
)
_DATE_SEPARATOR = re.compile(r"(?<=\d)/(?=\d\d?(/|$))")
_EXPORT_WORD = re.compile(r"export|batch|(?<![a-z\d])(cd|dvd|disc)[ _-]?\d")
_SPLIT_NAMES = {"train", "training", "val", "valid", "validation", "test", "testing"}
_SERIAL_NAME = re.compile(r"[^/\d]*0*\d{1,5}[^/\d]*")


def relocate_paths(
    matches: Matches, targets: Mapping[str, list[str]], directory: ImageDirectory
) -> Matches:
    """Match each cell without files that ends in the whole relative path of one of `targets`.

    The prefix must not be that of other images with equal names, as in `test/1.png`. Every
    export may count from 1, so a serial number alone matches no file of a dated or numbered one.
    """
    unmatched = {
        cell: parts
        for cell, match in matches.items()
        if isinstance(match, RowError) and match.reason != "ambiguous_image"
        if len(parts := split_path(fold_case(cell))) > 1 and ".." not in parts
    }
    if not unmatched:
        return matches
    key_counts = Counter(map(fold_case, targets))
    files_by_key = {fold_case(name): files for name, files in targets.items()}
    other_directories = _list_other_directories(directory)
    prefixes, relocated = {}, {}
    for cell, parts in unmatched.items():
        suffixes = ((start, "/".join(parts[start:])) for start in range(1, len(parts)))
        start, key = next((suffix for suffix in suffixes if suffix[1] in key_counts), (0, ""))
        if key_counts[key] == 1 and parts[start - 1] not in other_directories:
            prefixes[cell], relocated[cell] = "/".join(parts[:start]), files_by_key[key]
    claims = {(match[0], "") for match in matches.values() if isinstance(match, list)}
    claims |= {(relocated[cell][0], prefix) for cell, prefix in prefixes.items()}
    claim_counts = Counter(name for name, _ in claims)
    shared_names = {prefix: name for name, prefix in sorted(claims) if claim_counts[name] > 1}
    results = matches | relocated
    roots = [split_path(fold_case(str(root))) for root in (directory.root, directory.given_root)]
    for cell, prefix in prefixes.items():
        prefix_parts = prefix.split("/")
        has_serial_name = all(
            _SERIAL_NAME.fullmatch(part) or not _NUMBER.search(part)
            for part in unmatched[cell][len(prefix_parts) :]
        ) and _NUMBER.search(relocated[cell][0])
        if name := shared_names.get(prefix):
            results[cell] = RowError(
                "missing_image",
                f"image {cell!r} is not in {directory.root}, which cannot stand for {prefix!r} "
                f"because rows name {name!r} under two directories",
            )
        elif has_serial_name and (export_name := _find_other_export(prefix_parts, roots)):
            results[cell] = OtherExportError(
                "ambiguous_image",
                f"image {cell!r} shares only a serial number with one in {directory.root}, which "
                f"may be another export; if it is the same, rename it to {export_name!r}, or "
                "delete the prefix from the cells",
            )
    return results


def _find_other_export(prefix_parts: Sequence[str], roots: Sequence[Sequence[str]]) -> str | None:
    """Return the part of the prefix that names another export than the paths `roots` do.

    Above the root, a number counts only in a date or beside _EXPORT_WORD, since `user1` and
    `disk2` are no exports.
    """
    if _is_other_export(prefix_parts[-1], {name for root in roots for name in root[-1:]}):
        return prefix_parts[-1]
    root_years = _find_years(" ".join(itertools.chain(*roots)))
    prefix_parts, *roots = (
        _DATE_SEPARATOR.sub("-", "/".join(parts)).split("/") for parts in (prefix_parts, *roots)
    )
    for root in roots:
        pairs = zip(reversed(prefix_parts), reversed(root), strict=False)
        name, root_name = next((pair for pair in pairs if pair[0] != pair[1]), ("", ""))
        if _find_years(root_name) and _find_years(name) - root_years:
            return name
        if name not in itertools.chain(*roots) and _has_other_number(name, root_name):
            return name
    return None


def _has_other_number(name: str, root_name: str) -> bool:
    """Return whether two different names have other dates in one year, or number two exports."""
    if _EXPORT_WORD.search(name) and _NUMBER.sub("0", name) == _NUMBER.sub("0", root_name):
        return list(map(int, _NUMBER.findall(name))) != list(map(int, _NUMBER.findall(root_name)))
    if not _find_years(name) & _find_years(root_name):
        return False
    fields = zip(_list_date_fields(name), _list_date_fields(root_name), strict=False)
    return any(field != root_field for field, root_field in fields)


def _list_date_fields(name: str) -> list[int]:
    """Return the numbers beside the year: [3, 12] for `20260312`, and [3] for `march 2026`."""
    fields = []
    for text in _DATE_FIELD.findall(name):
        if _find_years(text):
            fields += [int(text[start : start + 2]) for start in range(4, len(text), 2)]
        else:
            fields.append(_MONTHS.index(text) + 1 if text in _MONTHS else int(text))
    return fields


def _is_other_export(name: str, root_names: set[str]) -> bool:
    """Return whether `name` has a year that `root_names` lack, or is one with another number."""
    if name in root_names:
        return False
    if _find_years(name) - _find_years(" ".join(root_names)):
        return True
    return _NUMBER.sub("0", name) in {_NUMBER.sub("0", root_name) for root_name in root_names}


def _find_years(text: str) -> set[str]:
    """Return the years in `text`, including those of dates such as 202603 and 20260312."""
    dates = (digits for digits in _NUMBER.findall(text) if len(digits) in (4, 6, 8))
    return {date[:4] for date in dates if YEAR.match(date)}


def _list_other_directories(directory: ImageDirectory) -> set[str]:
    """Return names that the root cannot have had: its siblings, children and other splits."""
    root = directory.root
    names = {fold_case(path.name) for path in root.parent.glob("*")}
    names |= {fold_case(name.partition("/")[0]) for name in directory.paths}
    if fold_case(root.name) in _SPLIT_NAMES:
        names |= _SPLIT_NAMES
    return names - {fold_case(root.name)}
