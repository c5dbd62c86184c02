"""Classifies the errors of devices and libraries: a lack of memory, a bad input, or a defect."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

import torch

# On a CPU, torch, C++ and oneDNN report a failed allocation as a plain RuntimeError.
_ALLOCATION_FAILURE = re.compile(
    r"can't allocate memory|bad_alloc|could not (create|execute) a primitive$"
)
# So do the CUDA libraries (ATen/cuda/Exceptions.h), under many names: they allocate handles and
# workspaces outside torch's allocator. Statuses that concern the arguments are not listed.
_CUDA_RESOURCE_FAILURE = re.compile(
    r"\bCU[A-Z_]+_(ALLOC_FAILED|NOT_INITIALIZED|INTERNAL_ERROR|EXEC(UTION)?_FAILED|MAPPING_ERROR"
    r"|ARCH_MISMATCH|INSUFFICIENT_RESOURCES|SUBLIBRARY_)|CUDA (driver )?error: out of memory"
    r"|[Uu]nable to find (an engine|a valid cuDNN algorithm)"
)
_INPUT_FAILURE = re.compile(r"assert triggered|illegal memory access|invalid (\w+ )?argument")


def is_caused_by_input(error: torch.AcceleratorError) -> bool:
    """Return whether every device would fail on the same batch, unlike after an ECC error."""
    return _INPUT_FAILURE.search(str(error)) is not None


def is_lasting_failure(error: torch.OutOfMemoryError) -> bool:
    """After one failed allocation, oneDNN generates no further kernel in this process."""
    return "could not create a primitive" in str(error)


@contextmanager
def convert_allocation_failure() -> Iterator[None]:
    """Raise torch.OutOfMemoryError if an allocation in the block fails."""
    try:
        yield
    except (MemoryError, RuntimeError) as error:
        is_converted = isinstance(error, torch.OutOfMemoryError)
        if not is_converted and _CUDA_RESOURCE_FAILURE.search(str(error)):
            # A library call also fails after a device-side assertion, which this raises instead.
            for index in filter(torch.cuda.memory_reserved, range(torch.cuda.device_count())):
                torch.cuda.synchronize(index)
            raise torch.OutOfMemoryError(repr(error)) from error
        if isinstance(error, MemoryError) or (
            not is_converted and _ALLOCATION_FAILURE.search(str(error))
        ):
            raise torch.OutOfMemoryError(repr(error)) from error
        raise
