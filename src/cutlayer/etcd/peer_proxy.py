"""An HTTP CONNECT proxy on loopback, through which etcd reaches the peers that have host names.

etcd looks a name up for each connection, within a timeout of under 2 s that no flag sets, so while
lookups are slow it cannot join its peers. TLS stays end to end, and the proxy forwards only to
the etcd peer ports of the current servers.
"""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Callable, Sequence

from cutlayer.protocol.records import ServerAddress
from cutlayer.system.resolver import connect_socket

_TIMEOUT_SECONDS = 2.0
_KEEPALIVE_SECONDS = 30
_CHUNK_BYTES = 1 << 16


@contextlib.asynccontextmanager
async def serve_peer_proxy(
    get_servers: Callable[[], Sequence[ServerAddress]],
) -> AsyncIterator[dict[str, str]]:
    """Yield the environment variables that make etcd use the proxy, except for IP addresses."""
    tunnels: set[asyncio.Task[None]] = set()

    def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        tunnel = asyncio.create_task(_run_tunnel(reader, writer, get_servers()))
        tunnels.add(tunnel)
        tunnel.add_done_callback(tunnels.discard)
        tunnel.add_done_callback(lambda _: writer.close())

    server = await asyncio.start_server(accept_connection, "127.0.0.1", 0)
    try:
        port = server.sockets[0].getsockname()[1]
        yield {"HTTPS_PROXY": f"http://127.0.0.1:{port}", "NO_PROXY": "0.0.0.0/0,::/0"}
    finally:
        server.close()
        for tunnel in tunnels:
            tunnel.cancel()


async def _run_tunnel(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, servers: Sequence[ServerAddress]
) -> None:
    with contextlib.suppress(OSError, EOFError, asyncio.LimitOverrunError):
        async with asyncio.timeout(_TIMEOUT_SECONDS):
            request = await reader.readuntil(b"\r\n\r\n")
        for server in servers:
            if request.startswith(f"CONNECT {server.host}:{server.etcd_peer_port} ".encode()):
                break
        else:
            writer.write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
            return
        connection = await connect_socket(server.host, server.etcd_peer_port, _TIMEOUT_SECONDS)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_SECONDS)
        peer_reader, peer_writer = await asyncio.open_connection(sock=connection)
        upload = asyncio.create_task(_copy_stream(reader, peer_writer))
        try:
            if not writer.is_closing():
                writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
                await _copy_stream(peer_reader, writer)
        finally:
            upload.cancel()
            peer_writer.transport.abort()


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while (chunk := await reader.read(_CHUNK_BYTES)) and not writer.is_closing():
            writer.write(chunk)
            await writer.drain()
