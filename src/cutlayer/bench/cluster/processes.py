"""Child processes that cannot outlive this process."""

import contextlib
import os
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psutil

# The parent-death signal fires when the spawning thread exits, so one lasting thread spawns all.
_spawner = ThreadPoolExecutor(1, thread_name_prefix="spawner")


def start_process(arguments: Sequence[str], **popen_options: Any) -> subprocess.Popen[bytes]:
    """Start `arguments` in a new process group. The kernel kills it when this process exits."""
    command = ["setpriv", "--pdeathsig", "KILL", *arguments]
    return _spawner.submit(
        lambda: subprocess.Popen(command, start_new_session=True, **popen_options)
    ).result()


def signal_group(process: subprocess.Popen[bytes], signal_number: int) -> None:
    """Send `signal_number` to the process group of `process`, unless it was already reaped."""
    if process.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal_number)


def list_process_tree(pid: int) -> list[psutil.Process]:
    """Return the process `pid` and its descendants; empty if it does not exist."""
    try:
        root = psutil.Process(pid)
        return [root, *root.children(recursive=True)]
    except psutil.NoSuchProcess:
        return []


def get_process_roles(tree: Sequence[psutil.Process]) -> dict[psutil.Process, str]:
    """Name each live process of a server's `tree` "node", "worker", "cache" or "etcd"."""
    roles = dict.fromkeys(tree[:1], "node")
    for child in tree[1:]:
        with contextlib.suppress(psutil.NoSuchProcess):
            if "cutlayer.server.cache" in (command := child.cmdline()):
                roles[child] = "cache"
            elif command:
                roles[child] = "etcd" if "etcd" in child.name() else "worker"
    return roles


def has_exited(process: psutil.Process) -> bool:
    """Return whether all threads of `process` have exited, so that its ports are released."""
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True
