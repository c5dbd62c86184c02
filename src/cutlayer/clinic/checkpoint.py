"""What training keeps in the state directory: the head with its optimizer, and the schedule."""

import contextlib
import os
from collections.abc import Iterator, Mapping
from pathlib import Path

import filelock
import msgspec
import torch
import xxhash
from torch import nn

from cutlayer.client.state import StateDirectory
from cutlayer.client.steps.file import StepFile
from cutlayer.clinic.head_rules import OptimizerName, estimate_checkpoint_bytes
from cutlayer.clinic.models import build_head, load_weights, read_head_state
from cutlayer.clinic.schedule import Schedule
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.clinic.tensor_file import (
    FORMAT_VERSION,
    MUON_FORMAT_VERSION,
    decode_tensor_file,
    get_offsets_format_version,
    is_tensor_file,
    read_tensor_file,
    write_tensor_file,
)
from cutlayer.clinic.thresholds import LabelExamples, Thresholds
from cutlayer.model.losses import FittedOffsets
from cutlayer.model.safetensors_file import read_safetensors
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.records import MAX_PENDING_STEPS, InputScaling
from cutlayer.system.files import create_directory, sync_directory, write_atomically

MAX_INTERRUPTED_STEP_COUNT = 2
_SPARE_BYTES = 256 << 10
"""For the header's label counts, and for the client's records of its steps."""


class Checkpoint(msgspec.Struct, frozen=True):
    """The header of the head's file: the head has had `update_count` updates, up to `step_id`.

    `label_counts` are the clinic's totals, as in the ledger. `input_scaling` and `fitted_offsets`
    are the last that the servers reported, and `is_scaling_current` unless a step has followed.
    `recovery_number` is the session's at the time of `step_id`.
    """

    description: TaskDescription
    step_id: int
    update_count: int
    label_counts: tuple[int, ...] = ()
    layer_types: tuple[str, ...] = ()
    input_scaling: InputScaling | None = None
    is_scaling_current: bool = False
    optimizer: OptimizerName = "adam"
    label_examples: LabelExamples = ()
    recovery_number: int = 0
    fitted_offsets: FittedOffsets = ()

    def count_distinct_labels(self) -> tuple[int, ...]:
        """Return the label counts with each image counted once, or () for a head of 0.5.0."""
        return tuple(map(len, self.label_examples))

    def has_lost_steps(self, session: SessionReply) -> bool:
        """Return whether a `recover` has taken steps of this head out of the ledger.

        Without one, the head leads the ledger by at most the pending steps of a stopped run.
        """
        is_same_history = self.recovery_number == session.recovery_number
        return self.step_id - session.last_step_id > (MAX_PENDING_STEPS if is_same_history else 0)


def is_abandoned_recovery(recovery_number: int, session: SessionReply) -> bool:
    """Return whether the cluster does not descend from that recovery.

    Its ledger can then have other steps under the IDs of those that trained there.
    """
    if session.recovery_numbers is None:
        return recovery_number > session.recovery_number
    return recovery_number not in (0, *session.recovery_numbers)


class HeadOrigin(msgspec.Struct, frozen=True):
    """What the head trained on before it came into this state directory.

    If `is_incomplete`, `trained_ids` may not reveal every trained patient. `unknown_digest` is
    that of a checkpoint of whose training nothing is known.
    """

    trained_ids: frozenset[int] = frozenset()
    is_incomplete: bool = False
    unknown_digest: str = ""


class UnrecordedSteps(msgspec.Struct, frozen=True):
    """The ledger had `sample_count` samples, of which the schedule had planned only some.

    The head in this state directory is thus not that of the releases that existed then.
    """

    sample_count: int
    release_digests: frozenset[str]


class _ThresholdsHeader(msgspec.Struct, frozen=True):
    """`thresholds` fit the head of `step_id`. Release 0.5.0 wrote no `head_digest`."""

    step_id: int
    thresholds: Thresholds
    head_digest: str = ""


class _HeadHeader(msgspec.Struct, frozen=True):
    """What the headers of a checkpoint and of an offline model share."""

    layer_types: tuple[str, ...] = ()


