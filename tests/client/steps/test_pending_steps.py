"""The window of pending steps, against scripted servers that commit only when a test says so."""

import asyncio
import contextlib
import math
import subprocess
import sys
import time
import types

import msgspec
import pytest
import torch
from torch.utils.data import TensorDataset

from cutlayer import (
    AuthenticationError,
    Client,
    ConfigurationError,
    InvalidBatchError,
    OutcomeUnknownError,
    StepConflictError,
    Trainer,
    UnavailableError,
)
from cutlayer.client import async_client
from cutlayer.client.steps import file as step_file
from cutlayer.client.steps import window as step_window
from cutlayer.client.steps.sender import SendMode
from cutlayer.protocol.tensors import compute_batch_digest, encode_batch


async def wait_until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


def list_digests(batches):
    return [compute_batch_digest(encode_batch(*batch, "float32")) for batch in batches]


@pytest.fixture
def mock(mock):
    mock.defers_commits = True
    return mock


@pytest.fixture
def batches(make_batch):
    return [make_batch() for _ in range(5)]


async def submit_steps(client, batches):
    return [await client.submit_step(*batch) for batch in batches]


async def test_gradients_precede_the_commit_and_identical_batches_are_new_steps(mock, batches):
    client = await mock.join()
    steps = await submit_steps(client, [batches[0]] * 3)
    assert client.pending_step_ids == (1, 2, 3) and client.last_step_id == 0 and not mock.ledger
    mock.may_commit.set()
    results = await asyncio.gather(*(step.wait() for step in steps))
    assert [(each.step_id, each.version) for each in results] == [(1, 2), (2, 3), (3, 4)]
    assert all(torch.equal(each.gradient, batches[0][0]) for each in steps + results)
    await client.submit_step(*batches[1])
    assert [stream.received_ids for stream in mock.streams] == [[1, 2, 3, 4]]


@pytest.mark.parametrize("options", [{"max_pending_steps": 2}, {"max_pending_bytes": 600_000}])
async def test_full_window_blocks_and_timeouts_name_the_first_step(mock, batches, options):
    client = await mock.join(**options)
    steps = await submit_steps(client, batches[:2])
    for call in (
        client.submit_step(*batches[2], timeout=0.05),
        client.train_step(*batches[2], timeout=0.05),
        client.flush(0),
        steps[1].wait(0),
    ):
        with pytest.raises(OutcomeUnknownError, match="step 1, the first pending") as raised:
            await call
        assert raised.value.unknown_step_ids == (1, 2)
    mock.may_commit.set()
    await client.submit_step(*batches[2])
    await client.close()
    assert mock.ledger == list_digests(batches[:3])


@pytest.mark.parametrize("fault", ["disconnect", "pause", "refuse", "unknown"])
async def test_failure_is_repaired_without_a_call(mock, batches, fault):
    client = await mock.join()
    expected_digests = list_digests(batches)
    steps = await submit_steps(client, batches)
    expected_gradients = [activations.clone() for activations, _ in batches]
    for activations, _ in batches:
        activations.zero_()
    stream = mock.streams[0]
    committed_count = 0 if fault == "refuse" else 2
    for _ in range(committed_count):
        stream.commit_step()
    if fault == "disconnect":
        stream.disconnect()
    elif fault == "pause":
        mock.paused_indexes.add(stream.index)
    else:
        await stream.fail(UnavailableError() if fault == "refuse" else OutcomeUnknownError())
    await wait_until(lambda: len(mock.streams) == 2)
    mock.may_commit.set()
    await wait_until(lambda: not client.pending_step_ids)
    assert mock.ledger == expected_digests
    assert mock.streams[1].received_ids == list(range(committed_count + 1, 6))
    for step, expected in zip(steps, expected_gradients, strict=True):
        assert torch.equal((await step.wait()).gradient, expected)


