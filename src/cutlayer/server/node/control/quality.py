"""Accepts the clients' held-out scores, and adds them to the status."""

import collections
import statistics
import time
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import asdict, replace

from cutlayer.protocol.api import StatusReply
from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.protocol.quality import (
    QUALITY_PATH,
    REPORT_STAMP_PATH,
    ClientQuality,
    NetworkQuality,
    QualityReport,
    ScoreSummary,
    StampedReport,
    StampReply,
)
from cutlayer.protocol.records import Identity
from cutlayer.protocol.task import TaskSettings
from cutlayer.server.node.control.report_stamps import ReportStampIssuer, decode_signed_stamp
from cutlayer.server.node.node import Node
from cutlayer.server.node.replication.history import HistoryReplica
from cutlayer.state.ledger import require_active_client
from cutlayer.storage.history import HistoryPoint

MAX_REPORTS_PER_MINUTE = 10
"""Of one client, at one server."""


class QualityApi:
    def __init__(self, node: Node, replica: HistoryReplica) -> None:
        self._node = node
        self._replica = replica
        self._stamps = ReportStampIssuer(node, replica)
        self._report_counts: collections.Counter[Identity] = collections.Counter()
        self._counts_expire_at = 0.0
        node.api.add_route("POST", QUALITY_PATH, "client", self._accept_report, StampedReport)
        node.api.add_route("GET", REPORT_STAMP_PATH, "client", self._issue_stamp)

    def add_quality(self, status: StatusReply) -> StatusReply:
        """A server without a majority shows no scores, because it may be missing a leave."""
        reports = self._replica.reports
        if not (reports and status.can_commit):
            return status
        clients = tuple(
            each if each.state == "left" else replace(each, quality=reports.get(each.name))
            for each in status.clients
        )
        active = [each.quality for each in clients if each.quality and each.state == "active"]
        return replace(status, clients=clients, quality=_summarize_reports(active))

    async def _issue_stamp(self, identity: Identity, body: bytes) -> StampReply:
        require_active_client(await self._node.driver.read(), identity)
        stamp = await self._stamps.issue_stamp(identity.name)
        return StampReply(stamp.encode_signed(self._node.directory.receipt_key, identity.name))

    async def _accept_report(self, identity: Identity, report: StampedReport) -> None:
        name = identity.name
        self._count_report(identity)
        require_active_client(await self._node.driver.read(), identity)
        _check_report(report, self._node.task.task)
        fields = asdict(report)
        if (signed_stamp := fields.pop("stamp")) is None:
            order_time, reported_at = await self._stamps.issue_stamp(name)
        else:
            key = self._node.directory.receipt_key
            order_time, reported_at = decode_signed_stamp(key, name, signed_stamp)
        quality = ClientQuality(**fields, reported_at=reported_at)
        scores = msgspec.json.encode(report.get_scores()).decode()
        points = [
            HistoryPoint("report", name, order_time, msgspec.json.encode(quality).decode()),
            HistoryPoint("scores", name, reported_at, scores),
        ]
        if name not in self._replica.reports and self._node.driver.version.feature_level >= 3:
            points.append(HistoryPoint("first_scores", name, reported_at, scores))
        await self._replica.publish_points(points)

    def _count_report(self, identity: Identity) -> None:
        """The key is not yet checked, so a replaced one must not use its successor's limit."""
        if (now := time.monotonic()) >= self._counts_expire_at:
            self._report_counts.clear()
            self._counts_expire_at = now + 60
        self._report_counts[identity] += 1
        if self._report_counts[identity] > MAX_REPORTS_PER_MINUTE:
            raise InvalidRequestError(
                f"client {identity.name!r} sent over {MAX_REPORTS_PER_MINUTE} reports in a minute; "
                "send the next one later"
            )


def _check_report(report: QualityReport, task: TaskSettings) -> None:
    if not report.get_scores():
        raise InvalidRequestError("the report has no score; send accuracy or mean_auroc")
    names = task.class_names or map(str, range(task.class_count))
    if unknown_names := sorted(report.auroc.keys() - names):
        raise InvalidRequestError(
            f"auroc has the key {unknown_names[0][:100]!r}; use the task's class names"
        )


def _summarize_reports(reports: Sequence[ClientQuality]) -> NetworkQuality | None:
    if not reports:
        return None
    return NetworkQuality(
        client_count=len(reports),
        patient_count=sum(report.patient_count for report in reports),
        oldest_reported_at=min(report.reported_at for report in reports),
        newest_reported_at=max(report.reported_at for report in reports),
        scores=_summarize_scores(report.get_scores() for report in reports),
        auroc=_summarize_scores(report.auroc for report in reports),
    )


def _summarize_scores(rows: Iterable[Mapping[str, float]]) -> dict[str, ScoreSummary]:
    columns = collections.defaultdict(list)
    for row in rows:
        for name, value in row.items():
            columns[name].append(value)
    return {
        name: ScoreSummary(statistics.fmean(each), statistics.median(each), min(each), len(each))
        for name, each in columns.items()
    }
