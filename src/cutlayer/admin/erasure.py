"""The admin's removal of a client, and its audit. This module imports no tensor library."""

from cutlayer.admin.client import AsyncAdmin
from cutlayer.protocol.cache_records import ErasureReport, ErasureRequest
from cutlayer.protocol.invitation import check_client_name


async def remove_client(admin: AsyncAdmin, name: str, timeout: float | None) -> ErasureReport:
    """Commit the leave of the client `name`, and wait until its keys are unrecoverable."""
    return await _request_report(admin, "/admin/remove", name, timeout)


async def audit_client(admin: AsyncAdmin, name: str, timeout: float | None) -> ErasureReport:
    """Return the state of a client's erasure, and change nothing."""
    return await _request_report(admin, "/admin/audit", name, timeout)


async def _request_report(
    admin: AsyncAdmin, path: str, name: str, timeout: float | None
) -> ErasureReport:
    check_client_name(name)
    report = await admin.call("POST", path, ErasureRequest(name), ErasureReport, timeout)
    await admin.store_membership()
    return report
