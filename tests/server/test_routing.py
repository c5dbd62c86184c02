import random
from collections import Counter

import pytest

from cutlayer.server.routing import DECAY_SECONDS, Router

TICK = 0.1
WORKERS = range(4)


def simulate(client_servers, get_step_seconds, seconds=60, send_probability=1.0):
    """Every client sends one batch a tick, with `send_probability`.

    Returns each server's final client count, and the moves made once the loads had built up.
    """
    random.seed(0)
    routers = [Router(index) for index in range(3)]
    placements = {
        str(client): (server, routers[server].choose_worker(WORKERS))
        for client, server in enumerate(client_servers)
    }
    move_count = 0
    for tick in range(int(seconds / TICK)):
        counts = Counter(server for server, _ in placements.values())
        gauges = {index: router.get_gauges(len(WORKERS)) for index, router in enumerate(routers)}
        for client, (server, worker) in random.sample(list(placements.items()), len(placements)):
            if random.random() > send_probability:
                continue
            router = routers[server]
            router.record_batch(client, worker, 1_000_000)
            router.step_seconds.append(get_step_seconds(server, counts[server]))
            peers = {index: each for index, each in gauges.items() if index != server}
            target = router.choose_move(tick * TICK, client, worker, WORKERS, peers)
            if target is not None:
                placements[client] = (target, routers[target].choose_worker(WORKERS))
                move_count += tick * TICK > DECAY_SECONDS
        for index, router in enumerate(routers):
            router.decay(TICK, 0)
            if tick % 10 == 0:
                peers = [gauges[peer] for peer in gauges if peer != index]
                router.adjust_capacity(peers, len(WORKERS), False)
    counts = Counter(server for server, _ in placements.values())
    return [counts[index] for index in range(3)], move_count


def test_a_returned_server_gets_its_share():
    counts, _ = simulate([0, 1] * 60, lambda server, client_count: 0.2, seconds=20)
    assert counts == pytest.approx([40, 40, 40], abs=4)


def test_a_server_of_half_the_speed_gets_about_half_the_clients():
    counts, _ = simulate([0, 1, 2] * 40, lambda server, count: count * (2 if server == 0 else 1))
    assert counts == pytest.approx([26, 47, 47], abs=5)


def test_noisy_loads_of_equal_servers_move_few_clients():
    counts, move_count = simulate([0, 1, 2] * 40, lambda server, count: 0.2, send_probability=0.1)
    assert counts == pytest.approx([40, 40, 40], abs=4)
    assert move_count < 60  # Of 7,000 steps.


def measure_capacities(batch_counts, step_seconds):
    """Return a server's capacity after each second. Its peers take 0.2 s for 100 batches."""
    router, capacities = Router(0), []
    peers = [{"load": 100.0, "capacity": 4.0, "median_step_seconds": 0.2}] * 2
    for batch_count, seconds in [(0, 0)] * 10 + list(zip(batch_counts, step_seconds, strict=True)):
        router.decay(100, 0)
        router.record_batch("a", 0, batch_count)
        router.step_seconds += [seconds] * batch_count
        router.adjust_capacity(peers, len(WORKERS), False)
        capacities.append(router.get_gauges(len(WORKERS))["capacity"])
    return capacities[10:]


@pytest.mark.parametrize("batch_count", [6, 20])
def test_saturated_link_loses_its_capacity_at_once_and_regains_it(batch_count):
    capacities = measure_capacities([batch_count] * 5 + [0] * 60, [1.5] * 65)
    assert capacities[4] < 4 * batch_count / 100 / 5
    assert capacities[-1] > 2


@pytest.mark.parametrize(
    ("batch_counts", "step_seconds"), [([100] * 3, [0.2, 1.5, 0.2]), ([1] * 30, [5] * 30)]
)
def test_one_pause_or_a_lone_slow_client_costs_little_capacity(batch_counts, step_seconds):
    assert measure_capacities(batch_counts, step_seconds)[-1] > 3.8


@pytest.mark.parametrize("client_servers", [[0], [0, 1, 2] * 4])
def test_a_balanced_or_lone_client_is_not_moved(client_servers):
    assert simulate(client_servers, lambda server, client_count: 0.2)[1] == 0
