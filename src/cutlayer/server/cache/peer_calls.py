"""Calls between the cache processes of two servers, on pooled mutual TLS connections."""

import asyncio
import contextlib
import socket
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from cutlayer.deployment.certificates import SERVER_NAME
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.deployment.generations import PeerIdentity
from cutlayer.protocol.errors import OutcomeUnknownError, UnavailableError
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.ipc.calls import CallHandler, CallReturn, answer_call
from cutlayer.server.ipc.channel import STREAM_BUFFER_BYTES, MessageChannel, accept_tls_stream
from cutlayer.server.ipc.peer_listener import CACHE_PREAMBLE, HANDSHAKE_TIMEOUT_SECONDS
from cutlayer.system.resolver import connect_socket

_MAX_IDLE_CONNECTION_COUNT = 8


class _CalleeHello(msgspec.Struct, tag="_Handshake"):
    """The callee's first message. It started from version `first_version_number`."""

    first_version_number: int


class _CacheCall(msgspec.Struct):
    sender: ServerAddress
    recipient: int
    payload: bytes


class _PooledConnection(NamedTuple):
    channel: MessageChannel[_CalleeHello | CallReturn]
    first_version_number: int
    identity: PeerIdentity


class PeerCalls:
    """A connection carries one call at a time.

    A caller that is behind the callee's first version sends nothing: its payload could contain a
    key that the callee's predecessor exited to erase.
    """

    def __init__(
        self,
        directory: ServerDirectory,
        servers: Sequence[ServerAddress],
        first_version_number: int,
    ) -> None:
        self.servers = servers
        self.generations: Mapping[str, int] = {}
        self._index = directory.config.index
        self._handshake = _CalleeHello(first_version_number)
        self._client_context = directory.create_peer_client_context()
        self._server_context = directory.create_peer_server_context()
        self._idle_connections: defaultdict[ServerAddress, list[_PooledConnection]] = defaultdict(
            list
        )

    async def call_peer(
        self, index: int, payload: bytes, version_number: int, timeout: float
    ) -> bytes:
        """Send `payload`, which was built under version `version_number`. Raises CutlayerError."""
        address = self.servers[index]
        idle_connections = self._idle_connections[address]
        result = None
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            async with asyncio.timeout(timeout):
                connection = await self._acquire_connection(address)
                cleanup.callback(connection.channel.close)
                if connection.identity.is_replaced(self.generations):
                    raise UnavailableError(f"the machine at {address} has been replaced")
                if version_number < connection.first_version_number:
                    raise UnavailableError(f"version {version_number} is behind server {index}")
                connection.channel.send(_CacheCall(self.servers[self._index], index, payload))
                result = await connection.channel.receive()
            if result and len(idle_connections) < _MAX_IDLE_CONNECTION_COUNT:
                idle_connections.append(connection)
                cleanup.pop_all()
        if not isinstance(result, CallReturn):
            # After a power loss, each idle connection would otherwise fail one more call.
            while idle_connections:
                idle_connections.pop().channel.close()
            raise OutcomeUnknownError(f"the cache process of server {index} did not answer")
        return result.get_payload()

    async def serve_connection(self, connection: socket.socket, answer_peer: CallHandler) -> None:
        """Answer calls with `answer_peer(sender, payload)` until `connection` ends."""
        try:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                streams = await accept_tls_stream(connection, self._server_context)
        except OSError:
            return
        identity = PeerIdentity.from_connection(streams[1])
        channel = MessageChannel[_CacheCall](*streams, _CacheCall)
        with contextlib.closing(channel), contextlib.suppress(msgspec.DecodeError):
            channel.send(self._handshake)
            # A sender that is not in `servers` has been replaced.
            while (call := await channel.receive()) and call.sender in self.servers:
                if call.recipient != self._index or identity.is_replaced(self.generations):
                    return
                sender = self.servers.index(call.sender)
                channel.send(await answer_call(answer_peer(sender, call.payload)))

    async def _acquire_connection(self, address: ServerAddress) -> _PooledConnection:
        while self._idle_connections[address]:
            connection = self._idle_connections[address].pop()
            if connection.channel.is_open:
                return connection
            connection.channel.close()
        reader, writer = await asyncio.open_connection(
            sock=await connect_socket(address.host, address.peer_port), limit=STREAM_BUFFER_BYTES
        )
        channel = MessageChannel[_CalleeHello | CallReturn](
            reader, writer, _CalleeHello | CallReturn
        )
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(channel.close)
            writer.write(CACHE_PREAMBLE)
            await writer.start_tls(self._client_context, server_hostname=SERVER_NAME)
            identity = PeerIdentity.from_connection(writer)
            handshake = await channel.receive()
            if not isinstance(handshake, _CalleeHello):
                raise ConnectionResetError
            cleanup.pop_all()
        return _PooledConnection(channel, handshake.first_version_number, identity)
