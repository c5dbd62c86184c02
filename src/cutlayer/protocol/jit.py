"""Compiles numerical Python functions with Numba, which needs no compiler on the machine."""

import contextlib
import hashlib
import inspect
import logging
import multiprocessing
import pickle
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
from numba.core.serialize import dumps
from numba.extending import is_jitted

from cutlayer.protocol.checked_format import decode_checked, encode_checked
from cutlayer.system.files import write_atomically

_FORMAT_VERSION = 1

_Function = TypeVar("_Function", bound=Callable[..., object])

_logger = logging.getLogger(__name__)
_deferred_kernels: dict[Any, tuple[str, ...]] | None = None


class _KernelFiles:
    """Replaces Numba's `IndexDataCacheFile`, which would load damaged machine code.

    Each compiled signature has one checksummed file, whose name hashes all that it depends on.
    """

    def __init__(self, directory: Path, function: Callable[..., object]) -> None:
        self._prefix = directory / f"{function.__module__}.{function.__name__}"
        self._sources = sorted(_read_sources(function))

    def load(self, key: object) -> object:
        """Return None for a missing or damaged file, so that Numba compiles and saves it again."""
        path = self._get_path(key)
        if path.exists() and (content := decode_checked(path.read_bytes(), _FORMAT_VERSION, path)):
            return pickle.loads(content)
        return None

    def save(self, key: object, compiled: object) -> None:
        content = dumps(compiled)  # type: ignore[no-untyped-call]
        try:
            write_atomically(self._get_path(key), encode_checked(content, _FORMAT_VERSION))
        except OSError as error:
            _logger.info("cannot cache the kernel %s: %r", self._prefix.name, error)

    def _get_path(self, key: object) -> Path:
        """Numba's `key` has the signature, the CPU's features and a hash of the bytecode."""
        inputs = (key, self._sources, numba.__version__, sys.version, _FORMAT_VERSION)
        digest = hashlib.sha256(repr(inputs).encode()).hexdigest()
        return Path(f"{self._prefix}-{digest[:16]}.nbc")


def compile_kernel(*signatures: str) -> Callable[[_Function], _Function]:
    """Compile a function for `signatures` now. It releases the GIL and checks no index.

    There is no fast math: results must not depend on the CPU.
    """

    def compile_function(function: _Function) -> _Function:
        kernel: Any = numba.njit(nogil=True, error_model="numpy")(function)
        try:
            kernel.enable_caching()
            kernel._cache._cache_file = _KernelFiles(Path(kernel.stats.cache_path), function)
        except RuntimeError as error:  # No directory is writable.
            _logger.info("compiling %s without Numba's cache: %r", function.__name__, error)
        if _deferred_kernels:
            _deferred_kernels[kernel] = signatures
        else:
            _compile_signatures(kernel, signatures)
            # Without a cache directory, the forks' code could not reach this process.
            should_defer = kernel.stats.cache_misses and kernel.stats.cache_path
            if _deferred_kernels is not None and should_defer:
                _deferred_kernels[kernel] = ()
        return cast(_Function, kernel)

    return compile_function


@contextlib.contextmanager
def compile_in_parallel(process_count: int) -> Iterator[None]:
    """After the first cache miss in the body, compile the other kernels in forks when it ends.

    The body must only import modules, and the process must have no other thread.
    """
    global _deferred_kernels
    kernels = _deferred_kernels = {}
    try:
        yield
    finally:
        _deferred_kernels = None
    create_process = multiprocessing.get_context("fork").Process
    processes = [
        create_process(target=_fill_cache, args=(list(kernels)[index::process_count], kernels))
        for index in range(min(process_count, len(kernels)))
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    for kernel, signatures in kernels.items():
        _compile_signatures(kernel, signatures)


def _fill_cache(selected: Iterable[Any], kernels: dict[Any, tuple[str, ...]]) -> None:
    """A kernel's callees are compiled first, because they must get their declared signatures."""
    for kernel in selected:
        _fill_cache([each for each in _list_callees(kernel.py_func) if each in kernels], kernels)
        _compile_signatures(kernel, kernels.pop(kernel, ()))


def _list_callees(function: Callable[..., object]) -> list[Any]:
    values: Iterable[Any] = map(function.__globals__.get, function.__code__.co_names)
    return [each for each in values if is_jitted(each)]


def _read_sources(function: Callable[..., object]) -> set[bytes]:
    """A kernel's machine code includes that of its callees, which may be in other files."""
    source = Path(inspect.getfile(function)).read_bytes()
    return {source}.union(*(_read_sources(each.py_func) for each in _list_callees(function)))


def _compile_signatures(kernel: Any, signatures: tuple[str, ...]) -> None:
    for signature in signatures:
        kernel.compile(signature)
    kernel.disable_compile()
