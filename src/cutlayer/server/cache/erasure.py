"""Destroys this server's files of the clients that have left."""

import asyncio
import time

from cutlayer.protocol.cache_records import CacheCommand, Erasure
from cutlayer.protocol.errors import UnavailableError
from cutlayer.server.cache.escrow import EscrowManager
from cutlayer.server.cache.local import LocalCache
from cutlayer.server.cache.peers import CachePeers


class Eraser:
    """`pending_clients` have a tombstone that this process has not acted on yet.

    After a start that is every tombstone, so a restored disk is erased again.
    """

    def __init__(self, peers: CachePeers, local: LocalCache, escrow: EscrowManager) -> None:
        self.pending_clients: set[str] = set()
        self._peers = peers
        self._local = local
        self._escrow = escrow

    async def erase_pending(self) -> None:
        """Destroy the pending clients' files, and commit this server's confirmations."""
        attempted = set(self.pending_clients)
        if not attempted:
            return
        clients = await self._local.erase_clients(attempted)
        unconfirmed = [
            client
            for client in sorted(clients)
            if not any(
                confirmed.server_index == self._peers.index
                for confirmed in self._local.get_entry(client).erasures
            )
        ]
        if unconfirmed:
            # Old versions on the other disks may hold shares that are sealed to this server.
            await self._escrow.rotate_key()
        erasure = Erasure(self._peers.index, time.time())
        commands = [CacheCommand(client, erasure=erasure) for client in unconfirmed]
        await asyncio.gather(*map(self._peers.submit, commands))
        self.pending_clients -= clients
        if clients != attempted:
            raise UnavailableError(f"files of {sorted(attempted - clients)} could not be destroyed")
