"""Repeats an unanswered read on other servers, without abandoning it.

A server that passes the health probes is either slow, or has a link that loses large packets. The
caller cannot tell which, and a short timeout leaves no time to try one server after another.
"""

import asyncio
import math
import time
from collections.abc import Callable

from cutlayer.transport.call import Call, discard_task
from cutlayer.transport.connection import Connection, Reply, Request
from cutlayer.transport.router import Router

_HEDGE_SILENCES_SECONDS = (2.0, 3.0)


async def run_hedged_exchange(
    router: Router, connection: Connection, request: Request, move_to: Callable[[int], None]
) -> Reply:
    """Return the first reply, or raise the error of `connection`.

    `request` must change nothing. `move_to` gets the index of another server that replied first.
    """
    started_at = time.monotonic()

    async def send_hedge(index: int, silence: float) -> Reply:
        while (delay := max(started_at, connection.progress_at) + silence - time.monotonic()) > 0:
            await asyncio.sleep(delay)
        call = Call("the hedged request", math.inf, is_warning_due=False)
        other = await router.find_server(call, {index: 0.0})
        try:
            return await other.exchange(request)
        finally:
            await other.close()

    indexes = [index for index in router.shuffle_indexes() if index != connection.index]
    original = asyncio.create_task(connection.exchange(request))
    hedges = {
        asyncio.create_task(send_hedge(index, silence)): index
        for index, silence in zip(indexes, _HEDGE_SILENCES_SECONDS, strict=False)
    }
    pending = {original, *hedges}
    try:
        while True:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if original.done():
                return original.result()
            for hedge in done:
                if hedge.exception() is None:
                    connection.abort()
                    move_to(hedges[hedge])
                    return hedge.result()
    finally:
        for task in (original, *hedges):
            discard_task(task)
