"""A client's request to leave. This module imports no tensor library."""

from cutlayer.protocol.cache_records import ErasureReport
from cutlayer.transport.channel import Channel


async def request_leave(channel: Channel, timeout: float | None) -> ErasureReport:
    """Leave for good. Retries until the client's cache keys are unrecoverable.

    Repeating the call is safe, and returns the receipt as of then.
    """
    return await channel.call("POST", "/leave", None, ErasureReport, timeout)
