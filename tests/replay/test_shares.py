"""Replay grows with the live rows that exceed fair shares, and goes to the clients below theirs."""

import numpy as np
import pytest

from cutlayer.protocol.records import LedgerEntry
from cutlayer.replay.shares import MAX_WEIGHT, MIN_WEIGHT, ShareTracker


class ShareModel:
    """Clients are named by their indices. All have just trained equally.

    `get_frequencies` returns how often a client has each label.
    """

    def __init__(self, client_count, get_frequencies=lambda client: ()):
        self.generator = np.random.default_rng(0)
        self.get_frequencies = get_frequencies
        self.ledger = {}
        self.batch_count = 0
        self.suspended = set()
        self.tracker = ShareTracker({})
        self.train(range(client_count), 64 * client_count, client_count)

    @property
    def sample_counts(self):
        return {client: entry.sample_count for client, entry in self.ledger.items()}

    def train(self, clients, batch_count, batches_per_update=8, row_count=32):
        for senders in self.generator.choice(clients, batch_count).reshape(-1, batches_per_update):
            for client in senders.tolist():
                self.batch_count += 1
                step_id = self.ledger.get(str(client), LedgerEntry()).step_id + 1
                sample_count = row_count * step_id
                counts = tuple(int(sample_count * each) for each in self.get_frequencies(client))
                entry = LedgerEntry(step_id, b"", counts, self.batch_count, sample_count)
                self.ledger[str(client)] = entry
            self.tracker.update_plan(self.ledger, self.suspended)
        return self.tracker.plan

    def restart(self):
        self.tracker = ShareTracker(self.ledger)
        self.tracker.update_plan(self.ledger)


def create_ledger(sample_counts):
    """All clients have just sent a batch."""
    batch_count = sum(sample_counts.values()) // 32
    return {
        client: LedgerEntry(count // 32, batch_index=batch_count, sample_count=count)
        for client, count in sample_counts.items()
    }


def get_drawn_fraction(plan, clients):
    weights = plan.draw_weights
    return sum(weights[str(client)] for client in clients) / sum(weights.values())


@pytest.mark.parametrize("client_count", [1, 24, 600])
def test_replay_is_minimal_while_all_clients_train(client_count):
    assert ShareModel(client_count).tracker.plan.weight == MIN_WEIGHT


def test_replay_grows_to_its_minimum_as_the_clients_of_a_new_network_earn_their_shares():
    tracker = ShareTracker({})
    for sample_count, expected_weight in (256, 0.25), (512, 0.5), (1024, 1), (2048, 1):
        tracker.update_plan(create_ledger(dict.fromkeys("abcd", sample_count)))
        assert tracker.plan.weight == pytest.approx(expected_weight)
        assert tracker.plan.live_weight == 1


def test_many_joiners_do_not_lower_the_minimum_of_a_trained_network():
    sample_counts = dict.fromkeys("abcdefgh", 100_000)
    tracker = ShareTracker({})
    for joiner_count in range(0, 257, 32):
        tracker.update_plan(
            create_ledger(sample_counts | dict.fromkeys(map(str, range(600)), joiner_count))
        )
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
    network.ledger |= {str(client): LedgerEntry() for client in range(5, 70)}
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


@pytest.mark.parametrize(("absent_count", "joiner_count"), [(2, 12), (1, 20), (24, 48)])
def test_joiners_that_outnumber_the_absent_clients_do_not_lower_replay(absent_count, joiner_count):
    network, joiners = ShareModel(absent_count), range(100, 100 + joiner_count)
    network.train(joiners, 32 * absent_count)
    assert {network.train(joiners, 8 * joiner_count).weight for _ in range(20)} == {MAX_WEIGHT}
    assert get_drawn_fraction(network.tracker.plan, range(absent_count)) > 0.75
    network.restart()
    assert network.train(joiners, 64 * joiner_count).weight == MAX_WEIGHT
    everyone = [*range(absent_count), *joiners]
    assert network.train(everyone, 32 * len(everyone)).weight == MIN_WEIGHT


def test_absent_first_clients_do_not_restrain_a_large_network():
    plan = ShareModel(4).train(range(4, 600), 36_000, 600)
    assert plan.weight == MIN_WEIGHT
    assert 0.2 < get_drawn_fraction(plan, range(4)) < 0.5


@pytest.mark.parametrize("present_count", [4, 99])
@pytest.mark.parametrize("other_frequency", [0, 0.0005])
def test_only_teacher_of_a_label_gets_much_of_a_full_replay(present_count, other_frequency):
    network = ShareModel(100, lambda client: (0.5, other_frequency if client else 0.3))
    assert network.tracker.plan.weight == MIN_WEIGHT
    plan = network.train(range(1, 1 + present_count), 4000, 100)
    assert plan.weight == MAX_WEIGHT
    assert get_drawn_fraction(plan, [0]) > 0.4


def test_absent_client_with_one_stray_label_does_not_raise_replay():
    network = ShareModel(100, lambda client: (0.5, 0 if client else 0.001))
    assert network.ledger["0"].label_counts[1] > 0
    assert network.train(range(1, 100), 4000, 100).weight == MIN_WEIGHT


def test_absent_third_with_other_label_mixes_gets_a_small_weight():
    frequencies = np.random.default_rng(0).dirichlet(np.full(14, 0.5), 600)
    plan = ShareModel(600, frequencies.__getitem__).train(range(400), 20_000, 200)
    assert plan.weight == MIN_WEIGHT
    assert get_drawn_fraction(plan, range(400, 600)) > 0.75


def test_absent_clients_are_not_listed_while_most_others_train():
    model = ShareModel(24)
    assert not model.train(range(4, 24), 2048).absent_clients
    assert model.train([22, 23], 512).absent_clients == set(map(str, range(22)))


def test_absent_teacher_is_listed_beside_a_joiner_with_as_many_positives():
    model = ShareModel(3, lambda client: (0.5 * (client in (0, 3)),))
    plan = model.train([1, 2, 3], 1024)
    assert plan.weight < MAX_WEIGHT
    assert plan.absent_clients == {"0"}


@pytest.mark.parametrize("client_count", [1, 3])
@pytest.mark.parametrize("row_count", [128, 512])
@pytest.mark.parametrize("sample_count", [1024, 32_768])
def test_absence_does_not_depend_on_a_joiners_batch_size(client_count, row_count, sample_count):
    plan, expected = (
        ShareModel(client_count).train([client_count], sample_count // size, 512 // size, size)
        for size in (row_count, 32)
    )
    assert plan.absent_clients == expected.absent_clients == set(map(str, range(client_count)))
    assert plan.weight == pytest.approx(expected.weight)
    assert plan.draw_weights == pytest.approx(expected.draw_weights)


def test_clients_that_all_send_large_batches_are_not_absent():
    model = ShareModel(1)
    model.ledger, model.batch_count = {}, 0
    plan = model.train(range(24), 64 * 24, 24, row_count=512)
    assert plan.weight == MIN_WEIGHT
    assert not plan.absent_clients


def test_fade_grows_with_an_absence_survives_a_restart_and_ends_with_a_step():
    model = ShareModel(2)
    assert model.train([1], 48).fades == {}
    assert model.train([1], 80).fades == {"0": pytest.approx(0.5, abs=0.2)}
    assert model.train([1], 128).fades == {"0": 1}
    model.restart()
    assert model.tracker.plan.fades == {"0": 1}
    assert model.train([0], 8).fades == {}
