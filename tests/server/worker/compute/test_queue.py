import asyncio
import itertools
import random
import threading
import time
from functools import partial, wraps
from pathlib import Path
from unittest.mock import DEFAULT, AsyncMock, Mock, patch

import numpy as np
import pytest
import torch

from cutlayer.protocol.errors import InvalidBatchError, StepConflictError, UnavailableError
from cutlayer.protocol.task import load_task
from cutlayer.server.worker.compute import queue as compute_queue
from cutlayer.server.worker.compute import runner as compute_runner
from cutlayer.server.worker.compute.queue import ComputeQueue
from cutlayer.server.worker.compute.runner import ComputeRunner
from cutlayer.server.worker.compute.scheduler import IO_ITERATIONS_PER_COMPUTATION
from cutlayer.server.worker.node_link import PendingRequest
from cutlayer.system.stage_times import StageTimes
from cutlayer.tail.allocation import convert_allocation_failure
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.cpu import kernels
from cutlayer.tail.grouping import GroupLimits
from cutlayer.tail.replica import GroupOutput, Replica
from tests.tail.harness import Harness, create_batch, create_task


@pytest.fixture
def runner():
    return ComputeRunner()


def use_runner(test):
    @wraps(test)
    def run_test(runner, **fixtures):
        runner.run(test(runner, **fixtures))

    return run_test


@pytest.mark.parametrize(
    ("message", "expected_type", "expected_text"),
    [
        ("device-side assert triggered", InvalidBatchError, "device-side assert"),
        ("uncorrectable ECC error encountered", UnavailableError, "not applied"),
    ],
)
@use_runner
async def test_a_device_error_rejects_only_the_batch_that_caused_it(
    runner, make_batch, monkeypatch, message, expected_type, expected_text
):
    replica = Replica(load_task(), Path(__file__).parent)
    queue = ComputeQueue(replica, Mock(stage_times=StageTimes()), Mock(), np.empty((1, 1)), runner)
    error = torch.AcceleratorError(message)
    monkeypatch.setattr(BoundModule, "forward_group", Mock(side_effect=error))
    predict = partial(Replica.predict, activations=make_batch()[0])
    with pytest.raises(expected_type, match=expected_text):
        await queue.run_committed(4, predict)
    with pytest.raises(UnavailableError):
        await queue.run_committed(4, predict)
    assert queue.device_error is error


@use_runner
async def test_a_failed_rebase_is_repeated(runner):
    def create_queue(harness, weight_scale):
        values = weight_scale * harness.rule.get_weights(harness.state)
        weights = Mock(read=lambda reference, copy: copy(values) or True)
        link = Mock(stage_times=StageTimes(), version=Mock(sample_count=0))
        slots = np.empty((3, harness.layout.slot_size), np.float32)
        return ComputeQueue(harness.replica, link, weights, slots, runner)

    async def compute_gradient(queue):
        return (await queue.train(PendingRequest(1), "clinic", 1, batch, ()))[0].gradient

    harness, batch = Harness(create_task()), create_batch()
    queue = create_queue(harness, weight_scale=2)
    with (
        patch.object(harness.replica, "rebase", side_effect=torch.OutOfMemoryError),
        pytest.raises(UnavailableError, match="out of memory"),
    ):
        await compute_gradient(queue)
    gradient = await compute_gradient(queue)
    for weight_scale in (1, 2):
        expected = await compute_gradient(create_queue(Harness(create_task()), weight_scale))
        assert torch.equal(gradient, expected) == (weight_scale == 2)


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
            results.append(
                (await queue.train(Mock(error=None), "clinic", 1, batch, ()))[0].gradient
            )
            results.append((await queue.run_committed(8, predict))[0])
        return results

    expected = await alternate_steps_and_predictions(False)
    monkeypatch.setattr("cutlayer.tail.replica.MAX_DUPLICATED_BYTES", 0)
    assert all(map(torch.equal, await alternate_steps_and_predictions(True), expected))


