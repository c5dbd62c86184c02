"""An event loop whose clock advances instead of waiting. It serves no sockets and no threads."""

import asyncio
import functools
import selectors
from unittest import mock


class VirtualClock(selectors.SelectSelector):
    """A selector that advances the time instead of waiting."""

    now = 0.0

    def select(self, timeout=None):
        self.now += timeout
        return []


def run_in_virtual_time(coroutine):
    """Run `coroutine` with a virtual `time.monotonic`. Raises callbacks' errors too."""
    clock, errors = VirtualClock(), []
    with (
        mock.patch("time.monotonic", lambda: clock.now),
        asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(clock)) as runner,
    ):
        runner.get_loop().set_exception_handler(lambda _, context: errors.append(context))
        runner.run(coroutine)
    assert not errors, errors


def use_virtual_time(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        run_in_virtual_time(test(**fixtures))

    return run_test


def block_event_loop(seconds):
    """Advance the virtual clock without running any callback."""
    asyncio.get_running_loop()._selector.now += seconds
