"""The node's worker processes: it starts and restarts them, and hands them connections."""

import asyncio
import itertools
import logging
import math
import os
import socket
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from cutlayer.model.layout import FlatArray, Layout
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.task import Task
from cutlayer.server.ipc import shared_memory
from cutlayer.server.ipc.channel import MessageChannel
from cutlayer.server.ipc.inbox import create_inbox
from cutlayer.server.ipc.worker_messages import Alive, Load, RetireWorker, TaskUpdate, ToNode
from cutlayer.server.node.supervision.worker_process import WorkerProcess, spawn_worker
from cutlayer.system.processes import stop_child

STALL_SECONDS = 1.0
KILL_SECONDS = 20.0
BLOCKED_TIMEOUT_SECONDS = 4.0
BLOCKED_BACKOFF_SECONDS = 3600.0
"""Each worker that was killed as blocked within this period doubles BLOCKED_TIMEOUT_SECONDS."""
START_TIMEOUT_SECONDS = 60.0
RESTART_SECONDS = 0.2
REPLACEMENT_INTERVAL_SECONDS = 3.0
MAX_REPLACEMENT_PASS_SECONDS = 30.0
REPLACEMENT_PAUSE_SECONDS = 90.0
RETIREMENT_TIMEOUT_SECONDS = 90.0
"""A worker with a successor is killed after this long without a request in progress."""
ERASURE_TIMEOUT_SECONDS = 480.0
"""An obsolete worker is killed after this long, even during another client's slow transfer."""
REQUEST_ID_BITS = 40

logger = logging.getLogger(__name__)


@dataclass
class WorkerHandle:
    """`serial` is new for each process, and is the high bits of its request IDs.

    A worker that is being replaced shares its `index` with its successor. It `is_obsolete` from the
    request, `has_successor` once that is spawned, and `is_retiring` once that is ready.
    """

    index: int
    serial: int
    process: WorkerProcess
    channel: MessageChannel[ToNode]
    slots: FlatArray
    initial_task: Task
    is_obsolete: bool = False
    has_successor: bool = False
    is_retiring: bool = False
    is_overdue: bool = False
    is_stalled: bool = False
    has_unsent_rows: bool = False
    last_message_at: float | None = None
    retirement_deadline: float = math.inf
    erasure_deadline: float = math.inf
    unchecked_clients: set[str] = field(default_factory=set)
    request_count: int = 0
    load: Load = field(default_factory=Load)
    uncomputed_request_ids: set[int] = field(default_factory=set)


def _get_startup_settings(task: Task) -> tuple[object, ...]:
    """Return the tunable settings that a worker reads only once. A change replaces the worker."""
    return task.task.precision, task.replay.ratio


class PoolCallbacks(NamedTuple):
    prepare_code: Callable[[], None]
    on_start: Callable[[WorkerHandle], None]
    on_message: Callable[[WorkerHandle, ToNode], None]
    on_stall: Callable[[WorkerHandle], None]  # The worker hangs or has exited.


