"""No call waits past its timeout for another call, or for another process of its directory."""

import asyncio
import contextlib
import math

import filelock
import pytest

from cutlayer import (
    Client,
    ConfigurationError,
    CutlayerError,
    OutcomeUnknownError,
    UnavailableError,
)
from cutlayer.client.steps import file as step_file
from cutlayer.client.steps.file import StepFile
from cutlayer.transport.channel import Channel
from tests.client.mock_cluster import apply_then_hold
from tests.client.steps.test_pending_steps import wait_until
from tests.virtual_time import use_virtual_time


@contextlib.contextmanager
def hold_steps_lock(client):
    """Act as a process that is stopped during an access."""
    with client.state.steps_file.open("r+b") as file:
        assert filelock.lock_descriptor(file.fileno(), blocking=False)
        yield


async def test_close_ends_the_calls_in_progress_at_its_timeout(mock, make_batch):
    client, batch = await mock.join(), make_batch()
    mock.faults.append(apply_then_hold)
    sent = asyncio.create_task(client.train_step(*batch, timeout=math.inf))
    queued = asyncio.create_task(client.train_step(*make_batch(), timeout=math.inf))
    await wait_until(lambda: mock.ledger)
    await asyncio.wait_for(client.close(timeout=0.1), 30)
    with pytest.raises(OutcomeUnknownError, match="before the client was closed"):
        await sent
    with pytest.raises(UnavailableError, match="before the client was closed"):
        await queued
    assert (await client.train_step(*batch)).duplicate and len(mock.ledger) == 1


async def test_close_raises_for_a_started_step_that_it_ends(mock, make_batch):
    client, batch = Client((await mock.join()).state.path), make_batch()
    mock.faults.append(apply_then_hold)
    future = client.start_step(*batch, timeout=60)
    await wait_until(lambda: mock.ledger)
    with pytest.raises(CutlayerError, match=r"1 calls of start_step.*before the client was closed"):
        await asyncio.to_thread(client.close, 0.1)
    assert isinstance(future.exception(60), OutcomeUnknownError)
    assert (await mock.open_client().train_step(*batch)).duplicate


@pytest.mark.parametrize(("restarts_on_progress", "expected_count"), [(False, 1), (True, 3)])
@use_virtual_time
async def test_calls_that_complete_extend_only_the_default_timeout_of_close(
    restarts_on_progress, expected_count
):
    async def run_call(seconds):
        async with channel.limit_call("the call", math.inf), channel.lock:
            await asyncio.sleep(seconds)

    channel = Channel(router=None)
    calls = asyncio.gather(*map(run_call, (20, 20, 20, 40)), return_exceptions=True)
    await asyncio.sleep(0)
    async with channel.preempt_lock(30, restarts_on_progress=restarts_on_progress) as remaining:
        assert remaining == 0
    assert (await calls).count(None) == expected_count


async def test_invalid_timeout_of_close_abandons_no_step(mock, make_batch):
    client, mock.defers_commits = await mock.join(), True
    await client.submit_step(*make_batch())
    with pytest.raises(ConfigurationError, match="timeout is -1"):
        await client.close(timeout=-1)
    assert client.pending_step_ids == (1,)
    mock.may_commit.set()


async def test_close_blocks_once_for_a_locked_steps_file(mock, make_batch, monkeypatch):
    client, mock.defers_commits = await mock.join(), True
    batches, clock = [make_batch() for _ in range(12)], SleepCountingClock()
    for batch in batches:
        await client.submit_step(*batch)
    monkeypatch.setattr(step_file, "time", clock)
    with hold_steps_lock(client), pytest.raises(OutcomeUnknownError):
        await client.close(timeout=0.1)
    assert clock.seconds < 0.5
    mock.may_commit.set()
    assert (await client.train_step(*batches[0])).step_id == 1


class SleepCountingClock:
    seconds = 0.0

    def monotonic(self):
        return self.seconds

    def sleep(self, seconds):
        self.seconds += seconds


@pytest.mark.parametrize("step_id", [None, 2])
async def test_step_waits_for_a_locked_steps_file_within_its_timeout(mock, make_batch, step_id):
    client, batch = await mock.join(), make_batch()
    await client.train_step(*make_batch())
    with hold_steps_lock(client):
        with pytest.raises(OutcomeUnknownError, match=r"timeout=2 s.*holds the lock"):
            await client.train_step(*batch, step_id=step_id, timeout=2)
        step = asyncio.create_task(client.train_step(*batch, step_id=step_id))
        await asyncio.sleep(0.1)
        assert len(mock.attempts) == 1
    assert (await step).step_id == 2


async def test_close_stores_the_outcomes_that_a_locked_steps_file_has_deferred(mock, make_batch):
    client, batch, mock.defers_commits = await mock.join(), make_batch(), True
    await client.submit_step(*batch)
    with hold_steps_lock(client):
        mock.may_commit.set()
        await client.flush()
        close = asyncio.create_task(client.close())
        await asyncio.sleep(0.1)
    await close
    assert not StepFile(client.state.steps_file).read_records()
    assert (await mock.open_client().train_step(*batch)).step_id == 2
