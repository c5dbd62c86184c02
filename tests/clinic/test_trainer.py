"""Resume, against an in-memory ledger that can fail at a chosen step."""

import contextlib
import errno
import os
import shutil
import types
from collections import Counter
from concurrent.futures import Future

import msgspec
import numpy as np
import pytest
import torch
import xxhash
from torch import nn
from torch.utils.data import TensorDataset

from cutlayer import PendingStep, StepGapError, Trainer
from cutlayer.client.state import DirectSteps, StateDirectory
from cutlayer.client.steps.sender import SendMode
from cutlayer.clinic import tensor_file, trainer
from cutlayer.clinic.checkpoint import Checkpoint, CheckpointStore
from cutlayer.clinic.schedule import Schedule, compute_sample_ids
from cutlayer.clinic.thresholds import Thresholds
from cutlayer.protocol.errors import ConfigurationError, FormatVersionError, StepConflictError
from cutlayer.protocol.public_files import PublicFiles
from cutlayer.protocol.task import ClinicSettings, TaskSettings
from cutlayer.reference.model import ACTIVATION_SHAPE, build_head

TASK = TaskSettings("unused:tail", (2,), class_count=1000, max_batch_size=16)


class CrashError(Exception):
    pass


def compute_digest(batch):
    return xxhash.xxh3_64_digest(str(batch).encode())


class LedgerClient:
    """Applies each step ID once, and records the labels, which here identify the samples."""

    use_task_wire_format = contextlib.nullcontext

    def __init__(self, state_directory, overlap_steps=False):
        self.state_directory = state_directory
        self.clinic = ClinicSettings(overlap_steps=overlap_steps)
        self.task = TASK
        self.batches = []
        self.faults = {}
        self.in_flight = None
        self.recovery_number = 0
        self.recovery_numbers = ()

    def recover_from(self, step_id):
        del self.batches[step_id:]
        self.recovery_number += 1
        self.recovery_numbers += (self.recovery_number,)

    def get_session(self, timeout=None):
        return types.SimpleNamespace(
            task=self.task,
            clinic=self.clinic,
            public_files=PublicFiles(),
            get_input_scaling=lambda: None,
            releases=(),
            version=0,
            state="active",
            recovery_number=self.recovery_number,
            recovery_numbers=self.recovery_numbers,
            last_step_id=len(self.batches),
            label_counts=tuple(np.bincount(self.list_samples(), minlength=1000).tolist()),
            sample_count=sum(map(len, self.batches)),
            recent_digests=b"".join(map(compute_digest, self.batches[-64:])).hex(),
        )

    def start_submission(self, activations, labels, step_id, mode, record_digest):
        if record_digest:
            record_digest(compute_digest(labels.tolist()))
        future = Future()
        try:
            if mode is SendMode.PIPELINED and self.last_future.exception():
                raise StepGapError
            future.set_result(self.submit_step(activations, labels, step_id))
        except (CrashError, StepConflictError) as error:
            future.set_exception(error)
        self.last_future = future
        return future

    def flush(self, timeout):
        pass

    def submit_step(self, activations, labels, step_id):
        if self.in_flight:
            self.batches.append(self.in_flight)
            self.in_flight = None
        if step_id != len(self.batches) + 1:
            raise StepConflictError
        fault = self.faults.pop(step_id, None)
        if fault == "in flight":
            self.in_flight = labels.tolist()
        elif fault != "before commit":
            self.batches.append(labels.tolist())
        if fault not in (None, "resent"):
            raise CrashError
        return PendingStep(step_id, activations.detach(), 1.0, self.wait_for_step)

    async def wait_for_step(self, timeout):
        pass

    def list_samples(self):
        return [sample for batch in self.batches for sample in batch]


@pytest.fixture(params=[False, True], ids=["sequential", "overlapped"])
def ledger(tmp_path, request):
    (tmp_path / "state").mkdir()
    return LedgerClient(tmp_path / "state", request.param)


def create_trainer(ledger, optimizer=None):
    torch.manual_seed(len(ledger.batches))
    return Trainer(ledger, nn.Linear(1, 2), optimizer=optimizer)


