"""Keeps a head's running statistics close to the batch statistics with which it trains."""

import itertools
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from torch import nn

from cutlayer.model.normalization import find_running_statistics


@contextmanager
def discard_initial_statistics(head: nn.Module, update_count: int) -> Iterator[None]:
    """In the block, running statistics are the plain mean of a head's first 1 / momentum batches.

    Otherwise a small clinic would predict with statistics that are partly those of the initial
    weights. `update_count` is the number of the head's earlier updates.
    Layers in evaluation mode keep their statistics.
    """

    def set_momentum(minimum: float, numbers: Iterator[int], layer: nn.Module, _: object) -> None:
        if layer.training:
            vars(layer)["momentum"] = max(minimum, 1 / next(numbers))

    with ExitStack() as stack:
        for layer in find_running_statistics(head):
            if momentum := vars(layer)["momentum"]:
                hook = partial(set_momentum, momentum, itertools.count(update_count + 1))
                stack.enter_context(layer.register_forward_pre_hook(hook))
                stack.callback(setattr, layer, "momentum", momentum)
        yield
