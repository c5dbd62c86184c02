"""Which clients are being forgotten, and whose steps do the harm. No I/O."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping

import msgspec

from cutlayer.protocol.scores import CacheEvaluation, CacheScore, PairedCounts
from cutlayer.replay.drop_estimates import DropEstimate, estimate_drops

RECENT_ROWS_SECONDS = 20.0
"""The time constant of the live rows on which a loss is blamed."""
MIN_JUDGED_SAMPLE_COUNT = 4096
"""Before this many samples, a low skill means only that the client's head is new."""
MIN_TYPICAL_SKILL = 0.3
MIN_MISFIT = 0.1
MIN_CLASS_DROP = 0.2
"""The sensitivity of one class moves by up to 10 points between merges without any forgetting."""


class ScoreReport(msgspec.Struct):
    """One server's latest evaluations, and the lost labels that it blames on each client."""

    evaluations: dict[str, CacheEvaluation] = {}
    blame: dict[str, float] = {}


class Assessment(msgspec.Struct):
    """The fields that `ClientStatus` has for scores."""

    cache_scores: dict[str, CacheScore] = {}
    scored_at: float = 0.0
    forgotten: bool = False
    harm_share: float = 0.0
    label_skill: float | None = None
    labels_suspect: bool = False


class ScoreTracker:
    """Keeps a server's `report`, whose blame divides the labels that are lost at present.

    A new loss goes to the senders of the latest rows. A recovery shrinks everyone's blame.
    """

    def __init__(self, sample_counts: Mapping[str, int]) -> None:
        self.report = ScoreReport()
        self._sample_counts = sample_counts
        self._recent_row_counts: dict[str, float] = {}
        self._unassigned_loss = 0

    def add_evaluation(self, evaluation: CacheEvaluation) -> None:
        if previous := self.report.evaluations.get(evaluation.client):
            self._unassigned_loss += _count_lost_labels(evaluation) - _count_lost_labels(previous)
        self.report.evaluations[evaluation.client] = evaluation

    def skip_rows(self, sample_counts: Mapping[str, int]) -> None:
        """Blame nobody for the rows up to these totals."""
        self._sample_counts = {**self._sample_counts, **sample_counts}

    def assign_blame(self, sample_counts: Mapping[str, int], elapsed_seconds: float) -> None:
        """Count the rows merged since the last call. `sample_counts` are the ledger's totals."""
        row_decay = math.exp(-elapsed_seconds / RECENT_ROWS_SECONDS)
        row_counts = {
            client: row_decay * self._recent_row_counts.get(client, 0.0)
            + max(0, count - self._sample_counts.get(client, 0))
            for client, count in sample_counts.items()
        }
        # A decaying count never reaches 0, and a loss divided by it would overflow.
        self._recent_row_counts = {
            client: count if count >= 1 else 0.0 for client, count in row_counts.items()
        }
        change, blame = self._unassigned_loss, self.report.blame
        loss_per_row = max(0, change) / (sum(self._recent_row_counts.values()) or math.inf)
        retention = max(0.0, 1 + min(0, change) / (sum(blame.values()) or 1.0))
        self.report.blame = {
            client: retention * blame.get(client, 0.0) + loss_per_row * row_count
            for client, row_count in self._recent_row_counts.items()
        }
        self.skip_rows(sample_counts)  # A suspended client keeps its total until it resumes.
        self._unassigned_loss = 0

    def discard_superseded(self, reports: Iterable[ScoreReport]) -> None:
        """An old evaluation would count again when the server with the newer one restarts."""
        own = self.report.evaluations
        for report in reports:
            for client, evaluation in report.evaluations.items():
                if client in own and own[client].version < evaluation.version:
                    del own[client]

    def retain_evaluations(self, clients: Container[str]) -> None:
        evaluations = self.report.evaluations
        self.report.evaluations = {name: e for name, e in evaluations.items() if name in clients}


