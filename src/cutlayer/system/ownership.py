"""Keeps a private directory usable by its owner after root has written to it. POSIX only."""

import contextlib
import os
import stat
import time
from collections.abc import Iterator
from pathlib import Path

_TIMESTAMP_TOLERANCE_SECONDS = 2.0


@contextlib.contextmanager
def preserve_owner(directory: Path) -> Iterator[None]:
    """At the end, give the files that root has written meanwhile to the owner of `directory`."""
    started_at = time.time() - _TIMESTAMP_TOLERANCE_SECONDS
    try:
        yield
    finally:
        if directory.is_dir():
            _chown_new_entries(directory.resolve(), started_at)


def _chown_new_entries(directory: Path, min_modified_at: float) -> None:
    """The owner can plant links to files elsewhere, so none is followed or changed."""
    owner = directory.stat()
    if owner.st_uid == 0:
        return
    for _, directory_names, file_names, parent in os.fwalk(directory):
        for name in (*directory_names, *file_names):
            # The entry may be a symbolic link, or another process may have deleted it.
            with contextlib.suppress(OSError):
                flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
                descriptor = os.open(name, flags, dir_fd=parent)
                try:
                    entry = os.fstat(descriptor)
                    is_new = entry.st_uid == 0 and entry.st_mtime >= min_modified_at
                    if is_new and (stat.S_ISDIR(entry.st_mode) or entry.st_nlink == 1):
                        os.fchown(descriptor, owner.st_uid, owner.st_gid)
                finally:
                    os.close(descriptor)
