"""The replay batches that a worker builds from the sampler's rows."""

import asyncio
import socket
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
import torch

from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.records import InputScaling, LedgerEntry
from cutlayer.protocol.task import ReplaySettings, Task, TaskSettings
from cutlayer.protocol.tensors import Batch
from cutlayer.replay.block_store import BlockStore, encrypt_block
from cutlayer.replay.key_shares import create_key
from cutlayer.replay.quota import Quota, get_quota
from cutlayer.replay.sampling import ReadableBlock, ReplayRows, ReplaySampler
from cutlayer.replay.shares import MAX_WEIGHT, ReplayPlan
from cutlayer.server.ipc.cache_messages import CacheUpdate, ClientCache, PlanUpdate
from cutlayer.server.ipc.channel import wait_until_readable
from cutlayer.server.ipc.inbox import create_inbox, receive_connection
from cutlayer.server.worker import replay_cache
from cutlayer.server.worker.cache_link import CacheLink
from cutlayer.server.worker.replay_cache import WorkerCache

VALUES = np.zeros((32, 2), np.float32)
ROWS = ReplayRows(["a", "b"] * 16, VALUES, VALUES, VALUES, [1] * 32)


def update_clients(cache, clients):
    update = CacheUpdate(get_quota(ReplaySettings(), {}), 0, clients)
    cache.handle_instruction(msgspec.msgpack.encode(update))


def create_cache(directory, ratio="auto", weight=MAX_WEIGHT):
    task = Task(TaskSettings("tail:build", (2,), 2), replay=ReplaySettings(ratio))
    link = Mock(inactive_clients=(), version=Mock(restores=()))
    cache = WorkerCache(task, directory, link, Mock(), Mock(), Mock())
    update_clients(cache, dict.fromkeys("ab", ClientCache(label_counts=(1, 1))))
    plan = ReplayPlan(weight, dict.fromkeys("ab", 0.5))
    cache.handle_instruction(msgspec.msgpack.encode(PlanUpdate(plan)))
    return cache


async def list_replay_passes(cache, monkeypatch, client, batch_count, batch_size=32):
    """Return the row count and the total weight, in live rows, of each pass."""
    passes = []

    async def replay_rows(row_count, draw_batch):
        passes.append((row_count, 32 * draw_batch(row_count).weights.sum().item()))

    def draw_rows(sampler, row_count, draw_weights):
        return ReplayRows(*(column[:row_count] for column in ROWS))

    monkeypatch.setattr(ReplaySampler, "draw_rows", draw_rows)
    cache._queue.replay_rows = replay_rows
    for _ in range(batch_count):
        cache.schedule_replay(client, batch_size)
    await asyncio.sleep(0)
    return passes


@pytest.mark.parametrize(
    ("ratio", "weight", "client", "expected_passes"),
    [
        ("auto", 0.5, "a", [(8, 256)]),
        ("auto", 1, "a", [(8, 256)] * 2),
        ("auto", 2, "a", [(16, 256)] * 4),
        ("auto", 4, "a", [(32, 256)] * 8),
        ("auto", 1, "new", [(32, 256)] * 8),
        (1, 4, "a", [(32, 128)] * 16),
        (0.125, 4, "a", [(32, 1024)] * 2),
        (0.0625, 4, "a", [(32, 1024)]),
        (0, 4, "a", []),
    ],
)
async def test_passes_of_512_live_rows(
    tmp_path, monkeypatch, ratio, weight, client, expected_passes
):
    cache = create_cache(tmp_path, ratio, weight)
    assert await list_replay_passes(cache, monkeypatch, client, 16) == expected_passes


@pytest.mark.parametrize(("ratio", "expected_pass"), [("auto", (16, 256)), (0.0625, (32, 128))])
async def test_replay_follows_the_weight_of_a_large_batch(
    tmp_path, monkeypatch, ratio, expected_pass
):
    cache = create_cache(tmp_path, ratio, 2)
    assert await list_replay_passes(cache, monkeypatch, "a", 1, batch_size=512) == [expected_pass]


