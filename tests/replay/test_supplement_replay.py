"""Replay protects idle clients as soon as another client's labels change abruptly."""

import pytest
import torch
from torch.nn import functional

from cutlayer.model.losses import CrossEntropyLoss, MultilabelLoss
from cutlayer.protocol.records import LedgerEntry
from cutlayer.replay.shares import MAX_WEIGHT, MIN_WEIGHT, ShareTracker

MIXED_FREQUENCIES = (0.84, 0.08, 0.08, 0.0)
NEGATIVE_FREQUENCIES = (1.0, 0.0, 0.0, 0.0)
POSITIVE_FREQUENCIES = (0.0, 1.0, 0.0, 0.0)


class TrackedLedger:
    """The clients a to d have trained equally on MIXED_FREQUENCIES."""

    def __init__(self, is_softmax):
        self.is_softmax, self.generator = is_softmax, torch.Generator().manual_seed(0)
        self.loss = CrossEntropyLoss(4, True) if is_softmax else MultilabelLoss(True, (), True)
        self.entries, self.batch_count, self.tracker = {}, 0, ShareTracker({})
        self.train_batches("abcd" * 48, MIXED_FREQUENCIES)

    def train_batches(self, clients, frequencies):
        """Return the plan after one batch for each item of `clients`."""
        for client in clients:
            labels = torch.tensor(frequencies).multinomial(32, True, generator=self.generator)
            if not self.is_softmax:
                labels = functional.one_hot(labels, 4)[:, 1:]
            entry = self.entries.get(client, LedgerEntry())
            counts = self.loss.add_label_counts(entry.label_counts, labels)
            recent_counts = self.loss.add_recent_counts(entry.recent_counts or (), labels, counts)
            self.batch_count += 1
            self.entries[client] = LedgerEntry(
                step_id=entry.step_id + 1,
                label_counts=counts,
                batch_index=self.batch_count,
                sample_count=entry.sample_count + 32,
                recent_counts=recent_counts,
            )
            self.tracker.update_plan(self.entries)
        return self.tracker.plan


@pytest.fixture(params=[False, True], ids=["multilabel", "cross_entropy"])
def ledger(request):
    return TrackedLedger(request.param)


DELAY_MARK = pytest.mark.xfail(reason="chance explains the first batch of negatives", strict=True)


@pytest.mark.parametrize(
    ("frequencies", "batch_count"),
    [
        (POSITIVE_FREQUENCIES, 1),
        (NEGATIVE_FREQUENCIES, 5),
        pytest.param(NEGATIVE_FREQUENCIES, 1, marks=DELAY_MARK),
    ],
)
def test_supplement_makes_idle_clients_absent(ledger, frequencies, batch_count):
    plan = ledger.train_batches("a" * batch_count, frequencies)
    assert (plan.weight, plan.absent_clients, plan.fades) == (MAX_WEIGHT, set("bcd"), {})


def test_shuffled_rows_keep_the_minimum_weight(ledger):
    for client in "abcd" * 50:
        plan = ledger.train_batches(client, MIXED_FREQUENCIES)
        assert (plan.weight, plan.absent_clients) == (MIN_WEIGHT, set())


def test_finished_supplement_does_not_slow_the_other_clients(ledger):
    ledger.train_batches("aa", POSITIVE_FREQUENCIES)
    assert ledger.train_batches("b", MIXED_FREQUENCIES).weight == MIN_WEIGHT


def test_supplements_of_all_clients_keep_the_minimum_weight(ledger):
    assert ledger.train_batches("abcd", POSITIVE_FREQUENCIES).weight == MIN_WEIGHT


def test_idle_clients_with_reset_windows_become_absent(ledger):
    ledger.train_batches("bcd", POSITIVE_FREQUENCIES)
    assert ledger.train_batches("a" * 5, POSITIVE_FREQUENCIES).absent_clients == set("bcd")
