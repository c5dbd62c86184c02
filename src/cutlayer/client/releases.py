"""A release together with the client's own state that its predictions depend on.

The servers run a release on exactly what they receive. The client applies its input gain before,
and its label offsets after, so that neither changes with its training nor outlives its leave.
"""

from pathlib import Path
from typing import ClassVar

from msgspec.structs import replace
from torch import Tensor

from cutlayer.client.checked_config import encode_checked_config, read_checked_config
from cutlayer.deployment.directories import FORMAT_VERSION, ConfigFile
from cutlayer.model.input_scaling import scale_activations
from cutlayer.model.losses import FittedOffsets, create_builtin_loss
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.errors import AuthenticationError, ConfigurationError
from cutlayer.protocol.records import InputScaling
from cutlayer.protocol.releases import MAX_RELEASE_COUNT, Release
from cutlayer.protocol.task import TaskSettings
from cutlayer.system.files import create_directory, write_atomically


def has_later_step(session: SessionReply, release: Release) -> bool:
    return session.last_batch_index > release.batch_count


def check_membership(session: SessionReply, release: Release) -> None:
    if session.state == "left":
        raise AuthenticationError(
            f"client {session.name!r} has left, which erased the gain and the label counts that "
            f"release {release.name!r} needs; use `finetune --tail-weights` without --release"
        )


class PinnedRelease(ConfigFile, frozen=True, kw_only=True):
    """Format version 2 has `fitted_offsets`, which earlier releases would ignore.

    Version 3 has them with cross_entropy, which the readers of version 2 would ignore.
    """

    max_format_version: ClassVar[int] = 3

    release: Release
    task: TaskSettings
    label_counts: tuple[int, ...]
    input_scaling: InputScaling
    fitted_offsets: FittedOffsets = ()

    @classmethod
    def from_session(cls, session: SessionReply, release: Release) -> "PinnedRelease":
        check_membership(session, release)
        offsets = session.get_version_offsets(release.version)
        offsets_format_version = 2 if session.task.is_multilabel else 3
        return cls(
            format_version=offsets_format_version if offsets else FORMAT_VERSION,
            release=release,
            task=replace(session.task, finding_offsets=release.finding_offsets),
            label_counts=session.label_counts,
            input_scaling=session.get_input_scaling() or InputScaling(),
            fitted_offsets=offsets,
        )

    def scale_activations(self, activations: Tensor) -> Tensor:
        if self.input_scaling.channels:
            return scale_activations(activations.cpu(), self.input_scaling).to(activations.device)
        return scale_activations(activations, self.input_scaling)

    def adjust_outputs(self, outputs: Tensor) -> Tensor:
        if self.task.has_custom_loss:
            return outputs
        loss = create_builtin_loss(self.task)
        adjusted = loss.adjust_predictions(outputs.cpu(), self.label_counts, self.fitted_offsets)
        return adjusted.to(outputs.device)


class PinStore:
    """The `releases` subdirectory of a state directory. File names start with a digest."""

    def __init__(self, state_directory: Path) -> None:
        self.directory = state_directory / "releases"

    def pin_release(
        self, session: SessionReply, release: Release, *, allow_later_steps: bool
    ) -> PinnedRelease:
        """Return what is stored for `release`. The first call stores the session's state."""
        if (path := self.directory / f"{release.digest}.json").exists():
            return read_checked_config(path, PinnedRelease, "delete it to pin the current state")
        pinned = PinnedRelease.from_session(session, release)
        has_offsets = (
            release.finding_offsets if pinned.task.is_multilabel else bool(pinned.fitted_offsets)
        )
        is_state_used = has_offsets or not pinned.input_scaling.is_identity
        if is_state_used and has_later_step(session, release) and not allow_later_steps:
            raise ConfigurationError(
                f"this client has trained since release {release.name!r}, so its gain and label "
                "counts are no longer those of that time; to use the current ones, first call "
                f"pin_release({release.name!r}, allow_later_steps=True)"
            )
        self.save_pin(pinned, session)
        return pinned

    def save_pin(self, pinned: PinnedRelease, session: SessionReply) -> None:
        """The latest deleted releases keep their files, since a `restore` can bring them back."""
        create_directory(self.directory)
        pin_file = self.directory / f"{pinned.release.digest}.json"
        write_atomically(pin_file, encode_checked_config(pinned))
        listed = {release.digest for release in session.releases}
        unlisted = [path for path in self.directory.glob("*.json") if path.stem not in listed]
        unlisted.sort(key=lambda path: path.stat().st_mtime, reverse=True)
        for pin_path in unlisted[MAX_RELEASE_COUNT:]:
            for path in self.directory.glob(f"{pin_path.stem}.*"):
                path.unlink(missing_ok=True)
