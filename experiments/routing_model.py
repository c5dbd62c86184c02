"""Compares routing policies in a queue model of 9 servers: `python -m experiments.routing_model`.

The clients are those of `cutlayer bench`: one in 50 is busy, and each waits for its gradient.
Each link and each worker is a FIFO queue. Commits are not modelled.
"""

import heapq
import itertools
import random
import statistics
from collections import defaultdict
from dataclasses import dataclass

import click
import numpy as np

from cutlayer.server.node.steps.routing import LoadBalancer

SERVER_COUNT = 9
WORKERS = range(8)
REGULAR_ROW_COUNTS = (8, 16, 24, 32, 32, 32, 48, 48)
ROW_SECONDS = 0.00045  # On the fastest server. The slowest takes 1.6 times as long.
OVERHEAD_FACTOR = 1.3  # TLS and decoding, which the stage `compute` omits.
HANDSHAKE_SECONDS = 0.003
ROUND_TRIP_SECONDS = 0.003
REPORT_SECONDS = 0.1
FAULT_AT = 20.0


@dataclass(frozen=True)
class RoutingScenario:
    """`rate` is in samples/s, or 0 for no pacing. Steps count from `start` to `end`."""

    rate: float
    client_count: int = 400
    row_bytes: int = 5000
    fault: str = ""
    start: float = 15.0
    end: float = 35.0
    row_seconds: float = ROW_SECONDS


SCENARIOS = {
    "20,000": RoutingScenario(20_000),
    "80,000": RoutingScenario(80_000),
    "unpaced": RoutingScenario(0),
    "1,000 unpaced": RoutingScenario(0, 1000),
    "dense": RoutingScenario(0, row_bytes=65_536),
    "slow link": RoutingScenario(20_000, fault="link", start=30, end=50),
    "dense slow link": RoutingScenario(20_000, row_bytes=65_536, fault="link", start=30, end=50),
    "slow CPU": RoutingScenario(20_000, fault="cpu", start=30, end=50),
    "4 fail": RoutingScenario(40_000, fault="failure", start=22, end=27),
    "4 return": RoutingScenario(70_000, fault="return", start=22, end=27),
    "large, 4 return": RoutingScenario(0, fault="return", start=80, end=200, row_seconds=0.02),
}


class TwoChoices:
    """The textbook policy: the less loaded of two random servers, by outstanding steps.

    A stream cannot choose at each step, so a client chooses again with `move_probability`.
    """

    move_probability = 0.02

    def __init__(self, server_index):
        self._outstanding = defaultdict(float)

    def record_batch(self, client, worker, row_count, is_trained):
        pass

    def record_stages(self, worker, stage_seconds):
        self._outstanding[worker] += sum(map(sum, stage_seconds.values()))

    def update_gauges(self, elapsed_seconds, workers, is_coordinator, link_delay):
        for worker in workers:
            self._outstanding[worker] *= 1 - elapsed_seconds
        return {"outstanding": sum(self._outstanding.values())}

    def choose_worker(self, workers):
        worker = min(workers, key=self._outstanding.__getitem__)
        self._outstanding[worker] = 1.1 * self._outstanding[worker] + 0.02
        return worker

    def choose_move(self, client, worker, workers, peers):
        if len(peers) < 2 or random.random() >= self.move_probability:
            return None
        target = min(random.sample(list(peers), 2), key=lambda peer: peers[peer]["outstanding"])
        is_better = peers[target]["outstanding"] / len(workers) < self._outstanding[worker]
        return target if is_better else None


class FrequentTwoChoices(TwoChoices):
    move_probability = 0.2


class NoMoves(TwoChoices):
    move_probability = 0.0


class ModelServer:
    def __init__(self, index, router, row_seconds):
        self.router = router
        self.row_seconds = row_seconds * (1 + 0.6 * index / (SERVER_COUNT - 1))
        self.bytes_per_second = random.uniform(250e6, 400e6)
        self.link_delay = self.link_idle_at = 0.0
        self.worker_idle_at = [0.0 for _ in WORKERS]
        self.stage_seconds = [defaultdict(list) for _ in WORKERS]


