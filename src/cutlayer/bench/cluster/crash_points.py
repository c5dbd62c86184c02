"""Runs a server that crashes at a chosen stage of a merge or a recovery.

    python -m cutlayer.bench.cluster.crash_points TRIGGER_DIRECTORY python -m cutlayer server ...

When the node reaches a point for which TRIGGER_DIRECTORY has a file, it deletes the file and kills
its process group. The points wrap the production code from outside, so that needs no switches.
"""

import errno
import functools
import os
import runpy
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

FSYNC_ERROR = "fsync-error"
"""Not a crash: the next fsync fails as on a full disk."""

COORDINATOR_POINTS = (
    "on-Contribution",
    "before-RunMerge",
    "after-RunMerge",
    "before-Proposal",
    "on-Synced",
    "before-Swap",
    "after-Swap",
    "before-Committed",
)
FOLLOWER_POINTS = ("before-Contribution", "on-Proposal", "before-Synced", "on-Committed")
NODE_POINTS = (
    "before-WriteDelta",
    "before-rename",
    "after-WriteDelta",
    "before-Publish",
    "after-WriteSnapshot",
    FSYNC_ERROR,
)
RECOVERY_POINTS = (
    "before-rename",
    "before-Swap",
    "after-Swap",
    "before-Fetch",
    "on-Transfer",
    "before-Publish",
)


def install_crash_points(trigger_directory: Path) -> None:
    """Wrap the commit state machine's inputs and outputs, and the steps of a durable write."""
    from cutlayer.commit.actions import Send
    from cutlayer.commit.machine import CommitMachine

    node_pid = os.getpid()

    def take_trigger(point: str) -> bool:
        if os.getpid() != node_pid:  # Forked workers inherit the wrappers.
            return False
        try:
            os.unlink(os.path.join(trigger_directory, point))
        except FileNotFoundError:
            return False
        print(f"injecting a fault at {point}", file=sys.stderr, flush=True)
        return True

    def crash_if_triggered(point: str) -> None:
        if take_trigger(point):
            os.killpg(0, signal.SIGKILL)

    def crash_on_event(prefix: str, event: object) -> None:
        crash_if_triggered(f"{prefix}-{type(event).__name__}")

    def fail_if_triggered(*_: object) -> None:
        if take_trigger(FSYNC_ERROR):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def crash_before_actions(machine: CommitMachine) -> list[Any]:
        actions = take_actions(machine)
        for action in actions:
            crash_on_event("before", action.message if isinstance(action, Send) else action)
        return actions

    take_actions = CommitMachine.take_actions
    _replace_attribute(CommitMachine, "take_actions", crash_before_actions)
    _call_before(CommitMachine, "receive", lambda _, __, message: crash_on_event("on", message))
    for method in ("finish_write", "finish_swap", "finish_merge"):
        _call_before(CommitMachine, method, lambda _, action, *__: crash_on_event("after", action))
    _call_before(os, "replace", lambda *_: crash_if_triggered("before-rename"))
    _call_before(os, "fsync", fail_if_triggered)


def _replace_attribute(owner: object, name: str, function: Callable[..., Any]) -> None:
    setattr(owner, name, functools.wraps(getattr(owner, name))(function))


def _call_before(owner: object, name: str, hook: Callable[..., None]) -> None:
    original = getattr(owner, name)

    def call_both(*arguments: Any, **options: Any) -> Any:
        hook(*arguments)
        return original(*arguments, **options)

    _replace_attribute(owner, name, call_both)


if __name__ == "__main__":
    install_crash_points(Path(sys.argv[1]))
    del sys.argv[: sys.argv.index("cutlayer")]
    runpy.run_module("cutlayer", run_name="__main__")
