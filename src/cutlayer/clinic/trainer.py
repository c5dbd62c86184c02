"""Resumable training of a clinic's head on any PyTorch dataset."""

import contextlib
import copy
import functools
import logging
import math
import time
from collections.abc import Callable, Iterable, Iterator, Sequence, Sized
from typing import Any, cast, get_args

import filelock
import msgspec
import torch
from torch import Tensor, nn
from torch.utils.data import DataLoader, Dataset
from tqdm import tqdm

from cutlayer.client.client import Client
from cutlayer.client.state import StateDirectory
from cutlayer.clinic.checkpoint import MAX_INTERRUPTED_STEP_COUNT, Checkpoint, CheckpointStore
from cutlayer.clinic.classifier import Classifier, LatestTail, require_label_counts
from cutlayer.clinic.collation import collate_pairs
from cutlayer.clinic.head_rules import (
    OptimizerName,
    choose_head_optimizer,
    create_head_optimizer,
    step_head_optimizer,
)
from cutlayer.clinic.kept_heads import KeptHeads
from cutlayer.clinic.models import list_layer_types, lock_head
from cutlayer.clinic.running_statistics import discard_initial_statistics
from cutlayer.clinic.schedule import (
    Fence,
    Schedule,
    compute_sample_ids,
    pad_single_index,
    split_into_batches,
)
from cutlayer.clinic.scoring import Evaluation
from cutlayer.clinic.step_pipeline import StepPipeline
from cutlayer.clinic.task_download import fetch_description, load_public_weights
from cutlayer.clinic.thresholds import add_label_examples, create_placeholder_examples
from cutlayer.clinic.whitened_muon import WhitenedMuon
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.releases import find_release
from cutlayer.system.files import sync_directory

MIN_CHECKPOINT_INTERVAL_SECONDS = 2.0
MAX_CHECKPOINT_BYTES_PER_SECOND = 1 << 20

_logger = logging.getLogger("cutlayer.client")


class TrainingSummary(msgspec.Struct):
    """What one call trained. `loss` is the mean over its part of the last epoch."""

    completed_epochs: int = 0
    last_step_id: int = 0
    trained_steps: int = 0
    trained_samples: int = 0
    loss: float | None = None


class _Plan(msgspec.Struct, frozen=True):
    """`batches` has the rest of an epoch, or one step for a changed set: usually `fence`.

    It also has one step if `has_pending_direct_steps`, which that step's commit rules out.
    The rows of a batch beyond its `sample_ids_by_batch` are padding, which is not sent.
    """

    schedule: Schedule
    batches: list[list[int]]
    sample_ids_by_batch: list[list[int]]
    fence: Fence | None
    has_pending_direct_steps: bool

    def drop_padding_labels(
        self, batches: Iterable[tuple[Tensor, Tensor]]
    ) -> Iterator[tuple[Tensor, Tensor]]:
        for (images, labels), sample_ids in zip(batches, self.sample_ids_by_batch, strict=True):
            yield images, labels[: len(sample_ids)]


