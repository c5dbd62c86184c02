"""Pending steps on real servers, whose tail counts how often each sample trained it."""

import concurrent.futures
import itertools
import os
import shutil
import signal
import subprocess
import sys
from unittest.mock import Mock

import psutil
import pytest
import safetensors.torch
import torch
from torch.utils.data import TensorDataset

from cutlayer import Client, ConfigurationError, OutcomeUnknownError, Trainer, UnavailableError
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.client.state import DirectSteps, StateDirectory
from cutlayer.clinic.checkpoint import CheckpointStore
from tests.scan_files import write_scans

SAMPLE_COUNT = 4096
TAIL_SOURCE = f"""
import torch

class Tail(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros({SAMPLE_COUNT}))

    def forward(self, activations):
        outputs = activations.square().sum(1, keepdim=True) / 2 - self.counts
        if outputs.requires_grad:
            # The gradient of cross entropy is negative only at the label.
            outputs.register_hook(lambda gradient: (gradient < 0).float())
        return outputs
"""
TASK_SOURCE = f"""
[task]
tail = "sample_counter:Tail"
balance_labels = false
activation_shape = [2]
class_count = {SAMPLE_COUNT}
max_batch_size = 8
[merge]
rule = "sum"
learning_rate = 1.0
max_gradient_norm = inf
[replay]
ratio = 0
"""


@pytest.fixture(scope="module")
def counting_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("counting")
    (directory / "sample_counter.py").write_text(TAIL_SOURCE)
    (directory / "task.toml").write_text(TASK_SOURCE)
    with LocalCluster(directory, 3, directory / "task.toml") as cluster:
        yield cluster


@pytest.fixture
def slow_rounds(counting_cluster):
    """Rounds of about 0.2 s, so that steps certainly accumulate and trigger each kill."""
    counting_cluster.wait_until_available()
    command = [sys.executable, "-m", "cutlayer", "configure"]
    command += ["--admin", counting_cluster.admin_directory]
    subprocess.run([*command, "merge.max_write_mib_per_second=0.1", "--yes"], check=True)
    yield
    subprocess.run([*command, "merge.max_write_mib_per_second=32"], check=True)


def read_counts(cluster, samples):
    counts = safetensors.torch.load(cluster.admin.export())["counts"]
    return counts[list(samples)].tolist()


def test_each_step_counts_once_through_crashes_and_a_lost_majority(counting_cluster, client_name):
    cluster, samples = counting_cluster, itertools.count()

    def submit_step(sample, timeout=None):
        activations = torch.full((1, 2), float(sample))
        step = client.submit_step(activations, torch.tensor([sample]), timeout=timeout)
        assert step.step_id == sample + 1 and torch.equal(step.gradient, activations)

    def fill_window():
        while len(client.pending_step_ids) < 2:
            submit_step(next(samples))

    with Client(cluster.join_clients([client_name])[0]) as client:
        fill_window()
        cluster.pause(paused_index := client.server_index)
        submit_step(next(samples))
        fill_window()
        cluster.kill(killed_index := client.server_index)
        with pytest.raises((OutcomeUnknownError, UnavailableError)):
            submit_step(sample := next(samples), timeout=1)
        cluster.resume(paused_index)
        cluster.start(killed_index)
        submit_step(sample)
        client.train_step(torch.ones(1, 2), torch.tensor([next(samples)]))
        fill_window()
        sample_count = next(samples)
        assert client.predict(torch.zeros(1, 2))[0, :sample_count].tolist() == [-1] * sample_count
        submit_step(sample_count)
        client.leave()
    assert read_counts(cluster, range(sample_count + 2)) == [1] * (sample_count + 1) + [0]


