"""Requests about the cache between servers: both the calls and their answers."""

import logging
import time

import msgspec

from cutlayer.commit.messages import Command
from cutlayer.protocol.errors import CutlayerError
from cutlayer.server.cache.local import LocalCache
from cutlayer.server.ipc.cache_host import CacheHost
from cutlayer.server.ipc.cache_messages import (
    FetchBlock,
    FetchShares,
    PeerReply,
    PeerRequest,
    StoreBlock,
)

logger = logging.getLogger(__name__)

_BASE_TIMEOUT_SECONDS = 3.0
_MIN_BYTES_PER_SECOND = 2**18
_REQUEST_DECODER = msgspec.msgpack.Decoder(PeerRequest)


class CachePeers:
    def __init__(self, host: CacheHost, local: LocalCache) -> None:
        self.index = host.index
        self.server_count = len(local.version.servers)
        self._local = local
        self._host = host

    async def confirm_version(self) -> None:
        """Wait until the local version has every earlier commit, and so every tombstone."""
        started_at = time.monotonic()
        await self._host.read_version()
        self._local.mark_current(started_at)

    async def submit(self, command: Command) -> None:
        """Commit `command`, which also confirms the version."""
        started_at = time.monotonic()
        await self._host.submit_command(command)
        self._local.mark_current(started_at)

    async def call(self, index: int, request: PeerRequest) -> PeerReply | None:
        """Send a request to a server, which may be this one. Return None if it fails."""
        byte_count = 0 if isinstance(request, FetchShares) else request.block.byte_count
        timeout = _BASE_TIMEOUT_SECONDS + byte_count / _MIN_BYTES_PER_SECOND
        try:
            if index == self.index:
                return await self._answer_request(request)
            if index not in self._host.connected_peers:
                return None
            payload = msgspec.msgpack.encode(request)
            reply = await self._host.call_peer(index, payload, timeout)
            return msgspec.msgpack.decode(reply, type=PeerReply)
        except CutlayerError as error:
            logger.debug("%s failed on server %d: %r", type(request).__name__, index, error)
            return None

    async def answer_peer(self, request: bytes) -> bytes:
        return msgspec.msgpack.encode(await self._answer_request(_REQUEST_DECODER.decode(request)))

    async def _answer_request(self, request: PeerRequest) -> PeerReply:
        local, is_final = self._local, self._local.has_escrow_key
        match request:
            case StoreBlock():
                await local.store_key(request.client, request.key)
                await local.store_block(request.client, request.block, request.content)
                return PeerReply()
            case FetchBlock():
                content = await local.read_block(request.client, request.block)
                return PeerReply(content, is_final=is_final)
            case FetchShares():
                await self.confirm_version()
                shares = await local.read_shares(request.owners)
                return PeerReply(shares=shares, is_final=is_final and local.is_current)
