"""Whether batches wait for the workers, and how many servers would end that."""

import itertools
import math
from collections.abc import Iterator, Sequence

from cutlayer.protocol.api import ServerStatus

MIN_DEMAND_RATIO = 1.25


def list_saturation_warnings(
    servers: Sequence[ServerStatus], routing_weights: Sequence[float]
) -> Iterator[str]:
    servers = list(itertools.compress(servers, routing_weights))

    def sum_gauge(name: str) -> float:
        return sum(server.gauges.get(name, 0.0) for server in servers)

    rate, demanded_rate = sum_gauge("samples_per_second"), sum_gauge("demanded_samples_per_second")
    waiting_count = sum_gauge("queued_clients") - sum_gauge("workers")
    if waiting_count > 0 and demanded_rate >= MIN_DEMAND_RATIO * rate > 0:
        yield (
            f"the cluster is saturated: {waiting_count:.0f} clients wait for a worker, and the "
            f"load needs about {math.ceil(len(servers) * demanded_rate / rate)} servers "
            f"instead of {len(servers)}"
        )
