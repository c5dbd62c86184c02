"""One load process: many clients on one event loop.

It reads a LoadPlan from stdin, joins its clients, prints its task, reads the phases, and trains
until the last phase ends.
"""

import asyncio
import contextlib
import functools
import gc
import logging
import math
import random
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import uvloop

from cutlayer.admin.client import AsyncAdmin
from cutlayer.bench.faults.clients import FaultyClient
from cutlayer.bench.faults.disturbances import DISTURBANCES, Disturbance, sleep_until
from cutlayer.bench.faults.kinds import CLIENT_FAULTS
from cutlayer.bench.faults.link import Link
from cutlayer.bench.faults.windows import FaultyWindowClient
from cutlayer.bench.history.events import (
    ACKNOWLEDGED,
    STALLED,
    GeneratorUsage,
    LoadKind,
    Participant,
    Phase,
    Recorder,
    StepCall,
    Workload,
    open_recorder,
)
from cutlayer.bench.load.cache_fill import fill_cache
from cutlayer.bench.load.head_batches import HeadBatchSource, fetch_public_head
from cutlayer.bench.load.pacer import StepPacer
from cutlayer.bench.load.recorded_client import RecordedClient
from cutlayer.bench.load.workload import (
    BUSY_BATCH_SIZES,
    REGULAR_BATCH_SIZES,
    BatchFactory,
    BatchSource,
    NumberedBatch,
    is_counting_task,
)
from cutlayer.client.async_client import AsyncClient
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.errors import ConfigurationError, CutlayerError
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.tensors import WireFormat, load_kernels
from cutlayer.system.runtime import tune_process

_BUSY_CLIENT_INTERVAL = 50
_JOIN_TIMEOUT_SECONDS = 120.0
_DRAIN_SECONDS = 180.0
_LAG_SAMPLE_COUNT = 10


class _Sender(NamedTuple):
    """`train_batch` returns when the next batch may follow, or False after a final error."""

    client: RecordedClient
    train_batch: Callable[[NumberedBatch], Awaitable[bool]]
    finish_training: Callable[[], Awaitable[None]]


class LoadPlan(msgspec.Struct, frozen=True):
    """`share` is this process's part of each phase's rate. Odd rows suffer `client_faults`.

    With a `disturbance`, the clients do that in each phase instead of training.
    `absent_participants` train only before `start_at`. Their `invitations` follow the others'.
    """

    participants: list[Participant]
    absent_participants: list[Participant]
    invitations: list[str]
    fills_cache: bool
    start_at: float | None
    admin_directory: str
    directory: str
    share: float
    load: LoadKind
    wire_format: WireFormat | None
    max_pending_steps: int
    client_faults: tuple[str, ...]
    disturbance: str | None
    seed: int

    @property
    def history_file(self) -> Path:
        return Path(self.directory, "history.gz")


def _is_busy(participant: Participant) -> bool:
    return participant.row % _BUSY_CLIENT_INTERVAL == 0


def _uses_pending_steps(participant: Participant, plan: LoadPlan) -> bool:
    """With faults, which set a timeout, half of the clients keep `train_step` under test."""
    return plan.max_pending_steps > 0 and (participant.timeout is None or participant.row % 4 < 2)


async def _submit_batch(client: RecordedClient, batch: NumberedBatch) -> bool:
    """Pass the step ID, as Trainer does."""
    return await client.submit_batch(batch, batch.number + 1) is not None


async def _train_batch(client: RecordedClient | FaultyClient, batch: NumberedBatch) -> bool:
    return (await client.train_batch(batch)).outcome == ACKNOWLEDGED


async def _run_client(sender: _Sender, pacer: StepPacer, end: float, plan: LoadPlan) -> None:
    client = sender.client
    is_busy = _is_busy(client.participant)
    generator = random.Random(f"{plan.seed}-{client.participant.row}")
    while time.time() < end:
        sample_count = generator.choice(BUSY_BATCH_SIZES if is_busy else REGULAR_BATCH_SIZES)
        batch = client.make_batch(sample_count)
        send_at = pacer.reserve_slot(time.time(), len(batch.labels), is_busy)
        if send_at >= end:
            break
        await sleep_until(send_at)
        if not await sender.train_batch(batch):
            break
    await sender.finish_training()


async def _run_disturbance(
    client: RecordedClient,
    disturb: Disturbance,
    servers: Sequence[ServerAddress],
    phases: Sequence[Phase],
) -> None:
    for phase in phases:
        await disturb(client, servers, phase)


async def _record_usage(process_name: str, record: Recorder) -> None:
    while True:
        started_at, cpu_seconds = time.time(), time.process_time()
        for _ in range(_LAG_SAMPLE_COUNT):
            await asyncio.sleep(1 / _LAG_SAMPLE_COUNT)
        now = time.time()
        cpu_share = (time.process_time() - cpu_seconds) / (now - started_at)
        lag_seconds = max(0, now - started_at - 1) / _LAG_SAMPLE_COUNT
        record(GeneratorUsage(process_name, now, cpu_share, lag_seconds))


async def _generate_load(
    plan: LoadPlan,
    senders: Sequence[_Sender],
    servers: Sequence[ServerAddress],
    record: Recorder,
) -> None:
    line = await asyncio.to_thread(sys.stdin.buffer.readline)
    start, phases = msgspec.json.decode(line, type=tuple[float, list[Phase]])
    end = phases[-1].finished_at
    busy_share = 1.0 if all(map(_is_busy, plan.participants)) else 0.5
    pacer = StepPacer(phases, plan.share, busy_share, plan.seed)
    await sleep_until(start)
    usage = asyncio.create_task(_record_usage(plan.participants[0].name, record))
    tasks = [
        asyncio.create_task(
            _run_disturbance(sender.client, DISTURBANCES[plan.disturbance], servers, phases)
            if plan.disturbance
            else _run_client(sender, pacer, end, plan)
        )
        for sender in senders
    ]
    await asyncio.wait(tasks, timeout=max(0, end - time.time()) + _DRAIN_SECONDS)
    usage.cancel()
    for participant, task in zip(plan.participants, tasks, strict=True):
        if task.cancel():
            record(StepCall(participant.name, -1, 0, end, time.time(), 0, outcome=STALLED))
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def _join_client(invitation: str, state_directory: Path) -> None:
    client = await AsyncClient.join(invitation, state_directory, timeout=_JOIN_TIMEOUT_SECONDS)
    await client.close()


