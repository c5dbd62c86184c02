"""Blocks of free TCP ports for local servers."""

import contextlib
import random
import socket
from collections.abc import Iterator
from pathlib import Path

from cutlayer.protocol.errors import ConfigurationError

_BLOCK_SIZE = 4
_FIRST_PORTS = range(10000, 65536, _BLOCK_SIZE)
_EPHEMERAL_RANGE_FILE = Path("/proc/sys/net/ipv4/ip_local_port_range")


def list_first_ports(ephemeral_range: str) -> list[int]:
    """Return the blocks that no outgoing connection can take while their server is down."""
    low, high = map(int, ephemeral_range.split())
    outside = [port for port in _FIRST_PORTS if port + _BLOCK_SIZE <= low or port > high]
    return outside or list(_FIRST_PORTS)


@contextlib.contextmanager
def reserve_port_block() -> Iterator[int]:
    """Yield the first of four free ports, which no other caller gets until the context exits.

    The reservation is an abstract Unix socket, so it spans processes and ends with its owner.
    """
    first_ports = list_first_ports(_EPHEMERAL_RANGE_FILE.read_text())
    for port in random.SystemRandom().choices(first_ports, k=100):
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
