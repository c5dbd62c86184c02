"""Whether batches wait for the workers, and how many servers would end that."""

import itertools
import math
from collections.abc import Iterator, Sequence

from cutlayer.protocol.api import ServerStatus
from cutlayer.server.worker_messages import Load

DECAY_SECONDS = 10.0
MIN_DEMAND_RATIO = 1.25


class LoadMeter:
    """One server's rates, as exponential moving averages."""

    def __init__(self) -> None:
        self._rate = self._demanded_rate = 0.0
        self._waiting_counts: dict[int, int] = {}

    def record_load(self, worker: int, load: Load) -> None:
        self._rate += load.row_count / DECAY_SECONDS
        self._demanded_rate += load.demanded_row_count / DECAY_SECONDS
        self._waiting_counts[worker] = load.waiting_count

    def update_gauges(self, elapsed_seconds: float) -> dict[str, float]:
        factor = math.exp(-elapsed_seconds / DECAY_SECONDS)
        self._rate *= factor
        self._demanded_rate *= factor
        return {
            "samples_per_second": round(self._rate, 2),
            "demanded_samples_per_second": round(self._demanded_rate, 2),
            "waiting_batches": sum(self._waiting_counts.values()),
        }


def list_saturation_warnings(
    servers: Sequence[ServerStatus], routing_weights: Sequence[float]
) -> Iterator[str]:
    servers = list(itertools.compress(servers, routing_weights))

    def sum_gauge(name: str) -> float:
        return sum(server.gauges.get(name, 0.0) for server in servers)

    rate, demanded_rate = sum_gauge("samples_per_second"), sum_gauge("demanded_samples_per_second")
    waiting_count = sum_gauge("waiting_batches")
    if waiting_count >= sum_gauge("workers") and demanded_rate >= MIN_DEMAND_RATIO * rate > 0:
        yield (
            f"the cluster is saturated: {waiting_count:.0f} batches wait for a worker, and the "
            f"load needs about {math.ceil(len(servers) * demanded_rate / rate)} servers "
            f"instead of {len(servers)}"
        )
