"""One server's node process: its parts, and how they are connected."""

import asyncio
import contextlib
import functools
import itertools
import logging
import secrets
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from cutlayer.commit.actions import Context
from cutlayer.commit.connectivity import PARTITIONED_GAUGE
from cutlayer.commit.log import CommitLog
from cutlayer.commit.machine import CommitMachine
from cutlayer.commit.messages import Message
from cutlayer.commit.timeouts import create_timeouts
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.deployment.generations import GenerationTable, get_certificate_name
from cutlayer.deployment.min_version import read_min_version
from cutlayer.etcd.disk_tracker import DiskReport
from cutlayer.etcd.log import EtcdLog
from cutlayer.etcd.member import EtcdMember
from cutlayer.model.layout import Layout, build_tail
from cutlayer.model.safetensors_file import read_safetensors
from cutlayer.protocol.errors import ConfigurationError, CutlayerError
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.scores import CacheEvaluation
from cutlayer.protocol.task import Task
from cutlayer.replay.quota import QuotaPolicy
from cutlayer.server.ipc.channel import create_listener
from cutlayer.server.ipc.worker_messages import (
    Alive,
    ControlRequest,
    Evaluated,
    HarmDetected,
    TaskUpdate,
    ToNode,
)
from cutlayer.server.node.control.api import ControlApi
from cutlayer.server.node.data_owner import check_owner, store_owner
from cutlayer.server.node.local_task import LocalTask
from cutlayer.server.node.replication.clock import ClusterClock
from cutlayer.server.node.replication.commit_driver import CommitDriver
from cutlayer.server.node.replication.handshake import AddressList
from cutlayer.server.node.replication.peers import PeerNetwork
from cutlayer.server.node.steps.receipts import read_receipt
from cutlayer.server.node.steps.service import StepService
from cutlayer.server.node.steps.statistics import StepStatistics
from cutlayer.server.node.supervision.worker_pool import PoolCallbacks, WorkerHandle, WorkerPool
from cutlayer.state.profile import Profile
from cutlayer.state.task_state import SUPPORTED_FEATURE_LEVEL
from cutlayer.state.version import Version, create_first_version
from cutlayer.storage.backup import create_first_record, read_recovery_file
from cutlayer.storage.embedded_log import EmbeddedLog
from cutlayer.storage.versions import VersionStore
from cutlayer.tail.merge import create_merge_rule

GAUGE_SECONDS = 0.1
LEADER_CHECK_SECONDS = 2.0
DRAIN_SECONDS = 5.0

logger = logging.getLogger(__name__)


