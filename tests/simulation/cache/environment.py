"""Virtual time, seeded randomness, and disk threads that run on the event loop."""

import asyncio
import contextlib
import os
import stat
from collections import deque
from concurrent.futures import Future
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from tests.virtual_time import run_in_virtual_time


class PowerLossError(Exception):
    pass


class DiskThread:
    """An executor that runs its jobs in order, each after a random delay."""

    def __init__(self, generator):
        self._generator = generator
        self._jobs = deque()
        self._timer = None

    def submit(self, function, *arguments):
        future = Future()
        self._jobs.append((future, function, arguments))
        if len(self._jobs) == 1:
            self._schedule_job()
        return future

    def stop(self, is_crash):
        """Finish the jobs, or in a crash only those before a random fsync, whose file is torn."""

        def interrupt_fsync(descriptor):
            if is_crash and self._generator.random() < 0.6:
                status = os.fstat(descriptor)
                if stat.S_ISREG(status.st_mode):
                    os.ftruncate(descriptor, self._generator.randrange(status.st_size + 1))
                raise PowerLossError

        if self._timer:
            self._timer.cancel()
        with mock.patch("os.fsync", interrupt_fsync), contextlib.suppress(PowerLossError):
            for _, function, arguments in self._jobs:
                function(*arguments)

    def _schedule_job(self):
        delay = self._generator.choice((0.001, 0.001, 0.02, 0.2)) * self._generator.random()
        self._timer = asyncio.get_running_loop().call_later(delay, self._run_job)

    def _run_job(self):
        future, function, arguments = self._jobs.popleft()
        if self._jobs:
            self._schedule_job()
        if future.set_running_or_notify_cancel():
            future.set_result(function(*arguments))


def run_simulated(coroutine, generator):
    """Run `coroutine` so that `generator` determines every event. Raises callbacks' errors too."""
    list_directory = os.listdir
    replacements = {
        "os.fsync": lambda descriptor: None,
        "os.listdir": lambda path: sorted(list_directory(path)),
        "secrets.token_bytes": generator.randbytes,
        "cutlayer.server.cache.repair.random": generator,
        "cutlayer.server.cache.local.ThreadPoolExecutor": lambda *_: DiskThread(generator),
        "cutlayer.replay.escrow.X25519PrivateKey.generate": (
            lambda: X25519PrivateKey.from_private_bytes(generator.randbytes(32))
        ),
    }
    with contextlib.ExitStack() as stack:
        for target, replacement in replacements.items():
            stack.enter_context(mock.patch(target, replacement))
        run_in_virtual_time(coroutine)
