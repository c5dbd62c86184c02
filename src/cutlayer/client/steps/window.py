"""A client's pending steps, and the task that sends them until each is acknowledged.

The steps have consecutive IDs. While there is one, only that task uses the channel.
"""

import asyncio
import contextlib
import functools
import math
import time
from collections import deque
from collections.abc import Callable

import torch
from msgspec.structs import replace

from cutlayer.client.session import Session
from cutlayer.client.steps.acknowledged import was_acknowledged
from cutlayer.client.steps.pending_step import AsyncPendingStep, PendingStep, StepResult
from cutlayer.client.steps.stream import StepStream
from cutlayer.client.steps.unresolved import UnresolvedSteps
from cutlayer.client.steps.window_step import (
    Outcome,
    PendingStepsError,
    WindowStep,
    create_failure,
    create_gap_error,
    describe_steps,
)
from cutlayer.protocol import errors
from cutlayer.protocol.api import (
    ACKNOWLEDGED_HEADER,
    FIT_OFFSETS_HEADER,
    FIT_SOFTMAX_OFFSETS_HEADER,
    BatchResult,
    EarlyResult,
    SessionReply,
)
from cutlayer.protocol.records import MAX_PENDING_STEPS, find_short_digest
from cutlayer.transport.call import Call, limit_call, logger
from cutlayer.transport.channel import Attempt, is_refusal
from cutlayer.transport.connection import Request, decode_message
from cutlayer.transport.finalization import Ending, add_exit_check, remove_exit_check
from cutlayer.transport.hedging import run_hedged_exchange

_MAX_MOVE_DELAY_SECONDS = 1.0
_OUTLIER_FACTOR = 3.0
_REFRESH_TIMEOUT_SECONDS = 2.0


