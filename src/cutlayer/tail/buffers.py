"""Finds out which of a tail's buffers a forward pass updates, and whether from its batch."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import torch
from torch import Tensor, nn


class BufferUpdates(NamedTuple):
    """Names of updated buffers. Spectral normalization's, for one, depend on no batch."""

    batch_dependent: set[str]
    batch_independent: set[str]


def find_owner(module: nn.Module, name: str) -> tuple[nn.Module, str]:
    """Return the submodule and the attribute of the tensor `name`."""
    path, _, attribute = name.rpartition(".")
    return module.get_submodule(path), attribute


@contextlib.contextmanager
def restore_buffers(module: nn.Module, names: Sequence[str]) -> Iterator[None]:
    """Undo the block's changes to these buffers, whether made in place or by assignment."""
    buffers = {name: module.get_buffer(name) for name in names}
    values = {name: buffer.clone() for name, buffer in buffers.items()}
    try:
        yield
    finally:
        for name, buffer in buffers.items():
            buffer.data.copy_(values[name])
            setattr(*find_owner(module, name), buffer)


def find_buffer_updates(
    build_module: Callable[[], nn.Module], names: Sequence[str], activation_shape: Sequence[int]
) -> BufferUpdates:
    """Compare the buffers `names` of equal modules after training passes on different batches."""

    def read_buffers(*batches: Tensor) -> dict[str, bytes]:
        module = build_module()
        # A tail may reject random activations. The buffers that it did not reach stay constant.
        with contextlib.suppress(Exception), torch.no_grad():
            for batch in batches:
                module(batch)
        return {name: _encode_tensor(module.get_buffer(name)) for name in names}

    if not names:
        return BufferUpdates(set(), set())
    initial = read_buffers()
    first = read_buffers(torch.rand(2, *activation_shape))
    second = read_buffers(torch.randn(3, *activation_shape) * 100)
    dependent = {name for name in names if first[name] != second[name]}
    updated = {name for name in names if first[name] != initial[name]}
    return BufferUpdates(dependent, updated - dependent)


def _encode_tensor(tensor: Tensor) -> bytes:
    return tensor.detach().to_dense().contiguous().view(-1).view(torch.uint8).numpy().tobytes()