def train(ledger, samples=range(30), epochs=2, batch_size=4, trainer=None):
    labels = torch.tensor(samples)
    dataset = TensorDataset(labels[:, None].float(), labels)
    keys = [f"scan-{sample}" for sample in samples]
    trainer = trainer or create_trainer(ledger)
    return trainer.train(dataset, epochs, batch_size=batch_size, sample_keys=keys)


def crash(ledger, step_id, fault, **options):
    ledger.faults[step_id] = fault
    with pytest.raises(CrashError):
        train(ledger, **options)


def assert_each_epoch_has_each_sample_once(ledger, epochs=2):
    samples = ledger.list_samples()
    assert len(samples) == 30 * epochs
    for epoch in range(epochs):
        assert sorted(samples[30 * epoch : 30 * epoch + 30]) == list(range(30))


@pytest.mark.parametrize("is_frozen", [False, True])
def test_running_statistics_are_those_of_the_trained_batches_after_few_steps(ledger, is_frozen):
    def create_head():
        norm = nn.BatchNorm1d(1)
        norm.running_mean.fill_(1000)
        if is_frozen:
            norm.eval().train = lambda mode: norm
        return nn.Sequential(norm, nn.Linear(1, 2))

    crash(ledger, 3, "before commit", batch_size=6, trainer=Trainer(ledger, create_head()))
    resumed = Trainer(ledger, create_head())
    train(ledger, epochs=1, batch_size=6, trainer=resumed)
    norm = resumed.head[0]
    # The mean of the samples is 14.5. A checkpoint may include a batch that was then repeated.
    assert norm.running_mean.item() == pytest.approx(1000 if is_frozen else 14.5, abs=3)
    assert (norm.momentum, len(norm._forward_pre_hooks)) == (0.1, 0)


def test_epochs_are_shuffled_and_count_across_runs(ledger):
    summary = train(ledger)
    assert (summary.completed_epochs, summary.last_step_id, summary.trained_samples) == (2, 16, 60)
    assert ledger.batches[:8] != ledger.batches[8:]
    assert train(ledger).trained_steps == train(ledger, epochs=1).trained_steps == 0
    assert train(ledger, epochs=3).trained_samples == 30
    assert_each_epoch_has_each_sample_once(ledger, epochs=3)


@pytest.mark.parametrize("fault", ["before commit", "after commit", "in flight"])
@pytest.mark.parametrize("step_id", [1, 5, 8, 16])
@pytest.mark.parametrize("batch_size", [4, 7])
def test_crash_trains_no_sample_twice(ledger, fault, step_id, batch_size):
    crash(ledger, step_id, fault)
    train(ledger, batch_size=batch_size)
    assert_each_epoch_has_each_sample_once(ledger)


def test_resent_step_counts_once(ledger):
    ledger.faults = {3: "resent", 8: "resent"}
    assert train(ledger).trained_steps == 16
    assert_each_epoch_has_each_sample_once(ledger)


@pytest.mark.parametrize("fault", ["before commit", "after commit", "in flight"])
def test_changed_dataset_finishes_the_epoch_with_untrained_samples(ledger, fault):
    crash(ledger, 3, fault, epochs=1)
    second = list(range(60, 9, -1))
    crash(ledger, 6, fault, epochs=1, samples=second)
    third = list(range(70))
    train(ledger, third, epochs=1)
    assert sorted(ledger.list_samples()) == third
    train(ledger, second, epochs=2)
    assert Counter(ledger.list_samples()) == Counter(third + second)
    assert len(CheckpointStore(ledger.state_directory).read_trained_ids()) == 70


@pytest.mark.parametrize("commit_time", ["last run", "before it", "before another run"])
def test_rows_restored_after_two_crashes_are_not_trained_again(ledger, commit_time):
    crash(ledger, 3, "in flight", epochs=1)
    late_step, ledger.in_flight = ledger.in_flight, None
    other_samples = sorted(set(range(30)) - set(late_step))
    crash(ledger, 3, "before commit", epochs=1, samples=other_samples)
    if commit_time == "last run":
        ledger.in_flight = late_step
    else:
        ledger.batches.append(late_step)
    if commit_time == "before another run":
        crash(ledger, 5, "before commit", epochs=1, samples=other_samples)
    train(ledger, epochs=1)
    assert set(Counter(ledger.list_samples()).values()) == {1}


