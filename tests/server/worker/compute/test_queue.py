import asyncio
import random
import threading
import time
from functools import partial, wraps
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
import torch

from cutlayer.protocol.errors import InvalidBatchError, UnavailableError
from cutlayer.protocol.task import load_task
from cutlayer.server.worker.compute import queue as compute_queue
from cutlayer.server.worker.compute import runner as compute_runner
from cutlayer.server.worker.compute.queue import ComputeQueue
from cutlayer.server.worker.compute.runner import ComputeRunner
from cutlayer.system.stage_times import StageTimes
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.replica import Replica
from tests.tail.harness import Harness, create_batch, create_task


@pytest.fixture
def runner():
    return ComputeRunner()


def use_runner(test):
    @wraps(test)
    def run_test(runner, **fixtures):
        runner.run(test(runner, **fixtures))

    return run_test


@use_runner
async def test_a_device_error_rejects_one_batch_and_no_other(runner, make_batch, monkeypatch):
    replica = Replica(load_task(), Path(__file__).parent)
    queue = ComputeQueue(replica, Mock(stage_times=StageTimes()), Mock(), np.empty((1, 1)), runner)
    error = torch.AcceleratorError("device-side assert triggered")
    monkeypatch.setattr(BoundModule, "forward", Mock(side_effect=error))
    predict = partial(Replica.predict, activations=make_batch()[0])
    with pytest.raises(InvalidBatchError, match="device-side assert"):
        await queue.run_committed(4, predict)
    with pytest.raises(UnavailableError):
        await queue.run_committed(4, predict)
    assert queue.device_error is error


@use_runner
async def test_a_failed_rebase_is_repeated(runner, make_batch):
    replica = Mock(rebase=Mock(side_effect=[torch.OutOfMemoryError(), None]))
    weights = Mock(read=lambda reference, copy: copy(reference) or True)
    queue = ComputeQueue(replica, Mock(stage_times=StageTimes()), weights, np.empty((1, 1)), runner)
    arguments = (Mock(), "clinic", 1, Mock(activations=make_batch()[0]), ())
    with pytest.raises(UnavailableError, match="out of memory"):
        await queue.train(*arguments)
    await queue.train(*arguments)
    method_names = [call[0] for call in replica.method_calls]
    assert method_names == ["rebase", "rebase", "update_scaling", "train"]


@use_runner
async def test_one_instance_of_a_large_tail_gives_the_results_of_two(runner, monkeypatch):
    async def alternate_steps_and_predictions(has_one_instance):
        harness, batch, results = Harness(create_task()), create_batch(), []
        assert harness.replica.has_one_instance == has_one_instance
        values = harness.rule.get_weights(harness.state)
        weights = Mock(read=lambda reference, copy: copy(values) or True)
        slots = np.empty((3, harness.layout.slot_size), np.float32)
        link = Mock(stage_times=StageTimes(), version=Mock(sample_count=0))
        queue = ComputeQueue(harness.replica, link, weights, slots, runner)
        predict = partial(Replica.predict, activations=batch.activations)
        for _ in range(4):
            results.append((await queue.train(Mock(), "clinic", 1, batch, ()))[0].gradient)
            results.append((await queue.run_committed(8, predict))[0])
        return results

    expected = await alternate_steps_and_predictions(False)
    monkeypatch.setattr("cutlayer.tail.replica.MAX_DUPLICATED_BYTES", 0)
    assert all(map(torch.equal, await alternate_steps_and_predictions(True), expected))


def start_step(queue, compute=lambda slot: None):
    batch = Mock(activations=torch.zeros(1, 1), compute=compute)
    return asyncio.create_task(queue.train(Mock(), "clinic", 1, batch, ()))


async def create_queue(runner):
    """Return a queue that expects short computations."""
    replica = Mock(train=lambda batch, counts, slot, *_: Mock(result=batch.compute(slot)))
    queue = ComputeQueue(replica, Mock(stage_times=StageTimes()), Mock(), np.empty((8, 1)), runner)
    await start_step(queue)
    return queue


@use_runner
async def test_event_loop_runs_during_a_slow_computation_or_cache_read(runner):
    queue = await create_queue(runner)

    def wait_for_event_loop(argument):
        event = threading.Event()
        loop.call_soon_threadsafe(event.set)
        assert event.wait(10), "the event loop is blocked"

    loop = asyncio.get_running_loop()
    await queue.run_committed(1, wait_for_event_loop)
    await start_step(queue, wait_for_event_loop)
    await queue.replay_rows(1, wait_for_event_loop)


class SummingWorker:
    """A queue with two slots, whose steps and replay passes add given numbers to them."""

    def __init__(self, runner):
        self.sums, slots = [], np.full((2, 1), np.nan)
        self.link = Mock(stage_times=StageTimes())
        self.link.send = lambda computed: self.sums.append(slots[computed.slot_index, 0])
        replica = Mock(replay_rows=self.add_value)
        replica.train = lambda batch, _, *rest: Mock(result=self.add_value(batch.value, *rest[:2]))
        self.queue = ComputeQueue(replica, self.link, Mock(), slots, runner)

    def add_value(self, value, slot, accumulate):
        if value is None:
            raise InvalidBatchError("the loss is not finite")
        slot[0] = value + (slot[0] if accumulate else 0)
        return True

    async def train(self, value, errors=None):
        request = Mock(request_id=value, raise_if_failed=Mock(side_effect=errors))
        await self.queue.train(request, "clinic", 1, Mock(activations=[0], value=value), ())

    async def replay(self, value):
        await self.queue.replay_rows(1, lambda row_count: value)


