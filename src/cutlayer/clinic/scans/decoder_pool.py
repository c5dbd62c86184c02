"""Decoding of many files in child processes, so that a native decoder's crash costs one file."""

import functools
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Generator, Sequence
from concurrent.futures.process import BrokenProcessPool, ProcessPoolExecutor
from pathlib import Path
from typing import TypeVar

import joblib
from tqdm import tqdm

from cutlayer.clinic.scans.headers import FileHeader, read_header
from cutlayer.clinic.scans.images import DecodedImage, DecodeFailure, decode_image

_Result = TypeVar("_Result")

_MAX_PROCESS_COUNT = 8
_CHUNK_SIZE = 16
_WINDOW_SIZE = 2048
"""Files submitted at a time. It bounds the memory of results that await a slow consumer."""


def decode_images(
    paths: Sequence[Path], image_size: int
) -> Generator[DecodedImage | DecodeFailure]:
    """Yield one result per path, in order, and show progress on a terminal.

    Close the generator, or the garbage collector may stop its pool in the pool's own thread.
    """
    decode = functools.partial(decode_image, image_size=image_size)
    return _map_files(
        decode, paths, "decoding", DecodeFailure("damaged", "the decoder crashed on it")
    )


def read_headers(paths: Sequence[Path]) -> Generator[FileHeader | None]:
    """Yield the result of read_header for each path. It runs no native decoder."""
    if len(paths) < _WINDOW_SIZE:  # Faster than starting the processes.
        return (read_header(path) for path in paths)
    return _map_files(read_header, paths, "reading headers", None)


def _map_files(
    read_file: Callable[[Path], _Result], paths: Sequence[Path], title: str, crash_result: _Result
) -> Generator[_Result]:
    done_count = 0
    is_isolating_crash = False
    with tqdm(desc=title, total=len(paths), unit="file", disable=None, delay=1) as progress:
        while done_count < len(paths):
            pool = ProcessPoolExecutor(
                1 if is_isolating_crash else min(_MAX_PROCESS_COUNT, joblib.cpu_count()),
                multiprocessing.get_context("spawn"),
                initializer=_initialize_process,
            )
            try:
                pool.submit(os.getpid).result()  # A failure to start is no file's fault.
                try:
                    while window := paths[done_count : done_count + _WINDOW_SIZE]:
                        chunk_size = 1 if is_isolating_crash else _CHUNK_SIZE
                        for result in pool.map(read_file, window, chunksize=chunk_size):
                            done_count += 1
                            progress.update()
                            yield result
                except BrokenProcessPool:
                    if is_isolating_crash:
                        done_count += 1
                        yield crash_result
                    is_isolating_crash = not is_isolating_crash
            finally:
                pool.shutdown(cancel_futures=True)


def _initialize_process() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)
