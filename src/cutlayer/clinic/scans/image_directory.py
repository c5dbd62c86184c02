"""The files under the image directory, and the lookup of the names that a label file uses."""

import functools
import os
import re
import unicodedata
from collections import defaultdict
from pathlib import Path, PureWindowsPath

from cutlayer.clinic.scans.patients import ZERO_FRACTION
from cutlayer.clinic.scans.problems import RowError

IMAGE_EXTENSION = re.compile(r"\.(dcm|dicom|png|jpe?g)$")
_LEADING_ZEROS = re.compile(r"(?<![^/])0+(?=\d+$)")
_NAME_PREFIX = re.compile(r"^[^\W\d_]+([ _.-]+|(?=\d))")


class ImageDirectory:
    """A listing of `root`. Lookups only select from it, so no name reaches a file outside.

    `paths` maps relative POSIX names to the regular files under `root`. A symbolic link counts
    only if its target is one of them.
    """

    def __init__(self, root: Path) -> None:
        self.given_root = root.absolute()
        self.root = root.resolve()
        self.paths: dict[str, Path] = {}
        self.external_links: set[str] = set()
        self.unreadable_directories: list[str] = []
        self._list_files(self.root, "")
        self._get_index = functools.cache(self._build_index)
        self._get_directory_index = functools.cache(self._build_directory_index)

    def find_name(self, reference: str) -> str:
        """Return the key in `paths` of the one file that `reference` names. Raises RowError.

        After an exact match come matches of the end of a path, in any case: first as written,
        then without the extension, then as the number that a spreadsheet made of it.
        """
        if reference in self.paths:
            return reference
        name = reference.replace("\\", "/")
        for root in (self.given_root, self.root):
            name = name.removeprefix(root.as_posix() + "/")
        parts = split_path(name)
        if PureWindowsPath(name).anchor or ".." in parts or name in self.external_links:
            raise RowError("outside_images", f"image {reference!r} is outside {self.root}")
        if (name := "/".join(parts)) in self.paths:
            return name
        for normalization_level in range(3):
            key = fold_case(name if normalization_level < 2 else ZERO_FRACTION.sub(r"\1", name))
            if matches := self._get_index(len(parts), normalization_level).get(key):
                return _require_one_match(reference, matches)
        raise RowError("missing_image", f"image {reference!r} is not in {self.root}")

    @functools.cached_property
    def files_by_directory(self) -> dict[str, list[str]]:
        """The names of the files at any depth under each subdirectory."""
        files = defaultdict(list)
        for name in self.paths:
            parent = name
            while parent := parent.rpartition("/")[0]:
                files[parent].append(name)
        return dict(files)

    def find_directories(self, reference: str) -> tuple[list[str], list[str]]:
        """Return the directories whose path ends in `reference`, and those that do with a prefix.

        `s123` and `study_A7` have a prefix.
        """
        parts = split_path(fold_case(ZERO_FRACTION.sub(r"\1", reference)))
        key = "/".join(parts)
        prefixed = self._get_directory_index(1, True).get(key, [])
        return self._get_directory_index(len(parts), False).get(key, []), prefixed

    def _build_directory_index(self, depth: int, has_prefix: bool) -> dict[str, list[str]]:
        index = defaultdict(list)
        for name in self.files_by_directory:
            key = fold_case("/".join(name.split("/")[-depth:]))
            stem = _NAME_PREFIX.sub("", key)
            for variant in {stem, _LEADING_ZEROS.sub("", stem)} - {""} if has_prefix else {key}:
                index[variant].append(name)
        return index

    def _list_files(self, directory: Path, prefix: str) -> None:
        with os.scandir(directory) as iterator:
            entries = sorted(iterator, key=lambda entry: entry.name)
        for entry in entries:
            name, path = prefix + entry.name, directory / entry.name
            if entry.is_dir(follow_symlinks=False):
                try:
                    self._list_files(path, name + "/")
                except OSError:  # lost+found, System Volume Information
                    self.unreadable_directories.append(name)
            elif entry.is_symlink() and not Path(os.path.realpath(path)).is_relative_to(self.root):
                self.external_links.add(name)
            elif entry.is_file(follow_symlinks=False) or os.path.isfile(path):
                self.paths[name] = path

    def _build_index(self, depth: int, normalization_level: int) -> dict[str, list[str]]:
        index = defaultdict(list)
        for name, path in self.paths.items():
            key = fold_case("/".join(path.parts[-depth:]))
            if normalization_level >= 1:
                key = IMAGE_EXTENSION.sub("", key)
            if normalization_level >= 2:
                key = _LEADING_ZEROS.sub("", key)
            index[key].append(name)
        return index


def _require_one_match(reference: str, matches: list[str]) -> str:
    if len(matches) > 1:
        raise RowError(
            "ambiguous_image",
            f"image {reference!r} matches {matches[0]!r} and {matches[1]!r}; "
            "write its whole relative path",
        )
    return matches[0]


def split_path(reference: str) -> list[str]:
    """Return the components of a POSIX or Windows path."""
    return [part for part in reference.replace("\\", "/").split("/") if part not in ("", ".")]


def fold_case(name: str) -> str:
    return unicodedata.normalize("NFC", name).casefold()
