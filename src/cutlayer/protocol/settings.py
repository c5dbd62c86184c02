"""A task's settings by dotted key, such as "merge.learning_rate", with values in TOML syntax."""

import json
import math
import sys
import tomllib
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import fields

from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.protocol.operations import VersionNumber
from cutlayer.protocol.task import TUNABLE_MARKER, Settings, Task, convert_task

TUNABLE_KEYS = tuple(
    f"{table.name}.{field.name}"
    for table in fields(Task)
    for field in fields(table.type)
    if TUNABLE_MARKER in getattr(field.type, "__metadata__", ())
)
_INIT_ONLY_KEYS = ("task.initial_weights", "clinic.head_weights")
SERVER_ONLY_NAMES = (
    "precision",
    "allow_release_download",
)
REQUIRED_SESSION_NAMES = (
    *("tail", "activation_shape", "class_count", "loss", "initial_weights", "max_batch_size"),
    *("max_activation", "max_label_values", "balance_labels", "class_names"),
    *("head", "image_size", "normalization", "pixel_mean", "pixel_std"),
    *("head_learning_rate_scale", "batch_size", "overlap_steps"),
)


class ConfigureRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/admin/settings."""

    changes: dict[str, str]
    seen_version: VersionNumber
    allow_eviction: bool = False
    confirm: bool = False


class SettingsReply(msgspec.Struct, frozen=True):
    """Reply to GET and POST /v1/admin/settings: every setting of `version`."""

    version: int
    settings: dict[str, str]


def format_value(value: object) -> str:
    """Return a scalar, a list or a table as TOML, which unlike JSON can express `inf`."""
    if isinstance(value, Mapping):
        items = (f"{format_value(key)} = {format_value(item)}" for key, item in value.items())
        return "{" + ", ".join(items) + "}"
    return str(value) if isinstance(value, float) else json.dumps(value, ensure_ascii=False)


def parse_value(text: str) -> Any:
    """Return the TOML value in `text`. A string needs no quotes."""
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        return text


def list_settings(task: Task) -> dict[str, str]:
    """Return the settings that a running cluster uses."""
    return {
        key: format_value(value)
        for table_name, table in msgspec.to_builtins(task).items()
        for name, value in table.items()
        if (key := f"{table_name}.{name}") not in _INIT_ONLY_KEYS
    }


def change_settings(tables: dict[str, Any], changes: Mapping[str, str]) -> dict[str, Any]:
    """Return the `tables` of a task with validated `changes`. Raises InvalidRequestError."""
    task = convert_task(tables)
    for key, text in changes.items():
        if key not in TUNABLE_KEYS:
            reason = "is fixed by `cutlayer init`" if key in list_settings(task) else "is unknown"
            raise InvalidRequestError(
                f"{key} {reason}; the tunable settings are {', '.join(TUNABLE_KEYS)}"
            )
        table_name, name = key.split(".")
        tables = tables | {table_name: tables.get(table_name, {}) | {name: parse_value(text)}}
    try:
        convert_task(msgspec.msgpack.decode(msgspec.msgpack.encode(tables)))
    except (msgspec.ValidationError, OverflowError) as error:
        assignments = " ".join(f"{key}={text}" for key, text in changes.items())
        raise InvalidRequestError(f"{assignments} is invalid: {error}") from error
    return tables


def describe_table(table: Settings) -> dict[str, object]:
    """Return `table` as a session's JSON holds it, with the largest float for `inf`.

    Optional keys are left out at their defaults, since a client of release 0.3.0 refuses them.
    """
    return {
        field.name: sys.float_info.max if value == math.inf else value
        for field, value in zip(fields(table), msgspec.structs.astuple(table), strict=True)
        if field.name in REQUIRED_SESSION_NAMES
        or (value != field.default and field.name not in SERVER_ONLY_NAMES)
    }
