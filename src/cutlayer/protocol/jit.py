"""Compiles numerical Python functions with Numba, which needs no compiler on the machine."""

import hashlib
import inspect
import logging
import pickle
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
from numba.core.serialize import dumps

from cutlayer.protocol.checked_format import decode_checked, encode_checked
from cutlayer.system.files import write_atomically

_FORMAT_VERSION = 1

_Function = TypeVar("_Function", bound=Callable[..., object])

_logger = logging.getLogger(__name__)


class _KernelFiles:
    """Replaces Numba's `IndexDataCacheFile`, which would load damaged machine code.

    Each compiled signature has one checksummed file, whose name hashes all that it depends on.
    """

    def __init__(self, directory: Path, function: Callable[..., object]) -> None:
        self._prefix = directory / f"{function.__module__}.{function.__name__}"
        self._source = Path(inspect.getfile(function)).read_bytes()

    def load(self, key: object) -> object:
        """Return None for a missing or damaged file, so that Numba compiles and saves it again."""
        path = self._get_path(key)
        if path.exists() and (content := decode_checked(path.read_bytes(), _FORMAT_VERSION, path)):
            return pickle.loads(content)
        return None

    def save(self, key: object, compiled: object) -> None:
        content = dumps(compiled)  # type: ignore[no-untyped-call]
        write_atomically(self._get_path(key), encode_checked(content, _FORMAT_VERSION))

    def _get_path(self, key: object) -> Path:
        """Numba's `key` has the signature, the CPU's features and a hash of the bytecode."""
        inputs = (key, self._source, numba.__version__, sys.version, _FORMAT_VERSION)
        digest = hashlib.sha256(repr(inputs).encode()).hexdigest()
        return Path(f"{self._prefix}-{digest[:16]}.nbc")


def compile_kernel(*signatures: str) -> Callable[[_Function], _Function]:
    """Compile a function for `signatures` now. It releases the GIL and checks no index.

    There is no fast math: results must not depend on the CPU.
    """

    def compile_function(function: _Function) -> _Function:
        def build_kernel(cache: bool) -> _Function:
            kernel: Any = numba.njit(cache=cache, nogil=True, error_model="numpy")(function)
            if cache:
                kernel._cache._cache_file = _KernelFiles(Path(kernel.stats.cache_path), function)
            for signature in signatures:
                kernel.compile(signature)
            kernel.disable_compile()
            return cast(_Function, kernel)

        try:
            return build_kernel(cache=True)
        except Exception as error:  # No directory is writable, or the disk is full.
            _logger.info("compiling %s without Numba's cache: %r", function.__name__, error)
            return build_kernel(cache=False)

    return compile_function
