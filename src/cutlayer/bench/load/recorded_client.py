"""A client whose every call is inspected and recorded."""

import asyncio
import contextlib
import functools
import itertools
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from msgspec.structs import replace

from cutlayer.bench.history.events import ABANDONED, Intent, Participant, Recorder, StepCall
from cutlayer.bench.load.workload import BatchFactory, GradientInspector, NumberedBatch
from cutlayer.client.async_client import AsyncClient
from cutlayer.client.steps.pending_step import AsyncPendingStep, StepResult
from cutlayer.protocol.errors import CutlayerError, OutcomeUnknownError, UnavailableError
from cutlayer.protocol.records import ServerAddress

RETRYABLE_OUTCOMES = (UnavailableError.code, OutcomeUnknownError.code)

ResultT = TypeVar("ResultT")


class RecordedClient:
    """`open_client(addresses=...)` opens the participant's state directory."""

    def __init__(
        self,
        participant: Participant,
        open_client: Callable[..., AsyncClient],
        source: BatchFactory,
        record: Recorder,
        addresses: Sequence[ServerAddress] | None = None,
    ) -> None:
        self.participant = participant
        self.client = open_client(addresses=addresses)
        self._open_client = open_client
        self._addresses = addresses
        self._source = source
        self._record = record
        self._inspector = GradientInspector(source.task, participant.row)
        self._batch_numbers = itertools.count()
        self._seen_version = 0
        self._waiters: set[asyncio.Task[None]] = set()

    def open_copy(self, addresses: Sequence[ServerAddress]) -> "RecordedClient":
        """Return a second instance of this client that connects to `addresses`."""
        return RecordedClient(
            self.participant, self._open_client, self._source, self._record, addresses
        )

    def open_pinned_copies(self, servers: Sequence[ServerAddress]) -> list["RecordedClient"]:
        """Return one copy for each server, which connects to no other."""
        return [self.open_copy([server] * len(servers)) for server in servers]

    async def close(self) -> None:
        """Close the connection, and abandon the pending steps."""
        with contextlib.suppress(CutlayerError):
            await self.client.close(timeout=0)
        await self.flush()  # Each waiter records the error of its own step.

    async def reopen(self) -> None:
        """Keep only the state directory, as a restarted process does."""
        await self.close()
        self.client = self._open_client(addresses=self._addresses)

    def make_batch(self, sample_count: int) -> NumberedBatch:
        number = next(self._batch_numbers)
        return self._source.make_batch(self.participant.row, number, sample_count)

    async def send_batch(
        self, batch: NumberedBatch, step_id: int | None = None, intent: Intent = "train"
    ) -> StepCall:
        """Call `train_step` once."""
        create_call = self._start_call(batch, intent)
        result = await self._try_step(self.client.train_step, batch, step_id, create_call)
        if isinstance(result, StepCall):
            return result
        finished_at = time.time()
        error_text, view = self._inspector.inspect_gradient(batch, result.gradient)
        call = create_call(
            finished_at=finished_at, step_id=result.step_id, error_text=error_text, view=view
        )
        return self._record_result(call, result)

    async def abandon_batch(
        self, batch: NumberedBatch, seconds: float, step_id: int | None = None
    ) -> None:
        """Send `batch`, and cancel the call if it has not returned after `seconds`."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.send_batch(batch, step_id), seconds)

    async def train_batch(self, batch: NumberedBatch, step_id: int | None = None) -> StepCall:
        """Send `batch` until it is acknowledged or gets a final error."""
        while (call := await self.send_batch(batch, step_id)).outcome in RETRYABLE_OUTCOMES:
            pass
        return call

    async def submit_batch(
        self, batch: NumberedBatch, step_id: int | None = None
    ) -> AsyncPendingStep | None:
        """Submit `batch` until it has its gradient. Return None after a final error."""
        while isinstance(result := await self.submit_batch_once(batch, step_id), StepCall):
            if result.outcome not in RETRYABLE_OUTCOMES:
                return None
        return result

    async def submit_batch_once(
        self, batch: NumberedBatch, step_id: int | None = None
    ) -> AsyncPendingStep | StepCall:
        """Return the failed call, or the step, whose outcome a background task records."""
        create_call = self._start_call(batch, "train")
        pending = await self._try_step(self.client.submit_step, batch, step_id, create_call)
        if isinstance(pending, StepCall):
            return pending
        gradient_at = time.time()
        self._seen_version = max(self._seen_version, self.client.version)
        error_text, view = self._inspector.inspect_gradient(batch, pending.gradient, is_early=True)
        call = create_call(
            finished_at=gradient_at,
            step_id=pending.step_id,
            error_text=error_text,
            view=view,
            gradient_at=gradient_at,
        )
        waiter = asyncio.create_task(self._record_acknowledgement(pending, call))
        self._waiters.add(waiter)
        waiter.add_done_callback(self._waiters.discard)
        return pending

    async def flush(self) -> None:
        """Wait until every pending step is acknowledged or has a final error."""
        await asyncio.gather(*self._waiters)

    async def _record_acknowledgement(self, pending: AsyncPendingStep, call: StepCall) -> None:
        while True:
            try:
                result = await pending.wait(self.participant.timeout)
                break
            except asyncio.CancelledError:
                self._record(replace(call, finished_at=time.time(), outcome=ABANDONED))
                raise
            except CutlayerError as error:
                failure = replace(call, finished_at=time.time(), outcome=error.code)
                self._record(
                    replace(failure, is_unapplied=call.step_id in error.unapplied_step_ids)
                )
                if pending.step_id not in self.client.pending_step_ids:
                    return
                call = replace(call, started_at=time.time())
        self._record_result(replace(call, finished_at=time.time()), result)

    async def _try_step(
        self,
        send_step: Callable[..., Awaitable[ResultT]],
        batch: NumberedBatch,
        step_id: int | None,
        create_call: Callable[..., StepCall],
    ) -> ResultT | StepCall:
        """Return the result of `send_step`, or record and return its failed call."""
        try:
            return await send_step(
                batch.activations, batch.labels, step_id=step_id, timeout=self.participant.timeout
            )
        except asyncio.CancelledError:
            self._record(create_call(finished_at=time.time(), outcome=ABANDONED))
            raise
        except CutlayerError as error:
            call = create_call(finished_at=time.time(), outcome=error.code, error_text=str(error))
            self._record(call)
            return call

    def _record_result(self, call: StepCall, result: StepResult) -> StepCall:
        self._seen_version = max(self._seen_version, result.version)
        self._record(call := replace(call, version=result.version, duplicate=result.duplicate))
        return call

    def _start_call(self, batch: NumberedBatch, intent: Intent) -> Callable[..., StepCall]:
        return functools.partial(
            StepCall,
            client=self.participant.name,
            batch_number=batch.number,
            sample_count=len(batch.labels),
            started_at=time.time(),
            seen_version=self._seen_version,
            intent=intent,
            is_pinned=len(set(self._addresses or ())) == 1,
        )
