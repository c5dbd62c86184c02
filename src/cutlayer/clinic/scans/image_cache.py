"""The decoded-image cache: a private SQLite file, so that each image is decoded once."""

import contextlib
import os
import sqlite3
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from cutlayer.clinic.scans.decoder_pool import decode_images, read_headers
from cutlayer.clinic.scans.headers import HEADER_REVISION, FileHeader
from cutlayer.clinic.scans.image_digests import ImageDigests
from cutlayer.clinic.scans.images import DECODER_REVISION, DecodedImage, DecodeFailure
from cutlayer.protocol.errors import ConfigurationError, FormatVersionError

FORMAT_VERSION = 1

_SCHEMA = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA secure_delete = ON;
CREATE TABLE IF NOT EXISTS images
    (path BLOB PRIMARY KEY, signature TEXT, digest TEXT, patient TEXT, pixels BLOB);
CREATE TABLE IF NOT EXISTS headers (path BLOB PRIMARY KEY, signature TEXT, content BLOB);
PRAGMA user_version = {FORMAT_VERSION};
"""


@dataclass(frozen=True)
class CachedImage:
    """The digest of an image's pixels as first decoded, and its DICOM PatientID or ""."""

    digest: str
    patient: str


class _ImageRow(NamedTuple):
    """`pixel_checksum` and `file_digest` are empty in a row of release 0.5.0."""

    signature: str
    pixel_checksum: str
    digest: str
    patient: str
    file_digest: str = ""


def _append_checksum(signature: str, path: Path, *values: str | bytes) -> str:
    """Return the column `signature` of a row that holds `values`. SQLite has no checksums."""
    content = msgspec.msgpack.encode((signature, os.fsencode(path), values))
    return f"{signature}/{xxhash.xxh3_64_hexdigest(content)}"


def _encode_pixels(image: DecodedImage) -> bytes:
    return image.pixels.astype("<u2").tobytes()