@use_runner
async def test_replay_gradient_is_submitted_once_with_the_next_valid_step(runner):
    worker = SummingWorker(runner)
    await worker.replay(None)
    await worker.train(1)
    worker.link.on_step_end(1)
    await worker.replay(20)
    await worker.replay(None)
    with pytest.raises(InvalidBatchError):
        await worker.train(None)
    for value in (300, 4000):
        await worker.train(value)
        worker.link.on_step_end(value)
    await worker.replay(20)
    worker.queue.discard_replay()
    await worker.train(50000)
    assert worker.sums == [1, 320, 4000, 50000]


@use_runner
async def test_waiting_replay_gradient_outlasts_a_merge_but_not_a_restore(runner):
    worker = SummingWorker(runner)
    worker.link.version = Mock(restores=())
    for restores in [(), ("first",), ("first",)]:
        await worker.replay(20)
        worker.link.version = Mock(restores=restores)
        await worker.train(1)
        worker.link.on_step_end(1)
    assert worker.sums == [21, 1, 21]


@use_runner
async def test_replay_gradient_never_carries_a_failed_step_into_a_sum(runner):
    def fail_steps(row_count):
        for request_id in (50000, 4000):
            worker.link.on_step_end(request_id)
        return 20

    worker = SummingWorker(runner)
    await worker.replay(20)
    with pytest.raises(UnavailableError):
        await worker.train(300, [None, UnavailableError("withdrawn during its pass")])
    await worker.train(4000)
    await worker.train(50000)
    await worker.queue.replay_rows(1, fail_steps)
    await worker.train(1)
    assert worker.sums == [4000, 1]


@use_runner
async def test_step_that_is_cancelled_during_its_pass_is_listed_with_its_gradient(runner):
    def cancel_and_add_value(*arguments):
        runner.loop.call_soon_threadsafe(step.cancel)
        while not step.cancelling():
            time.sleep(0.01)
        return add_value(*arguments)

    worker, submitted = SummingWorker(runner), []
    await worker.train(1)
    await worker.train(20)  # It waits in the open slot.
    add_value, worker.add_value = worker.add_value, cancel_and_add_value
    step = asyncio.create_task(worker.train(300))
    await asyncio.wait([step])
    send = worker.link.send
    worker.link.send = lambda computed: (submitted.extend(computed.steps), send(computed))
    worker.link.on_step_end(1)
    assert step.cancelled()
    assert (submitted, worker.sums) == ([20, 300], [1, 320])


@use_runner
async def test_replay_passes_the_waiting_steps(runner):
    worker = SummingWorker(runner)
    await worker.train(4000)
    worker.link.on_step_end(4000)
    await asyncio.gather(worker.train(1), worker.replay(20))
    assert worker.sums == [4000, 21]


@use_runner
async def test_overdue_computation_completes_and_other_requests_fail_over(runner, monkeypatch):
    queue = await create_queue(runner)
    monkeypatch.setattr(compute_queue, "MIN_OVERDUE_SECONDS", 0.01)
    may_finish = threading.Event()
    slow_step = start_step(queue, lambda slot: may_finish.wait(10))
    cache_block = asyncio.create_task(queue.run_committed(1, lambda replica: "sealed"))
    for _ in ("queued before the timeout", "sent after it"):
        with pytest.raises(UnavailableError, match="slow batch"):
            await start_step(queue)
    assert queue.is_overdue and queue.busy_since
    may_finish.set()
    await asyncio.gather(slow_step, cache_block)
    assert cache_block.result()[0] == "sealed" and not queue.is_overdue
    await start_step(queue)


@pytest.mark.parametrize("iteration_count", range(compute_queue.IO_ITERATIONS_PER_COMPUTATION + 3))
@use_runner
async def test_cancelled_waiter_does_not_block_the_queue(runner, iteration_count):
    """One of the cancellations falls between the grant of the turn and its use."""
    queue = await create_queue(runner)
    await queue.run_committed(1, id)
    waiter = asyncio.create_task(queue.run_committed(1, id))
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    waiter.cancel()
    result, _ = await asyncio.wait_for(queue.run_committed(1, lambda replica: "computed"), 10)
    assert result == "computed"


@use_runner
async def test_computations_keep_their_order_while_the_loop_changes_threads(runner, monkeypatch):
    def compute(index):
        time.sleep(generator.uniform(0, 0.002))
        computed_indexes.append(index)
        return index

    monkeypatch.setattr(compute_runner, "MAX_BLOCKING_SECONDS", 0.001)
    generator, computed_indexes = random.Random(0), []
    for index in range(500):
        future = runner.submit(partial(compute, index), is_short=index % 3 > 0)
        if index % 5:
            assert await future == index
        else:
            await asyncio.sleep(0)
            future.cancel()
    assert computed_indexes == list(range(500))
