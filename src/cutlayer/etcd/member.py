"""Supervises this server's etcd member, and replaces it when its disk has lost writes.

    empty ──all servers empty──> founding ──first commit──> member
      └──a cluster exists──> joining (learner) ──promoted──────┘
    any state with a fault ──quorum without this server──> joining

etcd never starts on a disk with a fault, and that disk's data stays until the other servers have
committed a write. See docs/recovery.md.
"""

import asyncio
import contextlib
import logging
import math
import shutil
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.deployment.generations import GenerationTable
from cutlayer.etcd import disk_identity
from cutlayer.etcd import wal as etcd_wal
from cutlayer.etcd.cluster import EtcdCluster, build_peer_url
from cutlayer.etcd.database import RecordWatermark
from cutlayer.etcd.disk_identity import DiskMarker, DiskState
from cutlayer.etcd.disk_tracker import DiskReport, DiskTracker
from cutlayer.etcd.gateway import EtcdError, EtcdGateway
from cutlayer.etcd.peer_proxy import serve_peer_proxy
from cutlayer.etcd.process import EtcdExit, build_flags, find_etcd_command, run_etcd
from cutlayer.etcd.trust import TrustFile
from cutlayer.etcd.wal import WalWatermark
from cutlayer.protocol.records import ServerAddress

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.05
_MONITOR_INTERVAL_SECONDS = 1.0
_PROBE_INTERVAL_SECONDS = 3.0
_STABLE_RUN_SECONDS = 30.0
_CRASH_LIMIT = 3
_STALL_REPORT_SECONDS = 6.0
_STALL_TIMEOUT_SECONDS = 20.0
_YIELD_INTERVAL_SECONDS = 30.0
# In failure timeouts: a peer's connect attempt in progress, two TLS handshakes and one call.
_REPORT_TIMEOUT_FACTOR = 5


class _PeerRollbackError(Exception):
    """This member must neither run nor be discarded: its peers may have another Raft history."""


