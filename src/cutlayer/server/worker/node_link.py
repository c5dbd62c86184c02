"""A worker's connection to its node."""

import asyncio
import itertools
import time
from collections.abc import Callable
from typing import TypeVar

from cutlayer.protocol.task import Task
from cutlayer.server.ipc.channel import MessageChannel
from cutlayer.server.ipc.worker_messages import (
    Admitted,
    ControlReply,
    Failed,
    NewVersion,
    NodeStatus,
    RetireWorker,
    ScoringShard,
    TaskUpdate,
    ToNode,
    ToWorker,
)
from cutlayer.system.stage_times import StageTimes

_Reply = Admitted | ControlReply | NewVersion
ReplyT = TypeVar("ReplyT", bound=_Reply)


class PendingRequest:
    """The node's replies to one request. `error` is set as soon as the node has failed it."""

    def __init__(self, request_id: int, is_control: bool = False) -> None:
        self.request_id = request_id
        self.is_control = is_control
        self.error: Failed | None = None
        self.replies: asyncio.Queue[_Reply | Failed] = asyncio.Queue()

    async def receive(self, reply_type: type[ReplyT]) -> ReplyT:
        """Return the next reply. Raises the CutlayerError with which the node failed it."""
        reply = await self.replies.get()
        if isinstance(reply, Failed):
            raise reply.error.to_error()
        assert isinstance(reply, reply_type)
        return reply

    def raise_if_failed(self) -> None:
        if self.error:
            raise self.error.error.to_error()


class NodeLink:
    """`version` is the latest committed version. `on_step_end` gets merged and failed requests.

    `silence_seconds` is how long this worker has run without a message from its node.
    """

    def __init__(self, channel: MessageChannel[ToWorker], first_request_id: int) -> None:
        self.version: NewVersion
        self.on_step_end: Callable[[int], None]
        self.is_retiring = asyncio.Event()
        self.stage_times = StageTimes()
        self.silence_seconds = 0.0
        self.unavailable_reason = ""
        self.inactive_clients: frozenset[str] = frozenset()
        self.scored_clients: list[str] = []
        self._channel = channel
        self._request_ids = itertools.count(first_request_id)
        self._requests: dict[int, PendingRequest] = {}
        self._version_changed = asyncio.Event()

    @property
    def request_count(self) -> int:
        return len(self._requests)

    @property
    def has_batch_requests(self) -> bool:
        return not all(request.is_control for request in self._requests.values())

    def send(self, message: ToNode) -> None:
        self._channel.send(message)

    def add_silence(self, seconds: float) -> None:
        """Call this after each sleep of `seconds`. A clock would count this process's pauses."""
        if self._channel.chunk_received_at < time.monotonic() - seconds:
            self.silence_seconds += seconds

    def open_request(self, *, is_control: bool = False) -> PendingRequest:
        request = PendingRequest(next(self._request_ids), is_control)
        self._requests[request.request_id] = request
        return request

    def close_request(self, request: PendingRequest) -> None:
        del self._requests[request.request_id]

    async def wait_for_version_after(self, version: NewVersion | None) -> None:
        while getattr(self, "version", None) is version:
            self._version_changed.clear()
            await self._version_changed.wait()

    async def run(
        self, on_task: Callable[[Task], None], on_client_inactive: Callable[[], None]
    ) -> None:
        """Dispatch the node's messages. Returns when the node has gone."""
        while message := await self._channel.receive():
            self.silence_seconds = 0.0
            if isinstance(message, NodeStatus):
                self.unavailable_reason = message.unavailable_reason
                previous, self.inactive_clients = self.inactive_clients, message.inactive_clients
                if not self.inactive_clients <= previous:
                    on_client_inactive()
            elif isinstance(message, ScoringShard):
                self.scored_clients = message.clients
            elif isinstance(message, TaskUpdate):
                on_task(message.task)
            elif isinstance(message, RetireWorker):
                self.is_retiring.set()
            elif isinstance(message, NewVersion):
                self.version = message
                self._version_changed.set()
                for request_id in message.request_ids:
                    self._deliver_reply(request_id, message)
            else:
                self._deliver_reply(message.request_id, message)

    def _deliver_reply(self, request_id: int, reply: _Reply | Failed) -> None:
        if isinstance(reply, NewVersion | Failed):
            self.on_step_end(request_id)
        if request := self._requests.get(request_id):
            request.replies.put_nowait(reply)
            if isinstance(reply, Failed):
                request.error = reply
