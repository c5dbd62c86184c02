"""Durable file writes."""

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
    finally:
        os.close(descriptor)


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