def assess_clients(
    reports: list[ScoreReport], sample_counts: Mapping[str, int]
) -> dict[str, Assessment]:
    """Combine the servers' reports on the clients in `sample_counts`."""
    assessments = {client: Assessment() for client in sample_counts}
    reported = [each for report in reports for each in report.evaluations.values()]
    reported.sort(key=lambda each: each.version)
    latest = {each.client: each for each in reported if each.client in assessments}
    judged = [e for e in latest.values() if e.sample_count >= MIN_JUDGED_SAMPLE_COUNT]
    for client in _find_suspect_labels(judged):
        assessments[client].labels_suspect = True
    for client, evaluation in latest.items():
        assessments[client].scored_at = evaluation.scored_at
        assessments[client].label_skill = evaluation.label_skill
    for client, metric, estimate in _estimate_metric_drops(latest.values()):
        assessment = assessments[client]
        assessment.cache_scores[metric] = estimate.score
        if estimate.is_forgotten and not assessment.labels_suspect:
            assessment.forgotten = _has_stable_baseline(latest[client], sample_counts[client])
    if any(each.forgotten for each in assessments.values()):
        _set_harm_shares(assessments, reports)
    return assessments


def _estimate_metric_drops(
    evaluations: Collection[CacheEvaluation],
) -> Iterator[tuple[str, str, DropEstimate]]:
    """Yield clients, metrics and estimates. The metric of a class appears only if it is forgotten.

    The pooled metrics hide the loss of one class among many.
    """
    for metric, counts in _group_by_metric({each.client: each.counts for each in evaluations}):
        for client, estimate in zip(counts, estimate_drops(list(counts.values())), strict=True):
            yield client, metric, estimate
    class_counts = {each.client: each.class_counts for each in evaluations}
    for metric, counts in _group_by_metric(class_counts):
        if max(each.lost_count - each.gained_count for each in counts.values()) > 1:
            estimates = estimate_drops(list(counts.values()), MIN_CLASS_DROP)
            for client, estimate in zip(counts, estimates, strict=True):
                if estimate.is_forgotten:
                    yield client, metric, estimate


def _group_by_metric(
    counts_by_client: Mapping[str, Mapping[str, PairedCounts]],
) -> Iterable[tuple[str, dict[str, PairedCounts]]]:
    groups: dict[str, dict[str, PairedCounts]] = defaultdict(dict)
    for client, counts in counts_by_client.items():
        for metric, each in counts.items():
            groups[metric][client] = each
    return groups.items()


def _has_stable_baseline(evaluation: CacheEvaluation, sample_count: int) -> bool:
    """A new client's rows may hold guesses, or come from a head that has since changed much."""
    has_stopped = evaluation.sample_count == sample_count
    has_learned = (evaluation.label_skill or 0.0) >= MIN_TYPICAL_SKILL
    return evaluation.sample_count >= MIN_JUDGED_SAMPLE_COUNT or (has_stopped and has_learned)


def _find_suspect_labels(evaluations: list[CacheEvaluation]) -> list[str]:
    """Return the clients whose skill is three standard errors below half of the median skill."""
    skills = [(each, each.label_skill) for each in evaluations if each.label_skill is not None]
    typical = statistics.median_high([skill for _, skill in skills] or [0.0])
    return [
        each.client
        for each, skill in skills
        if typical >= MIN_TYPICAL_SKILL and skill + 3 * each.label_skill_error < typical / 2
    ]


def _set_harm_shares(assessments: dict[str, Assessment], reports: list[ScoreReport]) -> None:
    """Of clients that trained together, those whose labels the tail cannot fit pull it most."""
    blame: Counter[str] = Counter()
    for report in reports:
        blame.update(report.blame)
    harms = {
        client: blame[client] * min(1.0, max(MIN_MISFIT, 1 - (each.label_skill or 0.0)))
        for client, each in assessments.items()
        if not each.forgotten
    }
    total = sum(harms.values()) or math.inf
    for client, harm in harms.items():
        assessments[client].harm_share = round(harm / total, 4)


def _count_lost_labels(evaluation: CacheEvaluation) -> int:
    """The class with the largest loss counts too, since gains can cancel it in a pooled metric."""
    pooled_losses, class_losses = (
        [max(0, each.lost_count - each.gained_count) for each in counts.values()]
        for counts in (evaluation.counts, evaluation.class_counts)
    )
    return max([sum(pooled_losses), *class_losses])
