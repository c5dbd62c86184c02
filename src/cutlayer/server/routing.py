"""Spreads the clients over the servers, and over each server's workers. No I/O.

A load is a byte count that decays exponentially. A server's load includes what it sends to its
peers, so the coordinator ends up with fewer clients. Its capacity is its worker count, reduced
while its steps take longer than those of its peers (journal/load-balancing.md).
"""

import math
import random
import statistics
from collections import defaultdict
from collections.abc import Collection, Mapping

DECAY_SECONDS = 3.0
SERVER_TOLERANCE = 0.04
WORKER_TOLERANCE = 0.10
MOVE_INTERVAL_SECONDS = 0.05
MOVE_GAIN = 0.25
LATENCY_TOLERANCE = 0.12
MIN_LATENCY_SAMPLES = 10
MAX_SAMPLE_SECONDS = 5
OUTLIER_RATIO = 0.5
MIN_CAPACITY_FACTOR = 0.02
RECOVERY_FACTOR = 0.5
RECOVERY_GAIN = 0.5
INTEGRAL_GAIN = 0.1
PROPORTIONAL_GAIN = 0.5
COORDINATOR_COST_PER_PEER = 0.12
SLOW_START_SECONDS = 10

Gauges = Mapping[str, float]


class Router:
    def __init__(self, server_index: int) -> None:
        self.step_seconds: list[float] = []
        self._server_index = server_index
        self._capacity_factor = 1.0
        self._damping = 1.0
        self._serving_seconds = 1
        self._latency = 0.0
        self._ratio = 1.0
        self._sample_seconds = 0
        self._client_loads: dict[str, float] = defaultdict(float)
        self._worker_loads: dict[int, float] = defaultdict(float)
        self._peer_load = 0.0
        self._client_load = 0.0
        self._next_move_at = 0.0

    @property
    def _load(self) -> float:
        return self._client_load + self._peer_load

    def get_gauges(self, worker_count: int) -> Gauges:
        """Return what the peers' routers need to know of this server."""
        # A server that has just returned has cold workers and a cache to repair.
        start_factor = min(1.0, self._serving_seconds / SLOW_START_SECONDS)
        return {
            "load": self._load,
            "capacity": worker_count * self._capacity_factor * self._damping * start_factor,
            "median_step_seconds": self._latency,
        }

    def adjust_capacity(
        self, peers: Collection[Gauges], worker_count: int, is_coordinator: bool
    ) -> None:
        """Compare the median of `step_seconds` with the peers'. Call it each second of service.

        The median ignores the few clients whose own links are slow. Every step waits for the
        coordinator, so it keeps its cores and its link partly free.
        """
        self._serving_seconds += 1
        if not self._update_latency():
            return
        others = [peer["median_step_seconds"] for peer in peers if peer["median_step_seconds"]]
        ratio = 1 + LATENCY_TOLERANCE
        if self._latency and others:
            ratio *= statistics.median(others) / self._latency
        # A saturated server's load stays flat as clients leave: the integral alone oscillates.
        self._damping = min(1.3, max(0.5, ratio)) ** PROPORTIONAL_GAIN
        gain = RECOVERY_GAIN if self._capacity_factor < RECOVERY_FACTOR else INTEGRAL_GAIN
        factor = self._capacity_factor * min(1.2, max(0.6, ratio)) ** gain
        # A pause of the whole cluster makes one measurement an outlier, as the peers' are older.
        lasting_ratio, self._ratio = max(ratio, self._ratio), ratio
        if lasting_ratio < OUTLIER_RATIO and (peer_load := sum(peer["load"] for peer in peers)):
            # A saturated link carries few bytes, which would otherwise look like room for more.
            capacity = self._load / peer_load * sum(peer["capacity"] for peer in peers)
            factor = min(factor, capacity / worker_count)
            self._damping *= (lasting_ratio / OUTLIER_RATIO) ** 2
        limit = 1 / (1 + is_coordinator * COORDINATOR_COST_PER_PEER * len(peers))
        self._capacity_factor = min(limit, max(MIN_CAPACITY_FACTOR, factor))

    def _update_latency(self) -> bool:
        """Return False while the samples are too few. If they stay so, the latency is unknown."""
        self._sample_seconds += 1
        has_enough = len(self.step_seconds) >= MIN_LATENCY_SAMPLES
        if not has_enough and self._sample_seconds < MAX_SAMPLE_SECONDS:
            return not self._latency
        self._latency = statistics.median(self.step_seconds) if has_enough else 0.0
        self.step_seconds, self._sample_seconds = [], 0
        return True

    def decay(self, seconds: float, peer_bytes: int) -> None:
        factor = math.exp(-seconds / DECAY_SECONDS)
        self._peer_load = self._peer_load * factor + peer_bytes
        self._client_load *= factor
        for worker in self._worker_loads:
            self._worker_loads[worker] *= factor
        for client, load in list(self._client_loads.items()):
            if load > 1:
                self._client_loads[client] = load * factor
            else:
                del self._client_loads[client]

    def choose_worker(self, workers: Collection[int]) -> int:
        """Return the worker for a new connection, and charge it a typical client's load."""
        worker = min(workers, key=self._worker_loads.__getitem__)
        self._worker_loads[worker] += 1 + self._client_load / (1 + len(self._client_loads))
        return worker

    def record_batch(self, client: str, worker: int, byte_count: int) -> None:
        self._client_loads[client] += byte_count
        self._worker_loads[worker] += byte_count
        self._client_load += byte_count

    def choose_move(
        self,
        now: float,
        client: str,
        worker: int,
        workers: Collection[int],
        peers: Mapping[int, Gauges],
    ) -> int | None:
        """Return the server to which `client` should reconnect, or None if it should stay."""
        if now < self._next_move_at or worker not in workers:
            return None
        load = self._client_loads[client]
        servers = {
            index: (gauges["load"], gauges["capacity"])
            for index, gauges in {
                **peers,
                self._server_index: self.get_gauges(len(workers)),
            }.items()
        }
        target = _choose_target(servers, self._server_index, load, SERVER_TOLERANCE)
        if target is not None:
            self._client_load = max(0.0, self._client_load - load)
            del self._client_loads[client]
        else:
            worker_loads = {index: (self._worker_loads[index], 1.0) for index in workers}
            if _choose_target(worker_loads, worker, load, WORKER_TOLERANCE) is None:
                return None
            target = self._server_index
        self._worker_loads[worker] = max(0.0, self._worker_loads[worker] - load)
        self._next_move_at = now + MOVE_INTERVAL_SECONDS
        return target


def _choose_target(
    members: Mapping[int, tuple[float, float]], source: int, client_load: float, tolerance: float
) -> int | None:
    """Given each member's (load, capacity), pick one with room if `source` has too much.

    The chance of a move is proportional to the excess. Loads are noisy and lag by seconds, so
    moving at any excess overshoots, and the clients swing between the members.
    """
    loads, capacities = zip(*members.values(), strict=True)
    fair_load = sum(loads) / sum(capacities)
    source_load, source_capacity = members[source]
    limit = fair_load * source_capacity * (1 + tolerance)
    if random.random() * limit >= MOVE_GAIN * (source_load - client_load / 2 - limit):
        return None
    room = {
        member: fair_load * capacity - load
        for member, (load, capacity) in members.items()
        if fair_load * capacity - load > client_load / 2
    }
    return random.choices(list(room), list(room.values()))[0] if room else None
