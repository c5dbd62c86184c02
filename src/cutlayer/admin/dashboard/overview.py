"""What the page says about the model and the clients as a whole. No I/O."""

import statistics

import msgspec

from cutlayer.admin.dashboard.tables import ClientRow, create_client_row, sort_rows
from cutlayer.protocol.api import StatusReply, list_likely_causes
from cutlayer.protocol.quality import NetworkQuality

MAX_LISTED_CLIENT_COUNT = 4


class ClientGroup(msgspec.Struct, frozen=True):
    """The number of clients in some condition, and the worst of them."""

    count: int
    rows: list[ClientRow]


class Overview(msgspec.Struct, frozen=True):
    """From the last status that had a majority, which arrived at the Unix time `time`.

    `cluster_time` is that moment by the servers' clocks, which date every step, score and release.
    """

    time: float
    cluster_time: float
    version: int
    batch_count: int
    sample_count: int
    quality: NetworkQuality | None
    score_metric: str | None
    suspended_client_count: int
    scored_client_count: int
    unscored_client_count: int
    oldest_scored_at: float | None
    forgotten: ClientGroup
    causes: ClientGroup
    suspects: ClientGroup


def summarize_status(status: StatusReply, time: float) -> tuple[Overview, list[ClientRow]]:
    scores = status.quality.scores if status.quality else {}
    metric = next((each for each in ("accuracy", "mean_auroc") if each in scores), None)
    causes = set(list_likely_causes(status.clients))
    rows = [create_client_row(client, metric, client.name in causes) for client in status.clients]
    pairs = list(zip(status.clients, rows, strict=True))
    score_times = [client.scored_at for client in status.clients if client.cache_scores]
    clocks = [each.report.time for each in status.servers if each.report and each.report.time]
    overview = Overview(
        time=time,
        cluster_time=statistics.median_low(clocks or [time]),
        version=status.version,
        batch_count=status.batch_count,
        sample_count=status.sample_count,
        quality=status.quality,
        score_metric=metric,
        suspended_client_count=sum(each.state == "suspended" for each in status.clients),
        scored_client_count=len(score_times),
        unscored_client_count=sum(
            each.state == "active" and each.cached_samples > 0 and not each.cache_scores
            for each in status.clients
        ),
        oldest_scored_at=min(score_times, default=None),
        forgotten=_create_group([row for each, row in pairs if each.forgotten], "cache_change"),
        causes=_create_group([row for row in rows if row.name in causes], "harm_share", True),
        suspects=_create_group([row for each, row in pairs if each.labels_suspect], "name"),
    )
    return overview, rows


def _create_group(rows: list[ClientRow], field: str, descending: bool = False) -> ClientGroup:
    return ClientGroup(len(rows), sort_rows(rows, field, descending)[:MAX_LISTED_CLIENT_COUNT])
