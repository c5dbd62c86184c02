"""A client whose every call is inspected and recorded."""

import asyncio
import contextlib
import functools
import itertools
import time
from collections.abc import Callable, Sequence

from cutlayer.bench.history import ABANDONED, Call, Intent, Participant, Recorder
from cutlayer.bench.workload import BatchFactory, GradientInspector, NumberedBatch
from cutlayer.client.async_client import AsyncClient
from cutlayer.protocol.errors import CutlayerError, OutcomeUnknownError, UnavailableError
from cutlayer.protocol.records import ServerAddress

RETRYABLE_OUTCOMES = (UnavailableError.code, OutcomeUnknownError.code)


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

    def open_copy(self, addresses: Sequence[ServerAddress]) -> "RecordedClient":
        """Return a second instance of this client that connects to `addresses`."""
        return RecordedClient(
            self.participant, self._open_client, self._source, self._record, addresses
        )

    def open_pinned_copies(self, servers: Sequence[ServerAddress]) -> list["RecordedClient"]:
        """Return one copy for each server, which connects to no other."""
        return [self.open_copy([server] * len(servers)) for server in servers]

    async def close(self) -> None:
        await self.client.close()

    async def reopen(self) -> None:
        """Keep only the state directory, as a restarted process does."""
        await self.close()
        self.client = self._open_client(addresses=self._addresses)

    def make_batch(self, sample_count: int) -> NumberedBatch:
        number = next(self._batch_numbers)
        return self._source.make_batch(self.participant.row, number, sample_count)

    async def send_batch(
        self, batch: NumberedBatch, step_id: int | None = None, intent: Intent = "train"
    ) -> Call:
        """Call `train_step` once."""
        create_call = functools.partial(
            Call,
            client=self.participant.name,
            batch_number=batch.number,
            sample_count=len(batch.labels),
            started_at=time.time(),
            seen_version=self._seen_version,
            intent=intent,
        )
        try:
            result = await self.client.train_step(
                batch.activations, batch.labels, step_id=step_id, timeout=self.participant.timeout
            )
        except asyncio.CancelledError:
            self._record(create_call(finished_at=time.time(), outcome=ABANDONED))
            raise
        except CutlayerError as error:
            call = create_call(finished_at=time.time(), outcome=error.code, problem=str(error))
        else:
            finished_at = time.time()
            problem, view = self._inspector.inspect_gradient(batch, result.gradient)
            self._seen_version = max(self._seen_version, result.version)
            call = create_call(
                finished_at=finished_at,
                step_id=result.step_id,
                version=result.version,
                duplicate=result.duplicate,
                problem=problem,
                view=view,
            )
        self._record(call)
        return call

    async def abandon_batch(
        self, batch: NumberedBatch, seconds: float, step_id: int | None = None
    ) -> None:
        """Send `batch`, and cancel the call if it has not returned after `seconds`."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.send_batch(batch, step_id), seconds)

    async def train_batch(self, batch: NumberedBatch, step_id: int | None = None) -> Call:
        """Send `batch` until it is acknowledged or gets a final error."""
        while (call := await self.send_batch(batch, step_id)).outcome in RETRYABLE_OUTCOMES:
            pass
        return call