@use_runner
async def test_slot_with_a_partial_step_is_never_submitted(runner, monkeypatch):
    def fail_second_call(*arguments):
        if apply_gradients.call_count == 2:
            raise MemoryError
        return DEFAULT

    harness, messages = Harness(create_task()), []
    link = Mock(stage_times=StageTimes(), send=messages.append)
    slots = np.empty((2, harness.layout.slot_size), np.float32)
    queue = ComputeQueue(harness.replica, link, Mock(), slots, runner)
    for step_id in (1, 2):  # The second step stays in the open slot.
        await queue.train(PendingRequest(step_id), "clinic", step_id, create_batch(), ())
    apply_gradients = Mock(wraps=kernels.apply_gradients, side_effect=fail_second_call)
    monkeypatch.setattr(kernels, "apply_gradients", apply_gradients)
    with pytest.raises(UnavailableError, match="not applied"):
        await queue.train(PendingRequest(3), "clinic", 3, create_batch(), ())
    link.on_step_end(1)
    assert [list(message.steps) for message in messages] == [[1]]
    assert queue.device_error


@pytest.mark.parametrize(
    ("rule", "sample_count", "expected_sizes"),
    [("muon", 999, [1, 1, 1]), ("muon", 1000, [1, 2]), ("sum", 0, [1, 2])],
)
@use_runner
async def test_new_tail_takes_separate_steps(
    runner, rule, sample_count, expected_sizes, monkeypatch
):
    monkeypatch.setattr(compute_queue, "MAX_GROUP_SECONDS", 1e6)
    harness = Harness(create_task(rule=rule, decay_start_samples=1000))
    values = harness.rule.get_weights(harness.state)
    weights = Mock(read=lambda reference, copy: copy(values) or True)
    slots = np.empty((3, harness.layout.slot_size), np.float32)
    link = Mock(stage_times=StageTimes(), version=Mock(sample_count=sample_count))
    queue = ComputeQueue(harness.replica, link, weights, slots, runner)
    batch = create_batch()
    results = await asyncio.gather(
        *(queue.train(PendingRequest(index), "clinic", 1, batch, ()) for index in range(3))
    )
    # A local step follows each pass, so only the steps of one pass have the same loss.
    passes = itertools.groupby(round(output.loss, 5) for output, _ in results)
    assert [len(list(steps)) for _, steps in passes] == expected_sizes


@use_runner
async def test_step_admitted_during_a_rebase_gets_no_older_weights(runner, monkeypatch):
    def submit_step(request_id):
        step = queue.train(PendingRequest(request_id), "clinic", 1, create_batch(), ())
        return asyncio.create_task(step)

    def read_weights(reference, copy):
        may_finish.wait(10)
        copy(harness.rule.get_weights(harness.state))
        loaded_versions.append(reference)
        return True

    def record_versions(steps, *arguments):
        used_versions.extend(loaded_versions[-1:] * len(steps))
        return DEFAULT

    monkeypatch.setattr(compute_queue, "MAX_GROUP_SECONDS", 1e6)
    monkeypatch.setattr(compute_queue, "MAX_BLOCKING_SECONDS", 0)
    harness, may_finish = Harness(create_task(rule="sum")), threading.Event()
    loaded_versions, used_versions = [], []
    replica = harness.replica
    replica.train_group = Mock(wraps=replica.train_group, side_effect=record_versions)
    slots = np.empty((3, harness.layout.slot_size), np.float32)
    link = Mock(stage_times=StageTimes(), version=Mock(sample_count=0, training_weights=1))
    queue = ComputeQueue(replica, link, Mock(read=read_weights), slots, runner)
    queue.seconds_per_row = 10.0
    first_step = submit_step(1)
    await asyncio.sleep(0)
    link.version = Mock(sample_count=0, training_weights=2)
    second_step = submit_step(2)
    await asyncio.sleep(0)
    may_finish.set()
    await asyncio.gather(first_step, second_step)
    assert used_versions == [1, 2]


