"""A client that suffers link faults and crashes, and sends duplicates on purpose."""

import asyncio
import random
from collections import deque
from collections.abc import Sequence

from cutlayer.bench.faults.kinds import LINK_FAULTS
from cutlayer.bench.faults.link import DIRECTIONS, Link, LinkFault
from cutlayer.bench.history.events import ACKNOWLEDGED, StepCall
from cutlayer.bench.load.recorded_client import RecordedClient
from cutlayer.bench.load.workload import NumberedBatch
from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.records import ServerAddress

FAULT_PROBABILITY = 0.15
_RESENDABLE_BATCH_COUNT = 3


def draw_link_fault(
    kind: str, client: RecordedClient, batch: NumberedBatch, generator: random.Random
) -> LinkFault:
    """Return a fault of `kind` at a random byte of the transfer of `batch`."""
    body = client.client.encode_step(batch.activations, batch.labels).body
    offset = generator.randrange(min(len(body), batch.activations.nbytes))
    seconds = generator.uniform(0, 2)
    if kind == "silent-link":
        return LinkFault("black-hole", generator.choice(DIRECTIONS), offset, 30.0)
    if kind == "late-original":
        return LinkFault("late-original", "upload", 0, seconds**3 / 4)
    return LinkFault("cut", "upload" if kind == "cut-upload" else "download", offset)


class FaultyClient:
    """Injects one of `kinds` into some of its steps. `client` must connect through `link`."""

    def __init__(
        self,
        client: RecordedClient,
        link: Link,
        servers: Sequence[ServerAddress],
        kinds: Sequence[str],
        seed: int,
    ) -> None:
        self._client = client
        self._link = link
        self._kinds = kinds
        self._random = random.Random(seed)
        self._acknowledged: deque[tuple[int, NumberedBatch]] = deque(maxlen=_RESENDABLE_BATCH_COUNT)
        self._copies = client.open_pinned_copies(servers)

    async def close(self) -> None:
        for copy in self._copies:
            await copy.close()

    async def train_batch(self, batch: NumberedBatch) -> StepCall:
        """Acknowledge one step: `batch`, or a replacement if it is refused or abandoned."""
        is_faulty = self._kinds and self._acknowledged and self._random.random() < FAULT_PROBABILITY
        return await self.train_with_fault(
            batch, self._random.choice(self._kinds) if is_faulty else None
        )

    async def train_with_fault(self, batch: NumberedBatch, kind: str | None) -> StepCall:
        """Like `train_batch`. A fault needs an earlier step that was acknowledged."""
        client, sample_count = self._client, len(batch.labels)
        step_id = None
        match kind:
            case str() if kind in LINK_FAULTS:
                self._link.pending_fault = draw_link_fault(kind, client, batch, self._random)
            case "resend":
                old_step_id, old_batch = self._random.choice(self._acknowledged)
                await client.send_batch(old_batch, old_step_id, "resend")
            case "conflict":
                await client.send_batch(batch, self._acknowledged[-1][0], "conflict")
                batch = client.make_batch(sample_count)
            case "client-crash":
                await client.abandon_batch(batch, self._random.uniform(0.001, 0.05))
                await client.reopen()
                batch = client.make_batch(sample_count)
            case "every-server":
                step_id = self._acknowledged[-1][0] + 1

        copies = self._copies if step_id else ()
        call, *_ = await asyncio.gather(
            client.send_batch(batch, step_id), *(c.send_batch(batch, step_id) for c in copies)
        )
        if call.outcome == UnavailableError.code and not copies:
            # Dropping a refused batch lets the checker see whether it was applied after all.
            batch = client.make_batch(sample_count)
        if call.outcome != ACKNOWLEDGED:
            call = await client.train_batch(batch, step_id)
        if call.outcome == ACKNOWLEDGED:
            self._acknowledged.append((call.step_id, batch))
        return call
