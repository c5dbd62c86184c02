"""Measures a node's steps by observing the messages between its workers and the commit driver."""

import bisect
import math
import time
from collections import defaultdict

import numpy as np

from cutlayer.commit.actions import AllowRead, Publish, Refuse
from cutlayer.protocol.api import LATENCY_BOUNDS_SECONDS
from cutlayer.server.commit_driver import Answer
from cutlayer.server.node import Node
from cutlayer.server.worker_messages import AdmissionRequest, Computed, ToNode
from cutlayer.server.worker_pool import WorkerHandle
from cutlayer.tail.model import FlatArray
from cutlayer.tail.schedule import get_decay_factor

_DRIFT_INTERVAL_SECONDS = 2.0
_MAX_REQUEST_SECONDS = 600.0


class StepStatistics:
    """The counters start at zero with the process."""

    def __init__(self, node: Node) -> None:
        self.latency_counts = [0] * len(LATENCY_BOUNDS_SECONDS)
        self.latency_sum = 0.0
        self.refusal_count = 0
        self._node = node
        self._drift = 0.0
        self._drift_measured_at = -math.inf
        self._start_times: dict[int, float] = {}
        self._slots: dict[int, tuple[int, FlatArray]] = {}
        self._forward_message, node.pool.on_message = node.pool.on_message, self._observe_message
        self._forward_answer, node.driver.on_answer = node.driver.on_answer, self._observe_answer

    @property
    def drift(self) -> float:
        """The latest measurement, or 0 if no step has been merged for a while."""
        is_recent = time.monotonic() < self._drift_measured_at + 5 * _DRIFT_INTERVAL_SECONDS
        return self._drift if is_recent else 0.0

    def _observe_message(self, worker: WorkerHandle, message: ToNode) -> None:
        if isinstance(message, AdmissionRequest):
            now = self._start_times[message.request_id] = time.monotonic()
            # A request that its worker abandons gets no answer.
            while self._start_times[oldest := next(iter(self._start_times))] < (
                now - _MAX_REQUEST_SECONDS
            ):
                self._forget_request(oldest)
        elif isinstance(message, Computed) and message.request_id in self._start_times:
            self._slots[message.request_id] = (worker.serial, worker.slots[message.slot_index])
        self._forward_message(worker, message)

    def _observe_answer(self, answer: Answer) -> None:
        if isinstance(answer, Publish):
            now = time.monotonic()
            request_ids = [each for each in answer.request_ids if each in self._slots]
            # The workers reuse these slots once the answer is forwarded.
            if request_ids and now > self._drift_measured_at + _DRIFT_INTERVAL_SECONDS:
                self._drift, self._drift_measured_at = self._measure_drift(request_ids), now
            for request_id in request_ids:
                latency = now - self._start_times[request_id]
                self.latency_counts[bisect.bisect_left(LATENCY_BOUNDS_SECONDS, latency)] += 1
                self.latency_sum += latency
                self._forget_request(request_id)
        elif isinstance(answer, Refuse | AllowRead):
            self.refusal_count += isinstance(answer, Refuse)
            self._forget_request(answer.request_id)
        self._forward_answer(answer)

    def _forget_request(self, request_id: int) -> None:
        self._start_times.pop(request_id, None)
        self._slots.pop(request_id, None)

    def _measure_drift(self, request_ids: list[int]) -> float:
        """Return how far the busiest replica moved in one round, relative to the weights' norm."""
        node, version = self._node, self._node.driver.version
        size, settings = node.layout.parameter_count, node.directory.task.merge
        slots_by_worker = defaultdict(list)
        for serial, slot in map(self._slots.__getitem__, request_ids):
            slots_by_worker[serial].append(slot[:size])
        slots = max(slots_by_worker.values(), key=len)
        with np.errstate(all="ignore"):
            gradient_norm = np.linalg.norm(sum(slots))
            weights_norm = np.linalg.norm(node.merge_rule.get_weights(version.tensors)[:size])
            ratio = float(gradient_norm / weights_norm)
        rate = settings.local_learning_rate * get_decay_factor(settings, version.sample_count)
        return rate * ratio if math.isfinite(ratio) else 0.0
