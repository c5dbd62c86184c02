"""The socket on which workers and the node pass connections to the cache process.

The node keeps both of its ends open, so a connection waits there while no cache process runs.
A descriptor in a socket's queue outlives its sender. Therefore a row file, which holds plaintext,
is passed only to a running process that has requested it.
"""

import asyncio
import contextlib
import socket
from typing import NamedTuple

import msgspec

from cutlayer.server.ipc.channel import wait_until_readable
from cutlayer.server.ipc.row_file import RowFile

_MAX_MESSAGE_SIZE = 256


class WorkerConnection(msgspec.Struct, frozen=True, tag=True):
    """Comes with a socket. `version_number` is the worker's version."""

    version_number: int


class PeerConnection(msgspec.Struct, frozen=True, tag=True):
    """Comes with an accepted connection of the peer port, before its TLS handshake."""


Connection = WorkerConnection | PeerConnection


class Inbox(NamedTuple):
    sending_end: socket.socket
    receiving_end: socket.socket


def create_inbox() -> Inbox:
    return Inbox(*socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK))


def send_connection(inbox: socket.socket, connection: Connection, descriptor: int) -> bool:
    """Return False if `inbox` is full."""
    try:
        socket.send_fds(inbox, [msgspec.msgpack.encode(connection)], [descriptor])
    except OSError:
        return False
    return True


def receive_connection(inbox: socket.socket) -> tuple[Connection, list[int]]:
    """Return the next message and its descriptors, which are missing at RLIMIT_NOFILE."""
    message, descriptors, _, _ = socket.recv_fds(inbox, _MAX_MESSAGE_SIZE, 1)
    return msgspec.msgpack.decode(message, type=Connection), descriptors


async def request_row_file(connection: socket.socket) -> RowFile | None:
    """Return None if the worker has exited, or if this process is at RLIMIT_NOFILE."""
    try:
        connection.send(b"?")
        await wait_until_readable(connection)
        _, descriptors, _, _ = socket.recv_fds(connection, 1, 1)
    except OSError:
        return None
    return RowFile(descriptors[0]) if descriptors else None


async def serve_row_file(connection: socket.socket, descriptor: int) -> None:
    """Answer `request_row_file` on a non-blocking `connection`, unless that ends first."""
    with contextlib.suppress(ConnectionError):
        if await asyncio.get_running_loop().sock_recv(connection, 1):
            socket.send_fds(connection, [b"!"], [descriptor])