def start_step(queue, compute=lambda slot: None):
    batch = Mock(activations=torch.zeros(1, 1), compute=compute)
    return asyncio.create_task(queue.train(Mock(error=None), "clinic", 1, batch, ()))


async def create_queue(runner):
    """Return a queue that expects short computations."""

    def train_group(steps, replay, slot, accumulate):
        return GroupOutput([Mock(result=step.batch.compute(slot)) for step in steps])

    replica = Mock(train_group=train_group, group_limits=GroupLimits())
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

    def __init__(self, runner, max_group_size=8):
        self.sums, self.submitted_ids, self.groups = [], [], []
        self.during_pass = lambda: None
        self.requests, self.slots = {}, np.full((2, 1), np.nan)
        self.link = Mock(stage_times=StageTimes(), send=self.record_slot)
        replica = Mock(train_group=self.add_values, group_limits=GroupLimits(max_group_size))
        self.queue = ComputeQueue(replica, self.link, Mock(), self.slots, runner)
        self.queue.seconds_per_row = 1e-6

    def record_slot(self, computed):
        self.sums.append(self.slots[computed.slot_index, 0])
        self.submitted_ids.append(list(computed.steps))

    def add_values(self, steps, replay, slot, accumulate):
        self.during_pass()
        values = [step.batch.value for step in steps]
        if valid_values := list(filter(None, [replay, *values])):
            self.groups.append(valid_values)
            slot[0] = sum(valid_values) + (slot[0] if accumulate else 0)
        error = InvalidBatchError("the loss is not finite")
        return GroupOutput([Mock(loss=value) if value else error for value in values])

    def withdraw_step(self, value):
        self.requests[value].error = Mock(error=Mock(to_error=lambda: StepConflictError("own")))

    async def train(self, value, row_count=1):
        request = self.requests[value] = PendingRequest(value)
        batch = Mock(activations=[0] * row_count, value=value)
        return (await self.queue.train(request, "clinic", 1, batch, ()))[1].loss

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
    worker.during_pass = partial(worker.withdraw_step, 300)
    with pytest.raises(StepConflictError):
        await worker.train(300)
    await worker.train(4000)
    await worker.train(50000)
    await worker.queue.replay_rows(1, fail_steps)
    await worker.train(1)
    assert worker.sums == [4000, 1]


@pytest.mark.parametrize("cancelled_index", [0, 1])
@use_runner
async def test_step_that_is_cancelled_during_its_pass_is_listed_with_its_gradient(
    runner, cancelled_index
):
    def cancel_step():
        runner.loop.call_soon_threadsafe(steps[cancelled_index].cancel)
        while not steps[cancelled_index].cancelling():
            time.sleep(0.01)

    worker = SummingWorker(runner)
    await worker.train(1)
    await worker.train(20)  # It waits in the open slot.
    worker.during_pass = cancel_step
    steps = [asyncio.create_task(worker.train(value)) for value in (300, 4000)]
    await asyncio.wait(steps)
    worker.link.on_step_end(1)
    assert [step.cancelled() for step in steps] == [index == cancelled_index for index in (0, 1)]
    assert (worker.submitted_ids, worker.sums) == ([[1], [20, 300, 4000]], [1, 4320])


@pytest.mark.parametrize("cancelled_index", [0, 1])
@pytest.mark.parametrize("iteration_count", range(IO_ITERATIONS_PER_COMPUTATION + 8))
@use_runner
async def test_slot_sums_exactly_its_listed_steps_whenever_one_is_cancelled(
    runner, cancelled_index, iteration_count
):
    worker = SummingWorker(runner)
    await worker.train(1)
    worker.link.on_step_end(1)
    steps = [asyncio.create_task(worker.train(value)) for value in (20, 300, 4000)]
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    is_cancelled = steps[cancelled_index].cancel()
    await asyncio.wait(steps, timeout=10)
    assert steps.pop(cancelled_index).cancelled() == is_cancelled
    assert all(step.result() in worker.submitted_ids[1] for step in steps)
    assert worker.sums == list(map(sum, worker.submitted_ids))


