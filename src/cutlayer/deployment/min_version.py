"""The version number below which a data directory is from before the cluster's latest recovery."""

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.deployment.membership import (
    MAX_VERSIONS_PER_SECOND,
    MIN_RECOVERED_VERSION,
    VERSIONS_PER_GENERATION,
)
from cutlayer.protocol.checked_format import decode_checked, encode_checked
from cutlayer.system.files import write_atomically

FORMAT_VERSION = 1


def compute_min_version(number: int, servers_revision: int = 0, epoch: int = 0) -> int:
    """Return the bound of a cluster at version `number`, whichever release recovered it.

    A recovery sets all three values to its version number. The result exceeds that number only if
    both `epoch`, which counts elections, and `servers_revision` have since grown by the margin.
    """
    if number < MIN_RECOVERED_VERSION:
        return 0
    return max(MIN_RECOVERED_VERSION, min(servers_revision, epoch) - MAX_VERSIONS_PER_SECOND)


def write_min_version(directory: ServerDirectory, number: int) -> None:
    write_atomically(directory.min_version_file, encode_checked(b"%d" % number, FORMAT_VERSION))


def read_min_version(directory: ServerDirectory) -> int:
    """Return the bound that `directory` proves without the content of its recovery file."""
    path = directory.min_version_file
    content = decode_checked(path.read_bytes(), FORMAT_VERSION, path) if path.exists() else None
    return max(
        int(content or 0),
        (directory.config.min_server_generation or 0) * VERSIONS_PER_GENERATION,
        MIN_RECOVERED_VERSION if directory.recovery_file.exists() else 0,
    )
