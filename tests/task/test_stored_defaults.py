"""Tasks that release 0.4.0 committed, under this release's defaults."""

import msgspec
import pytest

from cutlayer.protocol.settings import change_settings
from cutlayer.protocol.task import convert_task
from cutlayer.state.task_state import TaskRecord

TASK_TABLE = {
    "tail": "model:build",
    "activation_shape": [4],
    "class_count": 2,
    "loss": "multilabel",
}


def create_stored_record(ratio=0.25, file_text=""):
    tables = {"task": TASK_TABLE, "replay": {"ratio": ratio}}
    return TaskRecord(msgspec.msgpack.encode(tables), "digest", file_text)


@pytest.mark.parametrize(
    ("ratio", "file_text", "expected"),
    [(0.25, "", "auto"), (0.25, "replay.ratio = 0.25", 0.25), (0.5, "", 0.5), (0, "", 0)],
)
def test_only_a_ratio_that_was_never_set_becomes_automatic(ratio, file_text, expected):
    assert create_stored_record(ratio, file_text).settings.replay.ratio == expected


@pytest.mark.parametrize(("key", "expected"), [("ratio", 0.25), ("budget_mib", "auto")])
def test_former_default_ratio_can_be_configured(key, expected):
    record = create_stored_record()
    tables = change_settings(record.decode_tables(), {f"replay.{key}": "0.25"})
    assert record.replace_tables(tables).settings.replay.ratio == expected


def test_only_a_new_task_gets_finding_offsets():
    assert convert_task({"task": TASK_TABLE}).task.finding_offsets
    assert not convert_task({"task": TASK_TABLE | {"balance_labels": False}}).task.finding_offsets
    assert not create_stored_record().settings.task.finding_offsets