class StepWindow:
    """Holds at most `max_step_count` steps and, unless it is one step, `max_byte_count` bytes."""

    def __init__(
        self, session: Session, records: UnresolvedSteps, max_step_count: int, max_byte_count: int
    ) -> None:
        if type(max_step_count) is not int or not 1 <= max_step_count <= MAX_PENDING_STEPS:
            raise errors.ConfigurationError(
                f"max_pending_steps is {max_step_count!r}; use 1 to {MAX_PENDING_STEPS}"
            )
        if type(max_byte_count) is not int or max_byte_count < 1:
            raise errors.ConfigurationError(
                f"max_pending_bytes is {max_byte_count!r}; use a positive integer"
            )
        self._session = session
        self._channel = session.channel
        self._channel.wait_until_idle = self.wait_until_empty
        self._records = records
        self._max_step_count = max_step_count
        self._max_byte_count = max_byte_count
        self._steps: deque[WindowStep] = deque()
        self._stream: StepStream | None = None
        self._task: asyncio.Task[None] | None = None
        self._call = Call("the first pending step", math.inf)
        self._logs_delays = False
        self._latency = 0.0
        self._last_submitted_id: int | None = None
        self._unreported_error: errors.CutlayerError | None = None
        self.timed_out_step_ids: tuple[int, ...] = ()

    @property
    def pending_step_ids(self) -> tuple[int, ...]:
        # Other threads read this property, and the copy is atomic.
        return tuple(step.key.step_id for step in self._steps.copy() if step.is_returned)

    @property
    def last_submitted_id(self) -> int | None:
        """It is None after any step has failed."""
        return self._last_submitted_id

    @property
    def next_step_id(self) -> int:
        return (self._steps[-1].key.step_id if self._steps else self._session.last_step_id) + 1

    async def wait_for_capacity(self, step_id: int, byte_count: int, call: Call) -> None:
        """Wait until `submit` can take that step."""
        while self._steps and (
            step_id != self.next_step_id
            or len(self._steps) >= self._max_step_count
            or byte_count + sum(len(step.batch.body) for step in self._steps) > self._max_byte_count
        ):
            await self._wait_for_future(self._steps[0].outcome, call)
        if not self._steps:
            await self.wait_until_empty(call)

    async def wait_until_empty(self, call: Call) -> None:
        if self._task and not self._task.done() and self._task is not asyncio.current_task():
            await self._wait_for_future(self._task, call)

    def raise_unreported_error(self) -> None:
        """Raise PendingStepsError, once, if steps have failed after `submit` returned them."""
        if error := self._take_unreported_error():
            raise PendingStepsError(error)

    def create_timeout_error(self, call: Call, digest: bytes | None = None) -> errors.CutlayerError:
        """Return the error of a `call` that timed out. `digest` is that of its step, if any."""
        if not (step_ids := self.pending_step_ids):
            return call.create_timeout_error()
        error = errors.OutcomeUnknownError(
            f"step {step_ids[0]}, the first pending step, was not acknowledged "
            f"{call.describe_limit()} ({self._call.describe_failures()}), so its outcome is "
            f"unknown. The client resends {describe_steps(step_ids)} until it is closed; "
            "repeat this call unchanged"
        )
        error.unknown_step_ids = self.timed_out_step_ids = step_ids
        self._records.record_timeout((step.key for step in self._steps if step.is_returned), digest)
        return error

    async def submit(self, step: WindowStep, call: Call) -> AsyncPendingStep:
        """Record and send `step`, and return once it is answered. A duplicate is acknowledged then.

        If it raises or is cancelled, the step has left the window. In every case it updates
        `call.may_be_applied`, which stays false for a duplicate of another call's step.
        """
        record_step = functools.partial(self._record_step, step)
        step.is_repeat = await self._records.retry_while_locked(record_step, call)
        step.may_be_applied = step.is_repeat
        self._logs_delays, step.call_timeout = call.is_warning_due, call.timeout
        try:
            await self._send_until_answered(step)
        except BaseException:
            call.failures_by_server |= self._call.failures_by_server
            self._withdraw_step(step)
            self._records.record_failure(step.key, may_be_applied=step.may_be_applied)
            call.may_be_applied = step.may_be_applied
            raise
        call.may_be_applied = step.may_be_applied or not step.outcome.done()
        gradient, step.gradient, step.is_returned = step.gradient, None, True
        assert gradient is not None
        report = functools.partial(
            self._records.record_report, step.key, was_pending=not step.waits_for_commit
        )
        wait = functools.partial(self._wait_for_result, report, step.outcome, gradient, step.loss)
        seconds = time.monotonic() - step.submitted_at
        return PendingStep(step.key.step_id, gradient, step.loss, wait, seconds)

    def _record_step(self, step: WindowStep) -> bool:
        """Return whether `step` is a repeat."""
        self.raise_unreported_error()
        if step.is_pipelined and self._last_submitted_id != step.key.step_id - 1:
            raise create_gap_error(step.key.step_id - 1)
        return self._records.record_send(step.key, step.content_digest, self._session.last_step_id)

    async def flush(self, timeout: float | None) -> None:
        """Return once every step that `submit` has returned is acknowledged."""
        if outcomes := [step.outcome for step in self._steps if step.is_returned]:
            await self._wait_for_acknowledgement(outcomes[-1], timeout)
        if error := self._take_unreported_error():
            raise error

    async def close(self, timeout: float, remaining_seconds: float) -> None:
        """Flush for the rest of `timeout`. Then abandon the steps, which the error names."""
        call = Call("the flush", timeout)
        try:
            with contextlib.suppress(errors.UnavailableError):
                async with self._channel.limit_call(call.description, remaining_seconds):
                    await self.wait_until_empty(call)
        finally:
            message = f"the client was closed with timeout={timeout:g} s"
            self._fail_steps(errors.UnavailableError(f"{message} ({call.describe_failures()})"))
            if self._task and self._task.cancel():
                await asyncio.wait([self._task])
        remove_exit_check(self._handle_exit)
        if error := self._take_unreported_error():
            raise error

    def _handle_exit(self, ending: Ending) -> None:
        """Store the end of a client that is still open at the exit, and raise for its steps."""
        try:
            self._check_abandoned_steps()
        except errors.CutlayerError:
            ending = Ending.FAILURE
            raise
        finally:
            self._records.record_exit(ending)

    def _check_abandoned_steps(self) -> None:
        if error := self._take_unreported_error():
            raise error
        steps = [step for step in self._steps.copy() if step.is_returned]
        if any(step.key.step_id not in self.timed_out_step_ids for step in steps):
            for step in steps:
                step.may_be_applied = True
            raise create_failure(errors.UnavailableError("the process has ended"), steps)

    async def _send_until_answered(self, step: WindowStep) -> None:
        if step.needs_synced_record:
            await self._records.sync_records()
            self.raise_unreported_error()
        self._last_submitted_id = step.key.step_id
        self._steps.append(step)
        if self._task is None or self._task.done() or self._task.cancelling():
            self._task = asyncio.create_task(self._send_steps())
        elif self._stream and not self._stream.is_idle and not self._is_move_due():
            self._fill_stream(self._stream)
        await step.is_answered.wait()
        if step.outcome.done() and isinstance(error := step.outcome.result(), errors.CutlayerError):
            self.raise_unreported_error()
            raise error

    def _take_unreported_error(self) -> errors.CutlayerError | None:
        error, self._unreported_error = self._unreported_error, None
        return error

    async def _wait_for_future(self, future: Outcome | asyncio.Task[None], call: Call) -> None:
        try:
            await asyncio.wait([future])
        finally:
            call.failures_by_server |= self._call.failures_by_server

    async def _wait_for_result(
        self,
        record_report: Callable[[], None],
        outcome: Outcome,
        gradient: torch.Tensor,
        loss: float,
        timeout: float | None,
    ) -> StepResult:
        result = await self._wait_for_acknowledgement(outcome, timeout)
        record_report()
        return StepResult(result.step_id, result.version, gradient, loss, result.duplicate)

    async def _wait_for_acknowledgement(
        self, outcome: Outcome, timeout: float | None
    ) -> BatchResult:
        # The acknowledgement can arrive together with the timeout.
        with contextlib.suppress(errors.UnavailableError):
            async with limit_call("the wait", timeout) as call:
                await asyncio.shield(outcome)
        if not outcome.done():
            raise self.create_timeout_error(call)
        if isinstance(result := outcome.result(), errors.CutlayerError):
            # A call in progress was made without knowledge of the error, so it gets it too.
            if result is self._unreported_error and not self._channel.lock.locked():
                self._unreported_error = None
            raise result
        return result

    async def _send_steps(self) -> None:
        add_exit_check(self._handle_exit)
        try:
            while self._steps:
                step = self._steps[0]
                timeout = math.inf if step.is_returned else step.call_timeout
                self._call = Call(f"step {step.key.step_id}", timeout, step.may_be_applied)
                self._call.is_warning_due = self._logs_delays
                if self._is_move_due() and (self._stream is None or self._stream.is_idle):
                    self._close_stream()
                    await self._channel.finish_move()
                await self._channel.retry(self._run_attempt, self._call)
                previous_latency = self._latency
                self._latency = time.monotonic() - step.submitted_at
                limit = max(self._channel.min_silence_seconds, _OUTLIER_FACTOR * previous_latency)
                if self._latency > limit:
                    # Servers may have failed, and the move's target among them.
                    await self._channel.cancel_move()
                if not self._steps and self._session.is_reply_outdated:
                    await self._refresh_session()
        except errors.CutlayerError as error:
            self._fail_steps(error)
        except Exception as error:
            logger.exception("cannot send the pending steps")
            self._fail_steps(errors.CutlayerError(repr(error)))

    async def _refresh_session(self) -> None:
        """Store a new address now, since the program may make no further call."""
        self._close_stream()
        with contextlib.suppress(errors.CutlayerError):
            async with limit_call("the session request", _REFRESH_TIMEOUT_SECONDS) as call:
                await self._session.refresh(call)

    async def _run_attempt(self, attempt: Attempt) -> None:
        """Return once the first step is acknowledged."""
        stream, step = self._stream, self._steps[0]
        # The header holds for every step of a stream, so only a step that is alone may have it.
        servers_revision = self._session.servers_revision
        is_known_duplicate = step.waits_for_commit and was_acknowledged(
            self._session.state.acknowledged_file, step.key, servers_revision
        )
        if (
            stream is None
            or not stream.can_acknowledge(step.key.step_id)
            or is_known_duplicate != (ACKNOWLEDGED_HEADER in stream.request.headers)
        ):
            self._close_stream()
            if await self._acknowledge_committed_steps(attempt):
                return
            offset_headers = {FIT_OFFSETS_HEADER: "true", FIT_SOFTMAX_OFFSETS_HEADER: "true"}
            headers = self._session.get_receipt_headers() | offset_headers
            if is_known_duplicate:
                headers[ACKNOWLEDGED_HEADER] = "true"
            stream = self._stream = StepStream(attempt.connection, headers, step.key.step_id)
        if stream.is_idle or not self._is_move_due():
            self._fill_stream(stream)
        try:
            replies = self._read_replies(stream)
            result = await self._channel.watch_exchange(attempt, stream.request, replies)
        except BaseException as error:
            if stream is self._stream:
                self._close_stream(is_refused=is_refusal(error))
            raise
        if is_known_duplicate and result.duplicate and result.servers_revision != servers_revision:
            # A recovery may have lost the step, and the server has only trusted the header.
            self._session.servers_revision = result.servers_revision
            return await self._run_attempt(attempt)
        self._acknowledge_step(result)

    async def _read_replies(self, stream: StepStream) -> BatchResult:
        """Deliver the gradients up to the next acknowledgement, and return that."""
        while not isinstance(reply := await stream.read_reply(), BatchResult):
            result, tensors = reply
            self._observe_reply(result)
            step = self._steps[result.step_id - self._steps[0].key.step_id]
            if not step.is_returned:
                step.gradient = step.batch.decode_reply(tensors, is_step=True)
                step.loss = result.loss
            if not (result.duplicate or step.waits_for_commit):
                step.is_answered.set()
        self._observe_reply(reply)
        return reply

    def _observe_reply(self, result: EarlyResult | BatchResult) -> None:
        if result.version != self._session.version:
            self._session.observe_version(result.version, result.receipt)
        if result.move_to is not None:
            self._channel.prepare_move(result.move_to)

    async def _acknowledge_committed_steps(self, attempt: Attempt) -> bool:
        """Return whether the ledger has some of the steps, which then need no second upload."""
        if not (self._steps[0].is_returned and self._steps[0].may_be_applied):
            return False
        request = Request("GET", "/session", headers=self._session.get_receipt_headers())
        channel = self._channel
        exchange = run_hedged_exchange(channel.router, attempt.connection, request, channel.move_to)
        reply = await channel.watch_exchange(attempt, request, exchange)
        if attempt.connection.is_aborted:
            raise ConnectionAbortedError("another server answered the session request first")
        session = decode_message(reply.body, SessionReply)
        self._session.observe_version(session.version, session.receipt)
        digests, step_count = bytes.fromhex(session.recent_digests), len(self._steps)
        while self._steps and (step := self._steps[0]).is_returned:
            digest = find_short_digest(digests, session.last_step_id, step.key.step_id)
            if not (digest and step.key.digest.startswith(digest)):
                break
            result = BatchResult(step.key.step_id, session.version, session.receipt, duplicate=True)
            self._acknowledge_step(replace(result, servers_revision=session.servers_revision))
        return len(self._steps) < step_count

    def _acknowledge_step(self, result: BatchResult) -> None:
        step = self._steps.popleft()
        step.may_be_applied |= not result.duplicate
        self._session.observe_result(replace(result, move_to=None))
        self._records.record_commit(step.key, result.servers_revision)
        step.outcome.set_result(result)
        step.is_answered.set()

    def _is_move_due(self) -> bool:
        """A move with pending steps delays the next gradient by a commit, so it can wait."""
        if (prepared_at := self._channel.move_prepared_at) is None:
            return False
        is_idle = self._stream is None or self._stream.is_idle
        return is_idle or time.monotonic() > prepared_at + _MAX_MOVE_DELAY_SECONDS

    def _fill_stream(self, stream: StepStream) -> None:
        for step in self._steps:
            if step.key.step_id > stream.last_queued_id:
                stream.queue_step(step.batch.body, step.batch.max_gradient_size)

    def _close_stream(self, *, is_refused: bool = False) -> None:
        stream, self._stream = self._stream, None
        if stream is not None:
            stream.abort()
            for step in self._steps:
                step.may_be_applied |= not is_refused and step.key.step_id <= stream.last_sent_id
                self._call.may_be_applied |= step.may_be_applied

    def _withdraw_step(self, step: WindowStep) -> None:
        """Remove a step whose caller has given up, and the steps that follow it."""
        if step in self._steps:
            error = errors.UnavailableError(f"the call for step {step.key.step_id} was cancelled")
            self._fail_steps(error, self._steps.index(step))
            if self._task and not self._steps:
                self._task.cancel()

    def _fail_steps(self, error: errors.CutlayerError, first_index: int = 0) -> None:
        """Remove the steps from `first_index` on. `error` concerns the first of them."""
        self._close_stream()
        steps = [self._steps.pop() for _ in range(first_index, len(self._steps))][::-1]
        self._last_submitted_id = None
        if isinstance(error, errors.StepConflictError):
            # No stream applies a step without its predecessor.
            for step in steps:
                step.may_be_applied = step.is_repeat
            if not isinstance(error, errors.StepGapError):
                steps[0].may_be_applied = False
                self._records.record_conflict(steps[0].key)
        if returned_steps := [step for step in steps if step.is_returned]:
            self._unreported_error = create_failure(error, returned_steps)
            logger.warning("%s", self._unreported_error)
            for step in returned_steps:
                self._records.record_failure(step.key, may_be_applied=step.may_be_applied)
                step.outcome.set_result(self._unreported_error)
        for step in steps:
            if not step.is_returned:
                step.outcome.set_result(error)
                step.is_answered.set()
            error = create_gap_error(step.key.step_id)
