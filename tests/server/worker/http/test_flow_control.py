"""The order and the bounds of a worker's credit, without sockets."""

import asyncio
from collections import Counter

import pytest

from cutlayer.protocol.errors import UnavailableError
from cutlayer.server.worker.compute.scheduler import ReplicaScheduler
from cutlayer.server.worker.http.flow_control import MAX_CHARGE_SHARE, POOL_BYTES, FlowControl
from tests.virtual_time import use_virtual_time

WINDOW_SIZE = 64
ROW_SIZE = 128 << 10


async def run_ready_tasks():
    for _ in range(200):
        await asyncio.sleep(0)


class SimulatedWorker:
    """Computes one batch at a time, in the order of ComputeQueue."""

    def __init__(self, window_size=WINDOW_SIZE):
        self.flow, self.computed = FlowControl(lambda: window_size), []
        self._scheduler = ReplicaScheduler()

    async def send_batch(self, client, row_count, body_size=1, transfer_seconds=0, unread_size=0):
        credit = self.flow.open_credit(client, body_size)
        try:
            await self.flow.reserve_body(credit, ROW_SIZE)
            await self.flow.reserve_rows(credit, row_count)
            await self._scheduler.acquire(credit.finish_tag, True)
            self.computed.append((client, row_count))
            self._scheduler.release(2)
            self.flow.release_rows(credit, unread_size)
            credit.transfer_seconds = transfer_seconds
            if unread_size:
                await asyncio.Future()
        finally:
            self.flow.mark_answered(credit, 0)

    def start_batch(self, *arguments, **options):
        return asyncio.create_task(self.send_batch(*arguments, **options))

    async def send_until(self, batch_count, client, row_count, body_size=1):
        while len(self.computed) < batch_count:
            await self.send_batch(client, row_count, body_size)


@pytest.mark.parametrize("row_size", [1, ROW_SIZE], ids=["window binds", "pool binds"])
async def test_clients_get_equal_rows_whatever_their_batch_sizes(row_size):
    worker, row_counts = SimulatedWorker(), Counter()
    batch_sizes = [8, 16, 32, 64] * 20
    await asyncio.gather(
        *(worker.send_until(5000, i, size, size * row_size) for i, size in enumerate(batch_sizes))
    )
    for client, row_count in worker.computed:
        row_counts[client] += row_count
    assert len(row_counts) == len(batch_sizes)
    assert min(row_counts.values()) > 0.8 * max(row_counts.values())


async def test_small_batches_soon_get_their_share_when_most_clients_fit_the_window():
    worker, row_counts = SimulatedWorker(window_size=384), Counter()
    await asyncio.gather(
        *(worker.send_until(250, *each) for each in enumerate([8, 16, 32, 64] * 4))
    )
    for client, row_count in worker.computed[:250]:
        row_counts[client] += row_count
    assert min(row_counts[client] for client in range(0, 16, 4)) > 0.8 * row_counts.total() / 16


async def test_small_batch_waits_only_for_the_decoded_large_ones():
    worker = SimulatedWorker()
    load = asyncio.gather(*(worker.send_until(300, index, 512, 32 << 20) for index in range(30)))
    for _ in range(3):
        await run_ready_tasks()
        first_index = len(worker.computed)
        await worker.send_batch("small", 4)
        assert worker.computed.index(("small", 4), first_index) <= first_index + 2
    assert not load.done()
    await load


@pytest.mark.parametrize("body_size", [2 << 20, 32 << 20])
async def test_slow_readers_do_not_delay_an_equal_batch_on_a_fast_link(body_size):
    worker = SimulatedWorker()
    await worker.send_batch("fast", 32, body_size)
    for index in range(100):
        await worker.send_batch(index, 32, body_size, transfer_seconds=60)
    readers = [worker.start_batch(i, 32, body_size, unread_size=body_size) for i in range(100)]
    for _ in range(3):
        await run_ready_tasks()
    assert len(worker.computed) == 101 + POOL_BYTES // body_size
    await asyncio.wait_for(worker.send_batch("fast", 32, body_size), 10)
    await asyncio.wait_for(worker.send_batch("new", 32, 2 << 20), 10)
    assert all(reader.cancel() for reader in readers)


@pytest.mark.parametrize("body_size", [2 << 20, 8 << 20, 32 << 20])
async def test_new_slow_readers_delay_neither_a_known_fast_client_nor_a_small_batch(body_size):
    worker = SimulatedWorker()
    await worker.send_batch("fast", 32, body_size)
    readers = [worker.start_batch(i, 32, body_size, unread_size=body_size) for i in range(100)]
    for _ in range(3):
        await run_ready_tasks()
    await asyncio.wait_for(worker.send_batch("fast", 32, body_size), 10)
    await asyncio.wait_for(worker.send_batch("new", 32, 1 << 20), 10)
    assert all(reader.cancel() for reader in readers)


