"""A node's step latencies, refusals and replica drift, for `status` and the metrics."""

import bisect
import math
import time
from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np

from cutlayer.model.layout import FlatArray, Layout
from cutlayer.protocol.api import LATENCY_BOUNDS_SECONDS
from cutlayer.protocol.latency import get_latency_bucket
from cutlayer.protocol.task import Task
from cutlayer.state.version import Version
from cutlayer.tail.merge import MergeRule
from cutlayer.tail.merge.schedule import LearningRates, compute_learning_rates

_DRIFT_INTERVAL_SECONDS = 2.0
# The norms of a large tail are estimated, because they are computed on the event loop.
_DRIFT_SAMPLE_COUNT = 1 << 17


class StepStatistics:
    """The counters start at zero with the process.

    A latency runs from the request to the commit, without the upload, which a client can prolong.
    Each request that was started must be committed or forgotten.
    """

    def __init__(self, task: Task, rule: MergeRule, layout: Layout) -> None:
        self.latency_counts = [0] * len(LATENCY_BOUNDS_SECONDS)
        self.latency_histogram = Counter[int]()
        self.latency_sum = 0.0
        self.refusal_count = 0
        self._task = task
        self._mean_spans = [each.span for each in layout.buffers if "running_mean" in each.names[0]]
        self._rule = rule
        self._parameter_count = layout.parameter_count
        self._drift = 0.0
        self._drift_measured_at = -math.inf
        self._start_times: dict[int, float] = {}
        self._slots: dict[int, tuple[int, FlatArray]] = {}

    @property
    def drift(self) -> float:
        """The latest measurement, or 0 if no step has been merged for a while."""
        is_recent = time.monotonic() < self._drift_measured_at + 5 * _DRIFT_INTERVAL_SECONDS
        return self._drift if is_recent else 0.0

    def start_request(self, request_id: int, waited_seconds: float) -> None:
        self._start_times[request_id] = time.monotonic() - waited_seconds

    def record_slot(self, request_id: int, replica: int, slot: FlatArray) -> None:
        if request_id in self._start_times:
            self._slots[request_id] = (replica, slot)

    def record_commit(self, request_ids: Iterable[int], version: Version) -> None:
        """Call this before the workers learn of `version`, and reuse the steps' slots."""
        now = time.monotonic()
        step_request_ids = [each for each in request_ids if each in self._slots]
        if step_request_ids and now > self._drift_measured_at + _DRIFT_INTERVAL_SECONDS:
            self._drift = self._measure_drift(step_request_ids, version)
            self._drift_measured_at = now
        for request_id in step_request_ids:
            latency = now - self._start_times[request_id]
            self.latency_counts[bisect.bisect_left(LATENCY_BOUNDS_SECONDS, latency)] += 1
            self.latency_histogram[get_latency_bucket(latency)] += 1
            self.latency_sum += latency
            self.forget_request(request_id)

    def forget_request(self, request_id: int) -> None:
        self._start_times.pop(request_id, None)
        self._slots.pop(request_id, None)

    def compute_learning_rates(self, version: Version) -> LearningRates:
        """Return the rates of a round with one batch that follows `version`."""
        task = version.task.settings if version.task else self._task
        means = [self._rule.get_weights(version.tensors)[span] for span in self._mean_spans]
        is_trained = bool(means) and all(map(np.any, means))  # `init` leaves the first mean at 0.
        return compute_learning_rates(
            task.merge, version.sample_count, task=task.task, has_trained_statistics=is_trained
        )

    def _measure_drift(self, request_ids: list[int], version: Version) -> float:
        """Return how far the busiest replica moved in one round, relative to the weights' norm."""
        sample = slice(0, self._parameter_count, self._parameter_count // _DRIFT_SAMPLE_COUNT | 1)
        slots_by_replica: dict[int, dict[int, FlatArray]] = defaultdict(dict)
        for replica, slot in map(self._slots.__getitem__, request_ids):
            slots_by_replica[replica][id(slot)] = slot[sample]  # Steps can share a slot.
        slots = max(slots_by_replica.values(), key=len)
        with np.errstate(all="ignore"):
            gradient_norm = np.linalg.norm(sum(slots.values()))
            weights_norm = np.linalg.norm(self._rule.get_weights(version.tensors)[sample])
            ratio = float(gradient_norm / weights_norm)
        rate = self.compute_learning_rates(version).local
        return rate * ratio if math.isfinite(ratio) else 0.0
