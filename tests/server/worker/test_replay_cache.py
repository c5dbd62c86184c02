"""The replay batches that a worker builds from the sampler's rows."""

from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from cutlayer.protocol.task import ReplaySettings, Task, TaskSettings
from cutlayer.replay.quota import get_quota
from cutlayer.replay.sampling import ReplayRows, ReplaySampler
from cutlayer.replay.shares import MAX_RATIO, ReplayPlan
from cutlayer.server.ipc.cache_messages import CacheUpdate, ClientCache, PlanUpdate
from cutlayer.server.worker.replay_cache import WorkerCache

VALUES = np.zeros((32, 2), np.float32)
ROWS = ReplayRows(["a", "b"] * 16, VALUES, VALUES, VALUES, [1] * 32)


def update_clients(cache, clients):
    update = CacheUpdate(get_quota(ReplaySettings(), {}), 0, clients)
    cache.handle_instruction(msgspec.msgpack.encode(update))


def create_cache(directory, ratio="auto"):
    task = Task(TaskSettings("tail:build", (2,), 2), replay=ReplaySettings(ratio))
    link = Mock(inactive_clients=(), version=Mock(restores=()))
    cache = WorkerCache(task, directory, link, Mock(), Mock(), Mock())
    update_clients(cache, dict.fromkeys("ab", ClientCache(label_counts=(1, 1))))
    plan = ReplayPlan(MAX_RATIO, dict.fromkeys("ab", 0.5))
    cache.handle_instruction(msgspec.msgpack.encode(PlanUpdate(plan)))
    return cache


@pytest.mark.parametrize(
    ("ratio", "expected_weight"), [("auto", 8), (1, 4), (0.125, 32), (0.001, 32)]
)
def test_weight_of_a_replay_batch_is_bounded(tmp_path, monkeypatch, ratio, expected_weight):
    monkeypatch.setattr(ReplaySampler, "draw_rows", lambda *arguments: ROWS)
    batch = create_cache(tmp_path, ratio)._draw_replay_batch(32)
    assert batch.weights.sum() == expected_weight


def test_batch_is_dropped_if_an_owner_leaves_while_its_rows_are_read(tmp_path, monkeypatch):
    cache = create_cache(tmp_path)

    def draw_rows(*arguments):
        update_clients(cache, {"a": None})
        return ROWS

    monkeypatch.setattr(ReplaySampler, "draw_rows", draw_rows)
    assert cache._draw_replay_batch(32) is None
