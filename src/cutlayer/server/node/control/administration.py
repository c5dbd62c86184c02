"""The operator's changes to a running cluster. Each is one committed command."""

import asyncio
import logging
import time

from msgspec import UNSET
from msgspec.structs import replace

from cutlayer.deployment.directories import check_addresses, parse_address, store_addresses
from cutlayer.deployment.generations import get_certificate_name
from cutlayer.deployment.membership import RegistrySnapshot
from cutlayer.deployment.min_version import compute_min_version
from cutlayer.protocol import operations
from cutlayer.protocol.errors import InvalidRequestError, UnavailableError
from cutlayer.protocol.records import Identity
from cutlayer.server.node.control.recovery_file import RecoveryFileEraser
from cutlayer.server.node.control.releases import ReleaseApi
from cutlayer.server.node.node import Node
from cutlayer.state import registry
from cutlayer.state.ledger import RESTORED_OFFSETS_FEATURE_LEVEL
from cutlayer.state.task_state import omit_below_level_3
from cutlayer.state.version import Version
from cutlayer.storage.backup import Backup, describe_membership, read_recovery_file
from cutlayer.system.buffers import Buffer

logger = logging.getLogger(__name__)


class Administration:
    def __init__(self, node: Node, releases: ReleaseApi) -> None:
        self._releases = releases
        self._node = node
        self._driver = node.driver
        node.driver.version_listeners.append(self._store_addresses)
        node.driver.version_listeners.append(RecoveryFileEraser(node.directory).observe_version)
        node.api.add_route("GET", "/admin/invitations", "admin", self._list_invitations)
        node.api.add_route("GET", "/admin/membership", "admin", self._get_membership)
        node.api.add_route("GET", "/admin/server-generations", "admin", self._list_generations)
        node.api.add_download_route("/admin/backup", self._create_backup)
        for path, handler, request_type in (
            ("/admin/client-state", self._set_client_state, operations.ClientStateRequest),
            ("/admin/revoke", self._revoke_invitations, operations.RevokeRequest),
            ("/admin/server-address", self._set_server_address, operations.ServerAddressRequest),
            ("/admin/restore", self._restore_backup, operations.RestoreRequest),
        ):
            node.api.add_route("POST", path, "admin", handler, request_type)

    def _store_addresses(self, previous: Version, version: Version) -> None:
        """Keep the addresses outside the data directory too, which may be lost."""
        directory = self._node.directory
        if version.servers_revision > directory.config.servers_revision:
            directory.config = store_addresses(
                directory.config_file, directory.config, version.servers, version.servers_revision
            )

    async def _submit_command(
        self, command: registry.RegistryCommand, **details: object
    ) -> Version:
        version = await self._driver.submit(command)
        details |= {"command": type(command).__name__, "version": version.number}
        logger.info("committed an operator's command", extra=details)
        return version

    async def _set_client_state(
        self, identity: Identity, request: operations.ClientStateRequest
    ) -> int:
        name = request.name
        command = registry.SetClientState(name, request.state, time.time(), request.seen_version)
        version = await self._submit_command(command, client=name, state=request.state)
        record = version.clients.get(name)
        if record is None:
            raise InvalidRequestError(f"no client is named {name!r}; `cutlayer status` lists them")
        if record.state == "left":
            raise InvalidRequestError(f"client {name!r} has left; invite it under a new name")
        if record.state != request.state:
            raise InvalidRequestError(f"another request changed client {name!r}; try again")
        return version.number

    async def _get_membership(self, identity: Identity, body: bytes) -> RegistrySnapshot:
        return describe_membership(await self._driver.read())

    async def _list_generations(
        self, identity: Identity, body: bytes
    ) -> operations.GenerationsReply:
        version = await self._driver.read()
        epoch = self._driver.get_status().heartbeats[self._node.index].record.epoch
        latest, indexes = self._node.peers.generations.latest, range(len(self._node.servers))
        return operations.GenerationsReply(
            [latest.get(get_certificate_name(index), 0) for index in indexes],
            self._node.directory.config.min_server_generation,
            compute_min_version(version.number, version.servers_revision, epoch),
        )

    async def _list_invitations(
        self, identity: Identity, body: bytes
    ) -> operations.InvitationsReply:
        version, now = await self._driver.read(), await self._node.clock.fetch_time()
        return operations.InvitationsReply(
            [
                replace(each, version=UNSET)
                for each in version.invitations.values()
                if each.expires_at > now
            ]
        )

    async def _revoke_invitations(
        self, identity: Identity, request: operations.RevokeRequest
    ) -> bool:
        """Return whether a client of that name has joined."""
        level = (await self._driver.read()).feature_level
        command = registry.RevokeInvitations(
            request.name, omit_below_level_3(request.seen_version, level)
        )
        version = await self._submit_command(command, client=request.name)
        record, seen_version = version.clients.get(request.name), request.seen_version
        if record and seen_version is not None and record.changed_version > seen_version:
            raise InvalidRequestError(
                f"client {request.name!r} joined or changed in version {record.changed_version}, "
                "before the revocation; use `cutlayer suspend` to refuse its batches"
            )
        return record is not None

    async def _set_server_address(
        self, identity: Identity, request: operations.ServerAddressRequest
    ) -> int:
        # Every node would fail to connect to a malformed address, once it was committed.
        index, address = request.index, parse_address(str(request.address))
        version = await self._driver.read()
        servers = version.servers
        if index >= len(servers):
            raise InvalidRequestError(f"index is {index}; use 0 to {len(servers) - 1}")
        if servers[index] == address:
            return version.number
        if len(servers) < 3:
            raise InvalidRequestError(
                f"a cluster of {len(servers)} cannot commit without server {index}; "
                "move it with `cutlayer backup` and `cutlayer recover --servers`"
            )
        check_addresses([*servers[:index], address, *servers[index + 1 :]])
        if not await self._wait_for_heartbeat_timeout(index):
            raise InvalidRequestError(f"server {index} is running at {servers[index]}; stop it")
        command = registry.SetServerAddress(index, address, request.seen_version)
        version = await self._submit_command(command, index=index, address=str(address))
        if version.servers[index] != address:
            raise InvalidRequestError("another request changed a server's address; try again")
        return version.number

    async def _wait_for_heartbeat_timeout(self, index: int) -> bool:
        """A server that has just stopped counts as reachable until the failure timeout."""
        deadline = time.monotonic() + 2.5 * self._driver.timeouts.failure
        while time.monotonic() < deadline:
            if index not in (self._node.index, *self._driver.get_status().live_peers):
                return True
            await asyncio.sleep(0.1)
        return False

    async def _create_backup(self) -> Buffer:
        version = await self._driver.read()
        files = await self._releases.read_files(version)
        backup = replace(
            Backup.from_version(self._node.directory, version),
            created_at=await self._node.clock.fetch_time(),
            release_files=files,
        )
        return await asyncio.to_thread(backup.encode)

    async def _restore_backup(
        self, identity: Identity, request: operations.RestoreRequest
    ) -> operations.RestoreReply:
        directory = self._node.directory
        backup = await asyncio.to_thread(Backup.decode, request.backup, directory.config.cluster_id)
        version, number = await self._driver.read(), backup.version.number
        backup.check_task(directory.task, version.tensors)
        recovered = None
        if backup.may_precede_unrecorded_recovery(version):
            recovered = await asyncio.to_thread(read_recovery_file, directory, version.tensors)
        backup.check_history(version, recovered.version if recovered else None)
        saved, table = backup.version.get_releases(), version.get_releases()
        command = registry.RestoreTail(backup.version.tensors, number, request.seen_version)
        if version.restored_number <= request.seen_version:
            releases, warnings = await self._releases.restore_releases(saved, backup.release_files)
            command = replace(command, releases=releases)
        else:  # The reply to an earlier attempt may have been lost.
            warnings = [
                table.find_addition_error(release) or f"release {release.name!r} was deleted again"
                for release in saved.confirmed
                if release not in table.confirmed
            ]
        if version.feature_level >= RESTORED_OFFSETS_FEATURE_LEVEL:
            offsets = {
                name: each.get_fitted_offsets() for name, each in backup.version.ledger.items()
            }
            command = replace(command, fitted_offsets=offsets)
        version = await self._submit_command(command, backup_version=number)
        for restore in version.restores:
            if restore.backup_number == number and restore.number > request.seen_version:
                return operations.RestoreReply(number, restore.number, tuple(warnings))
        if version.restored_number <= request.seen_version:
            raise UnavailableError("not applied: the releases changed during the restore")
        raise InvalidRequestError(
            f"the backup of version {number} was not restored, because another restore committed "
            f"version {version.restored_number} meanwhile; try again to replace that tail"
            + (
                ". Its releases may have been added"
                if saved.confirmed and not command.releases
                else ""
            )
        )
