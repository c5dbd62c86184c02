"""Reads and checks the files that a task publishes to its clinics, for `cutlayer init`."""

from pathlib import Path

import safetensors.torch
import torch

from cutlayer.model.graph import build_graph_module
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.public_files import is_graph_file
from cutlayer.protocol.task import Task
from cutlayer.reference.heads import BUILT_IN_HEADS


def read_public_files(task: Task, task_directory: Path) -> dict[str, bytes]:
    """Return the contents by field of PublicFiles. Raises ConfigurationError."""
    networks = {"head": task.clinic.head, "tail": task.task.tail}
    names = {key: name for key, name in networks.items() if is_graph_file(name)}
    for key, name in names.items():
        if Path(name).name != name:
            raise ConfigurationError(f"{key} is {name!r}; name a file beside the task file")
    if task.clinic.head_weights is not None:
        names["head_weights"] = task.clinic.head_weights
    contents = {}
    for key, name in names.items():
        try:
            contents[key] = (task_directory / name).read_bytes()
        except OSError as error:
            raise ConfigurationError(f"{key} is {name!r}, which is unreadable: {error}") from error
    if "head_weights" in contents:
        _check_head(task, contents)
    return contents


def _check_head(task: Task, contents: dict[str, bytes]) -> None:
    """A mistake in these fixed settings would otherwise stop every clinic of a running cluster."""
    clinic = task.clinic
    try:
        weights = safetensors.torch.load(contents["head_weights"])
        for name, tensor in weights.items():
            if not tensor.isfinite().all():
                raise ValueError(f"{name} holds NaN or infinity")
        if "head" in contents:
            head: torch.nn.Module = build_graph_module(contents["head"])
        elif clinic.head in BUILT_IN_HEADS:
            head = BUILT_IN_HEADS[clinic.head]()
        else:
            return  # Only the clinics have this head's code.
        head.eval().requires_grad_(False).load_state_dict(weights)
        shape = tuple(head(torch.zeros(2, 1, clinic.image_size, clinic.image_size)).shape[1:])
        if shape != task.task.activation_shape:
            raise ValueError(f"it returns {shape}, not the activation_shape")
    except Exception as error:
        raise ConfigurationError(
            f"head {clinic.head!r} fails with head_weights {clinic.head_weights!r} and image_size "
            f"{clinic.image_size} ({' '.join(str(error).split()):.300}); name its state_dict as "
            "safetensors, and the image_size that it was split for"
        ) from error
