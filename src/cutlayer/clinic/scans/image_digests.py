"""The digest that each file's pixels had when it was first decoded.

It is part of a sample's ID, so it must outlast the image cache and any change of the decoder.
"""

from collections.abc import Mapping
from pathlib import Path

import filelock
import msgspec

from cutlayer.clinic.tensor_file import read_tensor_file, write_tensor_file


class _DigestsHeader(msgspec.Struct, frozen=True):
    by_file_digest: dict[str, str]


class ImageDigests:
    """Several processes may add at once. No entry is ever changed or removed."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / "image-digests.safetensors"
        self._lock = filelock.FileLock(self._path.with_suffix(".lock"), mode=0o600)

    def read_digests(self) -> dict[str, str]:
        """Return the pixels' digests by the digest of the file's bytes."""
        if not self._path.exists():
            return {}
        return read_tensor_file(self._path, _DigestsHeader)[0].by_file_digest

    def add_digests(self, digests: Mapping[str, str]) -> None:
        with self._lock:
            stored = self.read_digests()
            if digests.keys() - stored.keys():
                write_tensor_file(self._path, _DigestsHeader({**digests, **stored}), {})