class Model:
    """Each process is a generator that yields the time at which it continues."""

    def __init__(self, create_router, scenario, seed):
        random.seed(seed)
        self._scenario = scenario
        self._servers = [
            ModelServer(index, create_router(index), scenario.row_seconds)
            for index in range(SERVER_COUNT)
        ]
        self._live = range(0, SERVER_COUNT, 2 if scenario.fault == "return" else 1)
        self._peers = defaultdict(dict)
        self._now = self._next_slot = 0.0
        self._latencies, self._row_count, self._move_count = [], 0, 0

    def run(self):
        """Return samples/s, the p99 gradient latency in ms, and moves/s."""
        scenario, sequence = self._scenario, itertools.count()
        clients = map(self._run_client, range(scenario.client_count))
        processes = [self._report_loads(), self._inject_fault(), *clients]
        events = [(0.0, next(sequence), process) for process in processes]
        while self._now < scenario.end:
            self._now, _, process = heapq.heappop(events)
            if (time := next(process, None)) is not None:
                heapq.heappush(events, (max(time, self._now), next(sequence), process))
        seconds = scenario.end - scenario.start
        p99 = 1000 * np.percentile(self._latencies, 99)
        return self._row_count / seconds, p99, self._move_count / seconds

    def _inject_fault(self):
        yield FAULT_AT
        server, fault = self._servers[2], self._scenario.fault
        self._live = range(0, SERVER_COUNT, 2 if fault == "failure" else 1)
        if fault == "link":
            server.bytes_per_second, server.link_delay = 50e6, 0.02
        elif fault == "cpu":
            server.row_seconds *= 4

    def _report_loads(self):
        while True:
            gauges = {}
            for index in self._live:
                server = self._servers[index]
                for worker in WORKERS:
                    server.router.record_stages(worker, server.stage_seconds[worker])
                    server.stage_seconds[worker].clear()
                gauges[index] = server.router.update_gauges(
                    REPORT_SECONDS, WORKERS, index == 4, server.link_delay
                )
            for index in gauges:
                self._peers[index] = {peer: gauges[peer] for peer in gauges if peer != index}
            yield self._now + REPORT_SECONDS

    def _run_client(self, client_index):
        is_busy, name, rate = client_index % 50 == 0, str(client_index), self._scenario.rate
        yield random.random()
        index = target = random.choice(self._live)
        while True:
            row_count = 64 if is_busy else random.choice(REGULAR_ROW_COUNTS)
            if rate:
                self._next_slot = max(self._next_slot, self._now - 0.1) + row_count / rate
                yield 0.0 if is_busy else self._next_slot + random.uniform(0, 4 * row_count / rate)
            if (index if target is None else target) not in self._live:
                target = random.choice(self._live)
            started_at, is_new_connection = self._now, target is not None
            if is_new_connection:
                index, server = target, self._servers[target]
                worker = server.router.choose_worker(WORKERS)
                idle_at = max(server.worker_idle_at[worker], self._now)
                server.worker_idle_at[worker] = idle_at + HANDSHAKE_SECONDS
                # TCP's slow start, and the recall of the claim.
                yield self._now + 6 * (ROUND_TRIP_SECONDS + server.link_delay)
            target = yield from self._run_step(name, index, worker, row_count)
            if self._now >= self._scenario.start:
                self._latencies.append(self._now - started_at)
                self._row_count += row_count
                self._move_count += is_new_connection

    def _run_step(self, name, index, worker, row_count):
        server, started_at = self._servers[index], self._now
        stages = server.stage_seconds[worker]
        upload_seconds = row_count * self._scenario.row_bytes / server.bytes_per_second
        server.link_idle_at = max(server.link_idle_at, self._now) + upload_seconds
        yield server.link_idle_at
        stages["upload"].append(self._now - started_at)
        server.router.record_batch(name, worker, row_count, True)
        target = server.router.choose_move(name, worker, WORKERS, self._peers[index])
        queue_seconds = max(0.0, server.worker_idle_at[worker] - self._now)
        compute_seconds = row_count * server.row_seconds * random.uniform(0.8, 1.2)
        server.worker_idle_at[worker] = (
            self._now + queue_seconds + OVERHEAD_FACTOR * compute_seconds
        )
        yield server.worker_idle_at[worker]
        stages["queue"].append(queue_seconds)
        stages["compute"].append(compute_seconds)
        yield self._now + ROUND_TRIP_SECONDS + server.link_delay
        return target


@click.command()
@click.option("--seed-count", default=3, show_default=True)
def main(seed_count):
    """Print each policy's mean samples/s, p99 gradient latency and moves/s."""
    for name, scenario in SCENARIOS.items():
        for policy in (NoMoves, TwoChoices, FrequentTwoChoices, LoadBalancer):
            results = [Model(policy, scenario, seed).run() for seed in range(seed_count)]
            rate, p99, moves = map(statistics.fmean, zip(*results, strict=True))
            click.echo(f"{name:16} {policy.__name__:20} {rate:7.0f} {p99:6.0f} ms {moves:6.1f}")


if __name__ == "__main__":
    main()
