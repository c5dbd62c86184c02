"""A worker process: one replica of the tail behind an HTTPS server, on one core."""

import asyncio
import contextlib
import logging
import math
import os
import resource
import socket
import time
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.model.safetensors_file import read_safetensors
from cutlayer.protocol.batch_checks import get_label_format
from cutlayer.protocol.errors import CutlayerError, InvalidBatchError
from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.protocol.tensors import Batch
from cutlayer.server.ipc.channel import MessageChannel
from cutlayer.server.ipc.shared_memory import WeightsRing, map_arrays
from cutlayer.server.ipc.worker_messages import TaskUpdate, ToWorker, WorkerOptions
from cutlayer.server.worker.cache_link import CacheLink
from cutlayer.server.worker.compute.queue import ComputeQueue
from cutlayer.server.worker.compute.runner import ComputeRunner
from cutlayer.server.worker.http.api import HttpApi
from cutlayer.server.worker.http.batch_service import BatchService
from cutlayer.server.worker.http.release_service import ReleaseService
from cutlayer.server.worker.http.server import HttpServer
from cutlayer.server.worker.label_monitor import LabelMonitor
from cutlayer.server.worker.node_link import NodeLink
from cutlayer.server.worker.replay_cache import WorkerCache
from cutlayer.server.worker.scoring import ClientScorer
from cutlayer.storage.task_code import check_code_copy
from cutlayer.system.logs import configure_logging
from cutlayer.system.processes import finish_start_up
from cutlayer.system.runtime import HeapTrimmer, tune_process
from cutlayer.tail.replica import Replica

NICENESS = 5
"""Every step waits for the node and etcd, so they get a busy core first."""
ALIVE_SECONDS = 0.2
MIN_DRAIN_SECONDS = 2.0
MAX_COMPUTE_SECONDS = 300.0
MAX_NODE_SILENCE_SECONDS = 90.0
"""A hung node cannot replace its workers after a leave, so they erase their memory by exiting."""
CPU_WARM_UP_ROW_COUNTS = range(8, 65, 8)
"""oneDNN generates code for each new batch size, which doubles the time of its first pass."""
MAX_WARM_UP_SECONDS = 0.3
DESCRIPTOR_ERROR_INTERVAL_SECONDS = 10.0

logger = logging.getLogger("cutlayer.server.worker.process")


