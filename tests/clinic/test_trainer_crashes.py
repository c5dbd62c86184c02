"""A model check of resume: the pending steps of crashed runs commit at any later time."""

import random
from collections import Counter, deque

import pytest

from cutlayer import PendingStep, StepConflictError
from cutlayer.clinic import schedule
from cutlayer.clinic.checkpoint import CheckpointStore
from tests.clinic.test_trainer import CrashError, LedgerClient, train


class WindowLedgerClient(LedgerClient):
    """Each run's window commits in order up to a conflict. Equal batches are duplicates."""

    def __init__(self, state_directory, generator):
        super().__init__(state_directory, generator.random() < 0.5)
        self.generator = generator
        self.windows = []

    def start_run(self, calls_until_crash):
        self.windows.append(deque())
        self.calls_until_crash, self.error = calls_until_crash, None

    def get_session(self, timeout=None):
        session = super().get_session()
        self._commit_some_steps()
        return session

    def submit_step(self, activations, labels, step_id):
        self._commit_until(lambda: len(self.windows[-1]) < 8)
        self.windows[-1].append((step_id, labels.tolist()))
        return PendingStep(step_id, activations.detach(), 1.0, None)

    def flush(self, timeout):
        self._commit_until(lambda: not self.windows[-1])

    def _commit_until(self, condition):
        self.calls_until_crash -= 1
        if self.calls_until_crash < 0:
            raise CrashError
        self._commit_some_steps()
        while not condition():
            self._commit_some_steps()
        error, self.error = self.error, None
        if error:
            raise error

    def _commit_some_steps(self):
        while any(self.windows) and self.generator.random() < 0.3:
            window = self.generator.choice([each for each in self.windows if each])
            step_id, batch = window[0]
            if step_id == len(self.batches) + 1:
                self.batches.append(batch)
            if self.batches[step_id - 1] == batch:
                window.popleft()
                continue
            if window is self.windows[-1]:
                self.error = StepConflictError()
                self.error.unapplied_step_ids = tuple(dict(window))
            window.clear()


def find_wrong_counts(directory, seed, crash_count, removed_share):
    """Return the samples that one epoch trained twice, or never although every run had them."""
    generator = random.Random(seed)
    (directory / str(seed)).mkdir()
    ledger = WindowLedgerClient(directory / str(seed), generator)
    constant_samples = set(range(120))
    for run_index in range(crash_count + 1):
        is_last = run_index == crash_count
        sample_count = generator.choice([120, 160])
        samples = [each for each in range(sample_count) if generator.random() >= removed_share]
        constant_samples &= set(samples)
        ledger.start_run(10**9 if is_last else generator.randrange(8))
        try:
            train(ledger, samples, epochs=1, batch_size=generator.choice([4, 4, 7]))
        except CrashError:
            assert not is_last
    assert not CheckpointStore(ledger.state_directory).is_record_incomplete()
    counts = Counter(ledger.list_samples())
    return {each for each in counts if counts[each] > 1} | constant_samples - counts.keys()


@pytest.mark.parametrize(("crash_count", "removed_share"), [(1, 0.1), (4, 0), (4, 0.1)])
def test_each_sample_is_trained_once(tmp_path, crash_count, removed_share):
    for seed in range(20):
        assert not find_wrong_counts(tmp_path, seed, crash_count, removed_share), seed


def test_check_finds_a_fence_that_ignores_the_digest(tmp_path, monkeypatch):
    monkeypatch.setattr(
        schedule.Fence,
        "is_committed",
        lambda fence, session, _: session.last_step_id >= fence.step_id,
    )
    assert any(find_wrong_counts(tmp_path, seed, 4, 0.1) for seed in range(20))
