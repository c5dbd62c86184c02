"""The blocking client on a real cluster: step IDs, threads, forks and interrupts."""

import shutil
import subprocess
import sys
from concurrent.futures import CancelledError, ThreadPoolExecutor, wait

import pytest
import safetensors.torch
import torch

from cutlayer import Client, StepConflictError
from cutlayer.reference.model import build_tail
from cutlayer.transport import blocking
from cutlayer.transport.background_loop import LoopCall


def test_steps_duplicates_and_conflicts(cluster, client, make_batch):
    first, second = make_batch(), make_batch(3)
    results = [client.train_step(*batch) for batch in (first, second)]
    assert [(each.step_id, each.duplicate) for each in results] == [(1, False), (2, False)]
    weights = safetensors.torch.load(cluster.admin.export())
    for step_id, batch in ((2, second), (1, first)):
        result = client.train_step(*batch, step_id=step_id)
        assert result.duplicate and result.version >= results[-1].version
        assert result.gradient.shape == batch[0].shape
    with pytest.raises(StepConflictError):
        client.train_step(*first, step_id=2)
    torch.testing.assert_close(
        safetensors.torch.load(cluster.admin.export()), weights, rtol=0, atol=0
    )
    assert client.get_session().sample_count == 7


def test_prediction_uses_the_exported_tail(cluster, client, make_batch):
    client.train_step(*make_batch())
    activations, tail = make_batch()[0], build_tail().eval()
    tail.load_state_dict(safetensors.torch.load(cluster.admin.export()))
    torch.testing.assert_close(client.predict(activations), tail(activations), atol=1e-4, rtol=1e-4)
    assert client.get_session().last_step_id == 1


@pytest.mark.parametrize("wire_format", ["bfloat16", "int8"])
def test_compact_wire_formats_approximate_the_gradient(client, make_batch, wire_format):
    batch = make_batch()
    client.train_step(*batch)
    with Client(client.state_directory, wire_format=wire_format) as compact_client:
        compact_client.train_step(*batch)
        gradient = compact_client.train_step(*batch, step_id=2).gradient
    expected = client.train_step(*batch, step_id=1).gradient
    assert torch.cosine_similarity(gradient.flatten(), expected.flatten(), dim=0) > 0.95


def test_copies_of_a_state_directory_lose_no_batch(replicated_cluster, client_name, tmp_path):
    def train_batches(directory, offset):
        with Client(directory) as client:
            batches = (torch.full((1, 64, 16, 16), offset + index / 10) for index in range(5))
            return [client.train_step(each, torch.tensor([0])) for each in batches]

    (original,) = replicated_cluster.join_clients([client_name])
    directories = [original, original, shutil.copytree(original, tmp_path / "restored")]
    with ThreadPoolExecutor() as executor:
        runs = list(executor.map(train_batches, directories, (0.0, 1.0, 2.0)))
    results = [result for run in runs for result in run]
    assert sorted(result.step_id for result in results) == list(range(1, 16))
    assert not any(result.duplicate for result in results)


def test_threads_share_one_client(client, make_batch):
    batches = [make_batch(row_count) for row_count in range(1, 9)]
    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(lambda batch: client.train_step(*batch), batches))
    assert sorted(result.step_id for result in results) == list(range(1, 9))
    assert [len(result.gradient) for result in results] == list(range(1, 9))


@pytest.mark.parametrize("method", ["train_step", "submit_step"])
@pytest.mark.parametrize("sends_another_batch", [False, True])
def test_step_that_is_interrupted_as_it_completes_trains_once(
    client, make_batch, monkeypatch, method, sends_another_batch
):
    def interrupt_after_completion(future):
        future.result()
        raise KeyboardInterrupt

    send_step, batch = getattr(client, method), make_batch()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(blocking, "wait_for_result", interrupt_after_completion)
        send_step(*batch)
    if sends_another_batch:
        send_step(*make_batch())
    assert send_step(*batch).step_id == 1
    assert client.get_session().last_step_id == 1 + sends_another_batch
    assert send_step(*batch).step_id == 2 + sends_another_batch


def test_step_that_is_cancelled_as_it_completes_trains_once(client, make_batch, monkeypatch):
    batch = make_batch()
    with monkeypatch.context() as patch, pytest.raises(CancelledError):
        store_outcome = LoopCall._store_outcome

        def cancel_before_delivery(call, task):
            call.cancel()
            store_outcome(call, task)

        patch.setattr(LoopCall, "_store_outcome", cancel_before_delivery)
        client.start_step(*batch).result()
    result = client.train_step(*batch)
    assert (result.step_id, result.duplicate) == (1, True)


@pytest.mark.parametrize(("is_read", "expected_id"), [(False, 1), (True, 3)])
def test_started_step_is_finished_only_after_its_future_is_read(
    client, make_batch, is_read, expected_id
):
    batch = make_batch()
    with pytest.raises(ZeroDivisionError), client:
        wait([future := client.start_step(*batch)])
        if is_read:
            future.result()
        client.start_step(*make_batch()).result()
        client.flush()
        raise ZeroDivisionError
    assert client.train_step(*batch).step_id == expected_id


async def test_client_works_inside_a_running_event_loop(client, make_batch):
    assert client.train_step(*make_batch()).step_id == 1


PROGRAM = """
import os, signal, sys, threading, torch
from cutlayer import Client

torch.set_num_threads(1)
client = Client(sys.argv[1])
def train(value, row_count=1, sender=client):
    activations = torch.full((row_count, 64, 16, 16), value)
    return sender.train_step(activations, torch.zeros(row_count, dtype=torch.int64)).step_id

print(train(0.1), flush=True)
if os.fork() == 0:
    print(train(0.2), flush=True)
    sys.exit()
os.wait()
print(train(0.3))

signal.signal(signal.SIGINT, signal.default_int_handler)
slow_client = Client(sys.argv[1], max_bytes_per_second=200_000)
threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
try:
    train(0.4, 500, slow_client)
except KeyboardInterrupt:
    print(train(0.5, 1, slow_client))
"""


def test_fork_interrupt_and_exit_are_clean(state_directory):
    # Since 3.12, Python itself warns of every fork in a process that has threads.
    filters = ["-W", "error::ResourceWarning", "-W", "ignore:This process:DeprecationWarning"]
    command = [sys.executable, *filters, "-c", PROGRAM, state_directory]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (process.stdout.split(), process.stderr) == (["1", "2", "3", "4"], "")