@pytest.mark.parametrize("method", ["submit_step", "train_step", "flush", "close"])
async def test_conflict_is_reported_once_with_the_unapplied_steps(mock, batches, method):
    client = await mock.join()
    steps = await submit_steps(client, batches[:3])
    mock.streams[0].commit_step()
    mock.ledger.append(bytes(16))
    mock.streams[0].disconnect()
    await wait_until(lambda: not client.pending_step_ids)
    mock.may_commit.set()
    with pytest.raises(StepConflictError, match="steps 2, 3") as raised:
        await getattr(client, method)(*batches[3] if method.endswith("step") else ())
    assert (raised.value.unapplied_step_ids, raised.value.unknown_step_ids) == ((2, 3), ())
    assert (await steps[0].wait()).step_id == 1
    with pytest.raises(StepConflictError):
        await steps[2].wait()
    assert [step.step_id for step in await submit_steps(client, batches[1:3])] == [3, 4]
    await client.flush()
    assert mock.ledger[2:] == list_digests(batches[1:3])


@pytest.mark.parametrize("is_refused", [True, False])
async def test_resent_step_that_is_now_invalid_names_the_steps(mock, batches, is_refused):
    client = await mock.join()
    await submit_steps(client, batches[:2])
    task = msgspec.structs.replace(mock.task.task, max_batch_size=1)
    mock.task = msgspec.structs.replace(mock.task, task=task)
    await mock.streams[0].fail(UnavailableError() if is_refused else OutcomeUnknownError())
    with pytest.raises(InvalidBatchError if is_refused else OutcomeUnknownError) as raised:
        await client.flush()
    error = raised.value
    assert (error.unapplied_step_ids if is_refused else error.unknown_step_ids) == (1, 2)


async def test_suspension_fails_the_pending_steps(mock, batches):
    client = await mock.join()
    await submit_steps(client, batches[:2])
    await mock.streams[0].fail(AuthenticationError("suspended"))
    with pytest.raises(AuthenticationError, match=r"suspended.*did not get steps 1, 2"):
        await client.flush()


async def test_invalid_batch_fails_alone_and_uses_up_no_step_id(mock, batches):
    client = await mock.join()
    first_step = await client.submit_step(*batches[0])
    invalid_step = asyncio.create_task(client.submit_step(batches[1][0], batches[1][1] + 99))
    await wait_until(lambda: mock.streams[0].received_ids == [1, 2])
    mock.may_commit.set()
    with pytest.raises(InvalidBatchError, match="labels"):
        await invalid_step
    assert not (await first_step.wait()).duplicate
    assert (await client.submit_step(*batches[1])).step_id == 2


@pytest.mark.parametrize("next_index", [1, 2], ids=["repeat", "other_batch"])
async def test_cancelled_step_that_commits_is_applied_once(mock, batches, next_index):
    client = await mock.join()
    await client.submit_step(*batches[0])
    stream = mock.streams[0]
    mock.paused_indexes.update(range(3))
    call = asyncio.create_task(client.submit_step(*batches[1]))
    await wait_until(lambda: stream.pending_steps.qsize() == 2)
    call.cancel()
    stream.commit_step(), stream.commit_step()
    await asyncio.wait([call])
    mock.paused_indexes.clear()
    mock.may_commit.set()
    result = await (await client.submit_step(*batches[next_index])).wait()
    assert (result.step_id, result.duplicate) == (next_index + 1, next_index == 1)
    assert mock.ledger == list_digests(batches[: next_index + 1])


async def test_step_that_timed_out_without_a_server_is_never_sent(mock, batches):
    client = await mock.join()
    await client.get_session()
    await client.close()
    mock.unavailable_indexes.update(range(3))
    with pytest.raises(UnavailableError, match="step 1"):
        await client.submit_step(*batches[0], timeout=0.2)
    mock.unavailable_indexes.clear()
    mock.may_commit.set()
    await (await client.submit_step(*batches[1])).wait()
    assert mock.ledger == list_digests(batches[1:2])