def test_late_steps_of_one_row_skip_no_sample_of_the_next_epoch(ledger):
    order = Schedule(frozenset(ids := compute_sample_ids(f"scan-{i}" for i in range(8))))
    samples = [ids.index(sample_id) for sample_id in order.compute_order(0)]
    crash(ledger, 5, "before commit", samples=range(8), epochs=1, batch_size=1)
    train(ledger, samples[:5], epochs=1, batch_size=1)
    # The crashed run's steps 6 and 7 follow an equal step 5, so they can still commit.
    ledger.batches += [[sample] for sample in samples[5:7]]
    train(ledger, samples[:5], epochs=2, batch_size=1)
    assert sorted(ledger.list_samples()[7:]) == sorted(samples[:5])


def test_late_step_that_ends_the_last_epoch_keeps_its_schedule(ledger):
    crash(ledger, 1, "in flight", samples=range(8), epochs=1, batch_size=8)
    assert train(ledger, range(4), epochs=1).trained_samples == 0
    assert train(ledger, range(4), epochs=2).trained_samples == 4


@pytest.mark.parametrize("second_fault", ["before commit", "in flight"])
@pytest.mark.parametrize("batch_size", [3, 16])
@pytest.mark.parametrize("first_sample", [0, 10], ids=["added", "also_removed"])
def test_late_step_of_either_of_two_crashed_runs_is_not_trained_again(
    ledger, second_fault, batch_size, first_sample
):
    crash(ledger, 3, "in flight", epochs=1, batch_size=7)
    first_step, ledger.in_flight = ledger.in_flight, None
    crash(ledger, 3, second_fault, epochs=1, samples=range(first_sample, 60), batch_size=batch_size)
    ledger.in_flight = ledger.in_flight or first_step
    train(ledger, range(first_sample, 90), epochs=1)
    assert Counter(ledger.list_samples()) == Counter(
        {*ledger.list_samples(), *range(first_sample, 90)}
    )


@pytest.mark.parametrize("is_backup_empty", [False, True])
def test_restored_state_directory_trains_no_sample_twice(ledger, tmp_path, is_backup_empty, caplog):
    if not is_backup_empty:
        crash(ledger, 3, "after commit")
    shutil.copytree(ledger.state_directory, tmp_path / "backup")
    crash(ledger, 9, "after commit", batch_size=5)
    ledger.state_directory = tmp_path / "backup"
    train(ledger, batch_size=3)
    assert_each_epoch_has_each_sample_once(ledger)
    assert "applied step 9" in caplog.text


def test_schedule_of_release_0_3_0_keeps_its_order(ledger):
    ids = compute_sample_ids(f"scan-{sample}" for sample in range(30))
    header = {"sample_ids": ids[1:], "leading_ids": ids[5:9], "uncertain_ids": ids[:1]}
    (directory := ledger.state_directory / "training").mkdir()
    tensor_file.write_tensor_file(directory / "schedule.safetensors", header, {})
    ledger.batches.append([5, 6, 7, 8])
    train(ledger, epochs=1)
    assert sorted(ledger.list_samples()) == list(range(1, 30))


def test_steps_that_a_restored_cluster_lost_are_trained_again(ledger):
    crash(ledger, 7, "after commit")
    del ledger.batches[2:]
    train(ledger)
    assert_each_epoch_has_each_sample_once(ledger)