async def test_rounded_row_counts_keep_the_total_weight(tmp_path, monkeypatch):
    passes = await list_replay_passes(create_cache(tmp_path, "auto", 2.7), monkeypatch, "a", 1000)
    assert sum(weight for _, weight in passes) == pytest.approx(2.7 * 32_000, rel=0.01)
    assert max(weight for _, weight in passes) < 1.5 * 256


def test_batch_is_dropped_if_an_owner_leaves_while_its_rows_are_read(tmp_path, monkeypatch):
    cache = create_cache(tmp_path)

    def draw_rows(*arguments):
        update_clients(cache, {"a": None})
        return ROWS

    monkeypatch.setattr(ReplaySampler, "draw_rows", draw_rows)
    assert cache._draw_replay_batch(8.0, 32) is None


async def seal_next_block(directory, blocks, labels):
    """Let a new worker train one batch. Append its block to `blocks`, and return the rows."""
    task = Task(TaskSettings("tail:build", (16,), 2, "multilabel"))
    sealed = asyncio.Queue()

    async def run_committed(row_count, compute):
        return None, Mock(number=1)

    link, queue = Mock(version=Mock(restores=())), Mock(run_committed=run_committed)
    cache_link = Mock(rows=Mock(append=lambda content: sealed.put_nowait(content) or 0))
    cache = WorkerCache(task, directory, link, queue, Mock(), cache_link)
    update_clients(cache, {"a": ClientCache(tuple(blocks))})
    activations = torch.rand(32, 16, generator=torch.Generator().manual_seed(len(blocks)))
    batch = Batch(activations, labels, "float32", b"")
    cache.add_committed_step("a", 1, cache.select_rows("a", batch, LedgerEntry(sample_count=32)))
    running = asyncio.create_task(cache.run(lambda: False))
    content = await sealed.get()
    running.cancel()
    key = create_key(1)
    block, ciphertext = encrypt_block(key, 1, content, 32)
    BlockStore(directory / "cache").write_file("a", block.block_id, ciphertext)
    blocks.append(ReadableBlock(block, key.secret))
    return cache.sampler.read_rows("a", blocks[-1])


@pytest.mark.parametrize("positive_count", [1, 2, 3])
async def test_new_worker_keeps_the_rare_positives_of_listed_blocks(tmp_path, positive_count):
    blocks, labels = [], torch.zeros(32, 2)
    labels[:positive_count, 1] = 1
    await seal_next_block(tmp_path, blocks, labels)
    for _ in range(2):
        rows = await seal_next_block(tmp_path, blocks, torch.zeros(32, 2))
        assert rows["targets"].sum(axis=0).tolist() == [0, min(2, positive_count)]


def test_first_rows_of_a_client_can_fill_a_quota_of_compressed_rows(tmp_path):
    task = Task(TaskSettings("tail:build", (64, 8, 8), 2))
    cache = WorkerCache(task, tmp_path, Mock(version=Mock(restores=())), Mock(), Mock(), Mock())
    # 44 uncompressed rows would fit.
    cache.handle_instruction(msgspec.msgpack.encode(CacheUpdate(Quota(128, 210_000), 0, {})))
    batch = Batch(torch.rand(256, 64, 8, 8), torch.zeros(256, dtype=torch.int64), "float32", b"")
    assert len(cache.select_rows("a", batch, LedgerEntry(sample_count=4096)).rows) == 128


@pytest.mark.parametrize(
    ("targets", "expected"), [(torch.ones(4, 2), 1), (torch.ones(4, 3), 0.5), (None, 0.5)]
)
def test_rows_of_a_custom_loss_get_the_targets_that_fit_them(tmp_path, targets, expected):
    task = Task(TaskSettings("tail:build", (16,), 2, "tail:compute_loss"))
    replica = Mock(predict=lambda activations: activations[:, :2])
    cache = WorkerCache(task, tmp_path, Mock(version=Mock(restores=())), Mock(), replica, Mock())
    batch = Batch(torch.rand(4, 16), torch.zeros(4, 7, 7), "float32", b"")
    selection = cache.select_rows("a", batch, LedgerEntry(sample_count=4), targets)
    assert np.concatenate(selection.rows)["targets"].tolist() == [[expected] * 2] * 4