class EtcdMember:
    """`is_ready` is true while this server's disk may count towards a majority.

    `is_verified` is true while a majority has confirmed the latest probe of the running etcd
    process. etcd builds its index from the database when it starts, so no process inherits it.
    `unavailable_reason` names what the member is waiting for, and is otherwise empty.
    """

    def __init__(
        self,
        server_directory: ServerDirectory,
        data_directory: Path,
        listen_host: str,
        servers: Sequence[ServerAddress],
        query_peers: Callable[[], Awaitable[Mapping[int, DiskReport]]],
        generations: GenerationTable,
    ) -> None:
        self.is_ready = False
        self.is_verified = False
        self.unavailable_reason = "starting"
        self._command = find_etcd_command()
        self._server_directory = server_directory
        self._data_directory = data_directory
        self._etcd_directory = disk_identity.get_etcd_directory(data_directory)
        self._wal_directory = disk_identity.get_wal_directory(data_directory)
        self._listen_host = listen_host
        self._query_peers = query_peers
        self._index = server_directory.config.index
        self._gateway = EtcdGateway(servers, server_directory.create_peer_client_context())
        self._cluster = EtcdCluster(self._gateway, self._index)
        self._crash_count = 0
        self._report_deadline = self._majority_reached_at = -math.inf
        self._trust_file = TrustFile(server_directory, data_directory, generations)
        self.disk = DiskTracker(data_directory, server_directory.config.server_name)

    @property
    def _marker(self) -> DiskMarker:
        return self.disk.marker

    @property
    def rollback_alarm(self) -> str:
        """Why the other servers may lack commits that this disk has, or ""."""
        return self._marker.peer_rollback

    def set_servers(self, servers: Sequence[ServerAddress]) -> None:
        """Use new addresses for the same number of servers."""
        self._gateway.servers = servers

    async def run(self) -> NoReturn:
        """Supervise until cancelled. Raises OSError if the disk fails."""
        try:
            while True:
                try:
                    await self._advance_state()
                except _PeerRollbackError as error:
                    self.is_ready = False
                    self._set_unavailable(str(error))
                except EtcdError as error:
                    reason = self._marker.fault or "it is empty"
                    self._set_unavailable(
                        f"this server's disk cannot vote, because {reason}; {error}"
                    )
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        finally:
            self.is_ready = False
            await self._gateway.close()

    async def _advance_state(self) -> None:
        self._require_no_peer_rollback()
        if self._marker.fault:
            await self._discard_member()
        elif self._marker.state == "empty":
            await self._bootstrap_or_join_cluster()
        elif self._marker.state == "joining" and not etcd_wal.find_last_segment(
            self._wal_directory
        ):
            peer_index = await self._find_quorum_peer()
            peer_url = self._build_peer_url(self._index, self._marker.disk_id)
            members = await self._cluster.add_learner(peer_index, peer_url)
            await self._run_member({member.index: member.peer_urls[0] for member in members})
        else:
            await self._restart_member()

    async def _bootstrap_or_join_cluster(self) -> None:
        """Server 0 names the initial disks. A disk that is not among them must join."""
        reports = await self._collect_reports()
        for report in reports.values():
            if self._marker.disk_id in report.initial_member_ids:
                await self.disk.update_marker(
                    state="founding", initial_member_ids=report.initial_member_ids
                )
                await self._cluster.wait_for_first_member()
                return
        if any(report.state != "empty" for report in reports.values()):
            await self._discard_member()
        elif missing := [
            str(address)
            for index, address in enumerate(self._gateway.servers)
            if index != self._index and index not in reports
        ]:
            self._set_unavailable(
                f"a new cluster needs every server; waiting for {', '.join(missing)}"
            )
        # Two equal rounds of reports prove that all disks were empty at one instant.
        elif self._index == 0 and _list_disks(reports) == _list_disks(await self._query_peers()):
            disk_ids = [report.stamp.disk_id for _, report in sorted(reports.items())]
            await self.disk.update_marker(
                state="founding", initial_member_ids=(self._marker.disk_id, *disk_ids)
            )

    async def _find_quorum_peer(self) -> int:
        """Peers report only to a server's current address, so a replaced machine stops here."""
        if not await self._reaches_majority():
            raise EtcdError("it reaches no majority of the servers")
        return await self._cluster.find_quorum_peer()

    async def _reaches_majority(self) -> bool:
        return len(await self._collect_reports()) + 1 >= self._gateway.majority

    async def _has_enough_reports(self) -> bool:
        """A majority suffices only after a timeout: its members may all be behind this disk."""
        server_count = len(await self._collect_reports()) + 1
        if server_count < self._gateway.majority:
            self._set_unavailable("waiting for a majority of the servers")
            return False
        now = time.monotonic()
        timeout = _REPORT_TIMEOUT_FACTOR * self._server_directory.config.failure_timeout_seconds
        # One lost reply does not restart the timeout, or it would never end on a lossy link.
        if now > self._majority_reached_at + timeout:
            self._report_deadline = now + timeout
        self._majority_reached_at = now
        return server_count == len(self._gateway.servers) or now > self._report_deadline

    async def _discard_member(self) -> None:
        """Remove this server's member and its data, if the others can commit without it."""
        await self._cluster.remove_own_members(await self._find_quorum_peer())
        if self._etcd_directory.exists():
            await asyncio.to_thread(shutil.rmtree, self._etcd_directory)
        logger.warning("rejoining etcd as a learner: %s", self._marker.fault or "the disk is empty")
        self._crash_count = 0
        await self.disk.update_marker(
            state="joining",
            disk_id=disk_identity.generate_disk_id(),
            initial_member_ids=(),
            fault="",
            watermark=WalWatermark(),
            record_watermark=RecordWatermark(),
        )

    async def _restart_member(self) -> None:
        """Start on the existing data, once the peers have had the chance to report a rollback."""
        if not self.is_ready and not await self._has_enough_reports():
            return
        if fault := self._marker.fault or await asyncio.to_thread(
            disk_identity.find_etcd_fault, self._data_directory, self._marker
        ):
            await self._record_fault(fault)
            return
        if self._marker.state != "member" and etcd_wal.is_header_only(self._wal_directory):
            # etcd would restart without any members, and wait indefinitely.
            await self.disk.update_marker(watermark=WalWatermark())
            await asyncio.to_thread(shutil.rmtree, self._etcd_directory)
            return
        # etcd ignores the initial cluster once it has a WAL.
        disk_ids = dict(enumerate(self._marker.initial_member_ids)) or {
            self._index: self._marker.disk_id
        }
        self.is_ready = self._marker.state == "member"
        await self._run_member(
            {index: self._build_peer_url(index, disk_id) for index, disk_id in disk_ids.items()}
        )

    async def _run_member(self, peer_urls: Mapping[int, str]) -> None:
        """Run etcd until it exits, the monitor ends it, or it must trust other certificates."""
        is_bootstrapping = self._marker.state == "founding"
        address = self._gateway.servers[self._index]
        arguments = [
            *self._command,
            *build_flags(
                self._server_directory,
                self._etcd_directory,
                self._trust_file.path,
                self._listen_host,
                address,
            ),
            f"--name={self._index}",
            f"--initial-advertise-peer-urls={peer_urls[self._index]}",
            f"--initial-cluster={','.join(f'{index}={url}' for index, url in peer_urls.items())}",
            f"--initial-cluster-state={'new' if is_bootstrapping else 'existing'}",
        ]
        await self._trust_file.write_file()
        await self.disk.record_etcd_start()
        started_at = time.monotonic()
        process = asyncio.create_task(self._run_process(arguments))
        trust_change = asyncio.create_task(self._trust_file.wait_until_outdated())
        tasks: list[asyncio.Task[Any]] = [
            process,
            trust_change,
            asyncio.create_task(self.disk.track_wal()),
            asyncio.create_task(self._watch_peers()),
            asyncio.create_task(self._monitor_member()),
        ]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            self.is_verified = False
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
        for task in done:
            task.result()
        if time.monotonic() - started_at > _STABLE_RUN_SECONDS:
            self._crash_count = 0
        if process in done:
            await self._handle_exit(process.result())
        elif trust_change in done:
            logger.info("restarting etcd, because a server has a new certificate")
        elif not self._marker.fault and self._marker.state != "member":
            await self._discard_if_replaceable("its etcd member does not catch up")

    async def _run_process(self, arguments: Sequence[str]) -> EtcdExit:
        async with serve_peer_proxy(lambda: self._gateway.servers) as proxy_variables:
            return await run_etcd(arguments, proxy_variables)

    async def _handle_exit(self, etcd_exit: EtcdExit) -> None:
        self._set_unavailable(str(etcd_exit))
        if etcd_exit.proves_lost_state:
            await self._record_fault(f"it has lost acknowledged state ({etcd_exit})")
        elif etcd_exit.suggests_damage:
            self._crash_count += 1
            if self._crash_count >= _CRASH_LIMIT:
                await self._discard_if_replaceable(f"it is damaged ({etcd_exit})")
        elif etcd_exit.exit_code >= 0:
            await asyncio.sleep(_MONITOR_INTERVAL_SECONDS)

    async def _discard_if_replaceable(self, fault: str) -> None:
        """Act on a suspicion only if the cluster commits without this member."""
        try:
            await self._cluster.find_quorum_peer()
        except EtcdError:
            await asyncio.sleep(_MONITOR_INTERVAL_SECONDS)
        else:
            await self._record_fault(fault)

    async def _monitor_member(self) -> None:
        """Complete the bootstrap or join. Return if the member stalls or has diverged."""
        join_timeout = self._cluster.join_timeout if self._marker.state == "joining" else 0.0
        deadline = time.monotonic() + _STALL_TIMEOUT_SECONDS + join_timeout
        committed_at: float | None = None
        while True:
            try:
                # An upgrade to etcd 3.6 can undo a promotion that a release before 3.5.20 stored.
                await self._cluster.promote_own_learner()
                # Only a voter accepts a write, and it has applied the whole log when it answers.
                await self._cluster.commit_barrier(self._index)
                committed_at = time.monotonic()
                deadline = committed_at + _STALL_TIMEOUT_SECONDS
                if self._marker.state != "member":
                    await self.disk.update_marker(state="member")
                if await self._has_diverged():
                    await self._record_fault("its etcd database differs from the majority's")
                    return
                if not self._marker.fault:
                    self.is_ready, self.is_verified, self.unavailable_reason = True, True, ""
                if await self._reaches_majority():
                    await self._cluster.update_own_address(self._gateway.servers[self._index])
                await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            except EtcdError:
                self.is_verified = False
                now = time.monotonic()
                if now > min(deadline, (committed_at or now) + _STALL_REPORT_SECONDS):
                    self._set_unavailable("this server's etcd member commits nothing")
                if now > deadline:
                    # The others may lack a quorum only because this member hangs.
                    if committed_at and not await self._cluster.is_own_member_responsive():
                        return
                    if not await self._gateway.accepts_peers(self._index):
                        return
                    if await self._cluster.is_own_member_stalled():
                        return
                    deadline = time.monotonic() + _STALL_TIMEOUT_SECONDS
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _has_diverged(self) -> bool:
        try:
            return await self._cluster.has_diverged()
        except EtcdError:
            if not self.is_verified:  # One failure is normal during an election.
                self._set_unavailable(
                    "waiting for a majority to confirm this server's etcd database"
                )
            raise

    async def _watch_peers(self) -> None:
        """Remember the peers' stamps and do etcd's maintenance, until a fault is found."""
        next_yield_at = 0.0
        while not self._marker.fault:
            await asyncio.sleep(_MONITOR_INTERVAL_SECONDS)
            await self._collect_reports()
            with contextlib.suppress(EtcdError):
                await self._cluster.reclaim_space()
                if self.disk.is_slow and time.monotonic() >= next_yield_at:
                    has_yielded = await self._cluster.yield_leadership()
                    next_yield_at = time.monotonic() + _YIELD_INTERVAL_SECONDS * has_yielded
                watermark = await self._cluster.read_record_watermark()
                if watermark.revision > self._marker.record_watermark.revision:
                    await self.disk.update_marker(record_watermark=watermark)

    async def _collect_reports(self) -> Mapping[int, DiskReport]:
        reports = await self._query_peers()
        for index, report in reports.items():
            if self.disk.has_voted_after_rollback(index, report):
                await self.disk.update_marker(
                    peer_rollback=f"server {index} has voted on a reverted disk"
                )
                self._require_no_peer_rollback()
            self.disk.remember_stamp(index, report.stamp)
            if self.disk.is_rolled_back(report):
                await self._record_fault(f"server {index} remembers a later state of it")
        return reports

    def _require_no_peer_rollback(self) -> None:
        if self._marker.peer_rollback:
            raise _PeerRollbackError(
                f"{self._marker.peer_rollback}, so the other servers may lack acknowledged "
                f"batches, leaves and suspensions; to accept that loss, stop this server, delete "
                f"{self._data_directory} and start it again"
            )

    async def _record_fault(self, fault: str) -> None:
        self.is_ready = self.is_verified = False
        self._set_unavailable(f"this server's disk cannot vote, because {fault}")
        await self.disk.update_marker(fault=fault)

    def _build_peer_url(self, index: int, disk_id: str) -> str:
        return build_peer_url(index, disk_id, self._gateway.servers[index])

    def _set_unavailable(self, reason: str) -> None:
        if reason != self.unavailable_reason:
            level = logging.WARNING if self._marker.state == "member" else logging.INFO
            logger.log(level, "etcd member: %s", reason)
        self.unavailable_reason = reason


def _list_disks(reports: Mapping[int, DiskReport]) -> dict[int, tuple[str, DiskState]]:
    return {index: (report.stamp.disk_id, report.state) for index, report in reports.items()}