@pytest.mark.parametrize("backup_step_id", [0, 3, 8, 10, 11, 12, 14, 19, 24, 25, 27])
def test_lost_steps_are_trained_again_after_the_samples_changed(ledger, backup_step_id):
    crash(ledger, 10, "after commit", epochs=3)
    train(ledger, range(5, 33), epochs=3)
    train(ledger, range(5, 40), epochs=5)
    ledger.recover_from(backup_step_id)
    kept_counts = Counter(ledger.list_samples())
    assert train(ledger, range(5, 40), epochs=5).completed_epochs == 5
    counts = Counter(ledger.list_samples())
    assert {counts[sample] for sample in range(5, 30)} == {5}
    assert all(counts[sample] == kept_counts[sample] for sample in range(5))
    complete_epoch_count = min(kept_counts[sample] for sample in range(5, 30))
    assert {counts[sample] for sample in range(33, 40)} == {5 - complete_epoch_count}
    assert len(CheckpointStore(ledger.state_directory).read_trained_ids()) == 40


def test_second_recovery_returns_to_a_schedule_from_before_the_first(ledger):
    for epochs in range(1, 5):
        train(ledger, range(20 + 4 * epochs), epochs)
    for backup_step_id in (15, 7):
        ledger.recover_from(backup_step_id)
        train(ledger, range(50), epochs=4)
        assert {ledger.list_samples().count(sample) for sample in range(24)} == {4}


@pytest.mark.parametrize("recovery_numbers", [(), (2,)], ids=["originals", "second recovery"])
def test_abandoned_recovery_repeats_no_epoch(ledger, recovery_numbers):
    train(ledger, range(8), epochs=4)
    train(ledger, range(24), epochs=5)
    original_batches = ledger.batches.copy()
    ledger.recover_from(2)
    train(ledger, range(28), epochs=2)
    ledger.batches = original_batches
    ledger.recovery_number, ledger.recovery_numbers = sum(recovery_numbers), recovery_numbers
    train(ledger, range(24), epochs=6)
    assert Counter(ledger.list_samples()) == Counter([*range(8)] * 4 + [*range(24)] * 2)
    store = CheckpointStore(ledger.state_directory)
    assert len(store.read_trained_ids()) == 28 and not store.is_record_incomplete()


@pytest.mark.parametrize("other_numbers", [(), (2,)], ids=["originals", "older backup"])
def test_schedule_of_a_recovery_survives_training_on_another_branch(ledger, other_numbers):
    train(ledger, range(8), epochs=1)
    backup_batches = ledger.batches.copy()
    ledger.recover_from(len(backup_batches))
    train(ledger, range(8), epochs=4)
    train(ledger, range(24), epochs=5)
    recovered_batches, ledger.batches = ledger.batches, backup_batches
    ledger.recovery_number, ledger.recovery_numbers = sum(other_numbers), other_numbers
    train(ledger, range(24), epochs=2)
    ledger.batches = recovered_batches
    ledger.recovery_number, ledger.recovery_numbers = 3, (1, 3)
    train(ledger, range(24), epochs=6)
    assert Counter(ledger.list_samples()) == Counter([*range(8)] * 4 + [*range(24)] * 2)


@pytest.mark.parametrize("has_unrecorded_steps", [False, True])
def test_record_of_release_0_5_0_survives_an_abandoned_recovery(ledger, has_unrecorded_steps):
    train(ledger, epochs=5)
    store = CheckpointStore(ledger.state_directory)
    store.save_schedule(msgspec.structs.replace(store.read_schedule(), max_sample_count=None))
    original_batches = ledger.batches * (4 if has_unrecorded_steps else 1)
    ledger.recover_from(2)
    train(ledger, epochs=3)
    ledger.batches = original_batches
    ledger.recovery_number, ledger.recovery_numbers = 2, (2,)
    train(ledger, epochs=5)
    assert store.is_record_incomplete() == has_unrecorded_steps


def test_samples_of_a_lost_first_step_for_a_new_set_count_as_trained(ledger):
    train(ledger, range(8), epochs=1)
    crash(ledger, 3, "after commit", samples=range(8, 12), epochs=2)
    ledger.recover_from(1)
    train(ledger, range(8), epochs=2)
    assert Counter(ledger.list_samples()) == Counter([*range(8)] * 2)
    assert len(CheckpointStore(ledger.state_directory).read_trained_ids()) == 12


