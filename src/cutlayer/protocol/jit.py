"""Compiles numerical Python functions with Numba, which needs no compiler on the machine."""

import logging
from collections.abc import Callable
from typing import TypeVar, cast

import numba

_Function = TypeVar("_Function", bound=Callable[..., object])

_logger = logging.getLogger(__name__)


def compile_kernel(*signatures: str) -> Callable[[_Function], _Function]:
    """Compile a function for `signatures` now. It releases the GIL and checks no index.

    Numba numbers its cache files in the order of compilation, so processes that compiled on
    demand could overwrite each other's. There is no fast math: results must not depend on the CPU.
    """

    def compile_function(function: _Function) -> _Function:
        def build_kernel(cache: bool) -> _Function:
            decorator = numba.njit(list(signatures), cache=cache, nogil=True, error_model="numpy")
            return cast(_Function, decorator(function))

        try:
            return build_kernel(cache=True)
        except Exception as error:  # No directory is writable, or a cache file is damaged.
            _logger.info("compiling %s without Numba's cache: %r", function.__name__, error)
            return build_kernel(cache=False)

    return compile_function
