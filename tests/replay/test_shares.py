"""Replay grows with the live rows that exceed fair shares, and goes to the clients below theirs."""

import numpy as np
import pytest

from cutlayer.replay.shares import MAX_WEIGHT, MIN_WEIGHT, ShareTracker


class ShareModel:
    """Clients are named by their indices. All have just trained equally."""

    def __init__(self, client_count):
        self.generator = np.random.default_rng(0)
        self.sample_counts = {}
        self.suspended = set()
        self.tracker = ShareTracker({})
        self.train(range(client_count), 64 * client_count, client_count)

    def train(self, clients, batch_count, batches_per_update=8):
        for senders in self.generator.choice(clients, batch_count).reshape(-1, batches_per_update):
            for client in map(str, senders):
                self.sample_counts[client] = self.sample_counts.get(client, 0) + 32
            self.tracker.update_plan(dict(self.sample_counts), self.suspended)
        return self.tracker.plan

    def restart(self):
        self.tracker = ShareTracker(dict(self.sample_counts))
        self.tracker.update_plan(dict(self.sample_counts))


def get_drawn_fraction(plan, clients):
    weights = plan.draw_weights
    return sum(weights[str(client)] for client in clients) / sum(weights.values())


@pytest.mark.parametrize("client_count", [1, 24, 600])
def test_replay_is_minimal_while_all_clients_train(client_count):
    assert ShareModel(client_count).tracker.plan.weight == MIN_WEIGHT


def test_replay_grows_to_its_minimum_as_the_clients_of_a_new_network_earn_their_shares():
    tracker = ShareTracker({})
    for sample_count, expected_weight in (256, 0.25), (512, 0.5), (1024, 1), (2048, 1):
        tracker.update_plan(dict.fromkeys("abcd", sample_count))
        assert tracker.plan.weight == pytest.approx(expected_weight)
        assert tracker.plan.live_weight == 1


def test_many_joiners_do_not_lower_the_minimum_of_a_trained_network():
    sample_counts = dict.fromkeys("abcdefgh", 100_000)
    tracker = ShareTracker({})
    for joiner_count in range(0, 257, 32):
        tracker.update_plan(sample_counts | dict.fromkeys(map(str, range(600)), joiner_count))
        assert tracker.plan.weight > 0.85


def test_absent_third_gets_most_of_a_small_weight():
    plan = ShareModel(600).train(range(400), 20_000, 200)
    assert plan.weight == MIN_WEIGHT
    assert get_drawn_fraction(plan, range(400, 600)) > 0.75


@pytest.mark.parametrize("client_count", [8, 600])
def test_joiners_get_full_replay_from_their_first_batch(client_count):
    network = ShareModel(client_count)
    assert network.tracker.plan.get_weight("1000") == MAX_WEIGHT
    assert network.train(range(1000, 1004), 16).weight == MAX_WEIGHT
    plan = network.train(range(1000, 1004), 800)
    assert plan.weight > 0.8 * MAX_WEIGHT
    assert get_drawn_fraction(plan, range(client_count)) > 0.9


def test_few_remaining_clients_of_a_large_network_get_full_replay_within_64_batches():
    assert ShareModel(600).train(range(4), 64).weight == MAX_WEIGHT


def test_absent_client_with_one_batch_does_not_restrain_the_others():
    network = ShareModel(1)
    network.train(range(1, 9), 4, 1)
    plan = network.train([0], 200)
    full_count, small_count = network.sample_counts["0"], 4 * 32
    assert sorted(network.sample_counts.values())[-2] == 32
    min_weight = (full_count + small_count * 32 / 1024) / (full_count + small_count)
    assert plan.weight == pytest.approx(min_weight)


def test_clients_that_have_left_or_are_suspended_have_no_share():
    network = ShareModel(100)
    network.sample_counts |= {str(client): 0 for client in range(5, 70)}
    network.suspended = set(map(str, range(70, 100)))
    assert network.train(range(5), 400).weight == MIN_WEIGHT
    plan = network.train([0], 400)
    assert (plan.weight, set(plan.draw_weights)) == (MAX_WEIGHT, set("01234"))


@pytest.mark.parametrize(("client_count", "active_count"), [(40, 8), (600, 100)])
def test_restart_does_not_weaken_replay(client_count, active_count):
    network = ShareModel(client_count)
    assert network.train(range(active_count), 32 * active_count).weight == MAX_WEIGHT
    network.restart()
    assert network.tracker.plan.weight == MAX_WEIGHT
    assert {network.train(range(active_count), 8).weight for _ in range(200)} == {MAX_WEIGHT}


def test_replay_returns_to_its_minimum_after_a_restart_if_all_clients_train():
    network = ShareModel(600)
    network.restart()
    assert network.train(range(600), 1800, 60).weight == MIN_WEIGHT
