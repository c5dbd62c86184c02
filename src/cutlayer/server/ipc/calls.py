"""Remote calls on a message channel: between nodes, between cache processes, and within a server.

A call is sent at most once. The callee's CutlayerError is raised again in the caller.
"""

import asyncio
import itertools
import secrets
from collections.abc import Awaitable, Callable

import msgspec

from cutlayer.protocol.errors import CutlayerError, ErrorReply

# It takes the sender's index and the call's payload.
CallHandler = Callable[[int, bytes], Awaitable[bytes]]


class CallReturn(msgspec.Struct, frozen=True, tag=True):
    call_id: int
    payload: bytes = b""
    error: ErrorReply | None = None

    def get_payload(self) -> bytes:
        if self.error:
            raise self.error.to_error()
        return self.payload


async def answer_call(handling: Awaitable[bytes | None], call_id: int = 0) -> CallReturn:
    try:
        return CallReturn(call_id, await handling or b"")
    except CutlayerError as error:
        return CallReturn(call_id, error=ErrorReply.from_error(error))


class PendingCalls:
    """Matches returns to concurrent calls."""

    def __init__(self) -> None:
        self._futures: dict[int, asyncio.Future[CallReturn]] = {}
        # A restarted process must not accept a return that was meant for its predecessor.
        self._call_ids = itertools.count(secrets.randbits(56))

    async def call(self, send_call: Callable[[int], None]) -> bytes:
        """Run `send_call(call_id)`, and wait for the return with that ID."""
        call_id = next(self._call_ids)
        future = self._futures[call_id] = asyncio.Future[CallReturn]()
        try:
            send_call(call_id)
            return (await future).get_payload()
        finally:
            del self._futures[call_id]

    def resolve(self, result: CallReturn) -> None:
        future = self._futures.get(result.call_id)
        if future and not future.done():
            future.set_result(result)
