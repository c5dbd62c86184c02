"""One exception type for a lack of memory, whichever library or device meets it."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

import torch

# On a CPU, torch, C++ and oneDNN report a failed allocation as a plain RuntimeError.
_ALLOCATION_FAILURE = re.compile(
    r"can't allocate memory|bad_alloc|could not (create|execute) a primitive$"
)


@contextmanager
def convert_allocation_failure() -> Iterator[None]:
    """Raise torch.OutOfMemoryError if an allocation in the block fails."""
    try:
        yield
    except (MemoryError, RuntimeError) as error:
        is_converted = isinstance(error, torch.OutOfMemoryError)
        if isinstance(error, MemoryError) or (
            not is_converted and _ALLOCATION_FAILURE.search(str(error))
        ):
            raise torch.OutOfMemoryError(repr(error)) from error
        raise
