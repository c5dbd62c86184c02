"""Keeps this server's committed escrow key and the private key on its disk in agreement."""

import asyncio

from cutlayer.protocol.errors import UnavailableError
from cutlayer.replay.escrow import create_escrow_key
from cutlayer.server.cache.local import LocalCache
from cutlayer.server.cache.peers import CachePeers
from cutlayer.state.registry import SetEscrowKey


class EscrowManager:
    """The methods raise CutlayerError."""

    def __init__(self, peers: CachePeers, local: LocalCache) -> None:
        self._peers = peers
        self._local = local
        self._lock = asyncio.Lock()

    async def verify_key(self) -> None:
        """Rotate the key if the disk is new, old or damaged, or if a rotation was interrupted."""
        local = self._local
        async with self._lock:
            if not local.is_current:
                return
            if self._peers.server_count > 1:
                stored_keys = await local.list_escrow_keys()
                if not stored_keys.get(local.escrow_key.escrow_id):
                    local.has_escrow_key = False
                    local.unverified_clients.update(local.version.cache)
                    await self._rotate_key()
                elif len(stored_keys) > 1:
                    await self._rotate_key()
            local.has_escrow_key = True

    async def rotate_key(self) -> None:
        """Replace the key, which has two effects.

        No share that was sealed to this server can be opened again, and no command that depends on
        an earlier reply of this server can commit.
        """
        async with self._lock:
            await self._rotate_key()

    async def _rotate_key(self) -> None:
        if self._peers.server_count == 1:
            return
        local = self._local
        try:
            await self._peers.confirm_version()
        except UnavailableError:
            # This server may reach the coordinator but not etcd. A commit confirms the version too,
            # and this one changes nothing, because its key's generation is committed already.
            await self._peers.submit(SetEscrowKey(self._peers.index, local.escrow_key))
        key, private_key = create_escrow_key(local.escrow_key.generation + 1)
        await local.store_escrow_key(key.escrow_id, private_key)
        await self._peers.submit(SetEscrowKey(self._peers.index, key))
        if local.escrow_key != key:
            raise UnavailableError(f"an earlier command set escrow key generation {key.generation}")
        # From this version on, no share that is sealed to an earlier key is committed.
        await local.retire_escrow_keys()