@pytest.mark.parametrize("backup_step_id", [None, 1, 2, 4, 5, 9])
def test_direct_steps_within_an_epoch_skip_no_sample(ledger, backup_step_id):
    crash(ledger, 3, "before commit")
    steps = DirectSteps(first_sample_count=8, sent_sample_count=15)
    StateDirectory(ledger.state_directory).write_direct_steps(steps)
    ledger.batches += [[999] * 5] * 3
    train(ledger)
    if backup_step_id:
        ledger.recover_from(backup_step_id)
        train(ledger)
    ledger.batches = [batch for batch in ledger.batches if 999 not in batch]
    assert_each_epoch_has_each_sample_once(ledger)


def send_direct_steps(ledger, step_count):
    state = StateDirectory(ledger.state_directory)
    steps = state.read_direct_steps() or DirectSteps(first_sample_count=0)
    steps = steps.follow_ledger(ledger.get_session())
    for _ in range(step_count):
        ledger.batches.append(batch := [999] * 5)
        steps = steps.add_step(len(ledger.batches), compute_digest(batch), len(batch))
    state.write_direct_steps(steps)


@pytest.mark.parametrize("backup_step_id", [0, 3, 8, 10, 12, 17, 19, 21, 22])
@pytest.mark.parametrize("direct_step_count", [0, 1, 20, 70])
def test_direct_steps_before_and_after_a_recovery_skip_no_sample(
    ledger, backup_step_id, direct_step_count
):
    train(ledger, epochs=1)
    send_direct_steps(ledger, 3)
    train(ledger)
    send_direct_steps(ledger, 3)
    ledger.recover_from(backup_step_id)
    if direct_step_count:
        send_direct_steps(ledger, direct_step_count)
    train(ledger)
    ledger.batches = [batch for batch in ledger.batches if 999 not in batch]
    assert_each_epoch_has_each_sample_once(ledger)


@pytest.mark.parametrize("committed_count", [0, 1, 2])
@pytest.mark.parametrize("late_count", [0, 1, 2])
@pytest.mark.parametrize("fault", [None, "before commit", "after commit", "in flight"])
@pytest.mark.parametrize("earlier_samples", [range(30), range(20)])
def test_pending_direct_steps_skip_no_sample(
    ledger, committed_count, late_count, fault, earlier_samples
):
    crash(ledger, 3, "before commit", samples=earlier_samples)
    send_direct_steps(ledger, 4)
    del ledger.batches[2 + committed_count :]
    late_batches, submit_step = [[999] * 5] * late_count, ledger.submit_step

    def submit_after_late_step(*arguments):
        if late_batches:
            ledger.batches.append(late_batches.pop())
        return submit_step(*arguments)

    ledger.submit_step = submit_after_late_step
    if fault:
        crash(ledger, 3 + committed_count + late_count, fault)
    train(ledger)
    assert StateDirectory(ledger.state_directory).read_direct_steps() is None
    ledger.batches = [batch for batch in ledger.batches if 999 not in batch]
    assert_each_epoch_has_each_sample_once(ledger)


def test_many_direct_steps_after_the_first_step_for_a_new_set_repeat_no_sample(ledger):
    train(ledger, range(40), epochs=1, batch_size=8)
    crash(ledger, 6, "after commit", batch_size=16)
    send_direct_steps(ledger, 70)
    train(ledger)
    assert {ledger.list_samples().count(sample) for sample in range(30)} == {2}


def test_long_run_after_a_refused_direct_step_repeats_no_sample(ledger):
    steps = DirectSteps(first_sample_count=0).follow_ledger(ledger.get_session())
    crash(ledger, 80, "after commit", samples=range(200), epochs=1, batch_size=2)
    refused_step = steps.add_step(1, compute_digest([999] * 5), 5)
    StateDirectory(ledger.state_directory).write_direct_steps(refused_step)
    train(ledger, range(200), epochs=1, batch_size=16)
    assert sorted(ledger.list_samples()) == list(range(200))


@pytest.mark.parametrize("committed_count", [0, 1])
def test_long_run_after_lost_direct_steps_repeats_no_sample(ledger, committed_count):
    send_direct_steps(ledger, 3)
    del ledger.batches[committed_count:]
    crash(ledger, 80, "after commit", samples=range(200), epochs=1, batch_size=2)
    train(ledger, range(200), epochs=1, batch_size=16)
    assert sorted(ledger.list_samples()[5 * committed_count :]) == list(range(200))


