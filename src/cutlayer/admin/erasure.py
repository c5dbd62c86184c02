"""The admin's removal of a client, and its audit. This module imports no tensor library."""

import functools

from cutlayer.admin.client import AsyncAdmin
from cutlayer.protocol.cache_records import ErasureReport, ErasureRequest
from cutlayer.protocol.invitation import check_client_name


async def remove_client(admin: AsyncAdmin, name: str, timeout: float | None) -> ErasureReport:
    """Commit the leave of the client `name`, and wait until its keys are unrecoverable."""
    check_client_name(name)
    create_request = functools.partial(ErasureRequest, name)
    report = await admin.send_command("/admin/remove", create_request, ErasureReport, timeout)
    await admin.store_membership()
    return report


async def audit_client(admin: AsyncAdmin, name: str, timeout: float | None) -> ErasureReport:
    """Return the state of a client's erasure, and change nothing."""
    check_client_name(name)
    report = await admin.call("POST", "/admin/audit", ErasureRequest(name), ErasureReport, timeout)
    await admin.store_membership()
    return report