@use_runner
async def test_waiting_batches_share_passes_in_order_and_within_the_limits(runner, monkeypatch):
    worker = SummingWorker(runner, max_group_size=3)
    await worker.train(1)
    computations = [*map(worker.train, range(2, 8)), worker.replay(20), worker.replay(30)]
    assert await asyncio.gather(*computations) == [*range(2, 8), None, None]
    monkeypatch.setattr(compute_queue, "MAX_GROUP_ROW_COUNT", 5)
    await asyncio.gather(*(worker.train(value, row_count=2) for value in (8, 9, 10)))
    monkeypatch.setattr(compute_queue, "MAX_GROUP_SECONDS", 0)
    await asyncio.gather(worker.train(11), worker.train(12))
    assert worker.groups == [[1], [20], [30, 2, 3], [4, 5, 6], [7], [8, 9], [10], [11], [12]]


@use_runner
async def test_background_pass_follows_all_batches_until_its_timeout(runner):
    worker = SummingWorker(runner, max_group_size=1)
    for seconds_per_row, expected_count in [(1e6, 2), (0.0, 0)]:
        await worker.train(1)
        worker.queue.seconds_per_row = seconds_per_row
        worker.groups.clear()
        background = worker.queue.run_committed(1, lambda replica: len(worker.groups))
        predict = partial(worker.queue.run_committed, 1, lambda _: worker.groups.append([]))
        requests = [predict(is_retryable=True, finish_tag=tag) for tag in (8, 16)]
        *_, (group_count, _) = await asyncio.gather(*requests, background)
        assert group_count == expected_count


@pytest.mark.parametrize("limit_name", ["max_live_row_count", "max_fair_row_count"])
@use_runner
async def test_live_rows_of_a_pass_are_limited(runner, limit_name):
    worker = SummingWorker(runner)
    setattr(worker.queue, limit_name, 2)
    await worker.train(1)
    await asyncio.gather(*map(worker.train, (2, 3, 4)), worker.replay(20))
    assert worker.groups == [[1], [20, 2, 3], [4]]


@use_runner
async def test_steps_of_one_pass_share_its_duration_by_rows(runner):
    worker = SummingWorker(runner)
    await worker.train(1)
    await asyncio.gather(worker.train(2, row_count=1), worker.train(3, row_count=3))
    assert worker.groups == [[1], [2, 3]]
    stage_seconds = worker.link.stage_times.take_all()
    _, small_seconds, large_seconds = stage_seconds["compute"]
    assert large_seconds == pytest.approx(3 * small_seconds)
    assert stage_seconds["queue"][1] > large_seconds


@use_runner
async def test_invalid_or_withdrawn_step_fails_alone(runner):
    async def withdraw_step():
        worker.withdraw_step(20)

    worker = SummingWorker(runner)
    await worker.train(1)
    worker.link.on_step_end(1)
    steps = map(worker.train, (20, 300, None, 4000))
    results = await asyncio.gather(*steps, withdraw_step(), return_exceptions=True)
    assert list(map(type, results[:4])) == [StepConflictError, int, InvalidBatchError, int]
    assert (worker.submitted_ids, worker.sums) == ([[1], [300, 4000]], [1, 4300])


@use_runner
async def test_withdrawal_during_a_shared_pass_discards_the_whole_sum(runner):
    worker = SummingWorker(runner)
    await worker.train(1)
    worker.link.on_step_end(1)
    worker.during_pass = partial(worker.withdraw_step, 300)
    computations = worker.train(20), worker.train(300), worker.replay(50000)
    results = await asyncio.gather(*computations, return_exceptions=True)
    assert list(map(type, results[:2])) == [UnavailableError, StepConflictError]
    await worker.train(4000)
    assert worker.sums == [1, 4000]


