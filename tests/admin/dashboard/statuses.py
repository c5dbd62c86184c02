"""Builders of the statuses that the dashboard's tests feed it."""

from msgspec.structs import replace

from cutlayer.protocol.api import ClientStatus, ServerReport, ServerStatus, StatusReply
from cutlayer.protocol.scores import CacheScore


def create_client(name, **fields):
    return replace(ClientStatus(name, "active", 10, 0, 0.5, 320, 0, 1.0, 1.0, 0.0), **fields)


def create_cache_score(score, drop):
    return CacheScore(score, score + drop, drop, drop - 0.02, drop + 0.02, 32)


def create_server(index, latency_histogram=None, **fields):
    counts = (0,) * 13
    report = ServerReport(
        "", False, 0, counts, 0, 0, 0.02, latency_histogram=latency_histogram or {}
    )
    gauges = {"workers": 2, "cache_bytes": 2**20}
    server = ServerStatus(f"server-{index}:1", True, index == 0, 7, "ab", 2**20, gauges, report)
    return replace(server, **fields)


def create_server_with_clock(index, time):
    server = create_server(index)
    return replace(server, report=replace(server.report, time=time))


def create_status(clients=(), servers=None, **fields):
    servers = servers or [create_server(index) for index in range(3)]
    return replace(StatusReply(True, "", 7, 10, 320, tuple(servers), tuple(clients)), **fields)
