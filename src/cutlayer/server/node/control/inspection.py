"""Read-only views of the cluster: health, status, metrics and the exported tail."""

import asyncio
import itertools
import time
from collections.abc import Callable, Iterator, Sequence

import msgspec

from cutlayer.deployment.certificates import list_expiry_warnings
from cutlayer.protocol import api
from cutlayer.protocol.cache_records import CacheHealth
from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.metrics import format_metrics
from cutlayer.protocol.quorum import get_majority
from cutlayer.protocol.records import Identity
from cutlayer.protocol.releases import MISSING_GAUGE
from cutlayer.replay.forgetting import Assessment
from cutlayer.replay.quota import EMPTY_CACHE_ENTRY, Quota, get_quota
from cutlayer.server.node.control.cache_status import find_exposed_clients, list_cache_warnings
from cutlayer.server.node.control.erasure import build_report
from cutlayer.server.node.control.export import encode_tail
from cutlayer.server.node.control.forgetting import ForgettingMonitor, list_score_warnings
from cutlayer.server.node.control.suspension import list_suspension_warnings
from cutlayer.server.node.node import Node
from cutlayer.server.node.replication.history import HistoryReplica
from cutlayer.server.node.steps.queue_balancer import estimate_required_servers
from cutlayer.state.ledger import EMPTY_ENTRY
from cutlayer.state.version import Version

_MAX_LISTED_NAMES = 5


class Inspection:
    def __init__(
        self,
        node: Node,
        get_cache_health: Callable[[], CacheHealth],
        forgetting: ForgettingMonitor,
        history: HistoryReplica,
    ) -> None:
        self._history = history
        self._forgetting = forgetting
        self._get_cache_health = get_cache_health
        self.status_extensions: list[Callable[[api.StatusReply], api.StatusReply]] = []
        self._node = node
        self._certificate_expires_at = node.directory.read_expiry_time()
        node.peers.register("report", self._answer_report)
        node.api.add_route("GET", "/admin/metrics", "admin", self._get_metrics)
        node.api.add_route("GET", "/health", "anonymous", self._get_health)
        node.api.add_route("GET", "/admin/status", "admin", self._get_status)
        node.api.add_download_route("/admin/export", self._export_tail)

    async def _get_health(self, identity: Identity, body: bytes) -> api.HealthReply:
        node = self._node
        if node.get_routing_weights()[node.index] > 0:
            return api.HealthReply(True, time.time())
        reason = next(iter(node.list_unavailable_reasons()), "this server has no worker")
        return api.HealthReply(False, time.time(), reason)

    async def _get_status(self, identity: Identity, body: bytes) -> api.StatusReply:
        status = await self.get_status()
        for extend_status in self.status_extensions:
            status = extend_status(status)
        return status

    async def get_status(self) -> api.StatusReply:
        node, reason = self._node, ""
        try:
            await node.driver.read()
        except UnavailableError as error:
            reason = str(error).removeprefix("not applied: ")
        if not reason and node.driver.get_status().coordinator is None:
            reason = "the servers are choosing a coordinator"
        reports, assessments = await asyncio.gather(
            self._collect_reports(), self._forgetting.assess_clients(node.driver.timeouts.report)
        )
        if reason:
            assessments = {}  # This server may be missing a leave.
        version = node.driver.version
        servers = self._list_servers(reports)
        reason = reason or _find_stall_reason(servers, len(servers) - get_majority(len(servers)))
        lifetime = 86400 * node.directory.config.client_certificate_days
        quota = get_quota(node.task.replay, version.clients)
        cache_reports = {index: report.cache for index, report in reports.items()}
        exposed = find_exposed_clients(version, cache_reports)
        serving = list(itertools.compress(servers, node.get_routing_weights()))
        required_count = estimate_required_servers([server.gauges for server in serving])
        rates = node.step_statistics.compute_learning_rates(version)
        clients = tuple(
            _describe_client(version, name, quota, name in exposed, assessments.get(name))
            for name in version.clients
        )
        client_warnings = (
            *list_suspension_warnings(clients),
            *list_score_warnings(clients),
            *_list_client_warnings(version, lifetime),
        )
        return api.StatusReply(
            can_commit=not reason,
            problem=reason,
            version=version.number,
            batch_count=version.batch_count,
            sample_count=version.sample_count,
            learning_rate=rates.merge,
            local_learning_rate=rates.local,
            servers=tuple(servers),
            clients=clients,
            warnings=(
                *_list_server_warnings(servers),
                *(
                    f"server {index} ({servers[index].address}) is slow: {slowness.reason}"
                    for index, slowness in sorted(node.driver.get_status().slow_servers.items())
                ),
                *_list_saturation_warnings(required_count, len(serving)),
                *list_cache_warnings(version, cache_reports),
                *client_warnings,
            ),
            client_warning_count=len(client_warnings),
            servers_revision=version.servers_revision,
            feature_level=version.feature_level,
            required_server_count=required_count,
        )

    async def _get_metrics(self, identity: Identity, body: bytes) -> str:
        return await asyncio.to_thread(format_metrics, await self._get_status(identity, body))

    def _create_report(self) -> api.ServerReport:
        statistics, status = self._node.step_statistics, self._node.driver.get_status()
        problems = [*self._node.list_unavailable_reasons(), status.stall_problem]
        return api.ServerReport(
            problem="; ".join(filter(None, problems)),
            has_alarm=status.has_alarm,
            is_stalled=bool(status.stall_problem),
            certificate_expires_at=self._certificate_expires_at,
            latency_counts=tuple(statistics.latency_counts),
            latency_histogram=dict(statistics.latency_histogram),
            latency_sum=statistics.latency_sum,
            refusal_count=statistics.refusal_count,
            drift=statistics.drift,
            cache=self._get_cache_health(),
            task_warnings=(
                *self._node.task_warnings,
                *filter(None, [self._node.pool.tail_problem]),
                *filter(None, [self._node.directory.find_authority_problem()]),
            ),
            history_problem=self._history.problem,
            time=time.time(),
        )

    async def _answer_report(self, sender: int, payload: bytes) -> bytes:
        return msgspec.msgpack.encode(self._create_report())

    async def _collect_reports(self) -> dict[int, api.ServerReport]:
        node = self._node
        own_report = self._create_report()
        reports = await node.peers.collect_replies(
            node.driver.get_status().connected_peers,
            "report",
            api.ServerReport,
            node.driver.timeouts.report,
        )
        return reports | {node.index: own_report}

    def _list_servers(self, reports: dict[int, api.ServerReport]) -> list[api.ServerStatus]:
        node, status = self._node, self._node.driver.get_status()
        weights = node.get_routing_weights()
        feature_levels = node.list_supported_feature_levels()
        servers = []
        for index, address in enumerate(node.driver.version.servers):
            heartbeat = status.heartbeats.get(index)
            gauges = heartbeat.gauges if heartbeat else {}
            # A report can be late behind cache blocks, and a heartbeat cannot.
            report = reports.get(index)
            has_cache = report.cache.is_complete if report else gauges.get("cache_complete")
            servers.append(
                api.ServerStatus(
                    address=str(address),
                    healthy=weights[index] > 0
                    and bool(has_cache)
                    and not gauges.get(MISSING_GAUGE)
                    and not (report and report.problem),
                    coordinator=index == status.coordinator,
                    version=heartbeat.number if heartbeat else 0,
                    digest=heartbeat.digest.hex() if heartbeat else "",
                    cache_bytes=int(gauges.get("cache_bytes", 0)),
                    gauges=gauges,
                    report=report,
                    supported_feature_level=feature_levels[index],
                    refusal=node.peers.handshake.refusals.get(index, ""),
                )
            )
        return servers

    async def _export_tail(self) -> bytes:
        version = await self._node.driver.read()
        return await asyncio.to_thread(encode_tail, self._node, version)