@use_runner
async def test_replay_passes_the_waiting_steps(runner):
    worker = SummingWorker(runner, max_group_size=1)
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


@use_runner
async def test_computation_that_is_short_of_cpu_is_overdue_only_by_its_cpu_time(
    runner, monkeypatch
):
    queue, may_finish, cpu_seconds = await create_queue(runner), threading.Event(), []
    queue.seconds_per_row = 1e-6

    def get_cpu_seconds():
        cpu_seconds.append(0.001 * len(cpu_seconds))
        return cpu_seconds[-1]

    monkeypatch.setattr(compute_queue, "MIN_OVERDUE_SECONDS", 0.01)
    monkeypatch.setattr(compute_queue, "OVERDUE_RECHECK_SECONDS", 0.01, raising=False)
    runner.get_cpu_seconds = get_cpu_seconds
    slow_step = start_step(queue, lambda slot: may_finish.wait(10))
    with pytest.raises(UnavailableError, match="slow batch"):
        await start_step(queue)
    may_finish.set()
    await slow_step
    assert max(cpu_seconds, default=0) >= 0.01


@pytest.mark.parametrize(("row_count", "expected_seconds"), [(1, 10), (64, 64)])
@use_runner
async def test_first_computation_has_a_timeout_in_proportion_to_its_rows(
    runner, row_count, expected_seconds, monkeypatch
):
    queue, loop = await create_queue(runner), asyncio.get_running_loop()
    queue.seconds_per_row = None
    monkeypatch.setattr(loop, "call_later", call_later := Mock(wraps=loop.call_later))
    await queue.run_committed(row_count, lambda replica: None)
    assert {call.args[0] for call in call_later.call_args_list} == {expected_seconds}


@pytest.mark.parametrize("iteration_count", range(IO_ITERATIONS_PER_COMPUTATION + 3))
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


def create_overtaken_queue(runner, is_overwritten):
    """A new version arrives during each load, up to version 100."""
    harness = Harness(create_task())
    values = harness.rule.get_weights(harness.state)
    versions = (Mock(number=number, sample_count=0, restores=()) for number in range(1, 101))
    link = Mock(
        stage_times=StageTimes(), version=next(versions), wait_for_version_after=AsyncMock()
    )

    def read_weights(reference, copy):
        copy(values)
        link.version = next(versions, link.version)
        return not is_overwritten or link.version.number == 100

    slots = np.empty((3, harness.layout.slot_size), np.float32)
    return ComputeQueue(harness.replica, link, Mock(read=read_weights), slots, runner)


@use_runner
async def test_a_prediction_uses_the_weights_that_it_loaded_while_others_commit(runner):
    queue = create_overtaken_queue(runner, is_overwritten=False)
    predict = partial(Replica.predict, activations=create_batch().activations)
    _, version = await queue.run_committed(8, predict, is_retryable=True)
    assert version.number == 1


@use_runner
async def test_a_worker_whose_loads_are_always_overwritten_refuses_its_requests(runner):
    queue, batch = create_overtaken_queue(runner, is_overwritten=True), create_batch()
    with pytest.raises(UnavailableError, match="faster than this worker"):
        await queue.run_committed(8, Mock(), is_retryable=True)
    with pytest.raises(UnavailableError, match="faster than this worker"):
        await queue.train(PendingRequest(1), "clinic", 1, batch, ())


@pytest.mark.parametrize(
    ("message", "should_exit"), [("could not create a primitive", True), ("std::bad_alloc", False)]
)
@use_runner
async def test_a_worker_that_can_generate_no_more_kernels_exits(runner, message, should_exit):
    queue = create_overtaken_queue(runner, is_overwritten=False)
    compute = convert_allocation_failure()(Mock(side_effect=RuntimeError(message), __name__="pass"))
    with pytest.raises(UnavailableError, match="out of memory"):
        await queue.run_committed(8, compute)
    assert bool(queue.device_error) == should_exit
