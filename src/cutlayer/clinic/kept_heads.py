"""The head that a clinic keeps for each release, while its own head goes on training."""

import functools
import logging
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import filelock
import msgspec
from msgspec.structs import replace
from torch import nn

from cutlayer.client.client import Client
from cutlayer.client.releases import PinnedRelease, PinStore, check_membership, has_later_step
from cutlayer.clinic.checkpoint import (
    Checkpoint,
    CheckpointStore,
    has_weights,
    is_abandoned_recovery,
)
from cutlayer.clinic.classifier import Classifier
from cutlayer.clinic.models import build_head, list_layer_types, load_weights, read_head_state
from cutlayer.clinic.offline_model import ModelHeader
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.clinic.tensor_file import read_tensor_file, write_tensor_file
from cutlayer.clinic.thresholds import Thresholds
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.public_files import compute_file_digest
from cutlayer.protocol.releases import Release

_logger = logging.getLogger("cutlayer.client")


class KeptHeader(msgspec.Struct, frozen=True):
    """`update_count` continues the head's learning rate schedule in `finetune`."""

    model: ModelHeader
    pinned: PinnedRelease
    update_count: int

    def replace_model(self, model: ModelHeader) -> "KeptHeader":
        pinned = replace(self.pinned, label_counts=model.label_counts)
        return KeptHeader(model, pinned, self.update_count)

    def replace_thresholds(self, thresholds: Thresholds | None) -> "KeptHeader":
        return self.replace_model(replace(self.model, thresholds=thresholds))


