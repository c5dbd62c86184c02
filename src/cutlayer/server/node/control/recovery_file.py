"""Erases a client that has left from the file that `cutlayer recover` gave this server."""

import logging
import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.errors import CutlayerError
from cutlayer.state.version import Version
from cutlayer.storage.backup import Backup, describe_membership
from cutlayer.system.files import write_atomically

logger = logging.getLogger(__name__)


class RecoveryFileEraser:
    """Replaces the file's version with a committed one that has every known tombstone.

    An edited version would differ from the peers' copies under the same digest.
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
        """After a failure, the next version or the next start repeats this."""
        directory, path = self._directory, self._directory.recovery_file
        try:
            backup = Backup.decode(path.read_bytes(), directory.config.cluster_id)
            if _list_left_clients(version) - _list_left_clients(backup.version):
                backup = replace(
                    backup,
                    created_at=time.time(),
                    version=version,
                    retiring_keys=describe_membership(version).retiring_keys,
                    first_record=backup.get_first_record(),
                )
                write_atomically(path, backup.encode())
        except (OSError, CutlayerError) as error:
            logger.error("cannot erase the clients that left from %s: %s", path, error)
            self._erased_clients = None


def _list_left_clients(version: Version) -> set[str]:
    return {name for name, record in version.clients.items() if record.state == "left"}
