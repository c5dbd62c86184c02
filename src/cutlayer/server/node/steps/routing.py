"""Spreads the clients over the servers, and over each server's workers. No I/O.

At each step, a client's predicted gradient latency on its worker is compared with that on each
peer and on this server's average worker.
"""

import math
import random
import statistics
from collections import defaultdict, deque
from collections.abc import Collection, Mapping, Sequence

DECAY_SECONDS = 1.0
WINDOW_INTERVAL_COUNT = 20
QUEUE_SAMPLE_COUNT = 21
MIN_STEP_COUNT = 3
OUTLIER_FACTOR = 3.0
MOVE_GAIN = 0.1
MOVE_THRESHOLD = 3.0
SMALL_GAIN = 0.1
MIN_GAIN_SECONDS = 0.0025
COORDINATOR_WAIT_FACTOR = 3.0
"""Every step waits for the coordinator's node process, so its queues are kept shorter."""

Gauges = Mapping[str, float]


class LoadBalancer:
    """Every duration is a window's median, or its mean without outliers.

    So neither a stall nor a few clients with slow links count, while a lasting slowdown does.
    """

    def __init__(self, server_index: int) -> None:
        self._server_index = server_index
        # Decaying sums, which change at once when a client moves.
        self._worker_rows: dict[int, float] = defaultdict(float)
        self._client_rows: dict[str, float] = defaultdict(float)
        self._intervals: deque[dict[str, list[float]]] = deque(
            [defaultdict(list)], WINDOW_INTERVAL_COUNT
        )
        # By count, since a stalled worker can complete no other steps for a whole window.
        self._queue_samples: dict[int, deque[float]] = defaultdict(
            lambda: deque([0.0], QUEUE_SAMPLE_COUNT)
        )
        self._queue_seconds_per_row: dict[int, float] = defaultdict(float)
        self._gain_sums: dict[str, float] = defaultdict(float)
        self._wait_factor = self._mean_client_rows = 1.0
        self._row_seconds = self._step_seconds = self._upload_seconds = self._link_delay = 0.0

    def record_batch(self, client: str, worker: int, row_count: int, is_trained: bool) -> None:
        self._client_rows[client] += row_count
        self._worker_rows[worker] += row_count
        if is_trained:
            self._intervals[-1]["rows"].append(row_count)

    def record_stages(self, worker: int, stage_seconds: Mapping[str, Sequence[float]]) -> None:
        samples, row_count = self._intervals[-1], 1 + self._worker_rows[worker]
        samples["compute"] += stage_seconds.get("compute", ())
        samples["upload"] += stage_seconds.get("upload", ())
        for seconds in stage_seconds.get("queue", ()):
            self._queue_samples[worker].append(seconds / row_count)

    def update_gauges(
        self,
        elapsed_seconds: float,
        workers: Collection[int],
        is_coordinator: bool,
        link_delay: float,
    ) -> Gauges:
        """End an interval, and return what the peers' routers need to know of this server.

        `link_delay` is how much longer a round trip to this server takes than one to the others.
        """
        self._decay_rows(math.exp(-elapsed_seconds / DECAY_SECONDS))
        self._wait_factor = COORDINATOR_WAIT_FACTOR if is_coordinator else 1.0
        self._link_delay = link_delay
        self._row_seconds = self._step_seconds = 0.0
        row_counts, computations = self._list_samples("rows"), self._list_samples("compute")
        if row_counts and len(computations) >= MIN_STEP_COUNT:
            step_seconds, row_count = map(_average_without_outliers, (computations, row_counts))
            self._row_seconds = step_seconds / row_count
            self._step_seconds = self._row_seconds * statistics.fmean(row_counts)
        self._upload_seconds = statistics.median_low(self._list_samples("upload") or [0.0])
        for worker in workers:
            self._queue_seconds_per_row[worker] = statistics.median_low(self._queue_samples[worker])
        self._intervals.append(defaultdict(list))
        waits = [self._predict_wait(worker) for worker in workers]
        return {
            "delay_seconds": statistics.fmean(waits or [0.0]) + self._upload_seconds + link_delay,
            "row_seconds": self._row_seconds,
        }

    def choose_worker(self, workers: Collection[int]) -> int:
        """Return the worker for a new connection, and charge it a typical client's load."""
        worker = min(workers, key=lambda each: (self._predict_wait(each), self._worker_rows[each]))
        self._worker_rows[worker] += self._mean_client_rows
        return worker

    def choose_move(
        self, client: str, worker: int, workers: Collection[int], peers: Mapping[int, Gauges]
    ) -> int | None:
        """Return the server to which `client` should reconnect, or None if it should stay.

        Predictions are noisy and lag, so a large mean gain over the peers moves the client with a
        probability that follows it. A small gain, or one at a single peer that all servers would
        choose at once, must last until its sum over the client's steps reaches MOVE_THRESHOLD.
        """
        if not self._step_seconds or worker not in workers:
            return None
        client_rows = self._client_rows[client]
        # A client takes its own load, and its own slow uploads, to any other server.
        other_share = max(0.0, 1 - (1 + client_rows) / (1 + sum(self._worker_rows.values())))
        service_seconds = self._step_seconds + other_share * self._upload_seconds + self._link_delay
        current_latency = service_seconds + self._predict_wait(worker, client_rows)
        mean_wait = statistics.fmean(map(self._predict_wait, workers))
        local = (service_seconds + mean_wait, self._server_index)
        options = [min(local, (self._predict_latency(peers[peer]), peer)) for peer in peers]
        latencies, targets = zip(*options or [local], strict=True)
        gains = [current_latency / (latency + MIN_GAIN_SECONDS) - 1 for latency in latencies]
        gain_sum = max(0.0, self._gain_sums[client] + min(max(gains), SMALL_GAIN))
        # Where every server has a queue, noise alone makes some peer look better at each step.
        self._gain_sums[client] = gain_sum if min(latencies) < 2 * self._step_seconds else 0.0
        probability = MOVE_GAIN * (statistics.fmean(gains) - SMALL_GAIN)
        if self._gain_sums[client] < MOVE_THRESHOLD and random.random() >= probability:
            return None
        self._worker_rows[worker] = max(0.0, self._worker_rows[worker] - client_rows)
        del self._client_rows[client], self._gain_sums[client]
        target: int = random.choices(targets, [max(0.0, each) for each in gains])[0]
        return target

    def _predict_latency(self, peer: Gauges) -> float:
        speed_ratio = peer["row_seconds"] / self._row_seconds or 1.0
        return speed_ratio * self._step_seconds + peer["delay_seconds"]

    def _predict_wait(self, worker: int, excluded_rows: float = 0.0) -> float:
        """By Little's law, the outstanding work is the utilization times a step's latency."""
        row_count = self._worker_rows[worker]
        utilization = max(0.0, row_count - excluded_rows) * self._row_seconds / DECAY_SECONDS
        latency = self._step_seconds + row_count * self._queue_seconds_per_row[worker]
        return self._wait_factor * utilization * latency

    def _list_samples(self, name: str) -> list[float]:
        return [sample for interval in self._intervals for sample in interval[name]]

    def _decay_rows(self, factor: float) -> None:
        for worker in self._worker_rows:
            self._worker_rows[worker] *= factor
        for client, row_count in list(self._client_rows.items()):
            if row_count > 0.5:
                self._client_rows[client] = row_count * factor
            else:
                del self._client_rows[client]
                self._gain_sums.pop(client, None)
        self._mean_client_rows = statistics.fmean([1.0, *self._client_rows.values()])


def _average_without_outliers(samples: Sequence[float]) -> float:
    """Unlike a median, this does not shift to a larger batch size when some steps stall."""
    limit = OUTLIER_FACTOR * statistics.median(samples)
    return statistics.fmean(each for each in samples if each <= limit)
