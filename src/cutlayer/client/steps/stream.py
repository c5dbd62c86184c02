"""The client's end of one POST /v1/step-stream. See docs/protocol.md."""

import asyncio
from collections import deque
from collections.abc import Mapping

import aiohttp
from aiohttp.http_writer import StreamWriter

from cutlayer.protocol.api import (
    FRAME_HEADER,
    STEP_FRAME_HEADER,
    BatchResult,
    EarlyResult,
    FrameKind,
)
from cutlayer.system.congestion import avoid_idle_restart
from cutlayer.transport.connection import (
    BadReplyError,
    Connection,
    Request,
    RequestBody,
    abort_transport,
    decode_message,
)


class StepStream:
    """Uploads consecutive steps from `first_step_id` on, and checks the order of their replies.

    The server can have no step after `last_sent_id`.
    """

    def __init__(
        self, connection: Connection, headers: Mapping[str, str], first_step_id: int
    ) -> None:
        self._connection = connection
        self.request = Request("POST", "/step-stream", headers=headers, is_streamed=True)
        self.last_queued_id = self.last_sent_id = first_step_id - 1
        self._last_computed_id = self._last_acknowledged_id = first_step_id - 1
        self._bodies: asyncio.Queue[bytes] = asyncio.Queue()
        self._max_gradient_sizes: deque[int] = deque()
        self._response: aiohttp.ClientResponse | None = None
        self._transport: asyncio.Transport | None = None
        self._is_aborted = False

    @property
    def is_idle(self) -> bool:
        return self._last_acknowledged_id == self.last_queued_id

    def can_acknowledge(self, step_id: int) -> bool:
        """Return whether the next acknowledgement, if any arrives, can be that of `step_id`."""
        content = self._response and self._response.content
        if self.is_idle and content and (content.is_eof() or content.exception()):
            return False
        return step_id == self._last_acknowledged_id + 1 and not self._connection.is_aborted

    def queue_step(self, body: bytes, max_gradient_size: int) -> None:
        """Upload step `last_queued_id` + 1. The first `read_reply` starts the request."""
        self.last_queued_id += 1
        self._max_gradient_sizes.append(max_gradient_size)
        self._bodies.put_nowait(body)

    async def read_reply(self) -> BatchResult | tuple[EarlyResult, bytearray]:
        """Return the next acknowledgement or gradient. It raises like Connection.exchange."""
        if self._response is None:
            body = RequestBody(self._write_steps, None)
            self._response = await self._connection.open_response(self.request, body)
            if self._is_aborted:
                self._response.close()
        reply = await self._read_frames(self._response.content)
        if self._is_aborted:
            # Another payload may have taken the ID of this reply's step.
            raise ConnectionAbortedError("the stream was abandoned")
        return reply

    def abort(self) -> None:
        """Stop sending at once, so that `last_sent_id` is final."""
        self._is_aborted = True
        abort_transport(self._transport)
        if self._response is not None:
            self._response.close()

    async def _read_frames(
        self, content: aiohttp.StreamReader
    ) -> BatchResult | tuple[EarlyResult, bytearray]:
        read_frame = self._connection.read_frame
        kind, payload = await read_frame(content, (FrameKind.EARLY_RESULT, FrameKind.RESULT))
        if kind == FrameKind.RESULT:
            result = decode_message(payload, BatchResult)
            _check_order(result.step_id, self._last_acknowledged_id, self._last_computed_id)
            self._last_acknowledged_id += 1
            return result
        early_result = decode_message(payload, EarlyResult)
        _check_order(early_result.step_id, self._last_computed_id, self.last_sent_id)
        _, tensors = await read_frame(
            content, [FrameKind.TENSORS], self._max_gradient_sizes.popleft()
        )
        self._last_computed_id += 1
        return early_result, tensors

    async def _write_steps(self, writer: StreamWriter) -> None:
        self._transport = writer.transport
        avoid_idle_restart(writer.transport)
        while True:
            await self._connection.write_body(await self._take_frame(), writer, self._mark_sent)

    async def _take_frame(self) -> bytes:
        body = await self._bodies.get()
        header = FRAME_HEADER.pack(FrameKind.STEP, STEP_FRAME_HEADER.size + len(body))
        return header + STEP_FRAME_HEADER.pack(self.last_sent_id + 1) + body

    def _mark_sent(self) -> None:
        if self._is_aborted:
            raise ConnectionAbortedError("the stream was abandoned")
        self.last_sent_id += 1


def _check_order(step_id: int, previous_id: int, max_id: int) -> None:
    if not previous_id + 1 == step_id <= max_id:
        raise BadReplyError(
            f"the reply is for step {step_id}; expected the first of {previous_id + 1} to {max_id}"
        )
