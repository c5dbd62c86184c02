"""A pool of client processes that start quickly and cannot outlive their parent."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from multiprocessing.connection import Connection

from cutlayer.system.runtime import tune_process


@contextmanager
def create_process_pool(process_count: int) -> Iterator[ProcessPoolExecutor]:
    """Yield a pool whose processes exit, even mid-task, when the context or this process ends."""
    context = multiprocessing.get_context("forkserver")
    # Optimizers import torch._dynamo, which would otherwise cost each process seconds.
    context.set_forkserver_preload(["torch._dynamo", "cutlayer.client.client"])
    reader, writer = context.Pipe(duplex=False)
    with (
        reader,
        ProcessPoolExecutor(process_count, context, _initialize_process, (reader,)) as pool,
        writer,
    ):
        yield pool


def _initialize_process(parent_pipe: Connection) -> None:
    def exit_on_eof() -> None:
        parent_pipe.poll(None)
        os._exit(0)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_on_eof, daemon=True).start()
    tune_process()
