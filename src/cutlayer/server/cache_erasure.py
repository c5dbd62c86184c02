"""Leaving: the tombstone, each server's erasure, and the report of both."""

import asyncio
import time

from cutlayer.commit.ledger import authenticate_client
from cutlayer.commit.registry import SetClientState
from cutlayer.commit.version import Version
from cutlayer.protocol.cache_records import CacheCommand, Erasure, ErasureReport, ErasureRequest
from cutlayer.protocol.errors import InvalidRequestError, OutcomeUnknownError
from cutlayer.protocol.quorum import get_majority
from cutlayer.protocol.records import Identity
from cutlayer.replay.quota import EMPTY_CACHE_ENTRY
from cutlayer.server.cache_escrow import EscrowManager
from cutlayer.server.cache_host import VersionSource
from cutlayer.server.cache_local import LocalCache
from cutlayer.server.cache_peers import CachePeers
from cutlayer.server.control_api import ControlApi

_CONFIRMATION_SECONDS = 2.0
_POLL_SECONDS = 0.02


def build_report(version: Version, name: str) -> ErasureReport:
    """Describe a client's erasure. Raises InvalidRequestError for an unknown name."""
    record = version.clients.get(name)
    if record is None:
        raise InvalidRequestError(f"no client is named {name!r}; `cutlayer status` lists them")
    entry = version.cache.get(name, EMPTY_CACHE_ENTRY)
    erased_at = {erasure.server_index: erasure.erased_at for erasure in entry.erasures}
    # Erasures on a majority leave less than the majority of shares that rebuilds a key.
    threshold = get_majority(len(version.servers))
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

    def __init__(self, peers: CachePeers, local: LocalCache, escrow: EscrowManager) -> None:
        self.pending_clients: set[str] = set()
        self._peers = peers
        self._local = local
        self._escrow = escrow

    async def erase_pending(self) -> None:
        """Destroy the pending clients' files, and commit this server's confirmations."""
        clients = set(self.pending_clients)
        if not clients:
            return
        await self._local.erase_clients(clients)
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


class ErasureApi:
    """The routes of a leave. They handle no key."""

    def __init__(self, api: ControlApi, host: VersionSource) -> None:
        self._host = host
        api.add_route("POST", "/leave", "client", self._leave)
        api.add_route("POST", "/admin/remove", "admin", self._remove_client, ErasureRequest)
        api.add_route("POST", "/admin/audit", "admin", self._audit_client, ErasureRequest)

    async def _leave(self, identity: Identity, body: bytes) -> ErasureReport:
        """Accept the registered key in any state, so that a leave can be repeated."""
        await self._host.read_version()
        authenticate_client(self._host.version, identity)
        return await self._remove_client(identity, ErasureRequest(identity.name))

    async def _audit_client(self, identity: Identity, request: ErasureRequest) -> ErasureReport:
        await self._host.read_version()
        return build_report(self._host.version, request.name)

    async def _remove_client(self, identity: Identity, request: ErasureRequest) -> ErasureReport:
        """Commit the tombstone, and return once too few shares remain to rebuild a key."""
        name = request.name
        record = self._host.version.clients.get(name)
        if record is None or record.state != "left":
            await self._host.submit_command(SetClientState(name, "left", time.time()))
        deadline = time.monotonic() + _CONFIRMATION_SECONDS
        while (report := build_report(self._host.version, name)).unrecoverable_at is None:
            if time.monotonic() > deadline:
                raise OutcomeUnknownError(
                    f"client {name!r} has left, but a majority has not yet confirmed its erasure; "
                    f"waiting for {', '.join(report.pending_servers)}; send the request again"
                )
            await asyncio.sleep(_POLL_SECONDS)
        return report