def _report_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # uvloop logs TLS reads and handshakes that end after the library has dropped their connection.
    error = context.get("exception")
    if not isinstance(error, ConnectionError) and "the handler is closed" not in str(error):
        loop.default_exception_handler(context)


def _choose_wire_format(plan: LoadPlan, session: SessionReply) -> WireFormat:
    if plan.wire_format or plan.load == "dense":
        return plan.wire_format or "float32"
    return "sparse" if is_counting_task(session.task) else session.clinic.wire_format


async def _create_batch_source(
    plan: LoadPlan, client: AsyncClient, session: SessionReply
) -> BatchFactory:
    if plan.load == "dense" or is_counting_task(session.task):
        return BatchSource(session.task, plan.seed)
    return HeadBatchSource(session.task, plan.seed, await fetch_public_head(client, session))


def _create_faulty_sender(
    plan: LoadPlan,
    client: RecordedClient,
    link: Link,
    servers: Sequence[ServerAddress],
    record: Recorder,
    stack: contextlib.AsyncExitStack,
) -> _Sender:
    kinds, seed = plan.client_faults, plan.seed + client.participant.row
    if _uses_pending_steps(client.participant, plan):
        admin = AsyncAdmin(plan.admin_directory)
        stack.push_async_callback(admin.close)
        window_client = FaultyWindowClient(client, link, servers, kinds, seed, admin, record)
        stack.push_async_callback(window_client.close)
        return _Sender(client, window_client.submit_batch, window_client.finish_training)
    faulty = FaultyClient(client, link, servers, [k for k in kinds if k in CLIENT_FAULTS], seed)
    stack.push_async_callback(faulty.close)
    return _Sender(client, functools.partial(_train_batch, faulty), client.flush)


async def _prepare_cache(
    plan: LoadPlan, senders: Sequence[_Sender], source: BatchFactory, wire_format: WireFormat
) -> None:
    """The absent clients' steps are not recorded, so that no figure counts those clients."""
    if is_counting_task(source.task):
        raise ConfigurationError("the counting tail has no rows for --absent-clients; omit it")
    async with contextlib.AsyncExitStack() as stack:
        admin = AsyncAdmin(plan.admin_directory)
        stack.push_async_callback(admin.close)
        clients = [sender.client for sender in senders]
        for participant in plan.absent_participants:
            directory = Path(plan.directory, participant.name)
            open_client = functools.partial(AsyncClient, directory, wire_format=wire_format)
            clients.append(RecordedClient(participant, open_client, source, lambda event: None))
            stack.push_async_callback(clients[-1].close)
        await fill_cache(admin, clients, plan.start_at or math.inf)


async def _run_plan(plan: LoadPlan, record: Recorder) -> None:
    asyncio.get_running_loop().set_exception_handler(_report_loop_error)
    directories = [Path(plan.directory, str(participant.row)) for participant in plan.participants]
    absent_directories = [Path(plan.directory, each.name) for each in plan.absent_participants]
    await asyncio.gather(*map(_join_client, plan.invitations, directories + absent_directories))
    async with AsyncClient(directories[0]) as first_client:
        session = await first_client.get_session()
        source = await _create_batch_source(plan, first_client, session)
    servers = [route.address for route in session.routes]
    wire_format = _choose_wire_format(plan, session)
    record(Workload(plan.load, wire_format))
    if wire_format == "int4":
        load_kernels()

    async with contextlib.AsyncExitStack() as stack:
        senders: list[_Sender] = []
        for participant, directory in zip(plan.participants, directories, strict=True):
            record(participant)
            open_client = functools.partial(
                AsyncClient,
                directory,
                wire_format=wire_format,
                max_pending_steps=max(1, plan.max_pending_steps),
            )
            is_faulty = plan.client_faults and participant.row % 2
            link = stack.enter_context(contextlib.closing(Link()))
            addresses = await link.open(servers) if is_faulty else None
            client = RecordedClient(participant, open_client, source, record, addresses)
            stack.push_async_callback(client.close)
            if is_faulty:
                senders.append(_create_faulty_sender(plan, client, link, servers, record, stack))
            else:
                send = _submit_batch if _uses_pending_steps(participant, plan) else _train_batch
                senders.append(_Sender(client, functools.partial(send, client), client.flush))
        await asyncio.gather(*(sender.client.client.get_session() for sender in senders))
        if plan.fills_cache:
            await _prepare_cache(plan, senders, source, wire_format)
        # Full collections would traverse torch's objects and stall every client.
        gc.freeze()
        print(msgspec.json.encode(session.task).decode(), flush=True)
        await _generate_load(plan, senders, servers, record)


def main() -> None:
    tune_process()
    logging.getLogger("cutlayer.client").setLevel(logging.ERROR)
    plan = msgspec.json.decode(sys.stdin.buffer.readline(), type=LoadPlan)
    try:
        with open_recorder(plan.history_file) as record:
            uvloop.run(_run_plan(plan, record))
    except CutlayerError as error:
        sys.exit(f"load process: {error}")


if __name__ == "__main__":
    main()
