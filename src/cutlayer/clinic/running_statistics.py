"""Keeps a head's running statistics close to the batch statistics with which it trains."""

import itertools
import logging
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import cast

from torch import Tensor, nn
from torch.nn.parameter import is_lazy

from cutlayer.clinic.models import lock_head
from cutlayer.model.normalization import find_running_statistics

_logger = logging.getLogger("cutlayer.client")


@contextmanager
def discard_initial_statistics(head: nn.Module, update_count: int) -> Iterator[None]:
    """In the block, running statistics are the plain mean of a head's first 1 / momentum batches.

    Otherwise a small clinic would predict with statistics that are partly those of the initial
    weights. `update_count` is the number of the head's earlier updates.
    Statistics that are not finite, which release 0.5.0 could save, start again in the same way.
    Layers in evaluation mode keep their statistics.
    """

    def set_momentum(minimum: float, numbers: Iterator[int], layer: nn.Module, _: object) -> None:
        if layer.training:
            vars(layer)["momentum"] = max(minimum, 1 / next(numbers))

    with ExitStack() as stack:
        with lock_head(head):
            for layer, statistics in find_running_statistics(head).items():
                first_number = update_count + 1
                if layer.training and not are_finite(statistics):
                    _logger.warning(
                        "the running statistics of %s are not finite; resetting them", layer
                    )
                    cast(nn.BatchNorm2d, layer).reset_running_stats()
                    first_number = 1
                if momentum := vars(layer)["momentum"]:
                    hook = partial(set_momentum, momentum, itertools.count(first_number))
                    stack.enter_context(layer.register_forward_pre_hook(hook))
                    stack.callback(setattr, layer, "momentum", momentum)
        yield


def are_finite(tensors: Iterable[Tensor]) -> bool:
    """A sum is much faster than testing each value. It overflows only if values are above 1e28."""
    return all(tensor.detach().float().sum().isfinite() for tensor in tensors)


class BufferSnapshot:
    """A copy of a head's buffers, with which a forward pass can be undone."""

    def __init__(self, head: nn.Module) -> None:
        self._head = head
        buffers = head.named_buffers()
        self._buffers = {name: each.detach().clone() for name, each in buffers if not is_lazy(each)}

    def restore_buffers(self) -> None:
        for name, buffer in self._head.named_buffers():
            if name in self._buffers:
                # Through `data`, the backward pass of an earlier batch stays valid.
                buffer.data = self._buffers[name].clone()

    def undo_nonfinite_pass(self, activations: Tensor) -> None:
        """A checkpoint can be saved before the servers reject `activations`."""
        statistics = itertools.chain(*find_running_statistics(self._head).values())
        if not are_finite([activations, *statistics]):
            self.restore_buffers()
