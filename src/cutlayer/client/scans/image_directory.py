"""The files under the image directory, and the lookup of the names that a label file uses."""

import functools
import os
import re
import unicodedata
from collections import defaultdict
from pathlib import Path, PureWindowsPath

from cutlayer.client.scans.problems import RowError

IMAGE_EXTENSION = re.compile(r"\.(dcm|dicom|png|jpe?g)$")
_LEADING_ZEROS = re.compile(r"(?<![^/])0+(?=\d+$)")
_ZERO_FRACTION = re.compile(r"^(\d+)\.0$")


class ImageDirectory:
    """A listing of `root`. Lookups only select from it, so no name reaches a file outside.

    `paths` maps relative POSIX names to the regular files under `root`. A symbolic link counts
    only if its target is one of them.
    """

    def __init__(self, root: Path) -> None:
        self._given_root = root.absolute()
        self._root = root.resolve()
        self.paths: dict[str, Path] = {}
        self.external_links: set[str] = set()
        self.unreadable_directories: list[str] = []
        self._list_files(self._root, "")
        self._get_index = functools.cache(self._build_index)

    def find_name(self, reference: str) -> str:
        """Return the key in `paths` of the one file that `reference` names. Raises RowError.

        After an exact match come matches of the end of a path, in any case: first as written,
        then without the extension, then as the number that a spreadsheet made of it.
        """
        if reference in self.paths:
            return reference
        name = reference.replace("\\", "/")
        for root in (self._given_root, self._root):
            name = name.removeprefix(root.as_posix() + "/")
        parts = [part for part in name.split("/") if part not in ("", ".")]
        if PureWindowsPath(name).anchor or ".." in parts or name in self.external_links:
            raise RowError("outside_images", f"image {reference!r} is outside {self._root}")
        if (name := "/".join(parts)) in self.paths:
            return name
        for leniency in range(3):
            key = _fold_case(name if leniency < 2 else _ZERO_FRACTION.sub(r"\1", name))
            matches = self._get_index(len(parts), leniency).get(key, [])
            if len(matches) == 1:
                return matches[0]
            if matches:
                raise RowError(
                    "ambiguous_image",
                    f"image {reference!r} matches {matches[0]!r} and {matches[1]!r}; "
                    "write its whole relative path",
                )
        raise RowError("missing_image", f"image {reference!r} is not in {self._root}")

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
            elif entry.is_symlink() and not Path(os.path.realpath(path)).is_relative_to(self._root):
                self.external_links.add(name)
            elif entry.is_file(follow_symlinks=False) or os.path.isfile(path):
                self.paths[name] = path

    def _build_index(self, depth: int, leniency: int) -> dict[str, list[str]]:
        index = defaultdict(list)
        for name, path in self.paths.items():
            key = _fold_case("/".join(path.parts[-depth:]))
            if leniency >= 1:
                key = IMAGE_EXTENSION.sub("", key)
            if leniency >= 2:
                key = _LEADING_ZEROS.sub("", key)
            index[key].append(name)
        return index


def _fold_case(name: str) -> str:
    return unicodedata.normalize("NFC", name).casefold()
