"""The cache process's connections to its node, its workers and its peers."""

import asyncio
import contextlib
import itertools
import logging
import os
import socket
from collections.abc import Callable, Mapping

from cutlayer.commit.messages import Command
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.cache_records import CacheHealth
from cutlayer.server.cache.peer_calls import PeerCalls
from cutlayer.server.ipc.cache_host import CacheListener
from cutlayer.server.ipc.calls import CallReturn, PendingCalls
from cutlayer.server.ipc.channel import MessageChannel
from cutlayer.server.ipc.inbox import (
    PeerConnection,
    WorkerConnection,
    receive_connection,
    request_row_file,
)
from cutlayer.server.ipc.supervisor_messages import (
    CacheReport,
    CommitRequest,
    HealthReport,
    NodeUpdate,
    ToCache,
)

WORKER_DRAIN_TIMEOUT_SECONDS = 3.0
_POLL_SECONDS = 0.01

logger = logging.getLogger(__name__)


class ProcessHost:
    """Implements `CacheHost`. It adds the task of each connection to `tasks`."""

    def __init__(
        self,
        directory: ServerDirectory,
        node: MessageChannel[ToCache],
        first_update: NodeUpdate,
        inbox: socket.socket,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.index = directory.config.index
        self.version = first_update.changes.apply_to(first_update.changes.header)
        self.settings = first_update.settings
        self.connected_peers = first_update.connected_peers
        self._listener: CacheListener
        self._node = node
        self._inbox = inbox
        self._tasks = tasks
        self._peers = PeerCalls(directory, first_update.servers, self.version.number)
        self._peers.generations = first_update.server_generations
        self._calls = PendingCalls()
        self._worker_serials = itertools.count()
        self._workers: dict[int, MessageChannel[bytes]] = {}
        self._worker_tasks: set[asyncio.Task[None]] = set()
        self._is_retiring = asyncio.Event()
        self._is_flushing = False

    async def run(self, on_node_message: Callable[[], None]) -> None:
        """Deliver events to the listener until cancelled."""
        asyncio.get_running_loop().add_reader(self._inbox, self._accept_connection)
        while message := await self._node.receive():
            on_node_message()
            if isinstance(message, NodeUpdate):
                self._apply_update(message)
            elif isinstance(message, CallReturn):
                self._calls.resolve(message)
            else:
                self._is_retiring.set()
        # The node has gone, and the cache's files are crash-safe.
        os._exit(1)

    async def wait_until_retired(self) -> None:
        """Return after the node's Retire, once the workers have turned to the successor."""
        await self._is_retiring.wait()
        asyncio.get_running_loop().remove_reader(self._inbox)
        for channel in self._workers.values():
            channel.send_eof()
        if self._worker_tasks:
            await asyncio.wait(self._worker_tasks, timeout=WORKER_DRAIN_TIMEOUT_SECONDS)

    def attach_listener(self, listener: CacheListener) -> None:
        self._listener = listener

    async def read_version(self) -> None:
        await self._request_commit(None)

    async def submit_command(self, command: Command) -> None:
        await self._request_commit(command)

    async def call_peer(self, index: int, payload: bytes, timeout: float) -> bytes:
        return await self._peers.call_peer(index, payload, self.version.number, timeout)

    def send_to_workers(self, payload: bytes, serial: int | None = None) -> None:
        for channel in self._workers.values() if serial is None else [self._workers[serial]]:
            channel.send(payload)

    def update_gauges(self, gauges: Mapping[str, float]) -> None:
        self._node.send(CacheReport(dict(gauges)))

    def publish_health(self, health: CacheHealth) -> None:
        self._node.send(HealthReport(health))

    async def _request_commit(self, command: Command | None) -> None:
        await self._calls.call(lambda call_id: self._node.send(CommitRequest(call_id, command)))

    def _apply_update(self, update: NodeUpdate) -> None:
        self.version = update.changes.apply_to(self.version)
        self.settings, self.connected_peers = update.settings, update.connected_peers
        self._peers.servers, self._peers.generations = update.servers, update.server_generations
        self._listener.observe_version(self.version, update.changes.list_changed_clients())
        if update.is_flushing != self._is_flushing:
            self._is_flushing = update.is_flushing
            self._listener.set_flushing(update.is_flushing)

    def _accept_connection(self) -> None:
        match receive_connection(self._inbox):
            case PeerConnection(), [descriptor]:
                connection, answer = socket.socket(fileno=descriptor), self._listener.answer_peer
                self._tasks.create_task(self._peers.serve_connection(connection, answer))
            case WorkerConnection(version_number), [descriptor]:
                connection = socket.socket(fileno=descriptor)
                task = self._tasks.create_task(self._serve_worker(connection, version_number))
                self._worker_tasks.add(task)
                task.add_done_callback(self._worker_tasks.remove)
            case _:
                logger.error("dropped a connection: the cache process is at RLIMIT_NOFILE")

    async def _serve_worker(self, connection: socket.socket, version_number: int) -> None:
        if (rows := await request_row_file(connection)) is None:
            connection.close()
            return
        channel, serial = (
            await MessageChannel[bytes].open(connection, bytes),
            next(self._worker_serials),
        )
        with contextlib.closing(channel), contextlib.closing(rows):
            # A worker that started after a leave is not replaced for it, and must not get its keys.
            while self.version.number < version_number:
                await asyncio.sleep(_POLL_SECONDS)
            if self._is_retiring.is_set():
                channel.send_eof()
            self._workers[serial] = channel
            self._listener.start_worker(serial)
            while payload := await channel.receive():
                self._listener.handle_worker_report(payload, rows)
            del self._workers[serial]
