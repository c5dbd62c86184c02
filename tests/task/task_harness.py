"""Helpers for clusters of small_task, whose weights are the sum of the applied learning rates."""

import contextlib
from pathlib import Path

import safetensors.torch
import torch

TASK_FILE = Path(__file__).with_name("small_task") / "task.toml"


def train_step(client, row_count=1):
    return client.train_step(torch.ones(row_count, 2), torch.zeros(row_count), timeout=60)


def read_weight(cluster):
    return safetensors.torch.load(cluster.admin.export())["weight"][0, 0].item()


def read_warnings(cluster):
    return "\n".join(cluster.admin.get_status(timeout=60).warnings)


@contextlib.contextmanager
def edit_file(path, old_text, new_text):
    original = path.read_text()
    assert old_text in original
    path.write_text(original.replace(old_text, new_text))
    try:
        yield
    finally:
        path.write_text(original)
