"""Which files each image cell names: one file, a directory, or the files with a DICOM identifier.

One reading holds for the whole column, so a number never matches a file in one row and a study in
the next.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Mapping

from cutlayer.clinic.scans.directory_matching import match_directories
from cutlayer.clinic.scans.headers import COLUMN_HEADERS_BY_KEYWORD, FileHeader
from cutlayer.clinic.scans.image_cache import ImageCache
from cutlayer.clinic.scans.image_directory import IMAGE_EXTENSION, ImageDirectory, split_path
from cutlayer.clinic.scans.label_values import normalize_text
from cutlayer.clinic.scans.patients import normalize_patient_id
from cutlayer.clinic.scans.problems import RowError
from cutlayer.clinic.scans.relocation import Matches, relocate_paths
from cutlayer.protocol.errors import ConfigurationError

_FILE_NAME, _DIRECTORY = "file name", "directory"


def match_images(
    cells: Collection[str], column: str, directory: ImageDirectory, cache: ImageCache
) -> tuple[Matches, list[str]]:
    """Return the matches of the `cells` of `column`, and notes. Raises ConfigurationError."""
    files = _match_cells(cells, lambda cell: [directory.find_name(cell)])
    files = relocate_paths(files, {name: [name] for name in directory.paths}, directory)
    if any(IMAGE_EXTENSION.search(c.lower()) or split_path(c)[1:] for c in _select_found(files)):
        return files, []
    headers = cache.read_headers(directory.paths)
    directories = match_directories(cells, directory)
    readings = {
        _FILE_NAME: files,
        **{key: _match_identifiers(cells, key, headers) for key in COLUMN_HEADERS_BY_KEYWORD},
        _DIRECTORY: relocate_paths(directories, directory.files_by_directory, directory),
    }
    kind = _select_reading({kind: _select_found(m) for kind, m in readings.items()}, column)
    if not _select_found(readings[kind]) and any(
        isinstance(match, RowError) and match.reason == "ambiguous_image"
        for match in readings[_DIRECTORY].values()
    ):
        return readings[_DIRECTORY], []  # Its errors name the remedy.
    note = f"Each row labels all the images whose {kind} is in column {column!r}."
    return readings[kind], [] if kind == _FILE_NAME else [note]


def _select_reading(readings: Mapping[str, Mapping[str, list[str]]], column: str) -> str:
    """Prefer the attribute after which `column` is named, then the reading with most matches."""
    best = max(readings, key=lambda kind: len(readings[kind]))
    for keyword, names in COLUMN_HEADERS_BY_KEYWORD.items():
        is_plausible = 2 * len(readings[keyword]) >= len(readings[best])
        if is_plausible and normalize_text(column) in map(normalize_text, names):
            return keyword
    for kind, found in readings.items():
        shared_cells = found.keys() & readings[best].keys()
        conflicts = [c for c in shared_cells if set(found[c]).isdisjoint(readings[best][c])]
        if conflicts and 2 * len(found) >= len(readings[best]):
            cell = min(conflicts)
            raise ConfigurationError(
                f"{cell!r} in column {column!r} is the {best} of {readings[best][cell][0]!r} and "
                f"the {kind} of {found[cell][0]!r}; write whole file names, or name the column "
                "after its DICOM attribute"
            )
    return best


def _select_found(matches: Matches) -> dict[str, list[str]]:
    return {cell: names for cell, names in matches.items() if isinstance(names, list)}


def _match_cells(cells: Collection[str], find_names: Callable[[str], list[str]]) -> Matches:
    matches: Matches = {}
    for cell in cells:
        try:
            matches[cell] = find_names(cell)
        except RowError as error:
            matches[cell] = error.with_traceback(None)
    return matches


def _match_identifiers(
    cells: Collection[str], keyword: str, headers: Mapping[str, FileHeader]
) -> Matches:
    names_by_key = defaultdict(list)
    for name, header in headers.items():
        # A spreadsheet changes these identifiers as it does patient IDs.
        if key := normalize_patient_id(header.identifiers.get(keyword, "")):
            names_by_key[key].append(name)

    def find_names(cell: str) -> list[str]:
        if not (names := names_by_key.get(normalize_patient_id(cell))):
            raise RowError("missing_image", f"no readable DICOM file has {keyword} {cell!r}")
        if len({headers[name].patient for name in names} - {""}) > 1:
            raise RowError(
                "ambiguous_image",
                f"files of several patients have {keyword} {cell!r}, such as {names[0]!r}",
            )
        return names

    return _match_cells(cells, find_names)