def _find_stall_reason(servers: Sequence[api.ServerStatus], max_stalled_count: int) -> str:
    """A read touches no disk of a single server, so it does not prove that steps commit."""
    stalled_count = sum(bool(server.report and server.report.is_stalled) for server in servers)
    return "a write or a round has stalled" if stalled_count > max_stalled_count else ""


def _list_server_warnings(servers: Sequence[api.ServerStatus]) -> Iterator[str]:
    for index, server in enumerate(servers):
        name, report = f"server {index} ({server.address})", server.report
        if server.refusal:
            yield f"{name} is refused: {server.refusal}"
        elif report and report.problem:
            yield f"{name}: {report.problem}"
        elif report and (count := server.gauges.get(MISSING_GAUGE)):
            yield f"{name} lacks {count:.0f} release(s), and is fetching them"
        elif not server.healthy and (report is None or report.cache.is_complete):
            yield f"{name} is stopping or has no worker" if report else f"{name} is unreachable"
        if report:
            yield from (f"{name}: {warning}" for warning in report.task_warnings)
            if report.history_problem:
                yield f"{name} keeps no history and erases no scores: {report.history_problem}"
            yield from list_expiry_warnings(name, report.certificate_expires_at)


def _list_saturation_warnings(required_count: int, serving_count: int) -> Iterator[str]:
    if required_count:
        yield (
            "the cluster is saturated, so batches wait at their clients; the load needs about "
            f"{required_count} servers instead of {serving_count}"
        )


def _list_client_warnings(version: Version, lifetime: float) -> Iterator[str]:
    """Clients renew with a third of `lifetime` left, so a sixth means that they are offline."""
    threshold = time.time() + lifetime / 6
    expiring = sorted(
        (record.certificate_expires_at, name)
        for name, record in version.clients.items()
        if record.state == "active" and record.certificate_expires_at < threshold
    )
    if expiring:
        names = ", ".join(repr(name) for _, name in expiring[:_MAX_LISTED_NAMES])
        yield (
            f"the certificates of {len(expiring)} client(s) expire soon or have expired, first "
            f"{names}; each renews when it next connects"
        )


def _describe_client(
    version: Version, name: str, quota: Quota, is_exposed: bool, assessment: Assessment | None
) -> api.ClientStatus:
    record = version.clients[name]
    entry = version.ledger.get(name, EMPTY_ENTRY)
    cached = version.cache.get(name, EMPTY_CACHE_ENTRY)
    row_limit = quota.get_row_limit(cached.byte_count // cached.row_count) if cached.blocks else 0
    if assessment is None or record.state != "active":
        assessment = Assessment(labels_suspect=bool(record.suspension_reason))
    return api.ClientStatus(
        name=name,
        state=record.state,
        last_step_id=entry.step_id,
        cached_samples=cached.row_count,
        cache_share=cached.row_count / row_limit if row_limit else 0.0,
        sample_count=entry.sample_count,
        clipped_count=entry.clipped_count,
        loss=entry.loss,
        seen_at=entry.seen_at,
        cache_exposed=is_exposed,
        lost_samples=cached.lost_row_count,
        erasure=build_report(version, name) if record.state == "left" else None,
        certificate_expires_at=record.certificate_expires_at,
        suspension_reason=record.suspension_reason or "",
        **msgspec.structs.asdict(assessment),
    )
