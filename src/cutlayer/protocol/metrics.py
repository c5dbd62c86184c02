"""A status in Prometheus's text format. docs/operations.md lists the metrics."""

import itertools
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from prometheus_client import generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from cutlayer.protocol.api import LATENCY_BOUNDS_SECONDS, StatusReply

# A metric's name, its description, and the field that holds its value.
_CLUSTER_METRICS = (
    ("version", "Latest committed version.", "version"),
    ("batches_total", "Committed batches.", "batch_count"),
    ("samples_total", "Committed samples.", "sample_count"),
)
_SERVER_METRICS = (
    ("server_healthy", "1 if the server takes batches and holds its cache.", "healthy"),
    ("server_coordinator", "1 if the server is the coordinator.", "coordinator"),
    ("server_version", "Latest version that the server has.", "version"),
    ("server_cache_bytes", "Size of the server's replay cache.", "cache_bytes"),
)
_REPORT_METRICS = (
    ("server_alarm", "1 if the server has proof that committed state is missing.", "has_alarm"),
    ("server_refusals_total", "Batches that the commit protocol refused.", "refusal_count"),
    ("server_replica_drift", "Norm of local steps in a round / norm of weights.", "drift"),
    ("server_certificate_expiry_seconds", "Unix time of expiry.", "certificate_expires_at"),
)
_CLIENT_METRICS = (
    ("client_steps_total", "Committed steps.", "last_step_id"),
    ("client_clipped_steps_total", "Steps whose gradient was clipped.", "clipped_count"),
    ("client_loss", "Loss of the last step.", "loss"),
    ("client_last_step_seconds", "Unix time of the last step.", "seen_at"),
    ("client_cached_samples", "Samples in the replay cache.", "cached_samples"),
    ("client_lost_samples", "Cached samples that no server can read.", "lost_samples"),
    ("client_forgotten", "1 if the client's held-out cached rows show a loss.", "forgotten"),
    ("client_harm_share", "Share of the blame for the forgotten clients' loss.", "harm_share"),
    ("client_labels_suspect", "1 if the tail cannot predict its labels.", "labels_suspect"),
)
_SCORE_METRICS = (
    ("client_score", "Fraction of the held-out cached labels that are predicted.", "score"),
    ("client_score_drop", "Estimated loss of score since the rows were cached.", "drop"),
)


def format_metrics(status: StatusReply) -> str:
    return generate_latest(_StatusCollector(status)).decode()


@dataclass
class _StatusCollector(Collector):
    status: StatusReply

    def collect(self) -> Iterator[Metric]:
        status = self.status
        yield GaugeMetricFamily("cutlayer_can_commit", "1 if steps commit.", status.can_commit)
        # Saturation or an absent client can last for weeks, and must not hide other warnings.
        warning_count = len(status.warnings) - status.client_warning_count
        warning_count -= bool(status.required_server_count)
        warning_count -= any(client.lost_samples for client in status.clients)
        yield GaugeMetricFamily("cutlayer_warnings", "Warnings about servers.", warning_count)
        yield GaugeMetricFamily(
            "cutlayer_required_servers",
            "Servers that the load needs, or 0 unless the cluster is saturated.",
            status.required_server_count,
        )
        # Without a majority the totals may be stale, which would look like a counter reset.
        if status.can_commit:
            yield from _build_metrics(_CLUSTER_METRICS, [], [([], status)])
            clients = [([each.name], each) for each in status.clients if each.state != "left"]
            yield from _build_metrics(_CLIENT_METRICS, ["client"], clients)
            scores = [
                ([client.name, metric], score)
                for client in status.clients
                for metric, score in client.cache_scores.items()
            ]
            yield from _build_metrics(_SCORE_METRICS, ["client", "metric"], scores)
        servers = [([server.address], server) for server in status.servers]
        yield from _build_metrics(_SERVER_METRICS, ["server"], servers)
        reports = [(labels, server.report) for labels, server in servers if server.report]
        yield from _build_metrics(_REPORT_METRICS, ["server"], reports)
        latency = HistogramMetricFamily(
            "cutlayer_step_latency_seconds", "Until commit, except the upload.", labels=["server"]
        )
        for labels, report in reports:
            bounds = map(floatToGoString, LATENCY_BOUNDS_SECONDS)
            buckets = zip(bounds, itertools.accumulate(report.latency_counts), strict=True)
            latency.add_metric(labels, list(buckets), report.latency_sum)
        yield latency


def _build_metrics(
    definitions: Iterable[tuple[str, str, str]],
    label_names: list[str],
    records: Iterable[tuple[list[str], object]],
) -> Iterator[Metric]:
    for name, description, field in definitions:
        family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
        metric = family(f"cutlayer_{name}", description, labels=label_names)
        for labels, record in records:
            metric.add_metric(labels, getattr(record, field))
        yield metric