def test_direct_steps_do_not_hide_a_recovery_to_an_earlier_set(ledger):
    train(ledger, range(20), epochs=3)
    train(ledger, epochs=4)
    ledger.recover_from(5)
    steps = DirectSteps(first_sample_count=20, sent_sample_count=100)
    StateDirectory(ledger.state_directory).write_direct_steps(steps)
    ledger.batches += [[999] * 5] * 20
    train(ledger, epochs=4)
    assert {ledger.list_samples().count(sample) for sample in range(20)} == {4}


def test_steps_of_another_copy_after_a_recovery_are_unrecorded(ledger):
    train(ledger, epochs=3)
    ledger.recover_from(8)
    train(ledger, epochs=1)
    ledger.batches.append([999] * 4)
    assert CheckpointStore(ledger.state_directory).compare_with_ledger(ledger.get_session()) == 4


def test_schedule_of_release_0_5_0_makes_up_for_the_lost_epochs(ledger):
    train(ledger, epochs=5)
    train(ledger, range(32), epochs=6)
    path = ledger.state_directory / "training/schedule.safetensors"
    header, _ = tensor_file.read_tensor_file(path, dict)
    del header["origin"], header["changes"], header["max_sample_count"]
    tensor_file.write_tensor_file(path, header, {})
    ledger.recover_from(8)
    train(ledger, range(32), epochs=6)
    assert {ledger.list_samples().count(sample) for sample in range(30)} == {6}


@pytest.mark.parametrize("backup_step_id", [0, 15])
def test_head_with_lost_steps_predicts_only_after_it_has_trained_again(ledger, backup_step_id):
    train(ledger)
    ledger.recover_from(backup_step_id)
    with pytest.raises(ConfigurationError, match="recovered from a backup"):
        create_trainer(ledger).create_classifier()
    train(ledger)
    ledger.recover_from(len(ledger.batches))
    assert sum(create_trainer(ledger).create_classifier().label_counts) == 60


def test_untrained_clinic_gets_no_probabilities_of_findings(ledger):
    ledger.task = TaskSettings("unused:tail", (2,), class_count=4, loss="multilabel")
    with pytest.raises(ConfigurationError, match="no step of this clinic"):
        create_trainer(ledger).predict(torch.zeros(1, 1))


@pytest.mark.parametrize("has_head_digest", [True, False])
def test_thresholds_do_not_survive_the_retraining_of_lost_steps(ledger, has_head_digest):
    store = CheckpointStore(ledger.state_directory)
    train(ledger)
    thresholds = Thresholds((0.5,), frozenset(), "version 1")
    store.save_thresholds(16, create_trainer(ledger).head, thresholds)
    if not has_head_digest:  # Release 0.5.0 wrote none.
        path = ledger.state_directory / "training/thresholds.safetensors"
        tensor_file.write_tensor_file(path, {"step_id": 16, "thresholds": thresholds}, {})
    assert store.read_thresholds(16, create_trainer(ledger).head) == thresholds
    ledger.recover_from(8)
    assert train(ledger).last_step_id == 16
    assert store.read_thresholds(16, create_trainer(ledger).head) is None


