"""Equalizes the workers' queues while clients always wait, so that all get equal shares. No I/O.

The router predicts latencies from the last seconds, but a saturated worker of a large tail ends
hardly one step in that time. Its number of clients is known at once.
"""

import math
import random
from collections import defaultdict, deque
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from cutlayer.server.ipc.worker_messages import Load
from cutlayer.server.node.steps.routing import Gauges

DECAY_SECONDS = 10.0
SPEED_DECAY_SECONDS = 60.0
REPORT_COUNT = 10
MIN_MEAN_LENGTH = 1.5
MIN_WORKER_LENGTH = 3
MAX_IMBALANCE = 1.1
MIN_DEMAND_RATIO = 1.25


@dataclass
class _Queue:
    """`destinations` has the clients that were asked to move, and are still present."""

    recent_lengths: deque[int] = field(default_factory=lambda: deque([0], REPORT_COUNT))
    destinations: dict[str, int] = field(default_factory=dict)
    arrival_count: float = 0.0

    @property
    def length(self) -> int:
        """The clients that were present in every recent report, so a burst does not count."""
        return min(self.recent_lengths)


class QueueBalancer:
    """The rates are exponential moving averages."""

    def __init__(self, server_index: int) -> None:
        self._server_index = server_index
        self._queues: defaultdict[int, _Queue] = defaultdict(_Queue)
        self._servers: dict[int, Gauges] = {}
        self._rate = self._demanded_rate = self._row_count = self._busy_seconds = 0.0
        self._mean_length = self._fair_length = 0.0
        self._speeds: dict[int, float] = {}

    def record_load(self, worker: int, load: Load) -> None:
        self._row_count += load.row_count
        self._rate += load.row_count / DECAY_SECONDS
        self._demanded_rate += load.demanded_row_count / DECAY_SECONDS
        queue = self._queues[worker]
        for client in queue.destinations.keys() - load.queued_clients:
            del queue.destinations[client]
        queue.recent_lengths.append(len(load.queued_clients) - len(queue.destinations))

    def update_gauges(
        self, elapsed_seconds: float, workers: Collection[int], peers: Mapping[int, Gauges]
    ) -> Gauges:
        """Return what the peers' balancers and `status` need to know of this server."""
        factor = math.exp(-elapsed_seconds / DECAY_SECONDS)
        queues = [self._queues[worker] for worker in workers]
        for queue in queues:
            queue.arrival_count *= factor
        self._rate *= factor
        self._demanded_rate *= factor
        busy_count = sum(queue.recent_lengths[-1] > 0 for queue in queues)
        speed_factor = math.exp(-elapsed_seconds / SPEED_DECAY_SECONDS)
        self._row_count *= speed_factor
        self._busy_seconds = speed_factor * (self._busy_seconds + busy_count * elapsed_seconds)
        is_measured = self._busy_seconds > DECAY_SECONDS * max(1, len(queues))
        gauges = {
            "samples_per_second": round(self._rate, 2),
            "demanded_samples_per_second": round(self._demanded_rate, 2),
            "worker_samples_per_second": self._row_count / self._busy_seconds if is_measured else 0,
            "queued_clients": sum(queue.length for queue in queues),
            "min_queue_length": min((q.length + round(q.arrival_count) for q in queues), default=0),
            "workers": len(queues),
        }
        self._set_servers({**peers, self._server_index: gauges})
        return gauges

    def is_saturated(self, worker: int) -> bool:
        """Return whether `worker` has a lasting queue, or the average worker has."""
        length = self._queues[worker].length
        return self._mean_length >= MIN_MEAN_LENGTH or length >= MIN_WORKER_LENGTH

    def choose_worker(self, workers: Collection[int]) -> int:
        queues = self._queues
        worker = min(workers, key=lambda each: queues[each].length + queues[each].arrival_count)
        queues[worker].arrival_count += 1
        return worker

    def choose_move(self, client: str, worker: int) -> int | None:
        """Only a worker's excess clients move, so moves that take long do not overshoot."""
        queue = self._queues[worker]
        if client not in queue.destinations and queue.length > MAX_IMBALANCE * self._fair_length:
            wait = queue.length / self._speeds[self._server_index]
            gains = [
                max(0.0, wait - (gauges["min_queue_length"] + 1) / self._speeds[index])
                for index, gauges in self._servers.items()
            ]
            if any(gains):
                (queue.destinations[client],) = random.choices(list(self._servers), gains)
                queue.recent_lengths.append(queue.length - 1)
        return queue.destinations.get(client)

    def _set_servers(self, servers: dict[int, Gauges]) -> None:
        speeds = {index: gauges["worker_samples_per_second"] for index, gauges in servers.items()}
        default_speed = max(speeds.values()) or 1.0
        self._servers = servers
        self._speeds = {index: speed or default_speed for index, speed in speeds.items()}
        client_count = sum(gauges["queued_clients"] for gauges in servers.values())
        worker_count = sum(gauges["workers"] for gauges in servers.values())
        capacity = sum(servers[index]["workers"] * self._speeds[index] for index in servers)
        self._mean_length = client_count / (worker_count or 1)
        self._fair_length = client_count * self._speeds[self._server_index] / (capacity or 1)


def estimate_required_servers(servers: Collection[Gauges]) -> int:
    """Return how many like `servers` would let no batch wait, or 0 unless they are saturated."""

    def sum_gauge(name: str) -> float:
        return sum(gauges[name] for gauges in servers)

    rate, demanded_rate = sum_gauge("samples_per_second"), sum_gauge("demanded_samples_per_second")
    has_queues = sum_gauge("queued_clients") > sum_gauge("workers")
    if has_queues and demanded_rate >= MIN_DEMAND_RATIO * rate > 0:
        return math.ceil(len(servers) * demanded_rate / rate)
    return 0
