"""Leaving, and the admin's removal and audit. This module imports no tensor library."""

from cutlayer.client.channel import Channel
from cutlayer.protocol.cache_records import ErasureReport, ErasureRequest
from cutlayer.protocol.invitation import check_client_name


async def request_leave(channel: Channel, timeout: float | None) -> ErasureReport:
    """Leave for good. Retries until the client's cache keys are unrecoverable.

    Repeating the call is safe, and returns the receipt as of then.
    """
    return await channel.call("POST", "/leave", None, ErasureReport, timeout)


async def remove_client(admin: Channel, name: str, timeout: float | None) -> ErasureReport:
    """Do as if the client `name` had called `request_leave`."""
    check_client_name(name)
    return await admin.call("POST", "/admin/remove", ErasureRequest(name), ErasureReport, timeout)


async def audit_client(admin: Channel, name: str, timeout: float | None) -> ErasureReport:
    """Return the state of a client's erasure, and change nothing."""
    check_client_name(name)
    return await admin.call("POST", "/admin/audit", ErasureRequest(name), ErasureReport, timeout)
