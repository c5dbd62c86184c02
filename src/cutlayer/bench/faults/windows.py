"""A client that suffers faults, a suspension or a leave while it has pending steps."""

import asyncio
import random
import time
from collections import deque
from collections.abc import Sequence
from typing import Literal

import tenacity

from cutlayer.admin.client import AsyncAdmin
from cutlayer.admin.operations import set_client_state
from cutlayer.bench.faults.clients import FAULT_PROBABILITY, draw_link_fault
from cutlayer.bench.faults.kinds import LINK_FAULTS
from cutlayer.bench.faults.link import Link
from cutlayer.bench.history.events import Exclusion, Recorder, StepCall
from cutlayer.bench.load.recorded_client import RETRYABLE_OUTCOMES, RecordedClient
from cutlayer.bench.load.workload import NumberedBatch
from cutlayer.protocol.errors import OutcomeUnknownError, UnavailableError
from cutlayer.protocol.records import MAX_PENDING_STEPS, ServerAddress

_SAMPLE_COUNT = 8

_retry_until_available = tenacity.retry(
    retry=tenacity.retry_if_exception_type((UnavailableError, OutcomeUnknownError)),
    wait=tenacity.wait_fixed(0.2),
)


class FaultyWindowClient:
    """Injects one of `kinds` before some of its steps. `client` must connect through `link`."""

    def __init__(
        self,
        client: RecordedClient,
        link: Link,
        servers: Sequence[ServerAddress],
        kinds: Sequence[str],
        seed: int,
        admin: AsyncAdmin,
        record: Recorder,
    ) -> None:
        self._client = client
        self._link = link
        self._repeatable_kinds = [kind for kind in kinds if kind != "leave"]
        self._leaves = "leave" in kinds
        self._random = random.Random(seed)
        self._admin = admin
        self._record = record
        self._steps: deque[tuple[int, NumberedBatch]] = deque(maxlen=MAX_PENDING_STEPS)
        self._copies = client.open_pinned_copies(servers)

    async def close(self) -> None:
        for copy in self._copies:
            await copy.close()

    async def finish_training(self) -> None:
        """Resolve the pending steps. A leave is final, so it is injected only here."""
        await (self._exclude_client("left") if self._leaves else self._client.flush())

    async def submit_batch(self, batch: NumberedBatch) -> bool:
        """Submit `batch`, or a replacement if it is refused. Return False after a final error."""
        kinds = self._repeatable_kinds
        is_faulty = kinds and self._steps and self._random.random() < FAULT_PROBABILITY
        return await self.submit_with_fault(
            batch, self._random.choice(kinds) if is_faulty else None
        )

    async def submit_with_fault(self, batch: NumberedBatch, kind: str | None) -> bool:
        """Like `submit_batch`. A fault needs an earlier step."""
        client = self._client
        match kind:
            case str() if kind in LINK_FAULTS:
                self._link.pending_fault = draw_link_fault(kind, client, batch, self._random)
            case "resend":
                await client.flush()
                step_id, old_batch = self._random.choice(self._steps)
                await client.send_batch(old_batch, step_id, "resend")
            case "conflict":
                await client.flush()
                step_id, _ = self._random.choice(self._steps)
                await client.send_batch(client.make_batch(_SAMPLE_COUNT), step_id, "conflict")
            case "every-server":
                step_id, old_batch = self._steps[-max(1, len(client.client.pending_step_ids))]
                await asyncio.gather(*(c.send_batch(old_batch, step_id) for c in self._copies))
            case "client-crash":
                await client.reopen()
                self._steps.clear()
            case "suspend":
                await self._exclude_client("suspended")
                await self._set_state("active")
                self._steps.clear()

        while isinstance(result := await client.submit_batch_once(batch), StepCall):
            if result.outcome not in RETRYABLE_OUTCOMES:
                return False
            if result.outcome == UnavailableError.code:
                # Dropping a refused batch lets the checker see whether it was applied after all.
                batch = client.make_batch(len(batch.labels))
        self._steps.append((result.step_id, batch))
        return True

    async def _exclude_client(self, state: Literal["suspended", "left"]) -> None:
        """Submit steps while the state changes, and one more afterwards."""
        client, started_at = self._client, time.time()

        async def change_state() -> int:
            await self._set_state(state)
            return await self._read_last_step_id()

        change = asyncio.create_task(change_state())
        while not change.done() and await client.submit_batch(client.make_batch(_SAMPLE_COUNT)):
            pass
        confirmed_step_id = await change
        await client.submit_batch(client.make_batch(_SAMPLE_COUNT))
        await client.flush()
        step_ids = confirmed_step_id, await self._read_last_step_id()
        self._record(Exclusion(client.participant.name, started_at, time.time(), *step_ids))

    @_retry_until_available
    async def _set_state(self, state: Literal["active", "suspended", "left"]) -> None:
        if state == "left":
            # The instance that has the pending steps would flush them first.
            await self._random.choice(self._copies).client.leave(timeout=10)
        else:
            await set_client_state(self._admin, self._client.participant.name, state)

    @_retry_until_available
    async def _read_last_step_id(self) -> int:
        if not (status := await self._admin.get_status()).can_commit:
            raise UnavailableError(status.problem)
        name = self._client.participant.name
        return next(client.last_step_id for client in status.clients if client.name == name)
