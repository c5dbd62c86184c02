"""The evaluation that a worker computes from a client's held-out rows."""

from unittest.mock import Mock

import numpy as np
import torch

from cutlayer.protocol.records import Restore
from cutlayer.protocol.scores import PairedCounts
from cutlayer.protocol.task import TaskSettings
from cutlayer.replay.sampling import ReplayRows
from cutlayer.server.ipc.cache_messages import ClientCache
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
