"""Calls to the JSON gateway of one etcd member. Bytes are base64, and 64-bit integers strings."""

import asyncio
import socket
import ssl
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import aiohttp
import msgspec
from aiohttp.abc import AbstractResolver, ResolveResult

from cutlayer.deployment.certificates import SERVER_NAME
from cutlayer.protocol.quorum import get_majority
from cutlayer.protocol.records import ServerAddress
from cutlayer.system.resolver import connect_socket, get_address_family, resolve_host

Reply = dict[str, Any]
_HANDSHAKE_TIMEOUT_SECONDS = 5.0


class EtcdError(Exception):
    """A call was refused, failed or timed out. It may still take effect."""


class MissingRevisionError(EtcdError):
    """The member has not reached the requested revision, or has compacted it."""


class _PeerResolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=address,
                port=port,
                family=get_address_family(address),
                proto=socket.IPPROTO_TCP,
                flags=socket.AI_NUMERICHOST,
            )
            for address in await resolve_host(host)
        ]

    async def close(self) -> None:
        """The lookups belong to the process."""


class EtcdGateway:
    """Keeps mutual-TLS connections to the etcd members of `servers`."""

    def __init__(self, servers: Sequence[ServerAddress], ssl_context: ssl.SSLContext) -> None:
        self.servers = servers
        self._ssl_context = ssl_context
        self._session: aiohttp.ClientSession | None = None
        self._is_closed = False

    @property
    def majority(self) -> int:
        """Counted over the configured servers, whatever etcd's membership is."""
        return get_majority(len(self.servers))

    async def call(
        self, index: int, method: str, request: Mapping[str, object], timeout: float = 2.0
    ) -> Reply:
        """Call `method`, such as "kv/txn", on server `index`. Raises EtcdError."""
        server = self.servers[index]
        address = ServerAddress(server.host, server.etcd_client_port)
        return await self._send_request(address, f"v3/{method}", request, timeout)

    async def probe_peer_port(self, index: int, timeout: float) -> None:
        """Raise EtcdError unless member `index` answers its peers, which needs no quorum."""
        server = self.servers[index]
        address = ServerAddress(server.host, server.etcd_peer_port)
        await self._send_request(address, "version", None, timeout)

    async def accepts_peers(self, index: int) -> bool:
        """Unlike a call, a TLS handshake on the peer port succeeds before the first commit."""
        server = self.servers[index]
        try:
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_SECONDS):
                _, writer = await asyncio.open_connection(
                    sock=await connect_socket(server.host, server.etcd_peer_port),
                    ssl=self._ssl_context,
                    server_hostname=SERVER_NAME,
                )
        except OSError:
            return False
        writer.close()
        return True

    async def close(self) -> None:
        self._is_closed = True
        if self._session is not None:
            await self._session.close()

    async def _send_request(
        self,
        address: ServerAddress,
        path: str,
        request: Mapping[str, object] | None,
        timeout: float,
    ) -> Reply:
        method = path.removeprefix("v3/")
        if self._is_closed:
            raise EtcdError(f"{method} at {address}: the gateway is closed")
        if self._session is None:
            connector = aiohttp.TCPConnector(limit=0, resolver=_PeerResolver(), use_dns_cache=False)
            self._session = aiohttp.ClientSession(connector=connector)
        try:
            async with (
                asyncio.timeout(timeout),
                self._session.request(
                    "GET" if request is None else "POST",
                    f"https://{address}/{path}",
                    data=None if request is None else msgspec.json.encode(request),
                    ssl=self._ssl_context,
                    server_hostname=SERVER_NAME,
                ) as response,
            ):
                body = await response.read()
            if response.status != 200:
                message = f"{method} at {address}: {body.decode(errors='replace').strip()}"
                is_missing = "mvcc: required revision" in message
                raise MissingRevisionError(message) if is_missing else EtcdError(message)
            return msgspec.json.decode(body, type=Reply)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise EtcdError(f"{method} at {address}: {str(error) or 'timeout'}") from error


def cancel_calls(calls: Iterable[asyncio.Task[Any]]) -> None:
    """Cancel calls whose answers are no longer needed, and discard their errors."""
    for call in calls:
        call.cancel()
        call.add_done_callback(lambda task: task.cancelled() or task.exception())
