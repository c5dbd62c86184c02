"""Clients that may cost the others throughput or latency. Each function covers one phase."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import cast

from cutlayer.bench.faults.link import Link
from cutlayer.bench.history.events import Phase
from cutlayer.bench.load.recorded_client import RecordedClient
from cutlayer.protocol.api import API_PREFIX
from cutlayer.protocol.records import ServerAddress
from cutlayer.transport.channel import create_caller_context

STALLED_CONNECTIONS_PER_CLIENT = 20
STALL_SETUP_SECONDS = 8.0
"""The stalled connections are opened during this time before their phase."""

STORM_CUT_SECONDS = 10.0
"""A storm's clients lose their connections one by one during this time before its phase."""

_SAMPLE_COUNT = 32
_SLOW_BYTES_PER_SECOND = 2e6 / 8
_SLOW_DELAY_SECONDS = 0.1

Disturbance = Callable[[RecordedClient, Sequence[ServerAddress], Phase], Awaitable[None]]


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(unix_time - time.time())


async def train_on_slow_link(
    client: RecordedClient, servers: Sequence[ServerAddress], phase: Phase
) -> None:
    """Train without pauses at 2 Mbit/s with 100 ms of delay each way."""
    await sleep_until(phase.started_at)
    with contextlib.closing(Link(_SLOW_BYTES_PER_SECOND, _SLOW_DELAY_SECONDS)) as link:
        slow_client = client.open_copy(await link.open(servers))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(phase.finished_at - time.time()):
                while True:
                    await slow_client.train_batch(client.make_batch(_SAMPLE_COUNT))
        await slow_client.close()


async def send_to_every_server(
    client: RecordedClient, servers: Sequence[ServerAddress], phase: Phase
) -> None:
    """Train without pauses, sending each step to all servers at once."""
    await sleep_until(phase.started_at)
    copies = client.open_pinned_copies(servers)
    step_id = (await client.client.get_session()).last_step_id
    while time.time() < phase.finished_at:
        batch, step_id = client.make_batch(_SAMPLE_COUNT), step_id + 1
        await asyncio.gather(*(copy.train_batch(batch, step_id) for copy in copies))
    await asyncio.gather(*(copy.close() for copy in copies))


async def hold_stalled_connections(
    client: RecordedClient, servers: Sequence[ServerAddress], phase: Phase
) -> None:
    """Stall before the handshake, in the headers, in the body, and in reading the reply."""
    await sleep_until(phase.started_at - random.uniform(0.5, 1) * STALL_SETUP_SECONDS)
    batch = client.make_batch(_SAMPLE_COUNT)
    step_id = (await client.train_batch(batch)).step_id
    body = client.client.encode_step(batch.activations, batch.labels).body
    request = (
        f"POST {API_PREFIX}/steps/{step_id} HTTP/1.1\r\n"
        f"Host: cutlayer\r\nContent-Length: {len(body)}\r\n\r\n"
    ).encode() + body
    sent_sizes = (0, 20, len(request) // 2, len(request))
    state = client.client.state
    context = create_caller_context(state.server_ca_file, state.identity_file)
    with contextlib.ExitStack() as stack:
        for index in range(STALLED_CONNECTIONS_PER_CLIENT):
            server, size = random.choice(servers), sent_sizes[index % len(sent_sizes)]
            with contextlib.suppress(OSError):
                _, writer = await asyncio.open_connection(
                    server.host, server.port, ssl=context if size else None
                )
                stack.callback(writer.transport.abort)
                cast(asyncio.Transport, writer.transport).pause_reading()
                writer.write(request[:size])
        await sleep_until(phase.finished_at)


async def reconnect_and_resend(
    client: RecordedClient, servers: Sequence[ServerAddress], phase: Phase
) -> None:
    """Lose the connection during a step, and send it again at a random time in the phase."""
    await sleep_until(phase.started_at - random.uniform(1, STORM_CUT_SECONDS))
    step_id = (await client.client.get_session()).last_step_id + 1
    batch = client.make_batch(_SAMPLE_COUNT)
    await client.abandon_batch(batch, random.uniform(0, 0.1), step_id)
    await client.close()
    await sleep_until(random.uniform(phase.started_at, phase.finished_at))
    await client.train_batch(batch, step_id)


DISTURBANCES: dict[str, Disturbance] = {
    "slow-link": train_on_slow_link,
    "every-server": send_to_every_server,
    "stalled-connections": hold_stalled_connections,
    "reconnect-storm": reconnect_and_resend,
}
