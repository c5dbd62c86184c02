"""Workers of release 0.5.0 fail on label counts under a custom loss."""

import msgspec
import pytest

from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.state.task_state import RaiseFeatureLevel, SetTask, TaskRecord
from tests.commit.scripted_cluster import ScriptedCluster
from tests.simulation.model import CountingRule


@pytest.mark.parametrize(("level", "expected"), [(2, ()), (3, (1, 0))])
def test_custom_loss_stores_label_counts_from_feature_level_3(level, expected, monkeypatch):
    monkeypatch.setattr(CountingRule, "with_settings", lambda rule, _: rule, raising=False)
    cluster, task = ScriptedCluster(), Task(TaskSettings("tail:build", (4,), 2, "tail:loss"))
    record = TaskRecord(msgspec.msgpack.encode(task), "digest", "")
    for command in (RaiseFeatureLevel(level), SetTask(record)):
        cluster.wait_for_answer(cluster.submit_command(cluster.coordinator, command))
    request_id = cluster.train_step(cluster.coordinator, "a", 1, label_counts=(1, 0))
    assert cluster.wait_for_answer(request_id).version.ledger["a"].label_counts == expected
