"""A worker's releases: their files for downloads, and batches that run through them."""

import asyncio
import re
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from cutlayer.model.losses import FittedOffsets, LabelCounts
from cutlayer.protocol.errors import (
    AuthenticationError,
    InvalidBatchError,
    InvalidRequestError,
    UnavailableError,
)
from cutlayer.protocol.releases import FITTED_OFFSETS_HEADER, LABEL_COUNTS_HEADER
from cutlayer.protocol.task import Task
from cutlayer.protocol.tensors import Batch, encode_gradient, encode_tensor
from cutlayer.storage.releases import ReleaseStore
from cutlayer.tail.released import compute_release_gradient, compute_release_outputs
from cutlayer.tail.replica import Replica

Pass = Callable[[Replica], tuple[Sequence[memoryview], float]]
"""Returns the reply's tensors and the loss."""


class ReleaseService:
    def __init__(self, task: Task, data_directory: Path) -> None:
        self.task = task
        self._store = ReleaseStore(data_directory)
        self._lock = asyncio.Lock()

    def find_download(self, digest: str, *, is_admin: bool) -> Path | None:
        """Return None if this server has no such release."""
        if not (path := self._store.directory / digest).is_file():
            return None
        if not (is_admin or self.task.clinic.allow_release_download):
            raise AuthenticationError(
                "clinics may not download releases; the operator can allow it with "
                "`cutlayer configure clinic.allow_release_download=true`"
            )
        return path

    async def open_release(self, digest: str) -> Path:
        """Verify the file, which does not hold up training, and return its path."""
        async with self._lock:
            if not await asyncio.to_thread(self._store.is_intact, digest):
                raise _create_missing_error(digest)
        return self._store.directory / digest


@dataclass(frozen=True)
class ReleaseCall:
    """A request for a release's outputs or, with `label_counts`, for a batch's gradient."""

    service: ReleaseService
    digest: str
    label_counts: LabelCounts | None
    fitted_offsets: FittedOffsets
    list_committed_digests: Callable[[], Awaitable[set[str]]]

    async def prepare_pass(self, batch: Batch) -> Pass:
        try:
            path = await self.service.open_release(self.digest)
        except UnavailableError:
            if self.digest in await self.list_committed_digests():
                raise
            raise InvalidRequestError(
                f"no release has the digest {self.digest[:12]}; the operator may have deleted it"
            ) from None

        def run_pass(replica: Replica) -> tuple[Sequence[memoryview], float]:
            try:
                if self.label_counts is None:
                    outputs = compute_release_outputs(replica, path, batch.activations)
                    return encode_tensor("outputs", outputs, "float32"), 0.0
                gradient, loss = compute_release_gradient(
                    replica,
                    path,
                    self.service.task.task,
                    batch,
                    self.label_counts,
                    self.fitted_offsets,
                )
            except OSError:
                raise _create_missing_error(self.digest) from None
            return encode_gradient(gradient, batch), loss

        return run_pass


def parse_label_counts(text: str) -> LabelCounts:
    if not re.fullmatch("[0-9]{1,15}(,[0-9]{1,15})*", text):
        raise InvalidBatchError(
            f"{LABEL_COUNTS_HEADER} is {text[:100]!r}; send integers from 0, joined by commas"
        )
    return tuple(map(int, text.split(",")))


def parse_fitted_offsets(text: str) -> FittedOffsets:
    try:
        return msgspec.json.decode(f"[{text}]", type=FittedOffsets)
    except (msgspec.DecodeError, UnicodeError):
        raise InvalidBatchError(
            f"{FITTED_OFFSETS_HEADER} is {text[:100]!r}; send finite numbers, joined by commas"
        ) from None


def _create_missing_error(digest: str) -> UnavailableError:
    return UnavailableError(f"not applied: this server is still fetching the release {digest[:12]}")
