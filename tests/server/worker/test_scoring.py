"""The evaluation that a worker computes from a client's held-out rows."""

import asyncio
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
import torch

from cutlayer.protocol.records import Restore
from cutlayer.protocol.scores import PairedCounts
from cutlayer.protocol.task import TaskSettings
from cutlayer.replay.sampling import ReplayRows
from cutlayer.server.ipc.cache_messages import ClientCache
from cutlayer.server.ipc.worker_messages import Admitted
from cutlayer.server.worker import scoring
from cutlayer.server.worker.http.api import HttpApi
from cutlayer.server.worker.node_link import NodeLink
from cutlayer.server.worker.scoring import ClientScorer
from tests.server.worker.test_replay_cache import create_cache


def test_what_a_restore_rolled_back_is_not_a_loss(tmp_path):
    targets = np.eye(2, dtype=np.float32)[[0, 1, 0, 1]]
    rows = ReplayRows(["a"] * 4, targets, 5 * targets, targets, teacher_versions=[10, 15, 15, 25])
    cache = create_cache(tmp_path)
    cache.sampler = Mock(read_held_out_rows=Mock(return_value=rows))
    scorer = ClientScorer(TaskSettings("tail:build", (2,), 2), cache._link, Mock(), cache)
    wrong_replica = Mock(predict=Mock(return_value=torch.from_numpy(-5 * targets)))

    def count_changes():
        client_cache = ClientCache(label_counts=(2, 2))
        return scorer._evaluate_client("a", client_cache, wrong_replica)[0].counts["accuracy"]

    assert count_changes() == PairedCounts(4, 4, 4, 0)
    cache._link.version.restores = (Restore(backup_number=10, number=20),)
    assert count_changes() == PairedCounts(4, 2, 2, 0)


@pytest.mark.parametrize(("is_control", "is_idle"), [(True, True), (False, False)])
async def test_only_batches_keep_a_worker_from_scoring_at_its_idle_rate(
    monkeypatch, is_control, is_idle
):
    monkeypatch.setattr(scoring, "IDLE_SECONDS", 0.001)
    monkeypatch.setattr(scoring, "_POLL_SECONDS", 0.002)
    link = NodeLink(Mock(), 1)
    link.version = Mock()
    if is_control:
        request = asyncio.create_task(
            HttpApi._call_node(Mock(_link=link), Mock(), "GET", "/v1/admin/status", b"", "")
        )
    else:
        request = asyncio.create_task(link.open_request().receive(Admitted))
    scorer = ClientScorer(TaskSettings("tail:build", (2,), 2), link, Mock(), Mock())
    scorer._score_next_client = AsyncMock(return_value=1000.0)
    task = asyncio.create_task(scorer.run())
    for _ in range(20):
        await asyncio.sleep(0.004)
    task.cancel()
    request.cancel()
    assert (scorer._score_next_client.call_count > 2) == is_idle
