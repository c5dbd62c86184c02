"""Samples the cluster's status into the history, and answers the admin's queries of it."""

import asyncio
import contextlib
import itertools
import math
import statistics
import time
from collections.abc import Awaitable, Callable, Mapping

import msgspec

from cutlayer.protocol.api import ClientStatus, StatusReply
from cutlayer.protocol.errors import CutlayerError, InvalidRequestError
from cutlayer.protocol.quality import HISTORY_PATH, HistoryReply, HistoryRequest, Series
from cutlayer.protocol.records import Identity
from cutlayer.server.node.node import Node
from cutlayer.server.node.replication.history import HistoryReplica
from cutlayer.storage.history import NETWORK, HistoryPoint, HistoryStore, Kind, compute_mean_scores

NETWORK_SAMPLE_SECONDS = 10.0
CLIENT_SAMPLE_SECONDS = 60.0
MIN_CACHED_QUERY_SECONDS = 0.2
MAX_QUERY_TIME_SHARE = 0.05
"""The network's mean scores take a scan of all scores, so a slow result is reused."""


class HistoryApi:
    def __init__(
        self, node: Node, replica: HistoryReplica, get_status: Callable[[], Awaitable[StatusReply]]
    ) -> None:
        self._node = node
        self._replica = replica
        self._get_status = get_status
        self._sample_clients_at = 0.0
        self._content_hashes: dict[str, int] = {}
        self._mean_scores: dict[str, Series] = {}
        self._mean_score_clients: list[str] = []
        self._mean_scores_expire_at = 0.0
        self._mean_score_lock = asyncio.Lock()
        node.api.add_route("POST", HISTORY_PATH, "admin", self._query_history, HistoryRequest)

    async def run(self) -> None:
        """The connected server with the highest index samples, unless it is the coordinator."""
        while True:
            await asyncio.sleep(NETWORK_SAMPLE_SECONDS)
            status, index = self._node.driver.get_status(), self._node.index
            followers = {index, *status.connected_peers} - {status.coordinator}
            if index == max(followers, default=index) and not status.unavailable_reason:
                with contextlib.suppress(CutlayerError):
                    now = await self._node.clock.fetch_time()
                    await self._sample_network(now)
                    if time.monotonic() >= self._sample_clients_at:
                        await self._sample_clients(now)

    async def _sample_network(self, now: float) -> None:
        version = self._node.driver.version
        points = [_create_point("totals", NETWORK, now, {"sample_count": version.sample_count})]
        start = now - NETWORK_SAMPLE_SECONDS
        if losses := [entry.loss for entry in version.ledger.values() if entry.seen_at > start]:
            points.append(_create_point("loss", NETWORK, now, {"loss": statistics.fmean(losses)}))
        await self._replica.publish_points(points)

    async def _sample_clients(self, now: float) -> None:
        """Add a point for each client whose values have changed."""
        self._sample_clients_at = time.monotonic() + CLIENT_SAMPLE_SECONDS
        status = await self._get_status()
        if not status.can_commit:
            return
        clients = [each for each in status.clients if each.sample_count and each.state != "left"]
        points = await asyncio.to_thread(
            lambda: [
                _create_point("status", each.name, now, _list_values(each)) for each in clients
            ]
        )
        hashes = {point.client: hash(point.content) for point in points}
        changed = [
            each for each in points if hashes[each.client] != self._content_hashes.get(each.client)
        ]
        counts = {"forgotten_client_count": sum(client.forgotten for client in clients)}
        await self._replica.publish_points(
            [*changed, _create_point("status", NETWORK, now, counts)]
        )
        self._content_hashes = hashes

    async def _query_history(self, identity: Identity, request: HistoryRequest) -> HistoryReply:
        registry = (await self._node.driver.read()).clients
        if names := [name for name in request.clients if name not in registry]:
            raise InvalidRequestError(
                f"no client is named {names[0]!r}; `cutlayer status` lists them"
            )
        active_clients = [name for name, record in registry.items() if record.state == "active"]
        await self._replica.pull_points()
        network = {}
        if request.includes_network:
            now = await self._node.clock.fetch_time()
            await self._sample_network(now)
            await self._sample_clients(now)
            network = await self._read_network(active_clients, now)
        clients = await self._replica.call_store(
            lambda store: {
                name: _select_series(store.read_series(name), request) for name in request.clients
            }
        )
        return HistoryReply(_select_series(network, request), clients)

    async def _read_network(self, active_clients: list[str], now: float) -> dict[str, Series]:
        async with self._mean_score_lock:
            started_at = time.monotonic()
            if (
                started_at >= self._mean_scores_expire_at
                or active_clients != self._mean_score_clients
            ):
                parts = await self._replica.map_clients(
                    HistoryStore.list_score_changes, active_clients, now
                )
                first_report = await self._replica.call_store(
                    lambda store: store.read_first_scores(active_clients)
                )
                self._mean_scores = await asyncio.to_thread(
                    compute_mean_scores, itertools.chain(*parts), first_report
                )
                self._mean_score_clients = active_clients
                seconds = time.monotonic() - started_at
                is_cheap = seconds < MIN_CACHED_QUERY_SECONDS
                self._mean_scores_expire_at = (
                    0 if is_cheap else started_at + seconds / MAX_QUERY_TIME_SHARE
                )
            mean_scores = self._mean_scores
        series = await self._replica.call_store(lambda store: store.read_series(NETWORK))
        rates = compute_rates(series.get("sample_count", []))
        return {"samples_per_second": rates} | series | mean_scores


def compute_rates(totals: Series) -> Series:
    """Return the mean increase per second up to each point, over half a sample interval or more."""
    rates, (start, start_total) = [], totals[0] if totals else (0, 0)
    for end, total in totals:
        if end - start >= NETWORK_SAMPLE_SECONDS / 2:
            rates.append((end, max(0.0, total - start_total) / (end - start)))
            start, start_total = end, total
    return rates


def _list_values(client: ClientStatus) -> dict[str, float]:
    values = {"sample_count": client.sample_count, "loss": round(client.loss, 4)}
    for metric, score in client.cache_scores.items():
        values[f"cache_{metric}"] = round(score.score, 3)
        values[f"cache_{metric}_drop"] = round(score.drop, 3)
    return values | {"forgotten": int(client.forgotten)} if client.cache_scores else values


def _create_point(kind: Kind, client: str, now: float, values: Mapping[str, float]) -> HistoryPoint:
    finite_values = {metric: value for metric, value in values.items() if math.isfinite(value)}
    return HistoryPoint(kind, client, now, msgspec.json.encode(finite_values).decode())


def _select_series(series: dict[str, Series], request: HistoryRequest) -> dict[str, Series]:
    selected = {
        metric: [point for point in series.get(metric, ()) if point[0] >= request.since]
        for metric in request.metrics or series
    }
    return {metric: points for metric, points in selected.items() if points}
