"""Scores the held-out patients during `cutlayer train`, and reports the aggregate scores."""

import collections
import dataclasses
import logging
import time
from collections.abc import Sequence

import msgspec

from cutlayer.client.client import Client
from cutlayer.clinic.checkpoint import CheckpointStore
from cutlayer.clinic.classifier import LatestTail
from cutlayer.clinic.scans.image_cache import ImageCache
from cutlayer.clinic.scans.predicted_samples import PredictedSamples
from cutlayer.clinic.scans.samples import Sample
from cutlayer.clinic.schedule import compute_sample_id
from cutlayer.clinic.scoring import Estimate, Evaluation, average_estimates
from cutlayer.clinic.trainer import Trainer, TrainingSummary
from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.quality import (
    MAX_REPORT_FINDING_COUNT,
    MIN_REPORT_PATIENT_COUNT,
    QualityReport,
)

MIN_IMAGE_COUNT, MAX_IMAGE_COUNT = 100, 1000
"""Of a validation between epochs. Within these limits it has TARGET_SHARE of an epoch's images."""
TARGET_SHARE = 0.05
MAX_SHARE = 0.1
"""Between epochs, the validated images never exceed this share of the trained ones."""
MAX_FINAL_SHARE = 0.125
"""One epoch then allows for all held-out images of the default --holdout."""
MIN_REPORT_INTERVAL_SECONDS = 30.0
REPORT_TIMEOUT_SECONDS = 15.0

_logger = logging.getLogger("cutlayer.client")


class CurvePoint(msgspec.Struct, frozen=True):
    """The training loss of `epoch`, and the held-out `scores` after it with their intervals."""

    epoch: int
    loss: float | None
    image_count: int
    patient_count: int
    scores: dict[str, Estimate]


class Validator:
    """A failed validation or report is logged, and does not stop training."""

    def __init__(
        self,
        client: Client,
        trainer: Trainer,
        held_out: Sequence[Sample],
        cache: ImageCache,
        *,
        training_image_count: int,
        reports_scores: bool,
    ) -> None:
        self.curve: list[CurvePoint] = []
        self._client = client
        self._trainer = trainer
        self._held_out = held_out
        self._cache = cache
        self._reports_scores = reports_scores
        target_count = int(TARGET_SHARE * training_image_count)
        self._subset = select_patients(
            held_out, min(max(target_count, MIN_IMAGE_COUNT), MAX_IMAGE_COUNT)
        )
        self._validated_image_count = 0
        self._next_report_at = 0.0

    def validate_epoch(self, summary: TrainingSummary) -> None:
        """Score the same subset each time, unless that would exceed MAX_SHARE."""
        image_count = self._validated_image_count + len(self._subset)
        if image_count <= MAX_SHARE * summary.trained_samples:
            self._validated_image_count = image_count
            self._validate_samples(self._subset, summary, is_final=False)

    def validate_run(self, summary: TrainingSummary) -> None:
        """Score the trained head, and store its thresholds."""
        if summary.trained_samples:
            max_count = max(MAX_IMAGE_COUNT, int(MAX_FINAL_SHARE * summary.trained_samples))
            samples = select_patients(self._held_out, max_count)
            with self._client.use_task_wire_format():
                self._validate_samples(samples, summary, is_final=True)

    def _validate_samples(
        self, samples: Sequence[Sample], summary: TrainingSummary, *, is_final: bool
    ) -> None:
        if not samples:
            return
        started_at, store = time.monotonic(), CheckpointStore(self._client.state_directory)
        # A lossless image would take several times the bytes of a trained one.
        tail = LatestTail(self._client, approximate=True)
        try:
            classifier = dataclasses.replace(
                self._trainer.create_classifier(), run_tail=tail, get_tail_name=tail.get_name
            )
            predicted = PredictedSamples(classifier, samples, self._cache)
            thresholds = predicted.fit_thresholds()
            evaluation = predicted.score(thresholds)
        except CutlayerError as error:
            _logger.warning("cannot score the held-out patients: %s", error)
            return
        point = CurvePoint(
            summary.completed_epochs,
            summary.loss,
            evaluation.sample_count,
            evaluation.patient_count,
            _list_estimates(evaluation),
        )
        self.curve.append(point)
        scores = ", ".join(f"{name} {each.value:.3f}" for name, each in point.scores.items())
        _logger.info(
            "epoch %d: %s on %d held-out patients, in %.1f s",
            *(point.epoch, scores or "no score", point.patient_count),
            time.monotonic() - started_at,
        )
        if is_final and thresholds:
            store.save_thresholds(self._trainer.step_id, self._trainer.head, thresholds)
            _logger.info("fitted the thresholds on %d held-out images", len(samples))
        if self._reports_scores and (is_final or time.monotonic() >= self._next_report_at):
            self._send_report(evaluation)

    def _send_report(self, evaluation: Evaluation) -> None:
        self._next_report_at = time.monotonic() + MIN_REPORT_INTERVAL_SECONDS
        if (report := create_report(evaluation)) is None:
            _logger.info("the held-out patients are too few, so no score is sent to the servers")
            return
        try:
            self._client.report_quality(report, timeout=REPORT_TIMEOUT_SECONDS)
        except CutlayerError as error:
            _logger.warning("cannot report the scores to the servers: %s", error)


def select_patients(samples: Sequence[Sample], max_image_count: int) -> list[Sample]:
    """Return whole patients, in an order that depends on neither the labels nor the run."""
    by_patient = collections.defaultdict(list)
    for sample in samples:
        by_patient[sample.group].append(sample)
    selected: list[Sample] = []
    for patient in sorted(by_patient, key=lambda group: compute_sample_id(f"validation {group}")):
        if len(selected) + len(by_patient[patient]) <= max_image_count:
            selected += by_patient[patient]
    return selected


def create_report(evaluation: Evaluation) -> QualityReport | None:
    """Return everything that leaves the clinic, or None if the patients are too few for a score.

    Scores are rounded to 0.001, and the patient count down to a multiple of 10.
    """
    scores = {name: round(each.value, 3) for name, each in _list_estimates(evaluation).items()}
    if evaluation.patient_count < MIN_REPORT_PATIENT_COUNT or not scores:
        return None
    auroc = [(name, round(s.auroc.value, 3)) for name, s in evaluation.findings.items() if s.auroc]
    patient_count = evaluation.patient_count // 10 * 10
    return QualityReport(
        patient_count=patient_count, auroc=dict(auroc[:MAX_REPORT_FINDING_COUNT]), **scores
    )


def _list_estimates(evaluation: Evaluation) -> dict[str, Estimate]:
    """Withheld findings are in no mean. Balanced accuracy would reveal a class of one patient."""
    estimates = {}
    if evaluation.accuracy is not None and evaluation.accuracy_interval:
        estimates["accuracy"] = Estimate(evaluation.accuracy, *evaluation.accuracy_interval)
    for metric in ("auroc", "sensitivity", "specificity"):
        values = filter(None, (getattr(each, metric) for each in evaluation.findings.values()))
        mean, interval = average_estimates(list(values))
        if mean is not None and interval:
            estimates[f"mean_{metric}"] = Estimate(mean, *interval)
    return estimates