def load_initial_head(
    path: Path, description: TaskDescription, own_function: str | None
) -> nn.Module:
    """Build a head from a checkpoint, an offline model, or a plain safetensors state dict."""
    file = read_safetensors(path)
    header, weights, is_model_file = _HeadHeader(), file.tensors, False
    if is_tensor_file(file):
        header, sections = decode_tensor_file(file, _HeadHeader)
        weights, is_model_file = sections.get("head", {}), "tail" in sections
    head = build_head(description, own_function, header.layer_types)
    head.train(not is_model_file)
    load_weights(head, weights, "head", path)
    head.train()
    return head


def has_weights(head: nn.Module, weights: Mapping[str, torch.Tensor]) -> bool:
    """Return whether the state dict of `head` equals `weights`."""
    return _compute_head_digest(head) == _compute_weights_digest(weights)


def _compute_head_digest(head: nn.Module) -> str:
    return _compute_weights_digest(read_head_state(head))


def _compute_weights_digest(weights: Mapping[str, torch.Tensor]) -> str:
    digest = xxhash.xxh3_128()
    for _, tensor in sorted(weights.items()):
        digest.update(tensor.cpu().flatten().contiguous().view(torch.uint8).numpy().tobytes())
    return digest.hexdigest()


class CheckpointStore:
    """The `training` subdirectory of a state directory. Every write is atomic."""

    def __init__(self, state_directory: Path) -> None:
        self._directory = StateDirectory(state_directory).training_directory
        self._head_path = self._directory / "head.safetensors"
        self._schedule_path = self._directory / "schedule.safetensors"
        self._thresholds_path = self._directory / "thresholds.safetensors"
        self._origin_path = self._directory / "origin.safetensors"
        self._unrecorded_steps_path = self._directory / "unrecorded-steps.safetensors"
        self._consent_path = self._directory / "report-scores"
        self._step_file = StepFile(StateDirectory(state_directory).steps_file)
        # `evaluate` stores thresholds while `train` holds the other lock.
        self._thresholds_lock = filelock.FileLock(self._directory / "thresholds.lock", mode=0o600)

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        """Exclude other writers. The operating system releases the lock if the process dies."""
        create_directory(self._directory)
        lock = filelock.FileLock(self._directory / "lock", mode=0o600)
        try:
            lock.acquire(blocking=False)
        except filelock.Timeout:
            raise ConfigurationError(
                f"another process is training with the state directory {self._directory.parent}; "
                "wait for it or stop it"
            ) from None
        try:
            with self._thresholds_lock:
                for interrupted_write in self._directory.glob(".*.tmp"):
                    interrupted_write.unlink()
            yield
        finally:
            lock.release()

    def read_checkpoint(self) -> Checkpoint | None:
        if not self._head_path.exists():
            return None
        return read_tensor_file(self._head_path, Checkpoint)[0]

    def build_head(self, description: TaskDescription, own_function: str | None) -> nn.Module:
        """Build a head that can take the checkpoint's weights. They are not loaded."""
        checkpoint = self.read_checkpoint()
        return build_head(description, own_function, checkpoint.layer_types if checkpoint else ())

    def load_head(self, head: nn.Module) -> Checkpoint | None:
        """Restore `head`. Without a checkpoint, change nothing and return None."""
        if not self._head_path.exists():
            return None
        checkpoint, sections = read_tensor_file(self._head_path, Checkpoint)
        head.train()
        load_weights(head, sections.pop("head", {}), "head", self._head_path)
        return checkpoint

    def load_optimizer(self, optimizer: torch.optim.Optimizer) -> None:
        """Restore `optimizer`, which must be of the type that the checkpoint names."""
        _, sections = read_tensor_file(self._head_path, Checkpoint)
        sections.pop("head", None)
        state = {int(name.removeprefix("optimizer.")): sections[name] for name in sections}
        optimizer.load_state_dict({**optimizer.state_dict(), "state": state})

    def save_head(
        self, checkpoint: Checkpoint, head: nn.Module, optimizer: torch.optim.Optimizer
    ) -> int:
        """Return the size of the file in bytes."""
        state = optimizer.state_dict()["state"]
        sections = {f"optimizer.{index}": tensors for index, tensors in state.items()}
        sections["head"] = read_head_state(head)
        version = FORMAT_VERSION if checkpoint.optimizer == "adam" else MUON_FORMAT_VERSION
        if checkpoint.fitted_offsets:
            version = get_offsets_format_version(checkpoint.description.is_multilabel)
        write_tensor_file(self._head_path, checkpoint, sections, version)
        return self._head_path.stat().st_size

    def check_free_space(self, checkpoint: Checkpoint, head: nn.Module) -> None:
        """Write and delete a file as large as the next `save_head`. Raises OSError."""
        byte_count = estimate_checkpoint_bytes(head, checkpoint.optimizer)
        byte_count += len(msgspec.json.encode(checkpoint)) + _SPARE_BYTES
        path = self._directory / ".free-space.tmp"
        write_atomically(path, os.urandom(byte_count))  # A file system may compress zeros.
        path.unlink()

    def read_thresholds(self, step_id: int, head: nn.Module) -> Thresholds | None:
        """Return None unless they were fitted for `head` as it was after `step_id`."""
        if not self._thresholds_path.exists():
            return None
        header, _ = read_tensor_file(self._thresholds_path, _ThresholdsHeader)
        if header.step_id == step_id and header.head_digest in ("", _compute_head_digest(head)):
            return header.thresholds
        return None

    def save_thresholds(self, step_id: int, head: nn.Module, thresholds: Thresholds) -> None:
        header = _ThresholdsHeader(step_id, thresholds, _compute_head_digest(head))
        with self._thresholds_lock:
            write_tensor_file(self._thresholds_path, header, {})

    def is_head_stored(self, head: nn.Module) -> bool:
        """Return False if `head` has been trained further, or removed, since `load_head`."""
        if not self._head_path.exists():
            return False
        _, sections = read_tensor_file(self._head_path, Checkpoint)
        return has_weights(head, sections.get("head", {}))

    def save_thresholds_of_stored_head(
        self, step_id: int, head: nn.Module, thresholds: Thresholds
    ) -> None:
        """Do nothing if another process has saved a head other than `head` after `step_id`."""
        with self._thresholds_lock:
            stored = self.read_checkpoint()
            if stored and stored.step_id == step_id and self.is_head_stored(head):
                self.save_thresholds(step_id, head, thresholds)

    def delete_thresholds(self) -> None:
        if self._thresholds_path.exists():
            self._thresholds_path.unlink()
            sync_directory(self._directory)

    def update_report_consent(self, reports_scores: bool | None) -> bool:
        """Store `reports_scores` unless it is None, and return whether scores may be reported."""
        if reports_scores:
            create_directory(self._directory)
            write_atomically(self._consent_path)
        elif reports_scores is not None and self._consent_path.exists():
            self._consent_path.unlink()
            sync_directory(self._directory)
        return self._consent_path.exists()

    def read_schedule(self) -> Schedule | None:
        if not self._schedule_path.exists():
            return None
        return read_tensor_file(self._schedule_path, Schedule)[0]

    def read_ledger_schedule(self, session: SessionReply) -> Schedule | None:
        """Like `read_schedule`, but prefer that of the cluster's nearest ancestor recovery."""
        latest = self.read_schedule()
        if latest and latest.recovery_number != session.recovery_number:
            is_ancestor = not is_abandoned_recovery(latest.recovery_number, session)
            for number in reversed((0, *(session.recovery_numbers or ()), session.recovery_number)):
                if is_ancestor and number <= latest.recovery_number:
                    break
                if (path := self._get_archived_schedule_path(number)).exists():
                    schedule = read_tensor_file(path, Schedule)[0]
                    retired_ids = latest.known_ids - schedule.sample_ids
                    return msgspec.structs.replace(schedule, retired_ids=retired_ids)
        return latest

    def archive_schedule(self, session: SessionReply) -> None:
        """Copy the stored schedule if it is of another recovery, before `save_schedule`."""
        latest = self.read_schedule()
        if latest and latest.recovery_number != session.recovery_number:
            if latest.max_sample_count is None:
                latest = msgspec.structs.replace(latest, max_step_id=self._read_max_step_id())
            write_tensor_file(self._get_archived_schedule_path(latest.recovery_number), latest, {})

    def _get_archived_schedule_path(self, recovery_number: int) -> Path:
        return self._directory / f"schedule-{recovery_number}.safetensors"

    def save_schedule(self, schedule: Schedule) -> None:
        write_tensor_file(self._schedule_path, schedule, {})

    def read_trained_ids(self) -> frozenset[int]:
        """Return the ID of every sample that was ever scheduled for training the head."""
        schedule = self.read_schedule()
        return self.read_origin().trained_ids.union(schedule.known_ids if schedule else ())

    def read_origin(self) -> HeadOrigin:
        if not self._origin_path.exists():
            return HeadOrigin()
        return read_tensor_file(self._origin_path, HeadOrigin)[0]

    def save_origin(self, origin: HeadOrigin) -> None:
        write_tensor_file(self._origin_path, origin, {})

    def read_unrecorded_steps(self) -> UnrecordedSteps | None:
        """Return what `compare_with_ledger` last found, if it has ever found unplanned steps."""
        if not self._unrecorded_steps_path.exists():
            return None
        return read_tensor_file(self._unrecorded_steps_path, UnrecordedSteps)[0]

    def is_record_incomplete(self) -> bool:
        """Return whether `read_trained_ids` may miss patients that trained the head or the tail."""
        return self.read_origin().is_incomplete or self._unrecorded_steps_path.exists()

    def has_record_gaps(self) -> bool:
        """Return whether the record is incomplete, or missing for a head from `--head-weights`."""
        return self.is_record_incomplete() or bool(self.read_origin().unknown_digest)

    def count_unrecorded_samples(self, session: SessionReply) -> int:
        """Return how many of the ledger's samples no run of this state directory has planned.

        An older copy of the directory has such samples, as has a client that sent other steps.
        """
        return max(0, session.sample_count - self._get_max_sample_count(session))

    def find_unrecorded_steps(self, session: SessionReply) -> UnrecordedSteps | None:
        """Return what `compare_with_ledger` stores for `session`, without writing it."""
        stored = self.read_unrecorded_steps()
        is_stored = stored is not None and stored.sample_count == session.sample_count
        if is_stored or not self.count_unrecorded_samples(session):
            return stored
        digests = frozenset(release.digest for release in session.releases)
        return UnrecordedSteps(session.sample_count, digests)

    def compare_with_ledger(self, session: SessionReply) -> int:
        """Store that the ledger has unplanned steps, and return `count_unrecorded_samples`."""
        steps = self.find_unrecorded_steps(session)
        if steps and steps != self.read_unrecorded_steps():
            create_directory(self._directory)
            write_tensor_file(self._unrecorded_steps_path, steps, {})
        return self.count_unrecorded_samples(session)

    def read_last_sent_step_id(self) -> int:
        """Return the last step that the client has a record of, as after a killed run, or 0."""
        records = self._step_file.read_records() if self._step_file.path.exists() else ()
        return max((key.step_id for key in records), default=0)

    def _read_max_step_id(self) -> int:
        checkpoint = self.read_checkpoint()
        return max(checkpoint.step_id if checkpoint else 0, self.read_last_sent_step_id())

    def _get_max_sample_count(self, session: SessionReply) -> int:
        if (schedule := self.read_ledger_schedule(session)) is None:
            return 0
        if schedule.max_sample_count is not None:
            return schedule.max_sample_count
        # Without that field: a run that ends saves its head, and an interrupted one leaves the
        # record of its last step. Releases before 0.4.0 wrote no such records.
        has_step_file, last_step_id = self._step_file.path.exists(), schedule.max_step_id
        if last_step_id is msgspec.UNSET:
            last_step_id = self._read_max_step_id()
        step_count = session.last_step_id - last_step_id
        if step_count <= (0 if has_step_file else MAX_INTERRUPTED_STEP_COUNT):
            return session.sample_count
        return session.sample_count - session.sample_count * step_count // session.last_step_id
