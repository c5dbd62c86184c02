"""The router in the seeded queue model, whose results are (samples/s, p99 in ms, moves/s)."""

import pytest

from benchmarks.routing_model import WORKERS, Model, NoMoves, Scenario
from cutlayer.commit.slowness import ROW_SECONDS_GAUGE, STEP_SECONDS_GAUGE
from cutlayer.server.compute_speed import EXPIRY_SECONDS, SAMPLE_COUNT, ComputeSpeed
from cutlayer.server.routing import Router

IDLE_PEERS = {1: Router(1).update_gauges(0.1, WORKERS, False, 0.0)}


def run_model(rate, policy=Router, start=25, end=30, **options):
    return Model(policy, Scenario(rate, start=start, end=end, **options), seed=0).run()


def test_returned_servers_get_their_share():
    assert run_model(70_000, fault="return")[0] > 69_000
    assert run_model(70_000, NoMoves, fault="return")[0] < 60_000


@pytest.mark.parametrize(("fault", "row_bytes"), [("cpu", 5000), ("link", 65_536)])
def test_slow_server_does_not_set_the_p99(fault, row_bytes):
    _, normal_p99, _ = run_model(20_000, row_bytes=row_bytes)
    options = {"fault": fault, "row_bytes": row_bytes, "start": 30, "end": 40}
    assert run_model(20_000, **options)[1] < 1.3 * normal_p99
    assert run_model(20_000, NoMoves, **options)[1] > 1.5 * normal_p99


def test_noisy_loads_move_few_clients():
    rate, _, moves_per_second = run_model(20_000)
    assert moves_per_second < 0.008 * rate / 32


def count_moves(clients, upload_seconds=0.0, link_delay=0.0):
    """Each client has a worker to itself, and takes 200 steps."""
    router, move_count = Router(0), 0
    for _ in range(200):
        for worker, client in enumerate(clients):
            router.record_batch(client, worker, 32, True)
            move_count += router.choose_move(client, worker, WORKERS, IDLE_PEERS) is not None
            upload = upload_seconds * (client == "slow")
            router.record_stages(worker, {"upload": [upload], "compute": [0.02]})
        router.update_gauges(0.1, WORKERS, True, link_delay)
    return move_count


@pytest.mark.parametrize("clients", [["a"], ["slow"], ["slow", "a", "b"]])
def test_lone_or_slow_client_moves_nobody(clients):
    assert count_moves(clients, upload_seconds=5.0) == 0


def test_lone_client_leaves_a_server_with_a_slow_link():
    assert count_moves(["a"], link_delay=0.5) > 100


def test_compute_speed_ignores_a_cold_start_and_expires():
    speed = ComputeSpeed()
    for seconds in [3.0] + [0.5] * (SAMPLE_COUNT - 1):
        assert not any(speed.get_gauges(0).values())
        speed.record_admission(8, 0)
        speed.record_computations([seconds])
    assert speed.get_gauges(EXPIRY_SECONDS) == {STEP_SECONDS_GAUGE: 0.5, ROW_SECONDS_GAUGE: 0.0625}
    assert not any(speed.get_gauges(EXPIRY_SECONDS + 1).values())
