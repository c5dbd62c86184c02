"""Which directory each image cell names.

A number may fit a month, a patient, a study and a series, so the whole column decides its level.
"""

import re
from collections import Counter
from collections.abc import Collection, Container, Mapping
from pathlib import PurePosixPath

from cutlayer.clinic.scans.image_directory import ImageDirectory, fold_case
from cutlayer.clinic.scans.patients import ZERO_FRACTION
from cutlayer.clinic.scans.problems import RowError
from cutlayer.clinic.scans.relocation import YEAR, Matches

_NUMBERED_NAME = re.compile(r"(\D*)(\d+)")
_MAX_DAY = 31


def match_directories(cells: Collection[str], directory: ImageDirectory) -> Matches:
    """Return the files under the one directory that each of `cells` names."""
    numbers, levels = {}, {}  # A level is a depth and the prefix of the number.
    for name in directory.files_by_directory:
        if parts := _NUMBERED_NAME.fullmatch(fold_case(name.rpartition("/")[2])):
            levels[name], numbers[name] = (name.count("/"), parts[1]), int(parts[2])
    candidates = {cell: directory.find_directories(cell) for cell in cells}
    level_counts = Counter(
        level
        for cell, (exact, prefixed) in candidates.items()
        if _is_number(cell)
        for level in {levels[name] for name in exact + prefixed if name in levels}
    )
    max_count = max(level_counts.values(), default=0)
    counts = {name: level_counts[level] for name, level in levels.items()}
    named = {name for exact, prefixed in candidates.values() for name in exact + prefixed}
    years = {name for name in numbers.keys() - named if YEAR.fullmatch(name.rpartition("/")[2])}
    overlaps = _find_overlaps(numbers, {n for n in counts if counts[n] == max_count}, years)
    matches: Matches = {}
    for cell, (exact, prefixed) in candidates.items():
        names = exact or prefixed
        if _is_number(cell):
            all_names = list(dict.fromkeys(exact + prefixed))
            all_names = [n for n in all_names if 2 * counts.get(n, 0) >= max_count] or all_names
            names = [n for n in exact if n in all_names and n not in overlaps] or all_names
            names = names + [overlaps[name] for name in names if name in overlaps]
        if len(names) == 1:
            matches[cell] = directory.files_by_directory[names[0]]
        elif names:
            matches[cell] = RowError(
                "ambiguous_image",
                f"directory {cell!r} matches {names[0]!r}, but the column may as well name "
                f"directories such as {names[1]!r}; write its whole relative path",
            )
        else:
            matches[cell] = RowError(
                "missing_image", f"directory {cell!r} is not in {directory.root}"
            )
    return matches


def _is_number(cell: str) -> bool:
    return ZERO_FRACTION.sub(r"\1", cell).isdecimal()


def _find_overlaps(
    numbers: Mapping[str, int], main_names: Container[str], years: Container[str]
) -> dict[str, str]:
    """Map directories to one of `main_names` above or below them that has another number.

    One of `years` competes only with what may be its months and days.
    """
    overlaps = {}
    for name, number in numbers.items():
        for parent in map(str, PurePosixPath(name).parents):
            if numbers.get(parent, number) != number:
                if name in main_names:
                    overlaps[parent] = name
                if parent in main_names and (parent not in years or number <= _MAX_DAY):
                    overlaps[name] = parent
    return overlaps
