"""Gives each step its ID and passes it to the window, and sends predictions."""

import asyncio
import contextlib
import dataclasses
import enum
import functools
import math
import operator
import sys
from collections.abc import AsyncIterator
from dataclasses import dataclass

import filelock
import msgspec
import psutil
import torch

from cutlayer.client.session import Session
from cutlayer.client.state import DirectSteps
from cutlayer.client.steps.encoded_batch import EncodedBatch
from cutlayer.client.steps.file import StepFileLockedError, StepKey
from cutlayer.client.steps.pending_step import AsyncPendingStep
from cutlayer.client.steps.started import StartedSteps
from cutlayer.client.steps.unresolved import UnresolvedSteps
from cutlayer.client.steps.window import StepWindow
from cutlayer.client.steps.window_step import PendingStepsError, WindowStep
from cutlayer.protocol import errors
from cutlayer.protocol.api import MAX_STEP_ID, BatchResult
from cutlayer.protocol.releases import (
    FITTED_OFFSETS_HEADER,
    LABEL_COUNTS_HEADER,
    RELEASES_PATH,
    Release,
)
from cutlayer.protocol.tensors import compute_batch_digest, compute_content_digest, decode_batch
from cutlayer.transport.call import Call, logger
from cutlayer.transport.connection import BadReplyError, Reply, Request, decode_message

_MAX_FRAME_SIZE = 1 << 32


class SendMode(enum.Enum):
    """When a step's call returns: with the acknowledgement, or else with the gradient.

    A PIPELINED step has a `step_id`, and lets the next call start before its gradient arrives.
    Its caller may not know that the preceding step has failed, so it then raises StepGapError.
    A STARTED step is an ACKNOWLEDGED one whose result goes to a future, which may never be read.
    """

    ACKNOWLEDGED = enum.auto()
    STARTED = enum.auto()
    PENDING = enum.auto()
    PIPELINED = enum.auto()

    @property
    def waits_for_commit(self) -> bool:
        return self in (SendMode.ACKNOWLEDGED, SendMode.STARTED)


@dataclass(frozen=True)
class _StepSubmission:
    """Closing `held_lock` releases the channel's lock."""

    batch: EncodedBatch
    digest: bytes
    content_digest: bytes
    mode: SendMode
    is_scheduled: bool
    needs_synced_record: bool
    call: Call
    held_lock: contextlib.AsyncExitStack