TRAINING_PROGRAM = """
import os, signal, sys, torch, cutlayer
from torch.utils.data import TensorDataset

first, end, batch_size, pending_count = map(int, sys.argv[2:])
client = cutlayer.Client(sys.argv[1])
head = torch.nn.Linear(1, 2)
def crash_if_due(*_):
    if len(client.pending_step_ids) >= pending_count:
        os.kill(os.getpid(), signal.SIGKILL)
head.register_forward_hook(crash_if_due)
trainer = cutlayer.Trainer(client, head)
print(flush=True)
sys.stdin.read()
labels = torch.arange(first, end)
dataset = TensorDataset(labels[:, None] / end, labels)
trainer.train(dataset, 1, batch_size=batch_size, sample_keys=list(map(str, range(first, end))))
"""


@pytest.mark.usefixtures("slow_rounds")
def test_each_sample_counts_once_after_kills_with_pending_steps(counting_cluster, client_name):
    cluster = counting_cluster
    cluster.wait_until_available()
    command = [sys.executable, "-c", TRAINING_PROGRAM, cluster.join_clients([client_name])[0]]
    runs = [(1000, 3000, 3, 3), (1000, 3200, 5, 2), (1010, 3200, 2, 3), (1010, 3400, 8, 99)]
    # They load first, so that each run starts while its predecessor's steps can still commit.
    processes = [
        subprocess.Popen([*command, *map(str, run)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for run in runs
    ]
    for process in processes:
        process.stdout.readline()
    for process in processes:
        process.communicate()
    assert [process.returncode for process in processes] == [-signal.SIGKILL] * 3 + [0]
    assert read_counts(cluster, range(1010, 3400)) == [1] * 2390
    assert max(read_counts(cluster, range(1000, 1010))) <= 1


CRASHING_HEAD_SOURCE = """
import gc, os, signal, torch, cutlayer

def build_head():
    [client] = [each for each in gc.get_objects() if type(each) is cutlayer.Client]
    def crash_if_due(*_):
        if len(client.pending_step_ids) >= int(os.environ["FATAL_PENDING_COUNT"]):
            os.kill(os.getpid(), signal.SIGKILL)
    head = torch.nn.Sequential(torch.nn.Flatten(), torch.nn.Linear(64 * 64, 2))
    head.register_forward_hook(crash_if_due)
    return head
"""


@pytest.mark.usefixtures("slow_rounds")
def test_each_image_counts_once_per_epoch_after_kills_of_the_command(
    counting_cluster, client_name, tmp_path
):
    cluster, samples = counting_cluster, range(3500, 4000)
    cluster.wait_until_available()
    images, labels = write_scans(tmp_path, len(samples))
    rows = map("{0.name},{1}".format, images.iterdir(), samples)
    labels.write_text("\n".join(["image,label", *rows]))
    (tmp_path / "crashing_head.py").write_text(CRASHING_HEAD_SOURCE)
    command = [
        *(sys.executable, "-m", "cutlayer", "train", "--epochs=2", "--holdout=0"),
        *("--state", *cluster.join_clients([client_name]), "--images", images, "--labels", labels),
        f"--head={tmp_path}/crashing_head.py:build_head",
    ]
    exit_codes = [
        subprocess.call(
            [*command, f"--batch-size={batch_size}"],
            env={**os.environ, "FATAL_PENDING_COUNT": str(pending_count)},
        )
        for batch_size, pending_count in [(2, 3), (3, 2), (8, 99)]
    ]
    assert exit_codes == [-signal.SIGKILL, -signal.SIGKILL, 0]
    assert read_counts(cluster, samples) == [2] * len(samples)


def test_direct_steps_do_not_advance_the_epochs_of_a_trainer(counting_cluster, client_name):
    samples = range(SAMPLE_COUNT - 20, SAMPLE_COUNT)
    dataset = TensorDataset(torch.ones(len(samples), 1), torch.tensor(samples))
    direct_batch = torch.ones(8, 2), torch.full((8,), samples.start - 1)
    (state_directory,) = counting_cluster.join_clients([client_name])
    with Client(state_directory) as client, Client(state_directory) as training_client:
        trainer = Trainer(training_client, torch.nn.Linear(1, 2))
        for epochs in (1, 2):
            client.train_step(*direct_batch)
            client.submit_step(*direct_batch).wait()
            assert trainer.train(dataset, epochs, batch_size=8).trained_samples == len(samples)
    assert read_counts(counting_cluster, samples) == [2] * len(samples)


@pytest.mark.parametrize("pending_count", [1, 2])
def test_direct_step_after_late_steps_of_a_trainer_repeats_no_sample(
    counting_cluster, client_name, pending_count
):
    samples = range(500 + 40 * pending_count, 540 + 40 * pending_count)
    dataset = TensorDataset(torch.ones(len(samples), 1), torch.tensor(samples))
    (state_directory,) = counting_cluster.join_clients([client_name])
    head, pass_numbers = torch.nn.Linear(1, 2), itertools.count()

    def stop_if_due(*_):
        if next(pass_numbers) == pending_count:
            raise InterruptedError

    head.register_forward_pre_hook(stop_if_due)
    with Client(state_directory) as client:
        # Neither the session nor the receipt shows the steps, as if they were still pending.
        client.get_session()
        observation = StateDirectory(state_directory).read_observation()
        with Client(state_directory) as training_client, pytest.raises(InterruptedError):
            Trainer(training_client, head).train(dataset, 1, batch_size=8)
        StateDirectory(state_directory).write_observation(observation)
        result = client.train_step(torch.ones(8, 2), torch.full((8,), 500))
        assert result.step_id == pending_count + 1
        Trainer(client, head).train(dataset, 1, batch_size=8)
    assert read_counts(counting_cluster, samples) == [1] * len(samples)


@pytest.mark.parametrize("has_schedule", [False, True])
def test_direct_steps_before_a_power_loss_skip_no_sample(
    counting_cluster, client_name, has_schedule, monkeypatch
):
    samples = range(620 + 20 * has_schedule, 640 + 20 * has_schedule)
    dataset = TensorDataset(torch.ones(len(samples), 1), torch.tensor(samples))
    state = StateDirectory(*counting_cluster.join_clients([client_name]))
    with Client(state.path) as client:
        if has_schedule:
            Trainer(client, torch.nn.Linear(1, 2)).train(dataset, 1, batch_size=8)
        write_synced = Mock(wraps=state.write_direct_steps)
        monkeypatch.setattr(StateDirectory, "write_direct_steps", write_synced)
        for _ in range(3):
            client.train_step(torch.ones(8, 2), torch.full((8,), 500))
    # A power loss keeps only the last synced write.
    write_synced(*write_synced.call_args.args)
    monkeypatch.setattr(psutil, "boot_time", lambda: 1.0)
    with Client(state.path) as client:
        Trainer(client, torch.nn.Linear(1, 2)).train(dataset, 1 + has_schedule, batch_size=8)
    assert read_counts(counting_cluster, samples) == [1 + has_schedule] * len(samples)


def test_resent_direct_step_is_counted_once(counting_cluster, client_name):
    (state_directory,) = counting_cluster.join_clients([client_name])
    with Client(state_directory) as client:
        for _ in range(2):
            client.train_step(torch.ones(8, 2), torch.full((8,), SAMPLE_COUNT - 22), step_id=1)
    assert StateDirectory(state_directory).read_direct_steps().sent_sample_count == 8


def test_direct_step_while_a_trainer_plans_skips_no_sample(
    counting_cluster, client_name, monkeypatch
):
    samples = range(700, 720)
    dataset = TensorDataset(torch.ones(len(samples), 1), torch.tensor(samples))
    (state_directory,) = counting_cluster.join_clients([client_name])
    save_schedule, futures = CheckpointStore.save_schedule, []

    def send_direct_step(label):
        with Client(state_directory) as client:
            client.train_step(torch.ones(8, 2), torch.full((8,), label))

    def save_schedule_during_step(store, schedule):
        if not futures:
            futures.append(executor.submit(send_direct_step, samples.stop + 1))
            concurrent.futures.wait(futures, timeout=2)
        save_schedule(store, schedule)

    send_direct_step(samples.stop)
    monkeypatch.setattr(CheckpointStore, "save_schedule", save_schedule_during_step)
    with concurrent.futures.ThreadPoolExecutor() as executor, Client(state_directory) as client:
        Trainer(client, torch.nn.Linear(1, 2)).train(dataset, 2, batch_size=8)
        futures[0].result()
    assert read_counts(counting_cluster, samples) == [2] * len(samples)


def test_direct_step_that_cannot_be_recorded_is_refused_if_there_is_a_schedule(
    counting_cluster, client_name, monkeypatch
):
    samples = range(730, 750)
    dataset = TensorDataset(torch.ones(len(samples), 1), torch.tensor(samples))
    batch = torch.ones(8, 2), torch.full((8,), samples.stop)
    (state_directory,) = counting_cluster.join_clients([client_name])
    with Client(state_directory) as client:
        trainer = Trainer(client, torch.nn.Linear(1, 2))
        trainer.train(dataset, 1, batch_size=8)
        with monkeypatch.context() as patch:
            patch.setattr(StateDirectory, "write_direct_steps", Mock(side_effect=OSError("full")))
            with pytest.raises(ConfigurationError, match="This call trained nothing"):
                client.train_step(*batch)
        client.train_step(*batch)
        trainer.train(dataset, 2, batch_size=8)
        assert client.get_session().sample_count == 2 * len(samples) + 8
    assert read_counts(counting_cluster, samples) == [2] * len(samples)


def test_older_copy_with_direct_steps_repeats_no_epoch(counting_cluster, client_name, tmp_path):
    samples = range(SAMPLE_COUNT - 42, SAMPLE_COUNT - 22)
    dataset = TensorDataset(torch.ones(len(samples), 1), torch.tensor(samples))
    (state_directory,) = counting_cluster.join_clients([client_name])
    with Client(state_directory) as client:
        Trainer(client, torch.nn.Linear(1, 2)).train(dataset, 1, batch_size=8)
        for _ in range(3):
            client.train_step(torch.ones(8, 2), torch.full((8,), samples.stop))
        older_copy = shutil.copytree(state_directory, tmp_path / "older-copy")
        Trainer(client, torch.nn.Linear(1, 2)).train(dataset, 3, batch_size=8)
    with Client(older_copy) as client:
        trainer = Trainer(client, torch.nn.Linear(1, 2))
        assert trainer.train(dataset, 3, batch_size=8).trained_samples == 0
        assert trainer.train(dataset, 4, batch_size=8).trained_samples == len(samples)


def test_direct_steps_that_a_recovery_lost_skip_no_sample(counting_cluster, client_name):
    samples = range(SAMPLE_COUNT - 64, SAMPLE_COUNT - 44)
    dataset = TensorDataset(torch.ones(len(samples), 1), torch.tensor(samples))
    (state_directory,) = counting_cluster.join_clients([client_name])
    lost_steps = DirectSteps(
        first_sample_count=400, sent_sample_count=96, first_step_id=51, last_step_id=62
    )
    StateDirectory(state_directory).write_direct_steps(lost_steps)
    with Client(state_directory) as client:
        client.train_step(torch.ones(8, 2), torch.full((8,), samples.stop))
        Trainer(client, torch.nn.Linear(1, 2)).train(dataset, 1, batch_size=8)
    assert read_counts(counting_cluster, samples) == [1] * len(samples)


@pytest.mark.parametrize(
    ("last_step_id", "sample_count", "expected_count"), [(1, 5, 0), (3, 14, 4), (9, 30, 8)]
)
def test_direct_steps_in_a_backup_survive_its_recovery(last_step_id, sample_count, expected_count):
    steps = DirectSteps(first_sample_count=10, sent_sample_count=8, first_step_id=3, last_step_id=4)
    session = Mock(last_step_id=last_step_id, sample_count=sample_count, recent_digests="")
    assert steps.count_samples(session) == expected_count
