"""The node's side of the cache process: it runs it, serves its requests, and replaces it.

Only the exit of a process erases its heap. So the processes that hold keys and activations are
replaced after each leave, and repeatedly while the node has no majority and may be missing one.
"""

import asyncio
import contextlib
import logging
import math
import os
import socket
import sys
import time
from asyncio.subprocess import Process

from cutlayer.commit.messages import Command
from cutlayer.protocol.cache_records import CacheCommand, CacheHealth
from cutlayer.protocol.errors import ConfigurationError, CutlayerError
from cutlayer.server.ipc.cache_host import ChangedClients, compare_versions
from cutlayer.server.ipc.cache_messages import KEY_RETENTION_SECONDS
from cutlayer.server.ipc.calls import answer_call
from cutlayer.server.ipc.channel import MessageChannel
from cutlayer.server.ipc.row_file import create_memory_file
from cutlayer.server.ipc.supervisor_messages import (
    CacheReport,
    CommitRequest,
    FromCache,
    HealthReport,
    NodeUpdate,
    RetireCache,
    StartFailure,
    VersionChanges,
)
from cutlayer.server.node.node import Node
from cutlayer.server.node.supervision.cache_flush import CacheFlush
from cutlayer.server.node.supervision.worker_pool import KILL_SECONDS, START_TIMEOUT_SECONDS
from cutlayer.state.version import Version
from cutlayer.system.processes import start_child, stop_child

UPDATE_INTERVAL_SECONDS = 0.1
RESTART_SECONDS = 0.5
STALL_SECONDS = 5.0
REPLACEMENT_DELAY_SECONDS = 1.0
"""The old process normally confirms the erasure meanwhile, so that a leave waits for no start."""
REPLACEMENT_PAUSE_SECONDS = 10.0
RETIREMENT_TIMEOUT_SECONDS = 10.0

logger = logging.getLogger(__name__)


