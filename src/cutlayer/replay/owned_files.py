"""A directory whose files each belong to one client, so that a leave finds them all by name."""

import errno
import functools
import hashlib
import os
import re
from pathlib import Path

from cutlayer.protocol.errors import FormatVersionError
from cutlayer.system.files import sync_directory

FORMAT_VERSION = 1
_SUFFIX = f".v{FORMAT_VERSION}"
_DAMAGE_ERRNOS = (errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN)
# It also matches the copies that rsync and editors leave, such as `.NAME.aB3dEf` and `NAME~`.
_NAME_PATTERN = re.compile(r"(?<![^/])(\.?([0-9a-f]+)-([^/.]+)\.v(\d+)[^/]*)")


@functools.cache
def get_owner_tag(client: str) -> str:
    """Return the prefix of a client's file names. A client's name need not be a valid path."""
    return hashlib.blake2b(client.encode(), digest_size=12).hexdigest()


class OwnedFiles:
    """Files named `OWNER_TAG-ITEM_ID.vFORMAT`. Readers detect torn writes by their content."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def prepare_directory(self) -> None:
        """Create the directory. Raises FormatVersionError if another release wrote its files."""
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for parent in self.directory.parents[:2]:
            sync_directory(parent)
        for name, owner_tag, item_id, version in self._match_names():
            if version != str(FORMAT_VERSION) and name == f"{owner_tag}-{item_id}.v{version}":
                raise FormatVersionError(
                    f"{self.directory / name} has format {version}; "
                    f"this release reads {FORMAT_VERSION}"
                )

    def get_path(self, client: str, item_id: str) -> str:
        return f"{self.directory}/{get_owner_tag(client)}-{item_id}{_SUFFIX}"

    def list_files(self) -> list[tuple[str, str, str]]:
        """Return the owner tag, item ID and name of every file."""
        return [(owner_tag, item_id, name) for name, owner_tag, item_id, _ in self._match_names()]

    def read_file(self, client: str, item_id: str, size: int = -1, offset: int = 0) -> bytes:
        """Return up to `size` bytes. A missing file, a bad sector or a bad inode yields none."""
        try:
            with open(self.get_path(client, item_id), "rb", buffering=0) as file:
                file.seek(offset)
                return file.read(size)
        except OSError as error:
            if error.errno not in _DAMAGE_ERRNOS:
                raise
            return b""

    def write_file(self, client: str, item_id: str, content: bytes) -> None:
        """Write in place and fsync, without a temporary file."""
        if not self.directory.exists():
            self.prepare_directory()
        descriptor = os.open(self.get_path(client, item_id), os.O_WRONLY | os.O_CREAT, 0o600)
        with os.fdopen(descriptor, "wb") as file:
            file.write(content)
            file.truncate()
            file.flush()
            os.fsync(descriptor)
        sync_directory(self.directory)

    def delete_file(self, path: Path) -> None:
        path.unlink(missing_ok=True)

    def _match_names(self) -> list[tuple[str, str, str, str]]:
        """One pattern search takes a tenth of the time of Path.glob, which holds the GIL."""
        names = os.listdir(self.directory) if self.directory.exists() else []
        return _NAME_PATTERN.findall("/".join(names))
