"""A server's state in one word, as `cutlayer status` and the dashboard show it."""

from cutlayer.protocol.api import ServerStatus
from cutlayer.protocol.releases import MISSING_GAUGE


def has_answered(server: ServerStatus) -> bool:
    """If not, the server's version, digest and gauges are old or are placeholders."""
    return server.healthy or server.report is not None


def describe_server_state(server: ServerStatus) -> str:
    if server.healthy:
        return "coordinator" if server.coordinator else "healthy"
    if server.report and (
        server.report.cache.missing_byte_count or server.gauges.get(MISSING_GAUGE)
    ):
        return "repairing"
    return "unavailable" if server.report else "down"
