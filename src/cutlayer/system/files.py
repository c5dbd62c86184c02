"""Durable file writes."""

import errno
import os
import tempfile
from pathlib import Path

import tenacity

LOCKED_FILE_TIMEOUT_SECONDS = 30


def sync_directory(directory: Path) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    if os.name != "posix":
        return
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:  # Some network file systems cannot sync a directory.
            raise
    finally:
        os.close(descriptor)


def sync_tree(root: Path) -> None:
    """Make `root` and all that is readable under it durable, across links and mount points."""
    for directory, _, names in os.walk(root, followlinks=True):
        for name in names:
            try:
                descriptor = os.open(Path(directory, name), os.O_RDONLY)
            except OSError:
                continue  # Its readers treat it as missing or damaged.
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
        sync_directory(Path(directory))
    sync_directory(root.parent)


def create_directory(directory: Path) -> None:
    """Create `directory` durably with mode 0700, unless it exists."""
    directory.mkdir(mode=0o700, exist_ok=True)
    sync_directory(directory.parent)


def write_atomically(path: Path, *parts: bytes | bytearray | memoryview) -> None:
    """Replace `path` durably with a file of mode 0600. A crash leaves the old or the new one.

    If `path` is a symbolic link, its target is replaced.
    """
    path = Path(os.path.realpath(path))
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=".", suffix=".tmp")
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.writelines(parts)
            file.flush()
            os.fsync(descriptor)
        # On Windows, a virus scanner or backup program that has either file open prevents this.
        tenacity.Retrying(
            retry=tenacity.retry_if_exception_type(PermissionError),
            wait=tenacity.wait_exponential(0.01, max=1),
            stop=tenacity.stop_after_delay(LOCKED_FILE_TIMEOUT_SECONDS),
            reraise=True,
        )(os.replace, temporary_name, path)
    except BaseException as error:
        Path(temporary_name).unlink(missing_ok=True)
        if isinstance(error, OSError) and error.errno:
            error.filename = error.filename or str(path)
        raise
    sync_directory(path.parent)
