"""Held-out scores that clinics report, and the history of scores, loss and throughput.

See docs/monitoring.md. Times are Unix seconds on the servers' clocks.
"""

from typing import Annotated

import msgspec
from msgspec import Meta

from cutlayer.protocol.records import ClientName

QUALITY_PATH = "/quality"
REPORT_STAMP_PATH = "/quality-stamp"
HISTORY_PATH = "/admin/history"
MIN_REPORT_PATIENT_COUNT = 20
MAX_REPORT_FINDING_COUNT = 64
MAX_HISTORY_CLIENT_COUNT = 200
SCORE_METRICS = ("accuracy", "mean_auroc", "mean_sensitivity", "mean_specificity")

Score = Annotated[float, Meta(ge=0, le=1)]
Series = list[tuple[float, float]]
"""(time, value), oldest first."""


class QualityReport(msgspec.Struct, frozen=True, kw_only=True):
    """A score is None if the task has none, or too few patients do."""

    patient_count: Annotated[int, Meta(ge=MIN_REPORT_PATIENT_COUNT, le=10**8)]
    accuracy: Score | None = None
    mean_auroc: Score | None = None
    mean_sensitivity: Score | None = None
    mean_specificity: Score | None = None
    auroc: Annotated[dict[str, Score], Meta(max_length=MAX_REPORT_FINDING_COUNT)] = {}

    def get_scores(self) -> dict[str, float]:
        """Return the values of SCORE_METRICS that are not None."""
        values = {metric: getattr(self, metric) for metric in SCORE_METRICS}
        return {metric: value for metric, value in values.items() if value is not None}


class StampReply(msgspec.Struct, frozen=True):
    """Reply to GET /v1/quality-stamp."""

    stamp: str


class StampedReport(QualityReport, frozen=True, kw_only=True):
    """Body of POST /v1/quality. `stamp`, from GET /v1/quality-stamp, dates and orders it.

    A report without one is stamped on arrival.
    """

    stamp: str | None = None


class ClientQuality(QualityReport, frozen=True, kw_only=True):
    """A client's latest report."""

    reported_at: float


class ScoreSummary(msgspec.Struct, frozen=True):
    """One score over the clients that have it. Each counts once, whatever size it claims."""

    mean: float
    median: float
    min: float
    client_count: int


class NetworkQuality(msgspec.Struct, frozen=True):
    """The latest reports of all clients. `scores` is by SCORE_METRICS, and `auroc` by finding."""

    client_count: int
    patient_count: int
    oldest_reported_at: float
    newest_reported_at: float
    scores: dict[str, ScoreSummary]
    auroc: dict[str, ScoreSummary]


class HistoryRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/admin/history. Without `metrics`, the reply has all of them."""

    clients: Annotated[tuple[ClientName, ...], Meta(max_length=MAX_HISTORY_CLIENT_COUNT)] = ()
    metrics: tuple[str, ...] = ()
    since: float = 0.0
    includes_network: bool = True


class HistoryReply(msgspec.Struct, frozen=True):
    """Series by metric, of the network and of each requested client. Empty ones are left out."""

    network: dict[str, Series]
    clients: dict[str, dict[str, Series]]