@pytest.mark.parametrize("optimizer", ["adam", "whitened_muon"])
def test_resumed_head_equals_an_uninterrupted_one(ledger, tmp_path, optimizer):
    uninterrupted = create_trainer(LedgerClient(tmp_path, ledger.clinic.overlap_steps), optimizer)
    train(None, trainer=uninterrupted)
    stale_trainer = create_trainer(ledger)
    # Overlapped gradients are late by one update, except after the start of an epoch or a run.
    step_id = 9 if ledger.clinic.overlap_steps else 6
    crash(ledger, step_id, "before commit", trainer=create_trainer(ledger, optimizer))
    train(ledger, trainer=stale_trainer)
    expected = uninterrupted.head.state_dict()
    torch.testing.assert_close(create_trainer(ledger).head.state_dict(), expected, rtol=0, atol=0)


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
@pytest.mark.parametrize(("has_own_head", "expected"), [(False, "whitened_muon"), (True, "adam")])
def test_only_a_new_reference_head_defaults_to_muon(ledger, has_own_head, expected):
    ledger.task = TaskSettings("unused:tail", ACTIVATION_SHAPE, class_count=1000)
    dataset = TensorDataset(torch.randn(8, 1, 64, 64), torch.arange(8))
    head_trainer = Trainer(ledger, build_head(0) if has_own_head else None)
    head_trainer.train(dataset, 1, batch_size=4)
    path = ledger.state_directory / "training" / "head.safetensors"
    checkpoint, sections = tensor_file.read_tensor_file(path, Checkpoint)
    assert checkpoint.optimizer == expected
    metadata = tensor_file.read_safetensors(path).metadata
    assert metadata["format_version"] == {"adam": "1", "whitened_muon": "2"}[expected]
    assert ("exp_avg" if expected == "adam" else "whitening") in sections["optimizer.0"]
    torch.jit.script(head_trainer.head)  # It fails if a hook remains.


def test_checkpoint_without_an_optimizer_name_continues_with_adam(ledger):
    dataset = TensorDataset(torch.randn(8, 1, 8, 8), torch.arange(8))
    Trainer(ledger, build_head(0), optimizer="adam").train(dataset, 1, batch_size=4)
    path = ledger.state_directory / "training" / "head.safetensors"
    header, sections = tensor_file.read_tensor_file(path, dict)
    del header["optimizer"]
    tensor_file.write_tensor_file(path, header, sections)
    Trainer(ledger, build_head(1)).train(dataset, 2, batch_size=4)
    state = tensor_file.read_tensor_file(path, dict)[1]["optimizer.0"]
    assert state["step"] == 4 and "exp_avg" in state
    Trainer(ledger, build_head(1), optimizer="whitened_muon").train(dataset, 3, batch_size=4)
    state = tensor_file.read_tensor_file(path, dict)[1]["optimizer.0"]
    assert state["step"] == 2 and "exp_avg" not in state
    with pytest.raises(ConfigurationError, match="optimizer is 'muon'"):
        Trainer(ledger, build_head(1), optimizer="muon")


def test_checkpoint_has_the_ledgers_label_counts(ledger):
    store = CheckpointStore(ledger.state_directory)
    crash(ledger, 4, "before commit")
    checkpoint = store.read_checkpoint()
    assert checkpoint.label_counts == ledger.get_session().label_counts
    train(ledger)
    complete, head = store.read_checkpoint(), nn.Linear(1, 2)
    without_counts = Checkpoint(complete.description, complete.step_id, complete.update_count)
    store.save_head(without_counts, head, torch.optim.Adam(head.parameters()))
    assert train(ledger).trained_steps == 0
    assert store.read_checkpoint() == complete


def test_large_head_is_saved_less_often(ledger, monkeypatch):
    clock = types.SimpleNamespace(monotonic=lambda: 3.0 * len(ledger.batches))
    monkeypatch.setattr(trainer, "time", clock)
    saved_steps = []

    def save_head(store, checkpoint, head, optimizer):
        saved_steps.append(checkpoint.step_id)
        return 18 << 20

    monkeypatch.setattr(CheckpointStore, "save_head", save_head)
    train(ledger)
    assert saved_steps == [1, 7, 13, 16]


@pytest.mark.parametrize("optimizer", ["adam", "whitened_muon"])
@pytest.mark.parametrize("completed_epochs", [0, 1])
def test_disk_without_space_for_the_checkpoint_sends_nothing(
    ledger, tmp_path, monkeypatch, optimizer, completed_epochs
):
    def train_wide_head(client, epochs):
        head = nn.Sequential(nn.Linear(1, 400), nn.Linear(400, 400), nn.Linear(400, 2))
        train(client, range(8), epochs, trainer=Trainer(client, head, optimizer=optimizer))

    def fail_large_file(descriptor):
        if os.fstat(descriptor).st_size >= checkpoint_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")

    train_wide_head(LedgerClient(tmp_path), 1)
    checkpoint_bytes = (tmp_path / "training/head.safetensors").stat().st_size - 100
    train_wide_head(ledger, completed_epochs)
    monkeypatch.setattr(os, "fsync", fail_large_file)
    with pytest.raises(OSError, match="No space"):
        train_wide_head(ledger, 2)
    assert len(ledger.list_samples()) == 8 * completed_epochs
    assert not list(ledger.state_directory.glob("training/.*"))


