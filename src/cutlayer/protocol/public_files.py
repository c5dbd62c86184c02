"""The files of a task that every clinic may download. They are data, and are named by digest."""

import hashlib
from typing import Annotated, Literal

import msgspec

FILES_PATH = "/files"
DIGEST_PATTERN = "[0-9a-f]{64}"
MANIFEST_NAME = "public-files.json"
"""In a server's task directory, so that the committed digest of that directory covers the files."""

Digest = Annotated[str, msgspec.Meta(pattern=rf"^{DIGEST_PATTERN}\Z")]


class PublicFiles(msgspec.Struct, frozen=True):
    """The digests of the files that `clinic.head`, `clinic.head_weights` and `task.tail` name."""

    head: Digest | None = None
    head_weights: Digest | None = None
    tail: Digest | None = None
    format_version: Literal[1] = 1


def compute_file_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def is_graph_file(setting: str) -> bool:
    """Return whether the value of `task.tail` or `clinic.head` names a network description."""
    return setting.endswith(".json") and ":" not in setting