class BatchSender:
    """The steps and predictions of one AsyncClient, whose methods state the contracts."""

    def __init__(self, session: Session, records: UnresolvedSteps, window: StepWindow) -> None:
        self._session = session
        self._channel = session.channel
        self._records = records
        self._window = window
        self.started_steps = StartedSteps(records)
        self._can_record_direct_steps = True
        self.was_last_step_cancelled = False

    async def send_prediction(
        self,
        batch: EncodedBatch,
        timeout: float | None,
        release: Release | None = None,
        label_counts: tuple[int, ...] = (),
        fitted_offsets: tuple[float, ...] = (),
    ) -> tuple[torch.Tensor, float]:
        """Return the outputs or, with `label_counts`, the gradient on `release` and the loss."""
        path, headers = "/predictions", {}
        if release:
            path = f"{RELEASES_PATH}/{release.digest}/{'gradient' if label_counts else 'outputs'}"
        if label_counts:
            headers[LABEL_COUNTS_HEADER] = ",".join(map(str, label_counts))
        if fitted_offsets:
            headers[FITTED_OFFSETS_HEADER] = ",".join(f"{each:.9g}" for each in fitted_offsets)

        def parse_reply(reply: Reply) -> tuple[torch.Tensor, float]:
            result = decode_message(reply.body, BatchResult)
            outputs = batch.decode_reply(reply.tensors, is_step=bool(label_counts))
            if result.step_id:
                raise BadReplyError(f"the reply is for step {result.step_id}; expected 0")
            self._session.observe_version(result.version, result.receipt)
            self._session.observe_result(result)
            return outputs, result.loss

        async with self._channel.limit_call("the prediction", timeout) as call, self._channel.lock:
            await self._window.wait_until_empty(call)
            await self._check_size(batch, call)
            headers |= self._session.get_receipt_headers()
            request = Request("POST", path, batch.body, headers, _MAX_FRAME_SIZE, is_streamed=True)
            return await self._channel.send(request, parse_reply, call, is_read_only=True)

    async def send_step(
        self,
        batch: EncodedBatch,
        step_id: int | None,
        timeout: float | None,
        mode: SendMode,
        *,
        is_scheduled: bool = False,
    ) -> AsyncPendingStep:
        """A step `is_scheduled` if it is Trainer's."""
        if step_id is not None:
            step_id = _check_step_id(step_id)
        digest, content_digest = (
            compute_batch_digest(batch.body),
            compute_content_digest(batch.body),
        )
        self._records.record_call(digest)
        # After a power loss, a program that names its pending steps finds them in the ledger.
        needs_sync = step_id is None or mode.waits_for_commit
        async with self._limit_call(digest, timeout) as call:
            step = _StepSubmission(
                batch,
                digest,
                content_digest,
                mode,
                is_scheduled,
                needs_sync,
                call,
                contextlib.AsyncExitStack(),
            )
            # A wait before the channel's lock could reorder the calls.
            with contextlib.suppress(StepFileLockedError):
                self._find_unresolved_step(step, step_id)
            async with step.held_lock:
                await step.held_lock.enter_async_context(self._channel.lock)
                try:
                    if step_id is not None:
                        result = await self._send_numbered_step(step, step_id)
                    else:
                        result = await self._send_next_step(step)
                except (errors.InvalidRequestError, errors.AuthenticationError) as error:
                    if call.may_be_applied:
                        self._report_unknown_outcome(batch, call, error)
                    raise
        self.started_steps.record_resend(key := StepKey(result.step_id, digest))
        if mode is not SendMode.STARTED:
            self._records.record_return(key)
        return result

    async def _record_direct_step(self, key: StepKey, row_count: int, call: Call) -> None:
        """Tell Trainer which samples are not its own.

        A full disk fails the step only if a Trainer has a position that the step would move.
        """
        state = self._session.state
        if state.training_directory.exists():
            try:
                async with filelock.AsyncFileLock(
                    state.direct_steps_lock_file, mode=0o600, run_in_executor=False
                ):
                    await self._update_direct_steps(key, row_count, call, needs_sync=True)
            except OSError as error:
                raise errors.ConfigurationError(
                    f"cannot record the step in {state.direct_steps_file}: {error}. This call "
                    "trained nothing; free space there, or make the state directory writable"
                ) from error
        elif self._can_record_direct_steps:
            try:
                # Without a schedule, it loses no epoch if all steps after a reboot count as direct.
                await self._update_direct_steps(key, row_count, call, needs_sync=False)
            except (OSError, errors.ConfigurationError, errors.FormatVersionError) as error:
                self._can_record_direct_steps = False
                logger.warning("cannot update %s: %s", state.direct_steps_file, error)

    async def _update_direct_steps(
        self, key: StepKey, row_count: int, call: Call, *, needs_sync: bool
    ) -> None:
        state = self._session.state
        steps = state.read_direct_steps()
        previous_id = key.step_id - 1
        is_consecutive = (
            steps is not None
            and steps.first_step_id <= previous_id <= steps.last_step_id
            and self._session.last_step_id <= previous_id == self._window.last_submitted_id
        )
        if steps is None or not is_consecutive:
            session = await self._session.get_reply(call)
            # Another client of this state directory may have trained since that reply.
            is_outdated = session.version != state.read_observation().version
            if is_outdated or session.last_step_id != previous_id:
                session = await self._session.refresh(call)
            if key.step_id <= session.last_step_id:
                return
            steps = (steps or DirectSteps(first_sample_count=0)).follow_ledger(session)
        steps = steps.add_step(key.step_id, key.digest, row_count)
        steps = msgspec.structs.replace(steps, boot_time=None if needs_sync else psutil.boot_time())
        # If a Trainer has just deleted the file, the next step creates it again.
        with contextlib.suppress(FileNotFoundError):
            if is_consecutive and not needs_sync:
                state.overwrite_direct_steps(steps)
            else:
                await asyncio.to_thread(state.write_direct_steps, steps)

    @contextlib.asynccontextmanager
    async def _limit_call(self, digest: bytes, timeout: float | None) -> AsyncIterator[Call]:
        """Like `limit_call`, but an error of the pending steps takes precedence."""
        self.was_last_step_cancelled = False
        create_error = functools.partial(self._window.create_timeout_error, digest=digest)
        try:
            async with self._channel.limit_call("the step", timeout, create_error) as call:
                yield call
        except asyncio.CancelledError:
            self.was_last_step_cancelled = True
            raise
        except PendingStepsError as wrapper:
            raise wrapper.error from wrapper.error.__cause__

    def _find_unresolved_step(self, step: _StepSubmission, step_id: int | None) -> int | None:
        """Return the ID of the step that `step` repeats, and set its call's `may_be_applied`."""
        step.call.may_be_applied = True  # This holds while the records cannot be read.
        repeated_id = self._records.find_repeated_id(step.digest, step.content_digest, step_id)
        step.call.may_be_applied = repeated_id is not None
        return repeated_id

    async def _send_next_step(self, step: _StepSubmission) -> AsyncPendingStep:
        call, is_ledger_known = step.call, False
        retry_while_locked = self._records.retry_while_locked
        find_step = functools.partial(self._find_unresolved_step, step, None)
        await self._session.get_reply(call)
        while True:
            repeated_id = await retry_while_locked(find_step, call)
            step_id = repeated_id or self._window.next_step_id
            if is_ledger_known:
                # A crashed run's step can commit only after its predecessors. Taking the ID of
                # one of them rules that out.
                step_id = min(step_id, self._window.next_step_id)
            key = StepKey(step_id, step.digest)
            has_conflict = functools.partial(self._records.has_conflicting_record, key)
            if step.mode is SendMode.PENDING and await retry_while_locked(has_conflict, call):
                # The step can take another ID only until its call returns.
                step = dataclasses.replace(step, mode=SendMode.ACKNOWLEDGED)
            try:
                result = await self._send_numbered_step(step, step_id)
                if call.may_be_applied:
                    return result
                self._records.record_return(key)
            except errors.StepConflictError:
                pass
            except errors.StepExpiredError:
                if call.may_be_applied:
                    raise
            except BaseException:
                # Until the lower ID is taken, the crashed run's step can still commit.
                call.may_be_applied |= repeated_id not in (None, step_id)
                raise
            # Another call took the ID, so no attempt of this one can ever be applied under it.
            await retry_while_locked(find_step, call)
            await self._session.refresh(call)
            is_ledger_known = True

    async def _send_numbered_step(self, step: _StepSubmission, step_id: int) -> AsyncPendingStep:
        batch, call, key = step.batch, step.call, StepKey(step_id, step.digest)
        call.description = f"step {step_id}"
        is_pipelined = step.mode is SendMode.PIPELINED
        is_old_id = step.mode is SendMode.PENDING and step_id < self._window.next_step_id
        waits_for_commit = step.mode.waits_for_commit or is_old_id
        if waits_for_commit:
            await self._window.wait_until_empty(call)
        else:
            await self._window.wait_for_capacity(step_id, len(batch.body), call)
        self._window.raise_unreported_error()
        await self._check_size(batch, call)
        if not step.is_scheduled:
            await self._record_direct_step(key, batch.shape[0], call)
        if is_pipelined:
            await step.held_lock.aclose()
        window_step = WindowStep(
            key,
            step.content_digest,
            batch,
            waits_for_commit,
            step.needs_synced_record,
            is_pipelined,
        )
        return await self._window.submit(window_step, call)

    def _report_unknown_outcome(
        self, batch: EncodedBatch, call: Call, error: errors.CutlayerError
    ) -> None:
        """Raise an error that, unlike `error`, leaves open whether an earlier attempt applied."""
        message = f"{error}. An earlier attempt of {call.description} may have been applied"
        if isinstance(error, errors.AuthenticationError | errors.StepGapError):
            raise type(error)(message) from error
        if self._session.reply is not None:
            # The limits can change between attempts. A batch that is invalid without them was
            # invalid on every server.
            unlimited_task = msgspec.structs.replace(
                self._session.reply.task,
                max_batch_size=sys.maxsize,
                max_label_values=sys.maxsize,
                max_activation=math.inf,
            )
            decode_batch(batch.body, unlimited_task, labeled=True)
        raise errors.OutcomeUnknownError(f"{message}; continue with the next batch") from error

    async def _check_size(self, batch: EncodedBatch, call: Call) -> None:
        session = await self._session.get_reply(call)
        if batch.exceeds_limits(session.task):
            # The operator may have raised the limit.
            session = await self._session.refresh(call)
        if batch.exceeds_limits(session.task):
            raise errors.BatchTooLargeError(
                f"activations has shape {tuple(batch.shape)}; the task expects at most "
                f"max_batch_size={session.task.max_batch_size} rows "
                f"of shape {session.task.activation_shape}"
            )


def _check_step_id(step_id: int) -> int:
    is_integer = hasattr(step_id, "__index__") and not isinstance(step_id, bool)
    if not is_integer or not 1 <= step_id <= MAX_STEP_ID:
        raise errors.InvalidBatchError(f"step_id is {step_id!r}; use an integer from 1, or None")
    return operator.index(step_id)
