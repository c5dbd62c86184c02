"""Requests about the cache between servers: both the calls and their answers."""

import asyncio
import logging
import time
from typing import Protocol

import msgspec

from cutlayer.commit.messages import Command
from cutlayer.protocol.errors import CutlayerError
from cutlayer.server.cache_local import LocalCache
from cutlayer.server.cache_messages import (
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


class CacheHost(Protocol):
    """What the cache needs from its node. The coroutines raise CutlayerError."""

    index: int

    async def submit(self, command: Command) -> object: ...

    async def read_barrier(self) -> object: ...

    async def call_peer(self, index: int, request: bytes) -> bytes: ...

    def send_to_workers(self, message: bytes) -> None: ...


class CachePeers:
    def __init__(self, host: CacheHost, local: LocalCache) -> None:
        self.host = host
        self.server_count = len(local.version.servers)
        self._local = local

    async def confirm_version(self) -> None:
        """Wait until the local version has every earlier commit, and so every tombstone."""
        started_at = time.monotonic()
        await self.host.read_barrier()
        self._local.mark_current(started_at)

    async def call(self, index: int, request: PeerRequest) -> PeerReply | None:
        """Send a request to a server, which may be this one. Return None if it fails."""
        byte_count = 0 if isinstance(request, FetchShares) else request.block.byte_count
        try:
            async with asyncio.timeout(_BASE_TIMEOUT_SECONDS + byte_count / _MIN_BYTES_PER_SECOND):
                if index == self.host.index:
                    return await self._answer_request(request)
                reply = await self.host.call_peer(index, msgspec.msgpack.encode(request))
            return msgspec.msgpack.decode(reply, type=PeerReply)
        except (CutlayerError, OSError) as error:
            logger.debug("%s failed on server %d: %r", type(request).__name__, index, error)
            return None

    async def answer(self, request: bytes) -> bytes:
        return msgspec.msgpack.encode(await self._answer_request(_REQUEST_DECODER.decode(request)))

    async def _answer_request(self, request: PeerRequest) -> PeerReply:
        local = self._local
        match request:
            case StoreBlock():
                await local.store_key(request.client, request.key)
                await local.store_block(request.client, request.block, request.content)
                return PeerReply()
            case FetchBlock():
                read_block = local.blocks.read_block
                return PeerReply(await asyncio.to_thread(read_block, request.client, request.block))
            case FetchShares():
                await self.confirm_version()
                return PeerReply(shares=await local.read_shares(request.owners))
