"""The router in the seeded queue model, whose results are (samples/s, p99 in ms, moves/s)."""

import statistics

import pytest

from cutlayer.commit.slowness import ROW_SECONDS_GAUGE, STEP_SECONDS_GAUGE
from cutlayer.server.node.steps.compute_speed import EXPIRY_SECONDS, SAMPLE_COUNT, ComputeSpeed
from cutlayer.server.node.steps.routing import LoadBalancer
from experiments.routing_model import FAULT_AT, WORKERS, Model, NoMoves, RoutingScenario

IDLE_PEERS = {1: LoadBalancer(1).update_gauges(0.1, WORKERS, False, 0.0)}


def run_model(rate, policy=LoadBalancer, start=25, end=30, **options):
    return Model(policy, RoutingScenario(rate, start=start, end=end, **options), seed=0).run()


def test_returned_servers_get_their_share():
    assert run_model(70_000, fault="return")[0] > 69_000
    assert run_model(70_000, NoMoves, fault="return")[0] < 60_000


@pytest.mark.parametrize(("fault", "row_bytes"), [("cpu", 5000), ("link", 65_536)])
def test_slow_server_does_not_set_the_p99(fault, row_bytes):
    _, normal_p99, _ = run_model(20_000, row_bytes=row_bytes)
    options = {"fault": fault, "row_bytes": row_bytes, "start": 30, "end": 40}
    assert run_model(20_000, **options)[1] < 1.3 * normal_p99
    assert run_model(20_000, NoMoves, **options)[1] > 1.5 * normal_p99


class RecoveringModel(Model):
    """Server 2 is 20 times as slow for `fault_seconds`. `step_count` counts its measured steps."""

    def __init__(self, fault_seconds, start, seed):
        super().__init__(
            LoadBalancer, RoutingScenario(20_000, start=start, end=start + 5), seed=seed
        )
        self.step_count = 0
        self._fault_seconds = fault_seconds

    def _inject_fault(self):
        yield FAULT_AT
        self._servers[2].row_seconds *= 20
        yield FAULT_AT + self._fault_seconds
        self._servers[2].row_seconds /= 20

    def _run_step(self, name, index, worker, row_count):
        self.step_count += index == 2 and self._now >= self._scenario.start
        return super()._run_step(name, index, worker, row_count)


def count_steps(fault_seconds, start, seed=0):
    model = RecoveringModel(fault_seconds, start, seed)
    model.run()
    return model.step_count


def test_server_regains_clients_after_a_slow_period():
    normal_count = count_steps(fault_seconds=0, start=25)
    assert count_steps(fault_seconds=10, start=25) < 0.05 * normal_count
    assert count_steps(fault_seconds=10, start=85) > 0.5 * normal_count


def test_recovered_server_regains_most_of_its_steps_in_the_median_run():
    shares = [count_steps(10, 85, seed) / count_steps(0, 25, seed) for seed in range(1, 8)]
    assert statistics.median(shares) > 0.5


@pytest.mark.parametrize("seed", range(24))
def test_stall_costs_a_server_few_steps(seed):
    normal_count = count_steps(fault_seconds=0, start=22, seed=seed)
    assert count_steps(fault_seconds=0.3, start=22, seed=seed) > 0.95 * normal_count


def test_noisy_loads_move_few_clients():
    rate, _, moves_per_second = run_model(20_000)
    assert moves_per_second < 0.008 * rate / 32


def count_moves(clients, upload_seconds=0.0, link_delay=0.0):
    """Each client has a worker to itself, and takes 200 steps."""
    router, move_count = LoadBalancer(0), 0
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


def test_router_keeps_no_name_of_an_absent_client():
    router = LoadBalancer(0)
    for _ in range(3):
        router.record_batch("leaver", 0, 32, is_trained=True)
    router.record_stages(0, {"compute": [0.01] * 3})
    router.update_gauges(0.1, [0], False, 0.0)
    assert router.choose_move("leaver", 0, [0], {}) is None
    for _ in range(2):
        router.update_gauges(10.0, [0], False, 0.0)
    assert "leaver" not in repr(vars(router))
