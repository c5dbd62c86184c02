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


@pytest.fixture
def scorer(tmp_path):
    cache = create_cache(tmp_path)
    cache._link.scored_clients = ["a"]
    return ClientScorer(
        TaskSettings("tail:build", (1,), 2), cache._link, Mock(load_seconds=0), cache
    )


async def count_class_changes(scorer, correct_ids, row_ids=range(8), label_counts=(8, 8)):
    """Score positives of class 0. Only rows 0 to 2 were predicted when they were cached."""

    def create_outputs(ids):
        return torch.tensor([[1.0 if row_id in ids else -1.0, 0.0] for row_id in row_ids])

    row_count = len(row_ids)
    activations, targets = np.float32(row_ids)[:, None], np.float32([[1, 0]] * row_count)
    stored_outputs = create_outputs(range(3)).numpy()
    rows = ReplayRows(["a"] * row_count, activations, stored_outputs, targets, [5] * row_count)
    scorer._cache.sampler = Mock(read_held_out_rows=Mock(return_value=rows))
    replica = Mock(predict=Mock(return_value=create_outputs(correct_ids)))
    scorer._cache.get_readable_caches = lambda: {"a": ClientCache(label_counts=label_counts)}
    scorer._link.version.weights = object()
    scorer._queue.run_committed = AsyncMock(side_effect=lambda _, compute: (compute(replica), None))
    await scorer._score_next_client()
    return scorer._link.send.call_args.args[0].evaluation.class_counts["sensitivity to class 0"]


async def test_a_class_that_the_tail_learned_after_its_rows_were_cached_can_be_lost(scorer):
    await count_class_changes(scorer, range(8))
    await count_class_changes(scorer, range(6))
    assert await count_class_changes(scorer, range(3)) == PairedCounts(8, 8, 5, 0)


async def test_first_outputs_stay_with_their_rows_when_blocks_are_evicted_and_added(scorer):
    await count_class_changes(scorer, range(7))
    assert await count_class_changes(scorer, [8], row_ids=range(4, 10)) == PairedCounts(6, 4, 3, 0)


async def test_a_loss_before_the_first_evaluation_counts_from_the_stored_outputs(scorer):
    await count_class_changes(scorer, [0])
    assert await count_class_changes(scorer, [0]) == PairedCounts(8, 3, 2, 0)


async def test_a_step_of_the_client_resets_its_first_outputs(scorer):
    await count_class_changes(scorer, range(8))
    assert await count_class_changes(scorer, range(5), label_counts=(9, 9)) == PairedCounts(
        8, 5, 0, 0
    )


async def test_a_restore_resets_the_first_outputs(scorer):
    await count_class_changes(scorer, range(8))
    scorer._link.version.restores = (Restore(backup_number=10, number=20),)
    assert await count_class_changes(scorer, range(5)) == PairedCounts(8, 5, 0, 0)


def test_only_a_loss_since_the_first_outputs_counts_at_the_default_threshold(scorer):
    scorer.settings = TaskSettings("tail:build", (1,), 1, loss="multilabel", finding_offsets=True)
    ones = np.ones((4, 1), np.float32)
    rows = ReplayRows(["a"] * 4, ones.cumsum(axis=0), 0.01 * ones, ones, [5] * 4)
    scorer._cache.sampler = Mock(read_held_out_rows=Mock(return_value=rows))
    for shift, expected_lost_count in ((0, 0), (-1, 2)):
        outputs = torch.tensor([[1.5], [0.5], [0.5], [-0.5]]) + shift
        replica = Mock(predict=Mock(return_value=outputs))
        evaluation, _ = scorer._evaluate_client("a", ClientCache(label_counts=(100, 900)), replica)
        counts = evaluation.class_counts["sensitivity to class 0 at the default threshold"]
        assert counts == PairedCounts(4, 3, expected_lost_count, 0)


@pytest.mark.xfail(reason="first outputs are only in the worker's memory", strict=True)
async def test_a_loss_since_the_first_outputs_survives_a_restart(scorer):
    await count_class_changes(scorer, range(8))
    restarted = ClientScorer(scorer.settings, scorer._link, scorer._queue, scorer._cache)
    assert await count_class_changes(restarted, range(3)) == PairedCounts(8, 8, 5, 0)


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