def test_second_trainer_on_one_state_directory_is_refused(ledger):
    with (
        CheckpointStore(ledger.state_directory).lock(),
        pytest.raises(ConfigurationError, match="another process"),
    ):
        train(ledger)
    assert ledger.batches == []


def test_unusable_checkpoint_is_refused_and_kept(ledger, monkeypatch):
    train(ledger)
    with pytest.raises(ConfigurationError, match="do not fit this head"):
        Trainer(ledger, nn.Linear(5, 2))
    with monkeypatch.context() as patch, pytest.raises(FormatVersionError):
        patch.setattr(tensor_file, "FORMAT_VERSION", "2")
        create_trainer(ledger)
    path = ledger.state_directory / "training" / "head.safetensors"
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(ConfigurationError, match="damaged"):
        create_trainer(ledger)


@pytest.mark.parametrize("options", [{"samples": []}, {"batch_size": 0}, {"batch_size": 17}])
def test_invalid_arguments_send_nothing(ledger, options):
    with pytest.raises(ConfigurationError):
        train(ledger, **options)
    assert ledger.batches == []


@pytest.mark.parametrize("has_max_sample_count", [True, False])
def test_older_copy_counts_the_missing_epochs_in_the_grown_set(
    ledger, tmp_path, has_max_sample_count
):
    train(ledger, range(8), epochs=2)
    shutil.copytree(ledger.state_directory, tmp_path / "copy")
    train(ledger, range(40), epochs=4)
    ledger.state_directory = tmp_path / "copy"
    if not has_max_sample_count:  # Release 0.5.0 wrote none.
        path = ledger.state_directory / "training/schedule.safetensors"
        header, _ = tensor_file.read_tensor_file(path, dict)
        tensor_file.write_tensor_file(path, header | {"max_sample_count": None}, {})
    summary = train(ledger, range(40), epochs=5)
    assert (summary.completed_epochs, summary.trained_samples) == (5, 40)
    assert CheckpointStore(ledger.state_directory).is_record_incomplete()


@pytest.mark.parametrize("fault", ["before commit", "after commit", "in flight"])
def test_crashes_and_new_samples_leave_the_record_complete(ledger, fault):
    crash(ledger, 8, fault)
    crash(ledger, 11, fault, samples=range(5, 50))
    train(ledger, range(20), epochs=3)
    assert not CheckpointStore(ledger.state_directory).is_record_incomplete()


@pytest.mark.parametrize("sample_ids", [[1], [1, 1], [1, 2, 2]])
def test_sample_ids_must_identify_each_row(ledger, sample_ids):
    dataset = TensorDataset(torch.zeros(2, 1), torch.arange(2))
    with pytest.raises(ConfigurationError, match="2 distinct IDs"):
        create_trainer(ledger).train(dataset, 1, sample_ids=sample_ids)
    assert ledger.batches == []


@pytest.mark.parametrize(
    ("rows", "cause"),
    [
        ([(torch.ones(1), "normal")] * 4, r"got \(Tensor, str\)"),
        ([(torch.ones(1), 0, "scan.png")] * 4, r"got \(Tensor, int, str\)"),
        ([{"image": torch.ones(1), "label": 0}] * 4, r"got \(dict\)"),
        ([(object(), 0)] * 4, "found <class 'object'>"),
        ([(torch.ones(size), 0) for size in range(1, 5)], "equal size"),
    ],
)
def test_rows_that_are_not_tensor_pairs_get_a_clear_error(ledger, rows, cause):
    with pytest.raises(ConfigurationError, match=f"each row of dataset must be a pair.*{cause}"):
        create_trainer(ledger).train(rows, 1, batch_size=4)
    assert ledger.get_session().sample_count == 0
