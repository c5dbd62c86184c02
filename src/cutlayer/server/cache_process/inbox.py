"""The socket on which workers and the node pass connections to the cache process.

The node keeps both of its ends open, so a connection waits there while no cache process runs.
"""

import socket
from typing import NamedTuple

import msgspec

_MAX_MESSAGE_SIZE = 256


class WorkerConnection(msgspec.Struct, frozen=True, tag=True):
    """Comes with a socket and a row file. `version_number` is the worker's version."""

    version_number: int


class PeerConnection(msgspec.Struct, frozen=True, tag=True):
    """Comes with an accepted connection of the peer port, before its TLS handshake."""


Connection = WorkerConnection | PeerConnection


class Inbox(NamedTuple):
    sending_end: socket.socket
    receiving_end: socket.socket


def create_inbox() -> Inbox:
    return Inbox(*socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK))


def send_connection(inbox: socket.socket, connection: Connection, *descriptors: int) -> bool:
    """Return False if `inbox` is full."""
    try:
        socket.send_fds(inbox, [msgspec.msgpack.encode(connection)], descriptors)
    except OSError:
        return False
    return True


def receive_connection(inbox: socket.socket) -> tuple[Connection, list[int]]:
    """Return the next message and its descriptors, which are missing at RLIMIT_NOFILE."""
    message, descriptors, _, _ = socket.recv_fds(inbox, _MAX_MESSAGE_SIZE, 2)
    return msgspec.msgpack.decode(message, type=Connection), descriptors
