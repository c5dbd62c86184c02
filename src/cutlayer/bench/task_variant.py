"""Copies a task file with some settings changed."""

import shutil
import tomllib
from collections.abc import Mapping
from pathlib import Path

import tomli_w

from cutlayer.protocol.task import load_task


def write_task_variant(
    task_file: Path, directory: Path, changes: Mapping[str, Mapping[str, object]]
) -> Path:
    """Copy `task_file` and the modules beside it to `directory`, with `changes` by table."""
    initial_weights = load_task(task_file).task.initial_weights
    tables = tomllib.loads(task_file.read_text(encoding="utf-8-sig"))
    if initial_weights:
        tables["task"]["initial_weights"] = str(task_file.parent.resolve() / initial_weights)
    for name, settings in changes.items():
        tables.setdefault(name, {}).update(settings)
    directory.mkdir(parents=True, exist_ok=True)
    for module in task_file.parent.glob("*.py"):
        shutil.copy(module, directory)
    variant = directory / "task.toml"
    variant.write_text(tomli_w.dumps(tables), encoding="utf-8")
    return variant