@pytest.mark.parametrize("has_left", [False, True])
async def test_block_waits_for_a_worker_whose_loads_fail(tmp_path, monkeypatch, has_left):
    monkeypatch.setattr(replay_cache, "_SEAL_RETRY_SECONDS", 0, raising=False)
    cache, failures = create_cache(tmp_path), [UnavailableError("the loads failed")] * 3

    async def run_committed(row_count, compute):
        if has_left:
            update_clients(cache, {"a": None})
        if failures:
            raise failures.pop()
        return None, Mock(number=7)

    cache._queue.run_committed, cache._send_report = run_committed, Mock()
    cache._codec = Mock(serialize_rows=Mock(return_value=b"rows"))
    await cache._seal_block("a", 1, VALUES)
    blocks = [call.args[0] for call in cache._send_report.call_args_list]
    assert [(each.client, each.teacher_version) for each in blocks] == [("a", 7)] * (not has_left)
    assert len(failures) == 2 * has_left


async def test_block_that_exceeds_the_devices_memory_is_computed_in_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(replay_cache, "_SEAL_RETRY_SECONDS", 0)
    cache, failed_row_counts = create_cache(tmp_path), []

    def predict(activations, is_teacher):
        assert len(failed_row_counts) < 10
        if len(activations) > 4:
            failed_row_counts.append(len(activations))
            raise UnavailableError("out of memory")
        return torch.ones(len(activations), 2)

    async def run_committed(row_count, compute):
        return compute(Mock(predict=predict)), Mock(number=7)

    cache._queue.run_committed, cache._send_report = run_committed, Mock()
    rows = cache._codec.quantize_rows(VALUES, np.zeros(32, int))
    await cache._seal_block("a", 1, rows)
    assert failed_row_counts == [32, 16, 8]
    assert (rows["outputs"] == 1).all() and cache._send_report.call_count == 1


@pytest.mark.parametrize("mismatch_row_count", [0, 32])
def test_batch_that_does_not_fit_its_input_gain_is_not_cached(tmp_path, mismatch_row_count):
    scaling = InputScaling(expected_rms=1.0, mismatch_row_count=mismatch_row_count)
    batch = Batch(torch.ones(32, 2), torch.zeros(32, dtype=torch.int64), "float32", b"")
    entry = LedgerEntry(sample_count=64, input_scaling=scaling)
    selection = create_cache(tmp_path).select_rows("a", batch, entry)
    assert (selection is None) == bool(mismatch_row_count)


async def test_rows_queued_in_a_crashed_cache_process_are_collected_again(tmp_path):
    cache, inbox = create_cache(tmp_path), create_inbox()
    quota = get_quota(ReplaySettings(), {}).get_row_limit(1)
    update_clients(cache, {"a": ClientCache(queued_row_count=quota), "b": None})
    batch = Batch(torch.ones(32, 2), torch.zeros(32, dtype=torch.int64), "float32", b"")

    def count_selected_rows():
        return len(cache.select_rows("a", batch, LedgerEntry(sample_count=100_000)).rows)

    async def accept_connection():
        await wait_until_readable(inbox.receiving_end)
        return socket.socket(fileno=receive_connection(inbox.receiving_end)[1][0])

    link = CacheLink(inbox.sending_end)
    running = asyncio.create_task(link.run(1, Mock(), cache.reset_queued_counts))
    with inbox.sending_end, inbox.receiving_end:
        with await accept_connection():
            assert count_selected_rows() < 32
        with await accept_connection():
            assert count_selected_rows() == 32
            running.cancel()
