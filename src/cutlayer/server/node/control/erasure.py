"""The routes of a leave: its tombstone, and the report of each server's erasure."""

import asyncio
import time

from cutlayer.protocol.cache_records import ErasureReport, ErasureRequest
from cutlayer.protocol.errors import InvalidRequestError, OutcomeUnknownError, UnavailableError
from cutlayer.protocol.records import Identity
from cutlayer.replay.quota import EMPTY_CACHE_ENTRY
from cutlayer.server.ipc.cache_host import VersionSource
from cutlayer.server.node.control.api import ControlApi
from cutlayer.state.ledger import authenticate_client
from cutlayer.state.registry import SetClientState
from cutlayer.state.version import Version

_CONFIRMATION_SECONDS = 2.0


_POLL_SECONDS = 0.02


def build_report(version: Version, name: str) -> ErasureReport:
    """Describe a client's erasure. Raises InvalidRequestError for an unknown name."""
    record = version.clients.get(name)
    if record is None:
        raise InvalidRequestError(f"no client is named {name!r}; `cutlayer status` lists them")
    entry = version.cache.get(name, EMPTY_CACHE_ENTRY)
    erased_at = {erasure.server_index: erasure.erased_at for erasure in entry.erasures}
    addresses = dict(enumerate(map(str, version.servers)))
    replaced_servers: tuple[str, ...] = ()
    for retired in reversed(version.retired_servers or ()):
        if name in retired.pending_clients:
            replaced_servers = (retired.address, *replaced_servers)
        elif (
            record.state == "left"
            and max(record.changed_version, version.recovery_number) < retired.version
        ):
            addresses[retired.index] = retired.address  # Each index confirms only once.
    pending_servers = [addresses[index] for index in addresses if index not in erased_at]
    return ErasureReport(
        name=name,
        version=version.number,
        cached_samples=entry.row_count,
        left_at=record.changed_at if record.state == "left" else None,
        unrecoverable_at=version.find_erasure_time(name),
        erased_servers={addresses[index]: erased_at[index] for index in sorted(erased_at)},
        pending_servers=(*pending_servers, *replaced_servers),
        replaced_servers=replaced_servers,
    )


class ErasureApi:
    """The routes of a leave. They handle no key."""

    def __init__(self, api: ControlApi, host: VersionSource) -> None:
        self._host = host
        api.add_route("POST", "/leave", "client", self._handle_leave)
        api.add_route("POST", "/admin/remove", "admin", self._remove_client, ErasureRequest)
        api.add_route("POST", "/admin/audit", "admin", self._audit_client, ErasureRequest)

    async def _handle_leave(self, identity: Identity, body: bytes) -> ErasureReport:
        """Accept the registered key in any state, so that a leave can be repeated."""
        await self._host.read_version()
        version = self._host.version
        authenticate_client(version, identity)
        if not await self._commit_tombstone(identity.name, version.number):
            # Its key may have been replaced, which the next attempt checks.
            raise UnavailableError(f"not applied: another request changed client {identity.name!r}")
        return await self._wait_for_erasure(identity.name)

    async def _audit_client(self, identity: Identity, request: ErasureRequest) -> ErasureReport:
        await self._host.read_version()
        return build_report(self._host.version, request.name)

    async def _remove_client(self, identity: Identity, request: ErasureRequest) -> ErasureReport:
        if not await self._commit_tombstone(request.name, request.seen_version):
            raise InvalidRequestError(
                f"client {request.name!r} joined or changed during this request, "
                "and was not removed; try again"
            )
        return await self._wait_for_erasure(request.name)

    async def _commit_tombstone(self, name: str, seen_version: int | None) -> bool:
        """Return whether the client has left. Raises InvalidRequestError for an unknown name."""
        record = self._host.version.clients.get(name)
        if record is None or record.state != "left":
            await self._host.submit_command(SetClientState(name, "left", time.time(), seen_version))
        return build_report(self._host.version, name).left_at is not None

    async def _wait_for_erasure(self, name: str) -> ErasureReport:
        """Return once too few shares remain to rebuild a key."""
        deadline = time.monotonic() + _CONFIRMATION_SECONDS
        while (report := build_report(self._host.version, name)).unrecoverable_at is None:
            if time.monotonic() > deadline:
                raise OutcomeUnknownError(
                    f"client {name!r} has left, but a majority has not yet confirmed its erasure; "
                    f"waiting for {', '.join(report.pending_servers)}; send the request again"
                )
            await asyncio.sleep(_POLL_SECONDS)
        return report
