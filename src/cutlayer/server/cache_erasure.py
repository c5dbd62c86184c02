"""Leaving: the tombstone, each server's erasure, and the report of both."""

import asyncio
import time

from cutlayer.commit.registry import SetClientState
from cutlayer.commit.version import Version
from cutlayer.protocol.cache_records import CacheCommand, Erasure, ErasureReport
from cutlayer.protocol.errors import InvalidRequestError, OutcomeUnknownError
from cutlayer.replay.key_shares import get_threshold
from cutlayer.replay.quota import EMPTY_ENTRY
from cutlayer.server.cache_local import LocalCache
from cutlayer.server.cache_peers import CachePeers

_CONFIRMATION_SECONDS = 2.0
_POLL_SECONDS = 0.02


def build_report(version: Version, name: str) -> ErasureReport:
    """Describe a client's erasure. Raises InvalidRequestError for an unknown name."""
    record = version.clients.get(name)
    if record is None:
        raise InvalidRequestError(f"no client is named {name!r}; `cutlayer status` lists them")
    entry = version.cache.get(name, EMPTY_ENTRY)
    erased_at = {erasure.server_index: erasure.erased_at for erasure in entry.erasures}
    threshold = get_threshold(len(version.servers))
    times = sorted(erased_at.values())
    addresses = dict(enumerate(map(str, version.servers)))
    return ErasureReport(
        name=name,
        version=version.number,
        cached_samples=entry.row_count,
        left_at=record.changed_at if record.state == "left" else None,
        unrecoverable_at=times[threshold - 1] if len(times) >= threshold else None,
        erased_servers={addresses[index]: erased_at[index] for index in sorted(erased_at)},
        pending_servers=tuple(addresses[index] for index in addresses if index not in erased_at),
    )


class Eraser:
    """`pending_clients` have a tombstone that this process has not acted on yet.

    After a start that is every tombstone, so a restored disk is erased again.
    """

    def __init__(self, peers: CachePeers, local: LocalCache) -> None:
        self.pending_clients: set[str] = set()
        self._peers = peers
        self._local = local

    async def erase_pending(self) -> None:
        """Destroy the pending clients' files, and commit this server's confirmations."""
        clients, host = set(self.pending_clients), self._peers.host
        if not clients:
            return
        await self._local.erase_clients(clients)
        erasure = Erasure(host.index, time.time())
        commands = [
            CacheCommand(client, erasure=erasure)
            for client in clients
            if not any(
                confirmed.server_index == host.index
                for confirmed in self._local.version.cache.get(client, EMPTY_ENTRY).erasures
            )
        ]
        await asyncio.gather(*map(host.submit, commands))
        self.pending_clients -= clients

    async def audit_client(self, name: str) -> ErasureReport:
        await self._peers.confirm_version()
        return build_report(self._local.version, name)

    async def remove_client(self, name: str) -> ErasureReport:
        """Commit the tombstone, and return once too few shares remain to rebuild a key."""
        deadline = time.monotonic() + _CONFIRMATION_SECONDS
        await self._peers.host.submit(SetClientState(name, "left", time.time()))
        while (report := build_report(self._local.version, name)).unrecoverable_at is None:
            if time.monotonic() > deadline:
                raise OutcomeUnknownError(
                    f"client {name!r} has left, but a majority has not yet confirmed its erasure; "
                    f"waiting for {', '.join(report.pending_servers)}; send the request again"
                )
            await asyncio.sleep(_POLL_SECONDS)
        return report
