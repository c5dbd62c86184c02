"""The task and the feature level of a version, and the commands that change them."""

import functools
import tomllib
from collections.abc import Iterable
from typing import Any, TypeVar

import msgspec

from cutlayer.protocol.task import Task, convert_task

SUPPORTED_FEATURE_LEVEL = 5
"""A release that adds a message, field or task key raises this, and uses the addition only once
`Version.feature_level` has reached it. Until then a new field stays `msgspec.UNSET`."""
_FORMAT_KEY = "format"
_FORMAT_1_DEFAULT_RATIO = 0.25
_FieldT = TypeVar("_FieldT")


def omit_below_level_3(value: _FieldT | None, feature_level: int) -> _FieldT | msgspec.UnsetType:
    """Return `value` for a field that servers before 0.6.0 cannot decode, or else UNSET."""
    return value if feature_level >= 3 and value is not None else msgspec.UNSET


class TaskRecord(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The committed task, as of version `revision`.

    `encoded_tables` is MessagePack, so that a release with more keys passes it on unchanged.
    `file_text` is the task file that the cluster adopted, against which edits are detected.
    """

    encoded_tables: bytes
    code_digest: str
    file_text: str
    revision: int = 0

    @property
    def settings(self) -> Task:
        return _convert_tables(self)

    def decode_tables(self) -> dict[str, Any]:
        """Format 1 has no marker, and holds its default `ratio` as if the task file had set it."""
        tables: dict[str, Any] = msgspec.msgpack.decode(self.encoded_tables)
        tables["task"].setdefault("finding_offsets", False)
        if (
            tables.pop(_FORMAT_KEY, 1) == 1
            and tables["replay"]["ratio"] == _FORMAT_1_DEFAULT_RATIO
            and "ratio" not in tomllib.loads(self.file_text).get("replay", {})
        ):
            tables["replay"]["ratio"] = "auto"
        return tables

    def replace_tables(self, tables: dict[str, Any]) -> "TaskRecord":
        encoded_tables = msgspec.msgpack.encode(tables | {_FORMAT_KEY: 2})
        return msgspec.structs.replace(self, encoded_tables=encoded_tables)


class SetTask(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Commit `task` if the current revision is still `task.revision`, which is 0 for no task."""

    task: TaskRecord


class RaiseFeatureLevel(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    level: int


TaskCommand = SetTask | RaiseFeatureLevel


def find_new_task(
    current: TaskRecord | None, commands: Iterable[TaskCommand], number: int
) -> TaskRecord | None:
    """Return the task that `commands` give version `number`, or None if they change nothing."""
    revision = current.revision if current else 0
    for command in commands:
        if isinstance(command, SetTask) and command.task.revision == revision:
            return msgspec.structs.replace(command.task, revision=number)
    return None


def find_feature_level(current: int, commands: Iterable[TaskCommand]) -> int:
    return max([current, *(each.level for each in commands if isinstance(each, RaiseFeatureLevel))])


@functools.lru_cache(maxsize=8)
def _convert_tables(record: TaskRecord) -> Task:
    return convert_task(record.decode_tables())