class CacheSupervisor:
    """Implements `VersionSource`. `health` is the cache's last report, or its failure."""

    def __init__(self, node: Node) -> None:
        self.health = CacheHealth()
        self._node = node
        self._flush = CacheFlush(node.driver, node.pool, node.gauges)
        self._channel: MessageChannel[FromCache] | None = None
        self._sent_version = node.driver.version
        self._handover_descriptor = create_memory_file()
        self._is_obsolete = asyncio.Event()
        self._has_started = False
        self._confirmed_at = time.monotonic()
        self._replaced_at = -math.inf
        self._silent_seconds, self._max_silent_seconds = 0.0, START_TIMEOUT_SECONDS
        self._inbox = node.pool.cache_inbox.receiving_end
        node.driver.version_listeners.append(self._observe_version)

    @property
    def version(self) -> Version:
        return self._node.driver.version

    async def read_version(self) -> None:
        await self._node.driver.read()

    async def submit_command(self, command: Command) -> None:
        await self._node.driver.submit(command)

    async def run(self) -> None:
        """Run until cancelled. Raises ConfigurationError if the first process cannot start."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_majority())
            tasks.create_task(self._confirm_majority())
            tasks.create_task(self._report_replay_problem())
            while True:
                if (exit_code := await self._run_process(tasks)) == 0:
                    logger.info("the cache process was replaced, which erased its memory")
                    continue
                if exit_code == 1 and not self._has_started:
                    raise ConfigurationError("the cache process failed; its error is above")
                os.ftruncate(self._handover_descriptor, 0)
                if not self.health.process_failure:
                    self._record_failure(f"the cache process ended with code {exit_code}")
                await asyncio.sleep(RESTART_SECONDS)

    async def flush_rows(self) -> None:
        """Call this before the server stops, after its last batch and while it still votes."""
        if self._has_started:
            await self._flush.wait_until_listed()

    async def _report_replay_problem(self) -> None:
        while True:
            self._node.set_replay_problem(self._find_replay_problem())
            await asyncio.sleep(UPDATE_INTERVAL_SECONDS)

    def _find_replay_problem(self) -> str:
        """A step needs no read of the commit log, but the cache's keys and new blocks do."""
        driver = self._node.driver
        if driver.read_failure_seconds > driver.timeouts.read / 2:
            return "it cannot read the commit log"
        if self.health.can_replay or not self._node.task.replay.ratio:
            return ""
        return self.health.process_failure or "it cannot read the cached samples of every client"

    async def _run_process(self, tasks: asyncio.TaskGroup) -> int | None:
        """Return the exit code. One process runs at a time, as it owns the cache's files."""
        node_end, cache_end = socket.socketpair()
        with cache_end:
            process = await self._start_process(cache_end)
        async with contextlib.AsyncExitStack() as cleanup:
            channel = self._channel = await MessageChannel[FromCache].open(node_end, FromCache)
            cleanup.callback(channel.close)
            cleanup.push_async_callback(stop_child, process)
            version = self.version
            self._send_update(
                ChangedClients([*version.ledger], [*version.cache], [*version.clients])
            )
            del version  # Its tensors would live as long as the process.
            cleanup.callback(tasks.create_task(self._monitor_process(process)).cancel)
            cleanup.callback(tasks.create_task(self._retire_process(process, channel)).cancel)
            while message := await channel.receive():
                self._handle_message(message, channel, tasks)
            return await process.wait()

    async def _start_process(self, cache_end: socket.socket) -> Process:
        paths = (self._node.directory.path, self._node.data_directory / "cache")
        descriptors = (cache_end.fileno(), self._inbox.fileno(), self._handover_descriptor)
        self._silent_seconds, self._max_silent_seconds = 0.0, START_TIMEOUT_SECONDS
        return await start_child(
            [sys.executable, "-P", "-m", "cutlayer.server.cache", *paths, *map(str, descriptors)],
            pass_fds=descriptors,
            # Importing numpy would otherwise start one thread for each core.
            environment=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        )

    async def _monitor_process(self, process: Process) -> None:
        """Send updates, and kill a silent `process`. A pause of the node counts as one interval."""
        while self._silent_seconds < self._max_silent_seconds:
            await asyncio.sleep(UPDATE_INTERVAL_SECONDS)
            self._silent_seconds += UPDATE_INTERVAL_SECONDS
            if self._silent_seconds > STALL_SECONDS and not self.health.process_failure:
                self._record_failure("the cache process has stalled")
            self._send_changes()
        await self._kill_process(process)

    async def _kill_process(self, process: Process) -> None:
        logger.error("killing the cache process, which does not respond")
        # A process that is blocked on a failed disk may never exit.
        os.ftruncate(self._handover_descriptor, 0)
        await stop_child(process)

    def _record_failure(self, reason: str) -> None:
        if reason != self.health.process_failure:
            logger.error("%s", reason)
        self.health = CacheHealth(process_failure=reason)
        self._node.gauges["cache_complete"] = 0.0

    async def _retire_process(self, process: Process, channel: MessageChannel[FromCache]) -> None:
        await self._is_obsolete.wait()
        pause_seconds = self._replaced_at + REPLACEMENT_PAUSE_SECONDS - time.monotonic()
        await asyncio.sleep(max(REPLACEMENT_DELAY_SECONDS, pause_seconds))
        # The handover omits the clients that have left. A later leave obsoletes the successor.
        self._is_obsolete.clear()
        self._replaced_at = time.monotonic()
        channel.send(RetireCache())
        await asyncio.sleep(RETIREMENT_TIMEOUT_SECONDS)
        await self._kill_process(process)

    async def _confirm_majority(self) -> None:
        """Read the commit log while the cache process, which normally does, is not running."""
        while True:
            await asyncio.sleep(KEY_RETENTION_SECONDS / 10)
            if time.monotonic() > self._confirmed_at + KEY_RETENTION_SECONDS / 4:
                with contextlib.suppress(CutlayerError):
                    await self._confirm_version(None)

    async def _confirm_version(self, command: Command | None) -> None:
        """Commit `command`, or read. Either proves that the node knows every earlier tombstone."""
        started_at = time.monotonic()
        await (self.submit_command(command) if command else self.read_version())
        self._confirmed_at = max(self._confirmed_at, started_at)

    async def _watch_majority(self) -> None:
        checked_at = self._confirmed_at
        while True:
            await asyncio.sleep(checked_at + KEY_RETENTION_SECONDS - time.monotonic())
            if self._confirmed_at > checked_at:
                checked_at = self._confirmed_at
            else:
                checked_at = time.monotonic()
                self._replace_processes()

    def _replace_processes(self) -> None:
        self._is_obsolete.set()
        self._node.pool.replace_workers()

    def _handle_message(
        self, message: FromCache, channel: MessageChannel[FromCache], tasks: asyncio.TaskGroup
    ) -> None:
        match message:
            case CommitRequest():
                tasks.create_task(self._answer_request(message, channel))
            case CacheReport():
                self._has_started = True
                self._silent_seconds, self._max_silent_seconds = 0.0, KILL_SECONDS
                self._node.gauges.update(message.gauges)
                self._flush.observe_report()
            case HealthReport():
                self.health = message.health
            case StartFailure() if self._has_started:
                self._record_failure(f"the cache cannot restart: {message.reason}")
            case StartFailure():
                raise ConfigurationError(f"the cache cannot start: {message.reason}")

    async def _answer_request(
        self, request: CommitRequest, channel: MessageChannel[FromCache]
    ) -> None:
        command = request.command
        if isinstance(command, CacheCommand) and command.erasure:
            # This process has held the escrow key that the erasure has just destroyed.
            self._is_obsolete.set()
        result = await answer_call(self._confirm_version(command), request.call_id)
        if not result.error:
            self._send_changes()
        channel.send(result)

    def _observe_version(self, previous: Version, version: Version) -> None:
        """Send a change of the registry at once. Other changes wait for the next update."""
        if version.clients is previous.clients:
            return
        self._send_changes()
        for name in self._list_changed_clients(previous, version).clients:
            record = version.clients.get(name)
            if record and record.state == "left" and record != previous.clients.get(name):
                self._node.api.discard_retained_replies()
                self._replace_processes()

    def _send_changes(self) -> None:
        self._send_update(self._list_changed_clients(self._sent_version, self.version))

    def _send_update(self, changed: ChangedClients) -> None:
        node = self._node
        self._sent_version = node.driver.version
        if self._channel:
            changes = VersionChanges.from_version(self._sent_version, changed)
            peers = frozenset(node.driver.get_status().connected_peers)
            self._channel.send(
                NodeUpdate(
                    changes,
                    node.task.replay,
                    node.servers,
                    peers,
                    self._flush.is_due(),
                    node.peers.generations.latest,
                )
            )

    def _list_changed_clients(self, previous: Version, version: Version) -> ChangedClients:
        deltas = self._node.driver.list_deltas(previous.number + 1, version.number)
        if len(deltas) != version.number - previous.number:
            # A snapshot has no deltas, and the largest deltas are not kept.
            return compare_versions(previous, version)
        return ChangedClients(
            ledger=list({client for delta in deltas for client in delta.ledger}),
            cache=list({client for delta in deltas for client in delta.cache}),
            clients=list({client for delta in deltas for client in delta.clients}),
        )