async def test_close_raises_for_abandoned_steps_and_a_later_call_repeats_them(mock, batches):
    client = await mock.join()
    await submit_steps(client, batches[:3])
    mock.streams[0].commit_step()
    with pytest.raises(OutcomeUnknownError, match="closed") as raised:
        await client.close(timeout=0)
    assert raised.value.unknown_step_ids == (1, 2, 3)
    mock.may_commit.set()
    await submit_steps(client, batches)
    await client.flush()
    assert mock.ledger == list_digests(batches)


async def test_step_that_loses_its_id_to_an_abandoned_one_takes_the_next(mock, batches):
    client = await mock.join()
    await submit_steps(client, batches[:2])
    with pytest.raises(OutcomeUnknownError):
        await client.close(timeout=0)

    async def commit_abandoned_step_first(attempt):
        mock.streams[0].commit_step()
        await attempt.answer()

    mock.faults += [commit_abandoned_step_first, lambda attempt: attempt.answer()]
    steps = await submit_steps(mock.open_client(), batches[2:4])
    assert [step.step_id for step in steps] == [2, 3]
    assert mock.ledger == list_digests([batches[0], batches[2]])
    mock.may_commit.set()


@pytest.mark.parametrize(("step_id", "is_sent"), [(None, False), (1, True)])
async def test_only_a_step_without_an_id_needs_a_synced_record(
    mock, batches, monkeypatch, step_id, is_sent
):
    def fail_sync(descriptor):
        raise OSError("the disk failed")

    monkeypatch.setattr(step_file, "_sync_data", fail_sync)
    mock.may_commit.set()
    with contextlib.suppress(ConfigurationError):
        async with await mock.join() as client:
            await client.submit_step(*batches[0], step_id=step_id)
    assert len(mock.ledger) == is_sent


async def test_other_calls_follow_the_pending_steps(mock, batches):
    client = await mock.join()
    await submit_steps(client, batches[:2])
    calls = asyncio.gather(client.get_session(), client.train_step(*batches[2]))
    await asyncio.wait([calls], timeout=0.1)
    mock.may_commit.set()
    session, result = await calls
    assert (session.last_step_id, result.step_id) == (2, 3)
    await submit_steps(client, batches[3:])
    assert (await (await client.submit_step(*batches[3], step_id=4)).wait()).duplicate
    assert mock.ledger == list_digests(batches)


@pytest.mark.parametrize("overrides", [{"step_id": 3}, {"step_id": 1}, {"version": 0}])
async def test_wrong_early_result_is_not_used(mock, batches, overrides):
    client = await mock.join()
    await client.submit_step(*batches[0])
    mock.streams[0].early_overrides = overrides
    step = await client.submit_step(*batches[1])
    assert torch.equal(step.gradient, 2 * batches[1][0])
    mock.may_commit.set()


@pytest.mark.parametrize("is_commit_late", [False, True])
async def test_move_connects_first_and_a_late_commit_cancels_it(
    mock, batches, monkeypatch, is_commit_late
):
    monkeypatch.setattr(step_window, "time", clock := types.SimpleNamespace())
    clock.monotonic = lambda: math.inf if is_commit_late else time.monotonic()
    monkeypatch.setattr(step_window, "_MAX_MOVE_DELAY_SECONDS", 0)
    client = await mock.join()
    await client.submit_step(*batches[0])
    client._channel.min_silence_seconds = 3600
    target_index = (client.server_index + 1) % 3
    mock.unavailable_indexes = {0, 1, 2}
    mock.streams[0].early_overrides = {"move_to": target_index}
    await submit_steps(client, batches[1:3])
    mock.unavailable_indexes.remove(target_index)
    await wait_until(lambda: client._channel.move_prepared_at)
    call = asyncio.create_task(client.submit_step(*batches[3]))
    await asyncio.wait([call], timeout=0.1)
    mock.may_commit.set()
    await (await call).wait()
    expected_ids = [[1, 2, 3, 4]] if is_commit_late else [[1, 2, 3], [4]]
    assert [stream.received_ids for stream in mock.streams] == expected_ids
    assert (client.server_index != target_index) == is_commit_late


