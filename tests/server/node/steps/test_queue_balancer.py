import random
from collections import Counter, deque

import pytest

from cutlayer.server.ipc.worker_messages import Load
from cutlayer.server.node.steps.queue_balancer import QueueBalancer

WORKERS = range(4)
SETTLING_TICKS = 5000  # The longest initial queue takes 1,800 ticks for one step of each client.
MEASURED_TICKS = 3000


def simulate_cluster(step_ticks, client_counts):
    """Return each client's late steps, and the late moves. A move happens a step after its request.

    All clients of a server start on its first worker. A tick is 0.2 s.
    """
    balancers = [QueueBalancer(index) for index in range(len(step_ticks))]
    queues = [[deque() for _ in WORKERS] for _ in balancers]
    for index, client_count in enumerate(client_counts):
        queues[index][0].extend(f"{index}-{number}" for number in range(client_count))
    gauges, targets, step_counts, move_count = {}, {}, Counter(), 0
    for tick in range(SETTLING_TICKS + MEASURED_TICKS):
        for index, balancer in enumerate(balancers):
            for worker, queue in enumerate(queues[index]):
                has_step = bool(queue) and (tick + worker) % step_ticks[index] == 0
                if has_step:
                    client = queue.popleft()
                    step_counts[client] += tick >= SETTLING_TICKS
                    if client in targets:
                        targets.pop(client).append(client)
                        move_count += tick >= SETTLING_TICKS
                    else:
                        queue.append(client)
                        if (peer := balancer.choose_move(client, worker)) is not None:
                            targets[client] = queues[peer][balancers[peer].choose_worker(WORKERS)]
                balancer.record_load(worker, Load(32 * has_step, 0, set(queue)))
            peers = {peer: each for peer, each in gauges.items() if peer != index}
            gauges[index] = balancer.update_gauges(0.2, WORKERS, peers)
    return step_counts, move_count


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    ("step_ticks", "client_counts"), [((10, 10, 10), (36, 0, 0)), ((5, 10, 15), (10, 50, 120))]
)
def test_shares_become_equal_and_moves_become_rare(seed, step_ticks, client_counts):
    random.seed(seed)
    step_counts, move_count = simulate_cluster(step_ticks, client_counts)
    capacity = sum(len(WORKERS) * MEASURED_TICKS / ticks for ticks in step_ticks)
    assert len(step_counts) == sum(client_counts)
    assert min(step_counts.values()) > 0.8 * capacity / len(step_counts)
    assert move_count < 0.05 * capacity


def test_burst_leaves_the_routing_to_the_router():
    balancer, load = QueueBalancer(0), Load(queued_clients=set("abcdefgh"))
    for report_count, is_saturated in [(5, False), (5, True)]:
        for _ in range(report_count):
            balancer.record_load(0, load)
        balancer.update_gauges(1.0, WORKERS, {})
        assert balancer.is_saturated(0) == is_saturated
