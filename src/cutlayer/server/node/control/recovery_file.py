"""Erases a client that has left from the file that `cutlayer recover` gave this server."""

import logging
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from cutlayer.commit.log import CommitRecord
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.state.version import Version
from cutlayer.storage.backup import Backup, decode_recovery_file
from cutlayer.system.files import write_atomically

_UNKNOWN_FIRST_RECORD = CommitRecord(0, 0, b"", coordinator=-1)
"""It precedes the file's version, so a commit log that starts over raises the alarm."""

logger = logging.getLogger(__name__)


class RecoveryFileEraser:
    """Replaces the file's version with a committed one that has every known tombstone.

    An edited version would differ from the peers' copies under the same digest.
    A damaged file is replaced too.
    """

    def __init__(self, directory: ServerDirectory) -> None:
        self._directory = directory
        self._has_file = directory.recovery_file.exists()
        self._erased_clients: set[str] | None = None
        self._thread = ThreadPoolExecutor(1, "recovery-file")
        # A crash during a rewrite leaves a temporary copy of a version.
        for path in directory.path.glob(".*.tmp") if self._has_file else ():
            path.unlink()

    def observe_version(self, previous: Version, version: Version) -> None:
        if self._has_file and (
            self._erased_clients is None or version.clients is not previous.clients
        ):
            left_clients = _list_left_clients(version)
            if left_clients != self._erased_clients:
                self._erased_clients = left_clients
                self._thread.submit(self._rewrite_file, version)

    def _rewrite_file(self, version: Version) -> None:
        """The next version repeats a failed erasure, and the next start a failed repair."""
        path, left_clients = self._directory.recovery_file, _list_left_clients(version)
        stored = decode_recovery_file(self._directory)
        if stored and left_clients <= _list_left_clients(stored.version):
            return
        backup = replace(
            Backup.from_version(self._directory, version),
            version=version,
            first_record=stored.get_first_record() if stored else _UNKNOWN_FIRST_RECORD,
        )
        try:
            write_atomically(path, backup.encode())
        except OSError as error:
            action = "erase the clients that left from" if left_clients else "repair"
            logger.error("cannot %s %s: %s", action, path, error)
            if left_clients:
                self._erased_clients = None


def _list_left_clients(version: Version) -> set[str]:
    return {name for name, record in version.clients.items() if record.state == "left"}