class Trainer:
    """Trains `head` (default: the task's head) through `client`.

    If the client's state directory has a checkpoint, it replaces the weights of `head`. Otherwise
    the task's `head_weights` do, if it has any and `keep_weights` is false.
    `timeout` limits each of the constructor's waits for a server, as in `Client.get_session`.
    `optimizer` defaults to the checkpoint's, to "whitened_muon" for a random reference head that
    is built here, and otherwise to "adam": Muon's first steps would overwrite a trained `head`.
    """

    def __init__(
        self,
        client: Client,
        head: nn.Module | None = None,
        *,
        timeout: float | None = None,
        keep_weights: bool = False,
        optimizer: OptimizerName | None = None,
    ) -> None:
        if optimizer not in (None, *get_args(OptimizerName)):
            raise ConfigurationError(f'optimizer is {optimizer!r}; use "adam" or "whitened_muon"')
        self._requested_optimizer = optimizer
        self._client = client
        self._store = CheckpointStore(client.state_directory)
        session = client.get_session(timeout=timeout)
        self._description = fetch_description(client, session, timeout)
        self.head = self._store.build_head(self._description, None) if head is None else head
        digest = session.public_files.head_weights
        name = choose_head_optimizer(self.head) if head is None and not digest else "adam"
        self._checkpoint = Checkpoint(self._description, step_id=0, update_count=0, optimizer=name)
        self._label_counts: tuple[int, ...] = ()
        self._recovery_number = session.recovery_number
        self._trained_sample_count = 0  # The ledger's count after this object's last step.
        self._next_save_at = 0.0
        self._load_checkpoint()
        if digest and not (keep_weights or self._checkpoint.update_count):
            load_public_weights(client, digest, self.head, timeout)

    @property
    def step_id(self) -> int:
        """The last step that updated the head."""
        return self._checkpoint.step_id

    def train(
        self,
        dataset: Dataset[Any],
        epochs: int,
        *,
        batch_size: int | None = None,
        sample_keys: Sequence[str] | None = None,
        sample_ids: Sequence[int] | None = None,
        worker_count: int = 0,
        between_epochs: Callable[[TrainingSummary], None] | None = None,
    ) -> TrainingSummary:
        """Train on (image, label) pairs until `epochs` epochs are complete, earlier runs included.

        It waits out any outage. After a crash, the next call continues where the servers' ledger
        says, so no sample is trained twice in an epoch. `sample_keys` name the samples (default:
        their indices); pass them if rows can be inserted, removed or reordered between runs.
        `sample_ids` replace the hashes of those keys, as `cutlayer train` needs for renamed files.
        `worker_count` is the DataLoader's number of processes. `between_epochs` is called after
        each epoch but the last, while no step is pending.
        """
        size = len(cast(Sized, dataset))
        if batch_size is None:
            batch_size = self._description.default_batch_size
        self._check_arguments(size, batch_size, sample_keys)
        keys = range(size) if sample_keys is None else sample_keys
        sample_ids = compute_sample_ids(map(str, keys)) if sample_ids is None else sample_ids
        if not len(set(sample_ids)) == len(sample_ids) == size:
            raise ConfigurationError(f"sample_ids needs {size} distinct IDs, one for each row")
        summary = TrainingSummary()
        with self._store.lock(), self._client.use_task_wire_format(), self._resume_training():
            initial_checkpoint = self._checkpoint
            pipeline = StepPipeline(self._client, self.head, self._description.clinic)
            try:
                for session in self._generate_sessions():
                    previous_epoch = summary.completed_epochs
                    with self._lock_direct_steps():
                        plan = self._plan_epoch(session, sample_ids, batch_size, epochs, summary)
                    if summary.completed_epochs >= epochs:
                        break
                    if not summary.trained_steps:
                        # Otherwise each restart would use up batches that the head then lacks.
                        self._store.check_free_space(self._checkpoint, self.head)
                    is_new_epoch = (
                        summary.trained_steps and summary.completed_epochs > previous_epoch
                    )
                    if between_epochs and is_new_epoch:
                        between_epochs(summary)
                    loader = DataLoader(
                        dataset,
                        batch_sampler=plan.batches,
                        num_workers=worker_count,
                        collate_fn=collate_pairs,
                    )
                    title = f"{summary.completed_epochs + 1}/{epochs}"
                    self._train_epoch(pipeline, plan, loader, title, summary)
            finally:
                has_other_counts = self._label_counts not in ((), self._checkpoint.label_counts)
                is_changed = has_other_counts or self._checkpoint != initial_checkpoint
                if self._checkpoint.update_count and is_changed:
                    self._save_checkpoint()
        return summary

    def predict(self, images: Tensor, *, release: str | None = None) -> Tensor:
        """Return class or finding probabilities, as (N, class_count). It trains nothing."""
        return self.create_classifier(release).predict(images)

    def evaluate(
        self,
        dataset: Dataset[Any],
        patients: Sequence[object] | None = None,
        *,
        release: str | None = None,
    ) -> Evaluation:
        """Score the head with the latest tail on (image, label) pairs. See Classifier.score."""
        classifier = self.create_classifier(release)
        return classifier.score(*classifier.predict_dataset(dataset), patients)

    def create_classifier(self, release: str | None = None) -> Classifier:
        """Pair the head with the latest tail, or `release` with the head that is kept for it."""
        session, tail = self._client.get_session(), LatestTail(self._client)
        if release is None:
            require_label_counts(session, self._description, self._checkpoint)
            counts, distinct = session.label_counts, self._checkpoint.count_distinct_labels()
            return Classifier(self._description, self.head, tail, counts, tail.get_name, distinct)
        with lock_head(self.head):
            head = copy.deepcopy(self.head)
        heads = KeptHeads(self._client, session, self._description)
        header = heads.require_head(find_release(session.releases, release), head)
        return heads.create_classifier(header, head)

    def _generate_sessions(self) -> Iterator[SessionReply]:
        """Yield a new session for each epoch, once the head is kept for the releases it matches."""
        first = previous = session = self._client.get_session(timeout=math.inf)
        while True:
            if (checkpoint := self._checkpoint).update_count:
                heads = KeptHeads(self._client, session, self._description)
                releases = heads.list_matching_releases(checkpoint, previous, first.version)
                heads.keep_head(releases, self.head, checkpoint)
            yield session
            previous, session = session, self._client.get_session(timeout=math.inf)

    def _check_arguments(self, size: int, batch_size: int, keys: Sequence[str] | None) -> None:
        if size == 0:
            raise ConfigurationError("dataset is empty; there is nothing to train on")
        if keys is not None and len(keys) != size:
            raise ConfigurationError(f"sample_keys has {len(keys)} keys; dataset has {size} rows")
        limit = self._description.task.max_batch_size
        if not 1 <= batch_size <= limit:
            raise ConfigurationError(f"batch_size is {batch_size}; the task allows 1 to {limit}")

    @contextlib.contextmanager
    def _resume_training(self) -> Iterator[None]:
        """Load the latest checkpoint. The optimizer's hooks stay on the head until the exit."""
        stored = self._store.read_checkpoint()
        if stored != self._checkpoint:
            self._load_checkpoint()
        name = self._requested_optimizer or self._checkpoint.optimizer
        self._checkpoint = msgspec.structs.replace(self._checkpoint, optimizer=name)
        self._optimizer = create_head_optimizer(self.head, name)
        try:
            if stored and stored.optimizer == name:
                self._store.load_optimizer(self._optimizer)
            yield
        finally:
            if isinstance(self._optimizer, WhitenedMuon):
                self._optimizer.remove_hooks()

    def _plan_epoch(
        self,
        session: SessionReply,
        sample_ids: Sequence[int],
        batch_size: int,
        epochs: int,
        summary: TrainingSummary,
    ) -> _Plan:
        """Read the ledger into `summary`, store the schedule, and return the next batches."""
        if self._recovery_number != session.recovery_number:
            self._trained_sample_count = 0
        self._label_counts, self._recovery_number = session.label_counts, session.recovery_number
        if self._checkpoint.has_lost_steps(session):
            # The head will reach the step ID of its thresholds a second time.
            self._store.delete_thresholds()
        self._description = msgspec.structs.replace(self._description, task=session.task)
        batch_size = min(batch_size, session.task.max_batch_size)
        if self._checkpoint.update_count and (scaling := session.get_input_scaling()):
            self._checkpoint = msgspec.structs.replace(
                self._checkpoint,
                input_scaling=scaling,
                fitted_offsets=session.fitted_offsets,
                is_scaling_current=True,
            )
        state = StateDirectory(self._client.state_directory)
        direct_steps = state.read_direct_steps()
        lost_update_count = session.last_step_id - self._checkpoint.step_id
        if lost_update_count > MAX_INTERRUPTED_STEP_COUNT and not (
            summary.trained_steps or direct_steps
        ):
            _logger.warning(
                "the head's checkpoint is from step %d, and the servers have applied step %d; "
                "the batches in between are not sent again",
                self._checkpoint.step_id,
                session.last_step_id,
            )
        id_set = frozenset(sample_ids)
        recorded_count = session.sample_count - self._store.compare_with_ledger(session)
        previous = self._store.read_ledger_schedule(session) or Schedule(id_set)
        self._store.archive_schedule(session)
        scheduled_count = session.sample_count
        if direct_steps:
            scheduled_count -= direct_steps.count_samples(session)
            # This run's own steps can follow a program's call that sent nothing.
            own_count = min(self._trained_sample_count, session.sample_count)
            scheduled_count = max(scheduled_count, own_count)
        stored = previous.follow_ledger(session, id_set, scheduled_count)
        if recorded_count < scheduled_count:
            stored = stored.skip_unrecorded_steps(id_set, recorded_count)
        stored = stored.skip_direct_steps(scheduled_count, session.sample_count)
        self._trained_sample_count = session.sample_count
        is_changed = stored.sample_ids != id_set
        schedule = stored.continue_with(id_set, session.sample_count) if is_changed else stored
        epoch = schedule.get_position(session.sample_count).epoch
        summary.completed_epochs, summary.last_step_id = epoch, session.last_step_id
        next_ids, fence = schedule.list_remaining_ids(session.sample_count), None
        if is_changed:
            scheduled_id = stored.list_remaining_ids(session.sample_count)[0]
            next_ids = split_into_batches(sorted(next_ids, key=scheduled_id.__eq__), batch_size)[0]
            # A step that equals the scheduled one stops no late step, so it is no fence.
            if (
                next_ids != [scheduled_id]
                or epoch != stored.get_position(session.sample_count).epoch
            ):
                fence = Fence(
                    session.last_step_id + 1, session.sample_count, epoch, tuple(next_ids)
                )
        pending_steps = direct_steps.select_pending(session) if direct_steps else None
        if pending_steps:
            next_ids = split_into_batches(next_ids, batch_size)[0]
        planned_count = session.sample_count + (len(next_ids) if epoch < epochs else 0)
        if previous.recovery_number == session.recovery_number:
            planned_count = max(planned_count, previous.max_sample_count or 0)
        stored = msgspec.structs.replace(
            stored, max_sample_count=planned_count, recovery_number=session.recovery_number
        )
        self._store.save_schedule(stored)
        if pending_steps:
            state.write_direct_steps(pending_steps)
        elif direct_steps:
            state.direct_steps_file.unlink(missing_ok=True)
            sync_directory(state.path)
        index_by_id = {sample_id: index for index, sample_id in enumerate(sample_ids)}
        indices = [index_by_id[sample_id] for sample_id in next_ids]
        batches, ids_by_batch = (
            split_into_batches(each, batch_size) for each in (indices, next_ids)
        )
        batches = [pad_single_index(each, len(sample_ids), batch_size) for each in batches]
        return _Plan(stored, batches, ids_by_batch, fence, pending_steps is not None)

    def _save_digest(self, plan: _Plan, digest: bytes) -> None:
        """Store the digest of `plan`'s one step, which competes with late steps for its ID."""
        if plan.fence:
            self._store.save_schedule(plan.schedule.add_fence(plan.fence, digest))
        state = StateDirectory(self._client.state_directory)
        with self._lock_direct_steps():
            if plan.has_pending_direct_steps and (steps := state.read_direct_steps()):
                state.write_direct_steps(steps.add_scheduled_digest(digest))

    def _lock_direct_steps(self) -> contextlib.AbstractContextManager[object]:
        """Exclude the programs that record their own steps in the state directory."""
        path = StateDirectory(self._client.state_directory).direct_steps_lock_file
        return filelock.FileLock(path, mode=0o600)

    def _train_epoch(
        self,
        pipeline: StepPipeline,
        plan: _Plan,
        loader: DataLoader[Any],
        title: str,
        summary: TrainingSummary,
    ) -> None:
        """Train `loader`'s batches, up to a conflict. `summary` counts the acknowledged ones."""
        is_trainable = not self._description.clinic.freeze_head
        with lock_head(self.head):
            self.head.train(is_trainable)
            self.head.zero_grad()
        first_step_id, started_at = summary.last_step_id + 1, time.monotonic()
        # Entry n has the row count and the loss sum of the first n steps.
        totals = [(0, 0.0)]
        needs_digest = plan.fence or plan.has_pending_direct_steps
        record_digest = functools.partial(self._save_digest, plan) if needs_digest else None
        with (
            torch.set_grad_enabled(is_trainable),
            discard_initial_statistics(self.head, self._checkpoint.update_count),
            tqdm(loader, f"epoch {title}", unit="batch", disable=None) as progress,
            contextlib.closing(
                pipeline.run_steps(plan.drop_padding_labels(progress), first_step_id, record_digest)
            ) as steps,
        ):
            for activations, labels, step in steps:
                self._count_labels(labels, plan.sample_ids_by_batch[step.step_id - first_step_id])
                with lock_head(self.head):
                    if is_trainable:
                        torch.autograd.backward(activations, step.gradient)
                    self._update_head(step.step_id)
                row_count = totals[-1][0] + len(activations)
                loss_sum = totals[-1][1] + len(activations) * step.loss
                totals.append((row_count, loss_sum))
                progress.set_postfix(loss=loss_sum / row_count, refresh=False)
        step_count = min(len(totals) - 1, max(0, pipeline.first_failed_id - first_step_id))
        row_count, loss_sum = totals[step_count]
        if row_count:
            summary.last_step_id += step_count
            summary.trained_steps += step_count
            summary.trained_samples += row_count
            self._trained_sample_count += row_count
            summary.loss = loss_sum / row_count
            seconds = time.monotonic() - started_at
            _logger.info(
                "epoch %s: loss %.4f on %d samples, %.0f samples/s; "
                "%.0f%% of the time went to waiting for the link and the servers",
                *(title, summary.loss, row_count, row_count / seconds),
                100 * pipeline.wait_seconds / seconds,
            )

    def _count_labels(self, labels: Tensor, sample_ids: Sequence[int]) -> None:
        if not self._description.has_custom_loss:
            if self._description.is_multilabel:
                examples = self._checkpoint.label_examples
                if self._checkpoint.update_count and not examples:
                    examples = create_placeholder_examples(self._label_counts)
                examples = add_label_examples(examples, sample_ids, labels.long().cpu())
                self._checkpoint = msgspec.structs.replace(
                    self._checkpoint, label_examples=examples
                )
            loss = self._description.create_loss()
            self._label_counts = loss.add_label_counts(self._label_counts, labels.long())

    def _update_head(self, step_id: int) -> None:
        update_count = self._checkpoint.update_count + 1
        scale = self._description.clinic.head_learning_rate_scale
        step_head_optimizer(self._optimizer, update_count, scale)
        self._checkpoint = Checkpoint(
            self._description,
            step_id,
            update_count,
            input_scaling=self._checkpoint.input_scaling,
            fitted_offsets=self._checkpoint.fitted_offsets,
            optimizer=self._checkpoint.optimizer,
            label_examples=self._checkpoint.label_examples,
            recovery_number=self._recovery_number,
        )
        if time.monotonic() >= self._next_save_at:
            self._save_checkpoint()

    def _load_checkpoint(self) -> None:
        with lock_head(self.head):
            self._checkpoint = self._store.load_head(self.head) or self._checkpoint

    def _save_checkpoint(self) -> None:
        self._checkpoint = msgspec.structs.replace(
            self._checkpoint,
            label_counts=self._label_counts,
            layer_types=list_layer_types(self.head),
        )
        byte_count = self._store.save_head(self._checkpoint, self.head, self._optimizer)
        self._next_save_at = time.monotonic() + max(
            MIN_CHECKPOINT_INTERVAL_SECONDS, byte_count / MAX_CHECKPOINT_BYTES_PER_SECOND
        )
