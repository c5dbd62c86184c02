"""Repeats an unanswered read on other servers, without abandoning it.

A server that passes the health probes is either slow, or has a link that loses large packets. The
caller cannot tell which, and a short timeout leaves no time to try one server after another.
"""

import asyncio
import math
import time
from collections.abc import Callable, Mapping

from cutlayer.transport.call import Call, discard_task
from cutlayer.transport.connection import Connection, Reply, Request
from cutlayer.transport.download import Download
from cutlayer.transport.router import Router

_HEDGE_SILENCES_SECONDS = (2.0, 3.0)


async def run_hedged_exchange(
    router: Router, connection: Connection, request: Request, move_to: Callable[[int], None]
) -> Reply:
    """Return the first reply, or raise the error of `connection`.

    `request` must change nothing. `move_to` gets the index of another server that replied first.
    """
    started_at = time.monotonic()

    async def send_hedge(delays: Mapping[int, float], silence: float) -> tuple[int, Reply]:
        while (delay := max(started_at, connection.progress_at) + silence - time.monotonic()) > 0:
            await asyncio.sleep(delay)
        call = Call("the hedged request", math.inf, is_warning_due=False)
        other = await router.find_server(call, delays)
        try:
            return other.index, await other.exchange(request)
        finally:
            await other.close()

    delays = router.schedule_probes(last=connection.index)
    probes = [probe for probe in delays.items() if probe[0] != connection.index]
    hedge_count = min(len(probes), len(_HEDGE_SILENCES_SECONDS))
    original = asyncio.create_task(connection.exchange(request))
    # The hedges partition the other servers, so one finds any available server.
    hedges = [
        asyncio.create_task(send_hedge(dict(probes[rank::hedge_count]), silence))
        for rank, silence in enumerate(_HEDGE_SILENCES_SECONDS[:hedge_count])
    ]
    pending: set[asyncio.Task[object]] = {original, *hedges}
    try:
        while True:
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if original.done():
                return original.result()
            for hedge in hedges:
                if hedge.done() and hedge.exception() is None:
                    index, reply = hedge.result()
                    connection.abort()
                    move_to(index)
                    return reply
    finally:
        for task in (original, *hedges):
            discard_task(task)


async def find_fallback_server(router: Router, path: str, download: Download) -> None:
    """If `download` stalls, read the start of `path` elsewhere, and set `download.fallback`."""
    offset = len(download.content)
    await asyncio.sleep(_HEDGE_SILENCES_SECONDS[0])
    delays = router.schedule_probes()
    delays = {index: delay for index, delay in delays.items() if index != download.source_index}
    if len(download.content) != offset or download.fallback or not delays:
        return None
    call = Call("the fallback request", math.inf, is_warning_due=False)
    other = await router.find_server(call, delays)
    try:
        request = Request("GET", path, b"", download.get_headers(is_resumed=False))
        async with await other.open_response(request, None) as response:
            await response.content.readany()
        if len(download.content) == offset:
            download.fallback = other.index, time.monotonic()
    finally:
        await other.close()