class Node:
    """Features attach through `api`, `driver`, `peers`, `pool` and `gauges`."""

    def __init__(
        self, directory: ServerDirectory, data_directory: Path, listen_host: str, device: str
    ) -> None:
        config, task = directory.config, directory.task
        self.directory = directory
        self.data_directory = data_directory
        self.index = config.index
        self.local_task = local_task = LocalTask(directory, data_directory)
        self.task_warnings: tuple[str, ...] = ()
        self.on_evaluation: Callable[[CacheEvaluation], None]
        self.on_harm: Callable[[HarmDetected], None]
        store = VersionStore(data_directory / "versions")
        snapshot, candidates = store.load()
        check_owner(directory, data_directory, snapshot)
        local_task.check_stored(snapshot, candidates)
        local_task.code.write_copy()
        self.layout = Layout(build_tail(task, local_task.code.directory))
        self.merge_rule = create_merge_rule(task, self.layout, len(config.servers))
        self.api = ControlApi()
        self._listen_host = listen_host
        self._tasks = asyncio.TaskGroup()

        weights = self.layout.flatten_state(
            read_safetensors(directory.initial_weights_file).tensors
        )
        first = create_first_version(
            config.cluster_id, self.merge_rule.create_state(weights), config.servers
        )
        initial = create_first_record(first)
        if recovered := read_recovery_file(directory, first.tensors):
            first, initial = recovered.version, recovered.get_first_record()
        elif directory.recovery_file.exists() and not snapshot:
            raise ConfigurationError(
                f"{directory.recovery_file} is unreadable or damaged, and {data_directory} has no "
                "version; copy that file from another server, or run `cutlayer recover` again"
            )
        local_task.check_committed(first)
        local_task.check_tensors((snapshot or first).tensors, first.tensors)
        if snapshot and snapshot.number < (initial.number or read_min_version(directory)):
            raise ConfigurationError(f"{data_directory} is from before the recovery; delete it")
        store_owner(directory, data_directory)
        context = Context(
            index=self.index,
            server_count=len(config.servers),
            merge_rule=self.merge_rule,
            update_cache=QuotaPolicy(task.replay).update_cache,
            max_write_bytes_per_second=task.merge.max_write_mib_per_second * 2**20,
            timeouts=create_timeouts(first.tensor_byte_count, config.failure_timeout_seconds),
        )
        machine = CommitMachine(
            context, initial, snapshot or first, candidates, secrets.randbits(32)
        )
        self.gauges = machine.gauges

        # A new server directory has newer addresses than the versions that it catches up on.
        version = machine.chain.version
        latest = version if version.servers_revision > config.servers_revision else config
        self._require_own_address(latest.servers)
        self.servers = latest.servers
        self._address_list = AddressList(latest.servers_revision, latest.servers)
        # The cluster from before a recovery has the same CA, and must get no message.
        generations = GenerationTable(data_directory)
        names = map(get_certificate_name, range(len(self.servers)))
        generations.merge_generations(dict.fromkeys(names, config.min_server_generation or 0))
        self.peers = PeerNetwork(
            directory,
            self.servers,
            self._get_profile,
            self._receive_message,
            generations,
        )
        self.peers.address_list = self._address_list
        self.peers.on_address_list = self._set_address_list
        self._etcd: tuple[EtcdMember, EtcdLog] | None = None
        self._log: CommitLog
        if len(self.servers) == 1:
            self._log = EmbeddedLog(data_directory / "log", initial)
        else:
            ssl_context = directory.create_peer_client_context()
            member = EtcdMember(
                directory,
                data_directory,
                listen_host,
                self.servers,
                self._query_disk_reports,
                self.peers.generations,
            )
            self._log = log = EtcdLog(
                self.servers, self.index, ssl_context, initial, lambda: member.is_verified
            )
            self._etcd = (member, log)
            self.peers.register("disk_report", functools.partial(_answer_disk_report, member))

        self.driver = CommitDriver(machine, store, self._log, self.peers)
        self.clock = ClusterClock(self.driver, self.peers, len(self.servers))
        self.driver.version_listeners.append(self._update_servers)
        self.driver.version_listeners.append(self._update_task)
        worker_task = TaskUpdate(task, local_task.code.digest)
        callbacks = PoolCallbacks(
            prepare_code=local_task.code.write_copy,
            on_start=lambda worker: self._steps.send_version(worker),
            on_message=self._handle_worker_message,
            on_stall=lambda worker: self._steps.withdraw_steps(worker),
        )
        self.pool = WorkerPool(
            directory.path, data_directory, device, self.layout, worker_task, callbacks
        )
        self.step_statistics = StepStatistics(task, self.merge_rule, self.layout)
        self._steps: StepService = StepService(
            self.driver, self.pool, self.merge_rule, directory.receipt_key, self.step_statistics
        )
        self._apply_task()

    @property
    def task(self) -> Task:
        """The committed settings. Until there are any, all connected peers have the local ones."""
        return self.local_task.select_record(self.driver.version).settings

    async def run(self, worker_count: int) -> None:
        """Serve until cancelled. Any part's failure ends the node."""
        listener = create_listener(self._listen_host, self.servers[self.index].port)
        try:
            async with self._tasks as tasks:
                tasks.create_task(self.driver.run(lambda: not self._etcd or self._etcd[0].is_ready))
                tasks.create_task(self._update_gauges())
                if self._etcd:
                    tasks.create_task(self.peers.run(self._listen_host, self.pool.cache_inbox))
                    tasks.create_task(self._etcd[0].run())
                    tasks.create_task(self._report_peer_rollback(self._etcd[0]))
                    tasks.create_task(self._keep_etcd_leadership(*self._etcd))
                # The pool stops first: its control requests add tasks, which a stopping group bars.
                await self.pool.run(worker_count, listener, self._steps.choose_worker)
        finally:
            listener.close()
            await self._log.close()

    async def drain(self, flush_cache: Callable[[], Awaitable[None]]) -> None:
        """Refuse new batches, answer those in progress, call `flush_cache`, and stop voting."""
        self._steps.is_draining = True
        deadline = time.monotonic() + DRAIN_SECONDS
        # A worker's request count is up to one report old.
        await asyncio.sleep(0.25)
        while time.monotonic() < deadline and any(
            worker.request_count for worker in self.pool.responsive.values()
        ):
            await asyncio.sleep(0.05)
        await flush_cache()
        with self.driver.update() as machine:
            machine.retire()
        await asyncio.sleep(0.05)

    def set_replay_problem(self, problem: str) -> None:
        self._steps.replay_problem = problem

    def list_unavailable_reasons(self) -> list[str]:
        """Return why this server refuses batches, and what the etcd member waits for."""
        reasons = [self.driver.get_status().unavailable_reason or self._steps.get_refusal_reason()]
        if self._etcd and (etcd_reason := self._etcd[0].unavailable_reason):
            reasons.append(f"etcd: {etcd_reason}")
        return list(filter(None, reasons))

    def get_routing_weights(self) -> list[float]:
        """Return each server's worker count, or 0 if it takes no batches."""
        status = self.driver.get_status()
        weights = [0.0] * len(self.servers)
        for index in (self.index, *status.connected_peers):
            heartbeat = status.heartbeats[index]
            weights[index] = heartbeat.available * heartbeat.gauges.get("workers", 0.0)
        return weights

    def list_supported_feature_levels(self) -> list[int]:
        """Return each server's level, or 0 if it has not connected since this node started."""
        levels = [0] * len(self.servers)
        levels[self.index] = SUPPORTED_FEATURE_LEVEL
        for index, profile in self.peers.handshake.profiles.items():
            levels[index] = profile.supported_feature_level
        return levels

    def _get_profile(self) -> Profile:
        version = self.driver.version
        return Profile.from_record(version.task or self.local_task.record, version.feature_level)

    def _update_task(self, previous: Version, version: Version) -> None:
        old, new = map(self.local_task.select_record, (previous, version))
        if (new, version.feature_level) != (old, previous.feature_level):
            self.local_task.check_committed(version)
            self._apply_task()

    def _apply_task(self) -> None:
        self.driver.set_max_write_rate(self.task.merge.max_write_mib_per_second * 2**20)
        self.pool.set_task(self.task)

    def _receive_message(self, sender: int, message: Message) -> None:
        self.driver.receive_message(sender, message)

    def _handle_worker_message(self, worker: WorkerHandle, message: ToNode) -> None:
        if isinstance(message, ControlRequest):
            self._tasks.create_task(self._answer_control_request(worker, message))
        elif isinstance(message, Evaluated):
            self.on_evaluation(message.evaluation)
        elif isinstance(message, HarmDetected):
            self.on_harm(message)
        elif isinstance(message, Alive):
            worker.request_count = message.request_count
            self.driver.stage_times.add_all(message.stage_seconds)
            self._steps.record_stages(worker, message.stage_seconds)
        else:
            self._steps.handle_message(worker, message)

    async def _answer_control_request(self, worker: WorkerHandle, request: ControlRequest) -> None:
        min_version = read_receipt(self.directory.receipt_key, request.receipt)
        if min_version > self.driver.version.number:
            # If this fails, so does the handler's own read.
            with contextlib.suppress(CutlayerError):
                await self.driver.read(min_version)
            if min_version > self.driver.version.number and self.driver.get_status().has_alarm:
                _log_missing_version(request.identity.name, min_version)
        worker.channel.send(await self.api.answer(request))

    def _update_servers(self, previous: Version, version: Version) -> None:
        if version.servers_revision > self._address_list.revision:
            self._set_address_list(AddressList(version.servers_revision, version.servers))

    def _set_address_list(self, address_list: AddressList) -> None:
        self._require_own_address(address_list.servers)
        self._address_list = self.peers.address_list = address_list
        self.servers = address_list.servers
        self.peers.set_servers(self.servers)
        for part in self._etcd or ():
            part.set_servers(self.servers)

    def _require_own_address(self, servers: tuple[ServerAddress, ...]) -> None:
        """With the new address, the peers would take this machine for its successor."""
        if servers[self.index] != self.directory.config.servers[self.index]:
            raise ConfigurationError(
                f"server {self.index} has moved to {servers[self.index]}; run the directory that "
                f"`cutlayer replace-server` wrote instead of {self.directory.path}"
            )

    async def _update_gauges(self) -> None:
        updated_at = time.monotonic()
        for iteration in itertools.count():
            if iteration % 10 == 0:
                self.gauges.update(self.driver.stage_times.summarize())
            previous_update_at, updated_at = updated_at, time.monotonic()
            self.gauges.update(self._steps.update_gauges(updated_at - previous_update_at))
            await asyncio.sleep(GAUGE_SECONDS)

    async def _report_peer_rollback(self, member: EtcdMember) -> None:
        while not member.rollback_alarm:
            await asyncio.sleep(GAUGE_SECONDS)
        with self.driver.update() as machine:
            machine.chain.alarm = member.rollback_alarm

    async def _keep_etcd_leadership(self, member: EtcdMember, log: EtcdLog) -> None:
        """A swap takes one round trip fewer when the coordinator's member leads etcd.

        Every swap waits for the leader's disk, that of a handover too. So the successor of a
        coordinator with a slow disk takes the leadership first. So does that of a partitioned
        one, under whose member no majority could confirm the successor's swap.
        """
        while True:
            await asyncio.sleep(GAUGE_SECONDS)
            status = self.driver.get_status()
            leader = status.coordinator
            if leader is not None and leader in status.slow_servers:
                is_partitioned = PARTITIONED_GAUGE in status.heartbeats[leader].gauges
                is_needed = is_partitioned or status.slow_servers[leader].has_slow_disk
                leader = status.successor if is_needed else None
            if leader == self.index and not member.disk.is_slow:
                await log.prefer_local_leader()
                await asyncio.sleep(LEADER_CHECK_SECONDS)

    async def _query_disk_reports(self) -> dict[int, DiskReport]:
        return await self.peers.collect_replies(
            set(range(len(self.servers))) - {self.index},
            "disk_report",
            DiskReport,
            self.directory.config.failure_timeout_seconds,
        )


@functools.cache
def _log_missing_version(client_name: str, number: int) -> None:
    """Log each receipt once. The alarm names no client, because every client receives its text."""
    logger.error("client %r holds a receipt for the missing version %d", client_name, number)


async def _answer_disk_report(member: EtcdMember, sender: int, payload: bytes) -> bytes:
    return msgspec.msgpack.encode(member.disk.get_report(sender))