class ImageCache:
    """Decoded images by absolute path. Several processes may share one `directory`.

    What fails its checksum is read from the image's file again. The parent of `directory` keeps
    the digests, which survive a deletion of the cache.
    """

    def __init__(self, directory: Path, image_size: int) -> None:
        directory.mkdir(mode=0o700, exist_ok=True)
        self._directory = directory
        self._digests = ImageDigests(directory.parent)
        self._image_size = image_size
        path = directory / "images.sqlite"
        path.touch(mode=0o600)  # SQLite gives its journal files the same mode.
        with self._translate_errors():
            self._database = sqlite3.connect(path, timeout=60, isolation_level=None)
            (version,) = self._database.execute("PRAGMA user_version").fetchone()
            if version not in (0, FORMAT_VERSION):
                raise FormatVersionError(
                    f"{path} has format version {version}, not {FORMAT_VERSION}; delete {directory}"
                )
            self._database.executescript(_SCHEMA)

    def close(self) -> None:
        self._database.close()

    def update(self, paths: Sequence[Path]) -> dict[Path, CachedImage | DecodeFailure]:
        """Decode the files that are new or have changed. Failures are not cached."""
        results: dict[Path, CachedImage | DecodeFailure] = {}
        stale_signatures, digests = {}, self._digests.read_digests()
        with self._translate_errors(), contextlib.ExitStack() as stack:
            for path in paths:
                try:
                    file_signature = self._read_signature(path)
                except OSError as error:
                    results[path] = DecodeFailure("unreadable", str(error))
                    continue
                signature = f"{file_signature}/{DECODER_REVISION}"
                row = self._read_row(path)
                if row and row.signature == signature and row.file_digest:
                    digests.setdefault(row.file_digest, row.digest)
                    results[path] = CachedImage(row.digest, row.patient)
                else:
                    stale_signatures[path] = signature
            images = decode_images(list(stale_signatures), self._image_size)
            stack.callback(images.close)
            for (path, signature), image in zip(stale_signatures.items(), images, strict=True):
                if isinstance(image, DecodeFailure):
                    self._database.execute("DELETE FROM images WHERE path = ?", [os.fsencode(path)])
                    results[path] = image
                    continue
                pixels = _encode_pixels(image)
                pixel_checksum = xxhash.xxh3_64_hexdigest(pixels)
                digest = self._find_earlier_digest(path, signature, pixel_checksum)
                first_digest = digests.setdefault(image.file_digest, digest or pixel_checksum)
                digest = digest or first_digest
                column = _append_checksum(
                    f"{signature}/{pixel_checksum}/{image.file_digest}", path, digest, image.patient
                )
                self._database.execute(
                    "REPLACE INTO images VALUES (?, ?, ?, ?, ?)",
                    (os.fsencode(path), column, digest, image.patient, pixels),
                )
                results[path] = CachedImage(digest, image.patient)
        self._digests.add_digests(digests)
        return results

    def read_headers(self, paths: Mapping[str, Path]) -> dict[str, FileHeader]:
        """Return the header for each key of `paths`. That of an unreadable file is empty."""
        results = dict.fromkeys(paths, FileHeader())
        stale_signatures = {}
        with self._translate_errors(), contextlib.ExitStack() as stack:
            for name, path in paths.items():
                with contextlib.suppress(OSError):
                    signature = f"{self._read_signature(path)}/{HEADER_REVISION}"
                    row = self._database.execute(
                        "SELECT signature, content FROM headers WHERE path = ?", [os.fsencode(path)]
                    ).fetchone()
                    if row and row[0] == _append_checksum(signature, path, row[1]):
                        results[name] = msgspec.json.decode(row[1], type=FileHeader)
                    else:
                        stale_signatures[name] = signature
            headers = read_headers([paths[name] for name in stale_signatures])
            stack.callback(headers.close)
            for (name, signature), header in zip(stale_signatures.items(), headers, strict=True):
                if header is not None:
                    results[name] = header
                    path, content = paths[name], msgspec.json.encode(header)
                    self._database.execute(
                        "REPLACE INTO headers VALUES (?, ?, ?)",
                        (os.fsencode(path), _append_checksum(signature, path, content), content),
                    )
        return results

    def list_file_names(self) -> dict[str, set[str]]:
        """Return the names of the cached files by digest, those of deleted files included."""
        names: dict[str, set[str]] = {}
        with self._translate_errors():
            for path, digest in self._database.execute("SELECT path, digest FROM images"):
                names.setdefault(digest, set()).add(os.path.basename(os.fsdecode(path)))
        return names

    def remove_deleted_files(self) -> None:
        """Erase the pixels and the header of every file that no longer exists."""
        with self._translate_errors():
            rows = self._database.execute("SELECT path FROM images UNION SELECT path FROM headers")
            deleted_rows = [row for row in rows if not os.path.exists(row[0])]
            for table in ("images", "headers"):
                self._database.executemany(f"DELETE FROM {table} WHERE path = ?", deleted_rows)

    def read_pixels(self, path: Path) -> NDArray[np.uint16]:
        """Return the pixels of a file for which `update` returned a CachedImage."""
        with self._translate_errors():
            row = self._database.execute(
                "SELECT signature, pixels FROM images WHERE path = ?", [os.fsencode(path)]
            ).fetchone()
        if row is None:
            raise ConfigurationError(f"{path} was deleted during this run; run the command again")
        column, pixels = row
        if f"/{xxhash.xxh3_64_hexdigest(pixels)}/" not in column:
            # The row stays: a damaged link leads to pages of other rows, which a write would free.
            [image] = decode_images([path], self._image_size)
            pixels = b"" if isinstance(image, DecodeFailure) else _encode_pixels(image)
            if f"/{xxhash.xxh3_64_hexdigest(pixels)}/" not in column:
                raise ConfigurationError(
                    f"image cache {self._directory} is damaged at {path}; delete the cache"
                )
        return np.frombuffer(pixels, "<u2").reshape(self._image_size, self._image_size)

    def _read_row(self, path: Path) -> _ImageRow | None:
        """Return None if the row is missing or fails its checksum. The pixels are not verified."""
        query = "SELECT signature, digest, patient FROM images WHERE path = ?"
        if not (row := self._database.execute(query, [os.fsencode(path)]).fetchone()):
            return None
        column, digest, patient = row
        if column.count("/") <= 1:
            return _ImageRow(column, "", digest, patient)
        checked_part = column.rpartition("/")[0]
        if column != _append_checksum(checked_part, path, digest, patient):
            return None
        file_signature, revision, pixel_checksum, *file_digest = checked_part.split("/")
        signature = f"{file_signature}/{revision}"
        return _ImageRow(signature, pixel_checksum, digest, patient, *file_digest)

    def _find_earlier_digest(self, path: Path, signature: str, pixel_checksum: str) -> str | None:
        """The digest identifies a sample, so a new decoder or an equal copy must not change it."""
        if row := self._read_row(path):
            query = "SELECT pixels FROM images WHERE path = ?"
            old_checksums = [row.pixel_checksum] + [
                xxhash.xxh3_64_hexdigest(pixels)
                for (pixels,) in self._database.execute(query, [os.fsencode(path)])
            ]
            old_file, _, old_revision = row.signature.partition("/")
            new_file, _, new_revision = signature.partition("/")
            # Release 0.5.0 wrote the signature without its last field, the inode.
            is_same_file = old_file in (new_file, new_file.rpartition(" ")[0])
            if pixel_checksum in old_checksums or (is_same_file and old_revision != new_revision):
                return row.digest
        return None

    def _read_signature(self, path: Path) -> str:
        # The change time reveals a replacement that preserved the size and modification time.
        # Renaming a directory changes no time of its files, so only the inode reveals that.
        status = path.stat()
        times = f"{status.st_mtime_ns} {status.st_ctime_ns}"
        return f"{self._image_size} {status.st_size} {times} {status.st_ino}"

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            raise ConfigurationError(
                f"image cache {self._directory}: {error}; free disk space, or delete the cache"
            ) from error
