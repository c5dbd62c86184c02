"""The peer port, which a node shares with its cache process.

A node's connection starts with a TLS record, and a cache process's with CACHE_PREAMBLE. The node
passes the latter on unread, so it has neither their plaintext nor their session keys.
"""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
from collections.abc import Callable

from cutlayer.server.ipc.channel import Streams, accept_tls_stream, wait_until_readable
from cutlayer.server.ipc.inbox import Inbox, PeerConnection, send_connection

CACHE_PREAMBLE = b"C"
HANDSHAKE_TIMEOUT_SECONDS = 3.0
_RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


async def serve_peer_port(
    listener: socket.socket,
    ssl_context: ssl.SSLContext,
    on_node_connection: Callable[[Streams], object],
    cache_inbox: Inbox,
) -> None:
    """Serve until cancelled."""
    # A node without descriptors ends at its next write. Each handshake holds two.
    handshake_slots = asyncio.Semaphore(resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 8)

    async def route_connection(connection: socket.socket) -> None:
        with contextlib.suppress(OSError), connection:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                await wait_until_readable(connection)
                if connection.recv(1, socket.MSG_PEEK) == CACHE_PREAMBLE:
                    connection.recv(1)
                    send_connection(cache_inbox.sending_end, PeerConnection(), connection.fileno())
                else:
                    on_node_connection(await accept_tls_stream(connection.dup(), ssl_context))

    async with asyncio.TaskGroup() as tasks:
        while True:
            await handshake_slots.acquire()
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError as error:
                logger.error("cannot accept a peer's connection: %s", error)
                handshake_slots.release()
                await asyncio.sleep(_RETRY_SECONDS)
            else:
                task = tasks.create_task(route_connection(connection))
                task.add_done_callback(lambda _: handshake_slots.release())