async def test_one_slow_client_cannot_fill_a_pool():
    worker, size = SimulatedWorker(), 32 << 20
    readers = [worker.start_batch("slow", 1, size, unread_size=size) for _ in range(8)]
    await run_ready_tasks()
    await asyncio.wait_for(worker.send_batch("other", 1, size), 10)
    assert all(reader.cancel() for reader in readers)


async def test_one_client_cannot_fill_a_pool_with_replies_that_exceed_their_bodies():
    worker = SimulatedWorker(window_size=384)
    readers = [worker.start_batch("slow", 248, 1 << 20, unread_size=31 << 20) for _ in range(8)]
    await run_ready_tasks()
    await asyncio.wait_for(worker.send_batch("other", 8, 1 << 20), 10)
    assert all(reader.cancel() for reader in readers)


@pytest.mark.parametrize(("client_count", "is_any_aborted"), [(5, False), (30, True)])
@use_virtual_time
async def test_links_that_become_slow_delay_a_fast_client_only_briefly(
    client_count, is_any_aborted
):
    worker, size = SimulatedWorker(), 32 << 20

    async def upload_forever(client):
        credit = worker.flow.open_credit(client, size)
        credit.abort_connection = asyncio.current_task().cancel
        try:
            await worker.flow.reserve_body(credit, ROW_SIZE)
            await asyncio.Future()
        finally:
            worker.flow.mark_answered(credit, 0)

    for client in range(client_count):
        await worker.send_batch(client, 1, size)
    uploads = [asyncio.create_task(upload_forever(client)) for client in range(client_count)]
    await run_ready_tasks()
    fast = worker.start_batch("fast", 4096, 1 << 20)
    for _ in range(2 * client_count):
        await asyncio.sleep(1)
        worker.flow.move_slow_transfers()
    assert fast.done()
    assert any(upload.cancelled() for upload in uploads) == is_any_aborted
    assert sum(not upload.done() for upload in uploads) * size <= 3 * POOL_BYTES
    for upload in uploads:
        upload.cancel()


async def test_unread_replies_that_exceed_their_bodies_are_bounded():
    worker, size = SimulatedWorker(), int(MAX_CHARGE_SHARE * POOL_BYTES)
    readers = [worker.start_batch(index, 64, unread_size=size) for index in range(30)]
    await run_ready_tasks()
    assert 2 * POOL_BYTES < len(worker.computed) * size <= 2 * POOL_BYTES + 2 * size
    assert all(reader.cancel() for reader in readers)
    await asyncio.wait_for(worker.send_batch("other", 64), 10)


async def test_batch_that_is_refused_while_it_waits_costs_its_client_no_turn():
    flow = FlowControl(lambda: 5)
    for client in ("first", "second"):
        await flow.reserve_rows(flow.open_credit(client, 1), 8)
    for _ in range(2):
        credit = flow.open_credit("resending", 1)
        task = asyncio.create_task(flow.reserve_rows(credit, 64))
        await run_ready_tasks()
        flow.refuse_waiter(credit, "the connection was lost")
        with pytest.raises(UnavailableError):
            await task
        assert credit.finish_tag == 64


async def test_refused_and_cancelled_batches_return_all_their_credit():
    flow = FlowControl(lambda: WINDOW_SIZE)
    for _ in range(20):
        credits = [flow.open_credit(str(index), POOL_BYTES) for index in range(4)]
        tasks = [asyncio.create_task(flow.reserve_body(credit, ROW_SIZE)) for credit in credits]
        await run_ready_tasks()
        assert [task.done() for task in tasks] == [True, True, False, False]
        flow.refuse_waiter(credits[2], "no majority")
        flow.mark_answered(credits[0], 0)
        tasks[3].cancel()  # After its grant, and before it resumes.
        with pytest.raises(UnavailableError, match="not applied: no majority"):
            await tasks[2]
        for credit in credits:
            flow.mark_answered(credit, 0)


@pytest.mark.parametrize("window_size", [5, 6, 7, 12, 384])
async def test_window_holds_two_large_batches_and_one_that_overtakes_them(window_size):
    flow = FlowControl(lambda: window_size)
    tasks = [
        asyncio.create_task(flow.reserve_rows(flow.open_credit(index, 1), 500 - index))
        for index in range(6)
    ]
    await run_ready_tasks()
    assert sum(not task.cancel() for task in tasks) == 3
