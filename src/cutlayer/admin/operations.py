"""The operator's requests beyond invitations and status. This module imports no tensor library."""

import contextlib
from typing import Literal

from cutlayer.admin.client import COMMAND_TIMEOUT_SECONDS, AsyncAdmin
from cutlayer.deployment.membership import get_membership_file, read_membership
from cutlayer.deployment.min_version import compute_min_version
from cutlayer.protocol import operations
from cutlayer.protocol.errors import ConfigurationError, InvalidRequestError, OutcomeUnknownError
from cutlayer.protocol.invitation import check_client_name
from cutlayer.protocol.records import InvitationRecord, ServerAddress

JOINED_HINT = " It has joined; use `cutlayer suspend` to refuse its batches."


async def set_client_state(
    admin: AsyncAdmin, name: str, state: Literal["active", "suspended"]
) -> int:
    """Return a version in which the client `name` has `state`."""
    check_client_name(name)
    request = operations.ClientStateRequest(name, state, await admin.read_version())
    version = await admin.call("POST", "/admin/client-state", request, int, COMMAND_TIMEOUT_SECONDS)
    await admin.store_membership()
    return version


async def list_invitations(admin: AsyncAdmin) -> list[InvitationRecord]:
    """Return the invitations that can still be redeemed."""
    reply = await admin.call(
        "GET", "/admin/invitations", None, operations.InvitationsReply, COMMAND_TIMEOUT_SECONDS
    )
    return sorted(reply.invitations, key=lambda each: (each.name, each.expires_at))


async def revoke_invitations(admin: AsyncAdmin, name: str) -> bool:
    """Revoke every invitation for `name`. Return whether a client of that name has joined.

    Raises InvalidRequestError if none is open, or if one is redeemed before the revocation.
    """
    check_client_name(name)
    request = operations.RevokeRequest(name, await admin.read_version())
    is_invited = any(invitation.name == name for invitation in await list_invitations(admin))
    has_joined = await admin.call("POST", "/admin/revoke", request, bool, COMMAND_TIMEOUT_SECONDS)
    await admin.store_membership()
    if not is_invited:
        raise InvalidRequestError(f"{name!r} has no open invitation.{JOINED_HINT * has_joined}")
    return has_joined


async def set_server_address(admin: AsyncAdmin, index: int, address: ServerAddress) -> None:
    """Give the stopped server `index` a new address, and store it in the admin's directory."""
    request = operations.ServerAddressRequest(index, address, await admin.read_version())
    await admin.call("POST", "/admin/server-address", request, int, COMMAND_TIMEOUT_SECONDS)
    await admin.get_status(timeout=COMMAND_TIMEOUT_SECONDS)
    if admin.directory.config.servers[index] != address:
        raise OutcomeUnknownError(
            f"no majority confirmed that server {index} has address {address}; repeat the command"
        )


async def read_server_generations(admin: AsyncAdmin) -> operations.GenerationsReply:
    """Return the generation of the latest directory with which each server has run."""
    try:
        return await admin.call(
            "GET",
            "/admin/server-generations",
            None,
            operations.GenerationsReply,
            COMMAND_TIMEOUT_SECONDS,
        )
    except InvalidRequestError:  # A server before 0.6.0 has neither the route nor generations.
        return operations.GenerationsReply(
            [0] * len(admin.directory.config.servers),
            min_version=compute_min_version(await admin.read_version()),
        )


async def create_backup(admin: AsyncAdmin, timeout: float = COMMAND_TIMEOUT_SECONDS) -> bytes:
    """Raises InvalidRequestError if the cluster has lost versions that this admin has seen."""
    seen_version = 0
    with contextlib.suppress(ConfigurationError):  # A damaged file must not prevent backups.
        seen_version = read_membership(admin.directory).version
    if (version := await admin.read_version(timeout)) < seen_version:
        raise InvalidRequestError(
            f"the cluster is at version {version}, and this admin has seen version {seen_version}; "
            "start the servers on their original disks, or run `cutlayer recover` with the last "
            "backup. To back up this state anyway, rename "
            f"{get_membership_file(admin.directory)}"
        )
    backup = await admin.download("/admin/backup", timeout)
    await admin.store_membership()
    return backup


async def restore_backup(
    admin: AsyncAdmin, backup: bytes, timeout: float = COMMAND_TIMEOUT_SECONDS
) -> operations.RestoreReply:
    """Commit the tail of `backup` as a new version."""
    request = operations.RestoreRequest(backup, await admin.read_version())
    return await admin.call("POST", "/admin/restore", request, operations.RestoreReply, timeout)
