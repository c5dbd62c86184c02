"""Creates, lists, deletes and restores releases.

A release takes two commits: one stages it, so that every server fetches its file, and the other
confirms it once a majority has fsynced the file.
"""

import asyncio
import logging
import time
from collections.abc import Mapping

from msgspec import UNSET, UnsetType

from cutlayer.protocol import releases as api
from cutlayer.protocol.errors import InvalidRequestError, UnavailableError
from cutlayer.protocol.public_files import compute_file_digest
from cutlayer.protocol.quorum import get_majority
from cutlayer.protocol.records import Identity
from cutlayer.protocol.releases import Release, ReleaseRequest
from cutlayer.server.node.control.export import encode_tail
from cutlayer.server.node.node import Node
from cutlayer.server.node.replication.release_files import ReleaseFiles
from cutlayer.state.registry import SetReleases
from cutlayer.state.release_table import (
    ATOMIC_RESTORE_FEATURE_LEVEL,
    RELEASES_FEATURE_LEVEL,
    ReleaseRecord,
    ReleaseTable,
)
from cutlayer.state.version import Version
from cutlayer.system.buffers import Buffer

COPY_WAIT_SECONDS = 3.0
"""A longer copy continues while the admin's request is repeated."""
POLL_SECONDS = 0.05
_CONFLICT_MESSAGE = "not applied: another request changed the releases"

logger = logging.getLogger(__name__)


class ReleaseApi:
    def __init__(self, node: Node, files: ReleaseFiles) -> None:
        self._node = node
        self._files = files
        self._lock = asyncio.Lock()  # One export at a time bounds the memory.
        node.api.add_route("GET", "/admin/releases", "admin", self._list_releases)
        for path, handler in (("create", self._create_release), ("delete", self._delete_release)):
            node.api.add_route("POST", f"/admin/{path}-release", "admin", handler, ReleaseRequest)

    async def read_files(self, version: Version) -> dict[str, Buffer]:
        """Return the file of each release by its digest, for a backup."""
        releases = version.get_releases().confirmed
        return {release.digest: await self._files.fetch_file(release) for release in releases}

    async def restore_releases(
        self, saved: ReleaseTable, files: Mapping[str, Buffer]
    ) -> tuple[ReleaseTable | UnsetType, list[str]]:
        """Store the releases of a backup that the cluster lacks on a majority.

        Return the table that RestoreTail must commit to add them, and why any are left out.
        """
        if not saved.confirmed:
            return UNSET, []
        async with self._lock:
            table = (await self._read_version()).get_releases()
            planned, reasons = table.stage_releases(()), []
            for release in saved.confirmed:
                if release in table.confirmed:
                    await self._files.store_file(release.digest, files[release.digest])
                elif reason := planned.find_addition_error(release):
                    reasons.append(reason)
                else:
                    planned = table.stage_releases((*planned.staged, release))
            if planned.staged:
                if planned.staged != table.staged:
                    table = await self._commit_table(planned)
                for release in table.staged:
                    await self._files.store_file(release.digest, files[release.digest])
                if self._node.driver.version.feature_level >= ATOMIC_RESTORE_FEATURE_LEVEL:
                    await self._wait_for_copies(table)
                    return table.confirm_staged(), reasons
                await self._confirm_staged(table)
            return UNSET, reasons

    async def _list_releases(self, identity: Identity, body: bytes) -> api.ReleasesReply:
        table = (await self._node.driver.read()).get_releases()
        by_digest = await self._files.find_holders()
        holders = {each.name: sorted(by_digest[each.digest]) for each in table.confirmed}
        return api.ReleasesReply(table.revision, table.confirmed, holders, len(self._node.servers))

    async def _create_release(self, identity: Identity, request: ReleaseRequest) -> Release:
        api.check_release_name(request.name)
        async with self._lock:
            version = await self._read_version()
            table = version.get_releases()
            existing = table.get_release(request.name)
            if existing and existing.request_id == request.request_id:
                return existing
            _check_no_deletion(table, request)
            holders = await self._files.find_holders()
            # A retry starts again only if no reachable server has the file of its first attempt.
            if not any(
                each.request_id == request.request_id and holders[each.digest]
                for each in table.staged
            ):
                table = await self._stage_release(version, request)
            await self._confirm_staged(table)
            return table.staged[0]

    async def _stage_release(self, version: Version, request: ReleaseRequest) -> ReleaseTable:
        has_offsets = self._node.task.task.finding_offsets
        metadata = {api.RELEASE_NAME_KEY: request.name, api.FINDING_OFFSETS_KEY: str(has_offsets)}
        content = await asyncio.to_thread(encode_tail, self._node, version, **metadata)
        release = ReleaseRecord(
            name=request.name,
            digest=await asyncio.to_thread(compute_file_digest, content),
            byte_count=len(content),
            version=version.number,
            batch_count=version.batch_count,
            sample_count=version.sample_count,
            created_at=await self._node.clock.fetch_time(),
            finding_offsets=has_offsets,
            request_id=request.request_id,
        )
        table = version.get_releases()
        if reason := table.stage_releases(()).find_addition_error(release):
            raise InvalidRequestError(reason)
        table = await self._commit_table(table.stage_releases((release,)))
        await self._files.store_file(release.digest, content)
        return table

    async def _confirm_staged(self, table: ReleaseTable) -> None:
        await self._wait_for_copies(table)
        await self._commit_table(table.confirm_staged())
        _log_command("CreateRelease", [release.name for release in table.staged])

    async def _wait_for_copies(self, table: ReleaseTable) -> None:
        majority = get_majority(len(self._node.servers))
        deadline = time.monotonic() + COPY_WAIT_SECONDS
        while True:
            holders = await self._files.find_holders(table.revision)
            if (count := min(len(holders[each.digest]) for each in table.staged)) >= majority:
                break
            if self._node.driver.version.releases != table:
                raise UnavailableError(_CONFLICT_MESSAGE)
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"not applied: {count} servers have stored the release so far, and it needs "
                    f"{majority}; if this lasts, check their logs and their free disk space"
                )
            await asyncio.sleep(POLL_SECONDS)

    async def _delete_release(self, identity: Identity, request: ReleaseRequest) -> None:
        table = (await self._node.driver.read()).get_releases()
        if table.get_release(request.name):
            _check_no_deletion(table, request)
            await self._commit_table(table.delete_release(request.name))
            _log_command("DeleteRelease", [request.name])

    async def _read_version(self) -> Version:
        version = await self._node.driver.read()
        if version.feature_level < RELEASES_FEATURE_LEVEL:
            raise UnavailableError(
                f"not applied: releases need feature level {RELEASES_FEATURE_LEVEL}, and the "
                f"cluster has {version.feature_level}; start all its servers with 0.5.0 or later"
            )
        return version

    async def _commit_table(self, table: ReleaseTable) -> ReleaseTable:
        if (await self._node.driver.submit(SetReleases(table))).releases != table:
            raise UnavailableError(_CONFLICT_MESSAGE)
        return table


def _check_no_deletion(table: ReleaseTable, request: ReleaseRequest) -> None:
    if table.deleted_revision > request.seen_revision:
        raise InvalidRequestError("another request deleted a release meanwhile; try again")


def _log_command(command: str, names: list[str]) -> None:
    logger.info("committed an operator's command", extra={"command": command, "releases": names})
