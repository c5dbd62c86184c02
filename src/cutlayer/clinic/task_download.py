"""Fetches a task's network descriptions and initial head weights, once for each clinic."""

import logging
from pathlib import Path

import safetensors.torch
from torch import nn

from cutlayer.client.client import Client
from cutlayer.clinic.models import load_weights
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.model.safetensors_file import read_safetensors
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.public_files import compute_file_digest
from cutlayer.protocol.releases import Release
from cutlayer.system.files import write_atomically

_logger = logging.getLogger("cutlayer.client")


def fetch_description(
    client: Client, session: SessionReply, timeout: float | None = None
) -> TaskDescription:
    """Return the task of `session`, with the descriptions of its head and its tail."""
    head_graph, tail_graph = (
        _fetch_file(client, digest, timeout).read_text(encoding="utf-8") if digest else None
        for digest in (session.public_files.head, session.public_files.tail)
    )
    return TaskDescription(session.task, session.clinic, head_graph, tail_graph)


def load_public_weights(
    client: Client, digest: str, head: nn.Module, timeout: float | None = None
) -> None:
    """Load the task's `head_weights` into `head`. Raises ConfigurationError if they do not fit."""
    _logger.info("The head starts from the task's public weights (SHA-256 %s)", digest)
    weights = read_safetensors(_fetch_file(client, digest, timeout)).tensors
    try:
        head.load_state_dict(weights)
    except RuntimeError as error:
        raise ConfigurationError(
            "the task's head_weights do not fit this head; use the task's head, or give yours its "
            "own weights with `train --head-weights` or Trainer(..., keep_weights=True) "
            f"({' '.join(str(error).split()):.300})"
        ) from error


def load_release(client: Client, release: Release, tail: nn.Module, path: Path | None) -> None:
    """Load `release` into `tail` from its export `path`, or else from the servers."""
    if path is None:
        _logger.info("Downloading %s, %.1f MiB", release.tail_name, release.byte_count / 2**20)
        content = client.download_file(release.digest)
    elif compute_file_digest(content := path.read_bytes()) != release.digest:
        raise ConfigurationError(
            f"{path} is not {release.tail_name}; pass the file from `cutlayer export --release`"
        )
    weights = safetensors.torch.load(content)
    load_weights(tail, weights, "tail", release.tail_name)


def _fetch_file(client: Client, digest: str, timeout: float | None) -> Path:
    path = client.state_directory / "public-files" / digest
    if not path.exists() or compute_file_digest(path.read_bytes()) != digest:
        content = client.download_file(digest, timeout=timeout)
        path.parent.mkdir(mode=0o700, exist_ok=True)
        write_atomically(path, content)
    return path
