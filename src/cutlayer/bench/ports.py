"""Blocks of free TCP ports for local servers."""

import contextlib
import random
import socket
from collections.abc import Iterator

from cutlayer.protocol.errors import ConfigurationError

_BLOCK_SIZE = 4
# Below Linux's ephemeral range, so no outgoing connection takes the port of a stopped server.
_FIRST_PORTS = range(12000, 32000, _BLOCK_SIZE)


@contextlib.contextmanager
def reserve_port_block() -> Iterator[int]:
    """Yield the first of four free ports, which no other caller gets until the context exits.

    The reservation is an abstract Unix socket, so it spans processes and ends with its owner.
    """
    for port in random.SystemRandom().sample(_FIRST_PORTS, 100):
        with socket.socket(socket.AF_UNIX) as reservation:
            try:
                reservation.bind(f"\0cutlayer-port-{port}")
                for offset in range(_BLOCK_SIZE):
                    socket.create_server(("127.0.0.1", port + offset)).close()
            except OSError:
                continue
            yield port
            return
    raise ConfigurationError(f"found no {_BLOCK_SIZE} consecutive free ports in {_FIRST_PORTS}")
