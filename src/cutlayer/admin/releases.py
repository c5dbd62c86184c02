"""The operator's requests about releases. This module imports no tensor library."""

import secrets

from cutlayer.admin.client import COMMAND_TIMEOUT_SECONDS, AsyncAdmin
from cutlayer.protocol.releases import (
    Release,
    ReleaseRequest,
    ReleasesReply,
    check_release_name,
    find_release,
)


async def list_releases(
    admin: AsyncAdmin, timeout: float = COMMAND_TIMEOUT_SECONDS
) -> ReleasesReply:
    return await admin.call("GET", "/admin/releases", None, ReleasesReply, timeout)


async def create_release(
    admin: AsyncAdmin, name: str, timeout: float = COMMAND_TIMEOUT_SECONDS
) -> Release:
    """Release the latest committed tail. It returns once a majority has fsynced the release."""
    check_release_name(name)
    seen = await list_releases(admin, timeout)
    request = ReleaseRequest(name, seen.revision, secrets.token_hex(8))
    # Both bodies are small, so a stall is a slow export, which another server would start again.
    path = "/admin/create-release"
    return await admin.call("POST", path, request, Release, timeout, is_sticky=True)


async def delete_release(
    admin: AsyncAdmin, name: str, timeout: float = COMMAND_TIMEOUT_SECONDS
) -> Release:
    seen = await list_releases(admin, timeout)
    release = find_release(seen.releases, name)
    request = ReleaseRequest(name, seen.revision, secrets.token_hex(8))
    await admin.call("POST", "/admin/delete-release", request, type(None), timeout)
    return release


async def export_release(
    admin: AsyncAdmin, name: str, timeout: float = COMMAND_TIMEOUT_SECONDS
) -> bytes:
    """Return the release's state_dict as safetensors. Every call returns the same bytes."""
    release = find_release((await list_releases(admin, timeout)).releases, name)
    return await admin.download_file(release.digest, timeout)