@dataclass(frozen=True)
class KeptHeads:
    """The kept heads of `client`, as of `session`. Their files lie beside the client's pins."""

    client: Client
    session: SessionReply
    description: TaskDescription

    @functools.cached_property
    def _lock(self) -> filelock.BaseFileLock:
        """Held from the check of a stored head to its replacement, by any command."""
        return filelock.FileLock(self.client.state_directory / "releases.lock", mode=0o600)

    def is_head_matching(self, release: Release, checkpoint: Checkpoint) -> bool:
        """Return whether the head has not changed since `release` was created.

        After `recover` the ledger can lack the head's last steps, and then proves nothing.
        In an older copy of the state directory, the head lacks steps that the ledger has.
        """
        session = self.session
        if (
            checkpoint.has_lost_steps(session)
            or not session.last_step_id
            or session.state == "left"
        ):
            return False
        if self.description.clinic.freeze_head:
            return True
        is_abandoned = is_abandoned_recovery(checkpoint.recovery_number, session)
        if is_abandoned or has_later_step(session, release):
            return False
        store = CheckpointStore(self.client.state_directory)
        unrecorded_steps = store.find_unrecorded_steps(session)
        return not (unrecorded_steps and release.digest in unrecorded_steps.release_digests)

    def keep_matching_heads(self, head: nn.Module, checkpoint: Checkpoint) -> None:
        """Call this before the thresholds of `head` are replaced."""
        releases = (each for each in self.session.releases if not self._get_path(each).exists())
        matching = [each for each in releases if self._is_state_unchanged(each, checkpoint)]
        self.keep_head(matching, head, checkpoint)

    def list_matching_releases(
        self, checkpoint: Checkpoint, previous: SessionReply, start_version: int
    ) -> list[Release]:
        """Also accept those created since the `previous` session of a run from `start_version`.

        The head is then ahead of them by less than an epoch.
        """
        is_intact = not (
            checkpoint.has_lost_steps(self.session)
            or is_abandoned_recovery(checkpoint.recovery_number, self.session)
        )
        return [
            release
            for release in self.session.releases
            if self._is_state_unchanged(release, checkpoint)
            or (
                is_intact
                and release not in previous.releases
                and (release.version >= start_version or not has_later_step(previous, release))
            )
        ]

    def keep_head(
        self, releases: Iterable[Release], head: nn.Module, checkpoint: Checkpoint
    ) -> None:
        """Copy the trained `head` and its thresholds for each of `releases` that has none."""
        store = CheckpointStore(self.client.state_directory)
        for release in releases:
            if not self._get_path(release).exists():
                header = self.create_header(release, head, checkpoint)
                thresholds = store.read_thresholds(checkpoint.step_id, head)
                if thresholds and not (
                    has_later_step(self.session, release)
                    or thresholds.is_newer_than(release.version)
                ):
                    header = header.replace_thresholds(thresholds)
                with self._lock:
                    if not self._get_path(release).exists():
                        self.save_head(header, head)
                        _logger.info("Kept a copy of the head for %s", release.tail_name)

    def create_header(
        self, release: Release, head: nn.Module, checkpoint: Checkpoint | None
    ) -> KeptHeader:
        """Describe the clinic's current head and state."""
        store = CheckpointStore(self.client.state_directory)
        pinned = PinnedRelease.from_session(self.session, release)
        model = ModelHeader(
            replace(self.description, task=pinned.task),
            pinned.label_counts,
            store.read_trained_ids(),
            list_layer_types(head),
            release.tail_name,
            distinct_label_counts=checkpoint.count_distinct_labels() if checkpoint else (),
            fitted_offsets=pinned.fitted_offsets,
        )
        return KeptHeader(model, pinned, checkpoint.update_count if checkpoint else 0)

    def build_head(self, release: Release, own_function: str | None) -> nn.Module:
        """Build a head that can take the weights of `load_head`."""
        state = self.client.state_directory
        if kept := read_kept_head(state, release.digest, own_function):
            return kept[1]
        return CheckpointStore(state).build_head(self.description, own_function)

    def load_head(self, release: Release, head: nn.Module) -> KeptHeader | None:
        """Load the kept head, or keep the checkpoint's if it matches. Return None for neither."""
        if not (path := self._get_path(release)).exists():
            checkpoint = CheckpointStore(self.client.state_directory).load_head(head)
            if not (checkpoint and self.is_head_matching(release, checkpoint)):
                return None
            self.keep_head([release], head, checkpoint)
        header, sections = read_tensor_file(path, KeptHeader)
        load_weights(head, sections.get("head", {}), "head", path)
        # The operator may have lowered the servers' limit since.
        description = header.model.description
        task = replace(description.task, max_batch_size=self.session.task.max_batch_size)
        return header.replace_model(
            replace(header.model, description=replace(description, task=task))
        )

    def require_head(self, release: Release, head: nn.Module) -> KeptHeader:
        """Like `load_head`, but raise ConfigurationError if no head matches."""
        if header := self.load_head(release, head):
            return header
        check_membership(self.session, release)
        raise ConfigurationError(
            f"this clinic has no head for release {release.name!r}: it kept no copy, and has no "
            "trained head of that time; fit one with `cutlayer finetune --release`"
        )

    def save_head(self, header: KeptHeader, head: nn.Module) -> None:
        path = self._get_path(header.pinned.release)
        with self._lock:
            PinStore(self.client.state_directory).save_pin(header.pinned, self.session)
            sections = {"head": read_head_state(head)}
            write_tensor_file(path, header, sections, header.model.format_version)

    def load_head_with_digest(
        self, release: Release, head: nn.Module
    ) -> tuple[KeptHeader | None, str]:
        """Return the result of `load_head`, and the digest for `save_head_unless_replaced`."""
        with self._lock:
            return self.load_head(release, head), self._compute_stored_digest(release)

    def save_head_unless_replaced(self, header: KeptHeader, head: nn.Module, digest: str) -> bool:
        """Return False if another command has written the release's head since it had `digest`."""
        with self._lock:
            if is_unchanged := self._compute_stored_digest(header.pinned.release) == digest:
                self.save_head(header, head)
        return is_unchanged

    def save_thresholds(self, header: KeptHeader, head: nn.Module, thresholds: Thresholds) -> None:
        """Do nothing if `finetune` has replaced `head` since it was loaded."""
        with self._lock:
            stored, sections = read_tensor_file(self._get_path(header.pinned.release), KeptHeader)
            is_same_model = stored.pinned == header.pinned and has_weights(
                head, sections.get("head", {})
            )
            if is_same_model and not stored.model.thresholds:
                self.save_head(header.replace_thresholds(thresholds), head)

    def create_classifier(self, header: KeptHeader, head: nn.Module) -> Classifier:
        """Pair `head` with the release on the servers."""
        model = header.model
        run_tail = functools.partial(self.client.predict, release=header.pinned)
        return Classifier(
            model.description,
            head,
            run_tail,
            model.label_counts,
            lambda: model.tail_name,
            model.count_distinct_labels(),
        )

    def _is_state_unchanged(self, release: Release, checkpoint: Checkpoint) -> bool:
        """A frozen head matches after later steps too, but they change the label counts."""
        if has_later_step(self.session, release):
            return False
        return self.is_head_matching(release, checkpoint)

    def _compute_stored_digest(self, release: Release) -> str:
        path = self._get_path(release)
        return compute_file_digest(path.read_bytes()) if path.exists() else ""

    def _get_path(self, release: Release) -> Path:
        return _get_head_path(self.client.state_directory, release.digest)


def read_kept_head(
    state_directory: Path, digest: str, own_function: str | None
) -> tuple[KeptHeader, nn.Module] | None:
    """Return the kept head of the release with `digest`, if there is one. It needs no server."""
    if not (path := _get_head_path(state_directory, digest)).exists():
        return None
    header, sections = read_tensor_file(path, KeptHeader)
    head = build_head(header.model.description, own_function, header.model.layer_types)
    load_weights(head, sections.get("head", {}), "head", path)
    return header, head


def _get_head_path(state_directory: Path, digest: str) -> Path:
    return PinStore(state_directory).directory / f"{digest}.safetensors"
