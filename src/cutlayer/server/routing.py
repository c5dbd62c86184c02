"""Spreads the clients over the servers, and over each server's workers. No I/O.

At each step, a client's predicted gradient latency on its worker is compared with that on one
random peer and on this server's other workers. See journal/load-balancing.md.
"""

import math
import random
import statistics
from collections import defaultdict, deque
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

DECAY_SECONDS = 1.0
MIN_STEP_COUNT = 3
MOVE_GAIN = 0.1
MIN_GAIN_SECONDS = 0.002
COORDINATOR_WAIT_FACTOR = 3.0
"""Every step waits for the coordinator's node process, so its queues are kept shorter."""
OUTLIER_FACTOR = 3.0
OUTLIER_INTERVAL_COUNT = 21

Gauges = Mapping[str, float]


@dataclass
class _WorkerLoad:
    """Sums that decay exponentially. `assigned_rows` changes at once when a client moves."""

    assigned_rows: float = 0.0
    row_count: float = 0.0
    step_count: float = 0.0
    compute_seconds: float = 0.0
    queue_seconds: float = 0.0

    def decay(self, factor: float) -> None:
        for name, value in vars(self).items():
            setattr(self, name, value * factor)


class _OutlierFilter:
    """Replaces a duration far above the median of the recent intervals' maxima by that median.

    A stall thus moves few clients, while a slowdown that lasts half the intervals counts in full.
    """

    def __init__(self) -> None:
        self._maxima: deque[float] = deque(maxlen=OUTLIER_INTERVAL_COUNT)
        self._maximum, self._median = 0.0, math.inf

    def sum_durations(self, durations: Sequence[float]) -> float:
        self._maximum = max([self._maximum, *durations])
        limit = OUTLIER_FACTOR * self._median
        return sum(seconds if seconds < limit else self._median for seconds in durations)

    def end_interval(self) -> None:
        if self._maximum:
            self._maxima.append(self._maximum)
            self._maximum, self._median = 0.0, statistics.median(self._maxima)


class Router:
    def __init__(self, server_index: int) -> None:
        self._server_index = server_index
        self._workers: dict[int, _WorkerLoad] = defaultdict(_WorkerLoad)
        self._client_rows: dict[str, float] = defaultdict(float)
        self._upload_seconds: deque[float] = deque(maxlen=200)
        self._outliers = _OutlierFilter()
        self._wait_factor = 1.0
        self._row_seconds = self._step_seconds = self._network_seconds = 0.0
        self._row_count = self._link_delay = 0.0

    def record_batch(self, client: str, worker: int, row_count: int, is_trained: bool) -> None:
        self._client_rows[client] += row_count
        self._workers[worker].assigned_rows += row_count
        self._workers[worker].row_count += row_count * is_trained

    def record_stages(self, worker: int, stage_seconds: Mapping[str, Sequence[float]]) -> None:
        load, computations = self._workers[worker], stage_seconds.get("compute", ())
        load.step_count += len(computations)
        load.compute_seconds += self._outliers.sum_durations(computations)
        load.queue_seconds += self._outliers.sum_durations(stage_seconds.get("queue", ()))
        self._upload_seconds.extend(stage_seconds.get("upload", ()))

    def update_gauges(
        self,
        elapsed_seconds: float,
        workers: Collection[int],
        is_coordinator: bool,
        link_delay: float,
    ) -> Gauges:
        """Decay the loads, and return what the peers' routers need to know of this server.

        `link_delay` is how much longer a round trip to this server takes than one to the others.
        """
        self._decay_loads(math.exp(-elapsed_seconds / DECAY_SECONDS))
        self._outliers.end_interval()
        loads = self._workers.values()
        step_count = sum(load.step_count for load in loads)
        self._row_count = sum(load.row_count for load in loads)
        while len(self._upload_seconds) > step_count:
            self._upload_seconds.popleft()
        self._wait_factor = COORDINATOR_WAIT_FACTOR if is_coordinator else 1.0
        self._link_delay = link_delay
        self._row_seconds = self._step_seconds = self._network_seconds = 0.0
        if step_count >= MIN_STEP_COUNT:
            compute_seconds = sum(load.compute_seconds for load in loads)
            self._row_seconds = compute_seconds / max(self._row_count, step_count)
            self._step_seconds = compute_seconds / step_count
            # The median ignores the few clients whose own links are slow.
            self._network_seconds = statistics.median_low(self._upload_seconds or [0.0])
        waits = [self._predict_wait(worker) for worker in workers]
        return {
            "delay_seconds": statistics.fmean(waits or [0.0]) + self._network_seconds + link_delay,
            "row_seconds": self._row_seconds,
        }

    def choose_worker(self, workers: Collection[int]) -> int:
        """Return the worker for a new connection, and charge it a typical client's load."""
        worker = min(
            workers, key=lambda each: (self._predict_wait(each), self._workers[each].assigned_rows)
        )
        self._workers[worker].assigned_rows += 1 + self._row_count / (1 + len(self._client_rows))
        return worker

    def choose_move(
        self, client: str, worker: int, workers: Collection[int], peers: Mapping[int, Gauges]
    ) -> int | None:
        """Return the server to which `client` should reconnect, or None if it should stay."""
        if not self._step_seconds or worker not in workers:
            return None
        client_rows = self._client_rows[client]
        # A client takes its own load, and its own slow uploads, to any other server.
        network_seconds = self._network_seconds * max(0.0, 1 - client_rows / (1 + self._row_count))
        service_seconds = self._step_seconds + network_seconds + self._link_delay
        latencies = {
            self._server_index: service_seconds + statistics.fmean(map(self._predict_wait, workers))
        }
        if peers:
            peer = random.choice(list(peers))
            speed_ratio = peers[peer]["row_seconds"] / self._row_seconds or 1.0
            latencies[peer] = speed_ratio * self._step_seconds + peers[peer]["delay_seconds"]
        target = min(latencies, key=latencies.__getitem__)
        current_latency = service_seconds + self._predict_wait(worker, client_rows)
        if random.random() >= _get_move_probability(current_latency, latencies[target]):
            return None
        load = self._workers[worker]
        remaining_rows = max(0.0, load.assigned_rows - self._client_rows.pop(client))
        load.queue_seconds *= remaining_rows / load.assigned_rows
        load.assigned_rows = remaining_rows
        return target

    def _predict_wait(self, worker: int, excluded_rows: float = 0.0) -> float:
        """By Little's law, the outstanding work is the utilization times the mean latency."""
        load = self._workers[worker]
        busy_seconds = max(0.0, load.assigned_rows - excluded_rows) * self._row_seconds
        total_seconds = self._step_seconds + load.compute_seconds + load.queue_seconds
        return (
            self._wait_factor * busy_seconds / DECAY_SECONDS * total_seconds / (1 + load.step_count)
        )

    def _decay_loads(self, factor: float) -> None:
        for load in self._workers.values():
            load.decay(factor)
        for client, row_count in list(self._client_rows.items()):
            if row_count > 0.5:
                self._client_rows[client] = row_count * factor
            else:
                del self._client_rows[client]


def _get_move_probability(current_latency: float, target_latency: float) -> float:
    """Predictions are noisy and lag, so small gains move few clients, and large ones all."""
    return MOVE_GAIN * (current_latency / (target_latency + MIN_GAIN_SECONDS) - 1)
