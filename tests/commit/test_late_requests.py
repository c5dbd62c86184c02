"""A step that a lagging server admitted, after a command that it has not seen has returned."""

from unittest.mock import Mock

import msgspec
import pytest

from cutlayer.commit.actions import Publish, Refuse
from cutlayer.protocol.records import InvitationRecord
from cutlayer.protocol.task import load_task
from cutlayer.state import registry
from cutlayer.state.task_state import RaiseFeatureLevel, SetTask, TaskRecord
from tests.commit.scripted_cluster import ScriptedCluster
from tests.simulation.model import CountingRule


def list_commands(change, version):
    return {
        "key": [
            registry.Invite({"digest": InvitationRecord("a", 1.0, replaces_key=True)}, 0.0),
            registry.Enroll("digest", "new key", 1.0, 0.0),
        ],
        "task": [SetTask(TaskRecord(msgspec.msgpack.encode(load_task()), "digest", ""))],
        "tail": [registry.RestoreTail(dict(version.tensors), 0, version.number)],
        "another client": [registry.SetClientState("b", "suspended", 0.0)],
    }[change]


@pytest.mark.parametrize("change", ["key", "task", "tail", "another client"])
def test_a_step_is_merged_only_if_what_admitted_it_is_unchanged(change, monkeypatch):
    monkeypatch.setattr(CountingRule, "with_settings", lambda rule, _: rule, raising=False)
    cluster = ScriptedCluster()
    coordinator, lagging = cluster.coordinator, cluster.followers[0]
    cluster.wait_for_answer(cluster.submit_command(coordinator, RaiseFeatureLevel(3)))
    version = cluster.wait_for_answer(cluster.train_step(lagging, "a", 1)).version
    cluster.should_hold = lambda sender, recipient, message: recipient == lagging
    for command in list_commands(change, version):
        cluster.wait_for_answer(cluster.submit_command(coordinator, command))

    request_id = cluster.train_step(lagging, "a", 2)
    cluster.should_hold = Mock(return_value=False)

    is_merged = change == "another client"
    assert isinstance(cluster.wait_for_answer(request_id), Publish if is_merged else Refuse)
    assert cluster.get_counts("a", 2) == [1, is_merged]
