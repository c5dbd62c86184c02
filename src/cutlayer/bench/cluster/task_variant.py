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
    """Copy `task_file` with its modules and descriptions to `directory`, and apply `changes`."""
    load_task(task_file)
    tables = tomllib.loads(task_file.read_text(encoding="utf-8-sig"))
    for name, key in (("task", "initial_weights"), ("clinic", "head_weights")):
        if key in tables.get(name, {}):
            tables[name][key] = str(task_file.parent.resolve() / tables[name][key])
    for name, settings in changes.items():
        tables.setdefault(name, {}).update(settings)
    directory.mkdir(parents=True, exist_ok=True)
    for path in (*task_file.parent.glob("*.py"), *task_file.parent.glob("*.json")):
        shutil.copy(path, directory)
    variant = directory / "task.toml"
    variant.write_text(tomli_w.dumps(tables), encoding="utf-8")
    return variant