class WorkerPool:
    """The pool uses up `forked_processes` before it spawns any.

    A worker with an overdue computation keeps its steps, but is `responsive` only if no other is.
    """

    def __init__(
        self,
        server_directory: Path,
        data_directory: Path,
        device: str,
        layout: Layout,
        task: TaskUpdate,
        callbacks: PoolCallbacks,
    ) -> None:
        self.workers: dict[int, WorkerHandle] = {}
        self.responsive: dict[int, WorkerHandle] = {}
        self.tail_problem = ""
        self.cache_inbox = create_inbox()
        self.forked_processes: list[WorkerProcess] = []
        self._callbacks = callbacks
        self._paths = (str(server_directory), str(data_directory))
        self._device = device
        self._task = task
        self._slot_size = layout.slot_size
        self._serials = itertools.count(1)
        self._blocked_kill_times: dict[int, float] = {}
        self._has_started = False
        self._has_obsolete_workers = asyncio.Event()
        self._weights_descriptor = shared_memory.create_ring(layout.size)
        self.weights = shared_memory.WeightsRing(self._weights_descriptor, layout.size)

    async def run(
        self, worker_count: int, listener: socket.socket, choose_worker: Callable[[], int]
    ) -> None:
        """`choose_worker` returns a key of `responsive`."""
        async with asyncio.TaskGroup() as tasks:
            for index in range(worker_count):
                tasks.create_task(self._supervise_worker(index))
            tasks.create_task(self._detect_stalls())
            tasks.create_task(self._spawn_successors(tasks))
            await self._accept_connections(listener, choose_worker)

    def find_worker(self, request_id: int) -> WorkerHandle | None:
        return self.workers.get(request_id >> REQUEST_ID_BITS)

    @property
    def task(self) -> Task:
        return self._task.task

    def set_task(self, task: Task) -> None:
        self._task = TaskUpdate(task, self._task.code_digest)
        for worker in self.workers.values():
            self._send_task(worker)

    def _send_task(self, worker: WorkerHandle) -> None:
        worker.channel.send(self._task)
        if _get_startup_settings(worker.initial_task) != _get_startup_settings(self._task.task):
            self.replace_workers([worker])

    def replace_workers(self, workers: Iterable[WorkerHandle] | None = None) -> None:
        """Replace `workers`, by default all, with new processes, without an interruption.

        Only its exit erases all that a process has seen of a client.
        """
        deadline = time.monotonic() + ERASURE_TIMEOUT_SECONDS
        for worker in self.workers.values() if workers is None else workers:
            worker.is_obsolete = True
            worker.erasure_deadline = min(worker.erasure_deadline, deadline)
        self._has_obsolete_workers.set()

    async def _spawn_successors(self, tasks: asyncio.TaskGroup) -> None:
        """One at a time, so that their imports take little from the training."""
        while await self._has_obsolete_workers.wait():
            self._has_obsolete_workers.clear()
            serials = [serial for serial, worker in self.workers.items() if worker.is_obsolete]
            for serial in serials:
                self._spawn_successor(serial, tasks)
                interval = MAX_REPLACEMENT_PASS_SECONDS / len(serials)
                await asyncio.sleep(min(REPLACEMENT_INTERVAL_SECONDS, interval))
            await asyncio.sleep(REPLACEMENT_PAUSE_SECONDS if serials else 0)

    def _spawn_successor(self, serial: int, tasks: asyncio.TaskGroup) -> None:
        worker = self.workers.get(serial)
        if worker and not worker.has_successor:
            worker.has_successor = True
            tasks.create_task(self._supervise_worker(worker.index))
            worker.retirement_deadline = time.monotonic() + RETIREMENT_TIMEOUT_SECONDS

    async def _accept_connections(
        self, listener: socket.socket, choose_worker: Callable[[], int]
    ) -> None:
        loop = asyncio.get_running_loop()
        while True:
            try:
                connection, _ = await loop.sock_accept(listener)
                # Without a worker the connection is closed, and the client fails over at once.
                with connection:
                    if self.responsive:
                        process = self.responsive[choose_worker()].process
                        socket.send_fds(process.connections, [b"c"], [connection.fileno()])
            except OSError as error:
                logger.warning("dropped a connection: %s", error)
                await asyncio.sleep(0.01)

    async def _supervise_worker(self, index: int) -> None:
        """Run until the worker has ended and has a successor, which has its own supervisor."""
        start_timeout = START_TIMEOUT_SECONDS
        while True:
            worker = await self._start_worker(index)
            try:
                async with asyncio.timeout(start_timeout):
                    message = await worker.channel.receive()
            except TimeoutError:
                logger.error("worker %d did not start within %g s", index, start_timeout)
                # A start that is slow, and not stuck, must succeed in the end.
                start_timeout *= 2
                continue
            else:
                while message:
                    start_timeout = START_TIMEOUT_SECONDS
                    self._handle_message(worker, message)
                    message = await worker.channel.receive()
            finally:
                self.workers.pop(worker.serial, None)
                if self.responsive.get(index) is worker:
                    del self.responsive[index]
                worker.channel.close()
                worker.process.connections.close()
                await stop_child(worker.process.child)
            if not self._has_started:
                raise ConfigurationError(f"worker {index} failed to start; its error is above")
            self._callbacks.on_stall(worker)
            if worker.has_successor:
                logger.info("worker %d was replaced, which erased its memory", index)
                return
            logger.error("worker %d ended with code %s", index, worker.process.child.returncode)
            await asyncio.sleep(RESTART_SECONDS)

    async def _start_worker(self, index: int) -> WorkerHandle:
        serial = next(self._serials)
        self._callbacks.prepare_code()
        process = self.forked_processes.pop() if self.forked_processes else await spawn_worker()
        channel, worker_channel = socket.socketpair()
        slot_count = shared_memory.get_slot_count(self._slot_size, self._device)
        slots_descriptor = shared_memory.create_arrays(slot_count, self._slot_size)
        with worker_channel:
            process.send_options(
                (*self._paths, self._device, serial << REQUEST_ID_BITS),
                (
                    worker_channel.fileno(),
                    self._weights_descriptor,
                    slots_descriptor,
                    self.cache_inbox.sending_end.fileno(),
                ),
            )
        slots = shared_memory.map_arrays(slots_descriptor, self._slot_size)
        os.close(slots_descriptor)
        node_channel: MessageChannel[ToNode] = await MessageChannel.open(channel, ToNode)
        node_channel.send(self._task)
        return WorkerHandle(index, serial, process, node_channel, slots, self._task.task)

    def _handle_message(self, worker: WorkerHandle, message: ToNode) -> None:
        is_first = worker.last_message_at is None
        worker.last_message_at = time.monotonic()
        worker.is_stalled = False
        if isinstance(message, Alive):
            worker.is_overdue, worker.load = message.is_overdue, message.load
            worker.has_unsent_rows = message.has_unsent_rows
            worker.unchecked_clients |= message.clients
            self.tail_problem = self.tail_problem or message.tail_problem
            if message.blocked_seconds:
                self._kill_if_blocked(worker, message.blocked_seconds)
            # Until the successor is ready, this worker may hold the device memory that it needs.
            if worker.is_retiring and message.request_count:
                worker.retirement_deadline = worker.last_message_at + RETIREMENT_TIMEOUT_SECONDS
        if not worker.is_retiring:
            self.responsive[worker.index] = worker
            if worker.is_overdue and len(self.responsive) > 1:
                del self.responsive[worker.index]
        if is_first:
            for predecessor in self.workers.values():
                if predecessor.index == worker.index:
                    predecessor.is_retiring = True
                    predecessor.channel.send(RetireWorker())
            self._has_started = True
            self.workers[worker.serial] = worker
            self._send_task(worker)
            self._callbacks.on_start(worker)
        self._callbacks.on_message(worker, message)

    def _kill_if_blocked(self, worker: WorkerHandle, blocked_seconds: float) -> None:
        """A computation that always waits long, as for a compiler, must complete in the end."""
        now = time.monotonic()
        kill_times = self._blocked_kill_times = {
            serial: killed_at
            for serial, killed_at in self._blocked_kill_times.items()
            if killed_at > now - BLOCKED_BACKOFF_SECONDS
        }
        if blocked_seconds > BLOCKED_TIMEOUT_SECONDS * 2 ** len(kill_times):
            logger.error(
                "a computation of worker %d used no CPU time for %.1f s; restarting the worker",
                *(worker.index, blocked_seconds),
            )
            kill_times[worker.serial] = now
            worker.channel.close()

    async def _detect_stalls(self) -> None:
        interval = STALL_SECONDS / 10
        while True:
            checked_at = time.monotonic()
            await asyncio.sleep(interval)
            now = time.monotonic()
            for worker in list(self.workers.values()):
                # Time in which this process did not run does not count as silence.
                worker.last_message_at = min(
                    now, (worker.last_message_at or now) + now - checked_at - interval
                )
                # Its Alive messages wait behind a backup that it forwards.
                silence = now - max(worker.last_message_at, worker.channel.chunk_received_at)
                if silence > STALL_SECONDS and not (worker.is_stalled or worker.is_retiring):
                    worker.is_stalled = True
                    self.responsive.pop(worker.index, None)
                    logger.warning("worker %d has stalled", worker.index)
                    self._callbacks.on_stall(worker)
                is_expired = now > min(worker.retirement_deadline, worker.erasure_deadline)
                if is_expired or silence > (STALL_SECONDS if worker.is_retiring else KILL_SECONDS):
                    worker.channel.close()