class Worker:
    def __init__(
        self,
        options: WorkerOptions,
        channel: MessageChannel[ToWorker],
        update: TaskUpdate,
        runner: ComputeRunner,
    ) -> None:
        directory = ServerDirectory(options.server_directory)
        task = update.task
        code_directory = check_code_copy(task, Path(options.data_directory), update.code_digest)
        initial_state = read_safetensors(directory.initial_weights_file).tensors
        replica = self._replica = Replica(task, code_directory, options.device, initial_state)
        if replica.problem:
            logger.error("%s", replica.problem)
        _warm_up(replica, task.task, options.device)
        self._runner = runner
        self._link = NodeLink(channel, options.first_request_id)
        self._queue = ComputeQueue(
            replica,
            self._link,
            WeightsRing(options.weights_descriptor, replica.layout.size),
            map_arrays(options.slots_descriptor, replica.layout.slot_size),
            runner,
        )
        self._cache_link = CacheLink(socket.socket(fileno=options.cache_inbox_descriptor))
        self._cache = WorkerCache(
            task,
            Path(options.data_directory),
            self._link,
            self._queue,
            replica,
            self._cache_link,
        )
        self._scorer = ClientScorer(task.task, self._link, self._queue, self._cache)
        self._label_monitor = LabelMonitor(task, self._link, self._queue, self._cache)
        self._batches = BatchService(
            task.task, self._link, self._queue, self._cache, self._label_monitor
        )
        self._releases = ReleaseService(task, Path(options.data_directory))
        http_api = HttpApi(directory, self._link, self._batches, self._releases)
        self._http_server = HttpServer(
            directory.create_client_port_context(), http_api.handle, task.task.class_count
        )
        self._connections = socket.socket(fileno=options.connections_descriptor)
        self._descriptor_error_logged_at = -math.inf
        self._tasks = asyncio.TaskGroup()

    def _set_task(self, task: Task) -> None:
        self._replica.set_task(task)
        self._batches.set_limits(task.task)
        self._cache.set_settings(task.replay)
        self._releases.task = task
        self._scorer.settings = task.task
        self._label_monitor.set_settings(task.task)

    async def run(self) -> None:
        async with self._tasks as tasks:
            tasks.create_task(self._report_alive())
            tasks.create_task(self._start_serving())
            await self._link.run(self._set_task, self._queue.discard_replay)
            # The node has gone, and a worker holds nothing durable.
            os._exit(0)

    async def _start_serving(self) -> None:
        await self._link.wait_for_version_after(None)
        asyncio.get_running_loop().add_reader(self._connections, self._take_connection)
        self._tasks.create_task(self._scorer.run())
        self._tasks.create_task(self._label_monitor.run())
        link_task = self._tasks.create_task(
            self._cache_link.run(
                self._link.version.number,
                self._cache.handle_instruction,
                self._cache.reset_queued_counts,
            )
        )
        await self._cache.run(self._tasks.create_task(self._drain_requests()).done)
        self._cache_link.close()
        await link_task
        os._exit(0)

    async def _drain_requests(self) -> None:
        """Wait for the node's Retire. From then on its replies send each client elsewhere."""
        await self._link.is_retiring.wait()
        await asyncio.sleep(MIN_DRAIN_SECONDS)
        while self._link.request_count:
            await asyncio.sleep(ALIVE_SECONDS)
        await self._http_server.close_connections()

    async def _report_alive(self) -> None:
        gradient_bytes = 4 * self._replica.layout.parameter_count
        heap_trimmer = HeapTrimmer(self._replica.group_limits.max_size * gradient_bytes)
        cpu_seconds = blocked_seconds = 0.0
        while True:
            previous_cpu_seconds, cpu_seconds = cpu_seconds, self._runner.get_cpu_seconds()
            is_blocked = self._queue.is_overdue and cpu_seconds == previous_cpu_seconds
            blocked_seconds = blocked_seconds + ALIVE_SECONDS if is_blocked else 0.0
            busy_since = self._queue.busy_since
            if busy_since is not None and time.monotonic() - busy_since > MAX_COMPUTE_SECONDS:
                logger.error("one batch took more than %d s; exiting", MAX_COMPUTE_SECONDS)
                os._exit(1)
            if self._queue.device_error:
                logger.error("the device failed: %s; exiting", self._queue.device_error)
                os._exit(1)
            if self._link.silence_seconds > MAX_NODE_SILENCE_SECONDS:
                logger.error("the node was silent for %d s; exiting", MAX_NODE_SILENCE_SECONDS)
                os._exit(1)
            self._batches.refuse_waiting_jobs()
            heap_trimmer.trim_if_grown()
            self._link.send(
                replace(
                    self._batches.take_report(),
                    tail_problem=self._replica.problem,
                    has_unsent_rows=self._cache.has_unsent_rows(),
                    blocked_seconds=blocked_seconds,
                )
            )
            await asyncio.sleep(ALIVE_SECONDS)
            self._link.add_silence(ALIVE_SECONDS)

    def _take_connection(self) -> None:
        _, descriptors, flags, _ = socket.recv_fds(self._connections, 1, 1)
        if flags & socket.MSG_CTRUNC:
            self._log_descriptor_error()
        for descriptor in descriptors:
            connection = socket.socket(fileno=descriptor)
            self._tasks.create_task(self._http_server.add_connection(connection))

    def _log_descriptor_error(self) -> None:
        if time.monotonic() > self._descriptor_error_logged_at + DESCRIPTOR_ERROR_INTERVAL_SECONDS:
            self._descriptor_error_logged_at = time.monotonic()
            logger.error(
                "dropping new connections: this worker is at its limit of %d file descriptors; "
                "raise the hard RLIMIT_NOFILE (LimitNOFILE= in a systemd unit)",
                resource.getrlimit(resource.RLIMIT_NOFILE)[0],
            )


def _warm_up(replica: Replica, task: TaskSettings, device: str) -> None:
    """Run torch's lazy imports and first allocations before a client waits for them.

    On a GPU this reserves the memory of the largest batch, so a worker that does not fit fails now.
    The replica is rebased before its first real step. A custom loss may refuse these labels.
    """
    row_counts = {min(each, task.max_batch_size) for each in CPU_WARM_UP_ROW_COUNTS}
    deadline = time.monotonic() + MAX_WARM_UP_SECONDS
    dtypes, row_shape, *_ = get_label_format(task)
    slot = np.empty(replica.layout.slot_size, np.float32)
    for row_count in sorted(row_counts) if device == "cpu" else [task.max_batch_size]:
        labels = torch.zeros(row_count, *row_shape, dtype=dtypes[0])
        batch = Batch(torch.zeros(row_count, *task.activation_shape), labels, "float32", b"")
        with contextlib.suppress(InvalidBatchError):
            replica.train(batch, (), slot)
        if time.monotonic() > deadline:
            return


async def _create_worker(options: WorkerOptions, runner: ComputeRunner) -> Worker:
    connection = socket.socket(fileno=options.channel_descriptor)
    channel: MessageChannel[ToWorker] = await MessageChannel.open(connection, ToWorker)
    update = await channel.receive()
    if not isinstance(update, TaskUpdate):
        os._exit(0)  # The node has exited.
    try:
        worker = Worker(options, channel, update, runner)
    except CutlayerError as error:
        logger.error("%s", error)
        os._exit(1)
    except torch.OutOfMemoryError as error:
        logger.error(
            "device %r has no room for this worker; lower --workers or max_batch_size: %s",
            *(options.device, error),
        )
        os._exit(1)
    finish_start_up()
    return worker


def run_worker(options: WorkerOptions) -> None:
    configure_logging(f"worker-{os.getpid()}")
    tune_process(uses_one_arena=True)
    os.nice(NICENESS)
    runner = ComputeRunner()
    # The tail's code is imported in the main thread, where it may install signal handlers.
    worker = runner.loop.run_until_complete(_create_worker(options, runner))
    runner.run(worker.run())