async def test_pipelined_step_never_follows_the_step_of_another_process(mock, batches):
    def submit_batch(step_id):
        batch = client.encode_step(*batches[step_id])
        return client.submit_batch(batch, step_id=step_id, timeout=None, mode=SendMode.PIPELINED)

    client = await mock.join()
    mock.may_commit.set()
    await (await client.submit_step(*batches[0])).wait()
    mock.ledger.append(bytes(16))
    for step_id in (2, 3):
        with pytest.raises(StepConflictError):
            await submit_batch(step_id)
    assert len(mock.ledger) == 2


async def test_abandoned_steps_do_not_replace_a_cancellation(mock, batches, monkeypatch, caplog):
    monkeypatch.setattr(async_client, "FLUSH_ON_FAILURE_SECONDS", 0)
    with pytest.raises(asyncio.CancelledError) as raised:
        async with await mock.join() as client:
            await client.submit_step(*batches[0])
            raise asyncio.CancelledError
    assert "step 1, the first pending step" in caplog.text
    assert "step 1, the first pending step" in raised.value.__notes__[0]


async def test_trainer_runs_ahead_of_the_commits_and_returns_after_them(mock, batches):
    def train_head():
        with Client(mock.directory / "state", wire_format="float32") as client:
            trainer = Trainer(client, torch.nn.GroupNorm(1, 64))
            return trainer.train(TensorDataset(*batches[0]), 1, batch_size=1)

    await mock.join()
    training = asyncio.create_task(asyncio.to_thread(train_head))
    try:
        await wait_until(lambda: any(each.received_ids == [1, 2, 3, 4] for each in mock.streams))
        assert not training.done()
    finally:
        mock.may_commit.set()
    assert (await training).trained_steps == len(mock.ledger) == 4


async def test_certificate_is_renewed_while_steps_are_pending(mock, batches):
    client = await mock.join()
    await submit_steps(client, batches[:3])
    old_identity = client.state.identity_file.read_bytes()
    client._channel.router.rejecting_index = client.server_index
    mock.streams[0].disconnect()
    await wait_until(lambda: len(mock.streams) == 2)
    mock.may_commit.set()
    await client.flush()
    assert mock.ledger == list_digests(batches[:3])
    assert client.state.identity_file.read_bytes() != old_identity


PROGRAM = """
import os, sys, torch, cutlayer
client = cutlayer.Client(sys.argv[1])
for value in range(3):
    client.submit_step(torch.full((1, 64, 16, 16), float(value)), torch.tensor([0]))
if sys.argv[2] == "crash":
    os._exit(0)
"""


@pytest.mark.parametrize("ending", ["exit", "crash"])
async def test_exit_flushes_and_a_restart_after_a_crash_repeats(mock, ending):
    client = await mock.join()
    command = [sys.executable, "-c", PROGRAM, mock.directory / "state", ending]
    process = asyncio.create_task(asyncio.to_thread(subprocess.run, command, check=True))
    await wait_until(lambda: mock.streams and mock.streams[0].pending_steps.qsize() == 3)
    mock.streams[0].commit_step()
    batches = [(torch.full((1, 64, 16, 16), float(value)), torch.tensor([0])) for value in range(3)]
    if ending == "exit":
        mock.streams[0].disconnect()
        await wait_until(lambda: len(mock.streams) == 2)
        mock.may_commit.set()
    await process
    if ending == "crash":
        mock.may_commit.set()
        await submit_steps(client, batches)
        await client.flush()
    assert mock.ledger == list_digests(batches)


@pytest.mark.parametrize(
    "options", [{"max_pending_steps": 0}, {"max_pending_steps": 65}, {"max_pending_bytes": "1"}]
)
async def test_invalid_window_is_refused(mock, options):
    await mock.join()
    with pytest.raises(ConfigurationError, match=next(iter(options))):
        mock.open_client(**options)
