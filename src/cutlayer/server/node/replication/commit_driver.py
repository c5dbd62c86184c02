"""Runs the commit state machine against the real disk, network, commit log and clock."""

import asyncio
import contextlib
import itertools
import logging
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from cutlayer.commit import actions
from cutlayer.commit.admission import AdmissionQuery
from cutlayer.commit.log import CommitLog
from cutlayer.commit.machine import CommitMachine
from cutlayer.commit.messages import Command, Message
from cutlayer.commit.slowness import STALL_GAUGE, StallMeter
from cutlayer.commit.status import CommitStatus
from cutlayer.commit.timeouts import CommitTimeouts
from cutlayer.protocol.errors import CutlayerError, OutcomeUnknownError, UnavailableError
from cutlayer.server.node.replication.computation_watchdog import ComputationWatchdog
from cutlayer.server.node.replication.peers import PeerNetwork
from cutlayer.state.version import Delta, Version
from cutlayer.storage.versions import VersionStore
from cutlayer.system.stage_times import StageTimes

TICK_SECONDS = 0.01
SMALL_STATE_BYTES = 8 << 20
HANG_TO_STALL_RATIO = 40

Answer = actions.Publish | actions.AllowTraining | actions.AllowRead | actions.Refuse
ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


class CommitDriver:
    """Requests made through `read` and `submit` have negative IDs; the workers' are positive.

    `on_answer` receives every Publish, and the answers to the workers' requests. Each listener
    in `version_listeners` is called with the previous and the new committed version.

    `read_failure_seconds` is how long the calls of `read` have failed without a success.
    """

    def __init__(
        self, machine: CommitMachine, store: VersionStore, log: CommitLog, peers: PeerNetwork
    ) -> None:
        self._machine = machine
        self.index = machine.context.index
        self.version = machine.chain.version
        self.on_answer: Callable[[Answer], None]
        self.version_listeners: list[Callable[[Version, Version], None]] = []
        self.stage_times = StageTimes()
        self.read_failure_seconds = 0.0
        self._reads_failing_since: float | None = None
        self._proposed_at = 0.0
        machine.context.is_state_small = self.version.tensor_byte_count <= SMALL_STATE_BYTES
        self._started_at = time.monotonic()
        self._store = store
        self._log = log
        self._peers = peers
        self._futures: dict[int, asyncio.Future[Version]] = {}
        self._request_ids = itertools.count(-1, -1)
        self._disk_thread = ThreadPoolExecutor(1, "disk")
        # An apply, an encoding and `run_in_order` proceed, even while a stalled merge runs on.
        self._merge_threads = ThreadPoolExecutor(4, "merge")
        self._order_lock = asyncio.Lock()
        self._watchdog = ComputationWatchdog()
        self._stall_meter = StallMeter()
        self._tasks = asyncio.TaskGroup()
        self._is_running = False
        self._is_flushing = False
        self._failure: Exception | None = None

    @property
    def timeouts(self) -> CommitTimeouts:
        return self._machine.context.timeouts

    def get_status(self) -> CommitStatus:
        return self._machine.get_status()

    def list_deltas(self, first_number: int, last_number: int) -> list[Delta]:
        """Return those committed deltas of an inclusive range that are still in memory."""
        return self._machine.chain.list_deltas(first_number, last_number)

    def set_max_write_rate(self, bytes_per_second: float) -> None:
        self._machine.context.max_write_bytes_per_second = bytes_per_second

    async def run(self, is_log_ready: Callable[[], bool]) -> None:
        """Run until cancelled. A failed write ends it, so that nothing false is acknowledged."""
        state = None
        async with self._tasks:
            self._is_running = True
            try:
                while self._failure is None:
                    with self.update() as machine:
                        may_lead = not self._watchdog.is_overdue(self.timeouts.computation)
                        machine.tick(is_log_ready(), may_lead)
                    if state != (
                        state := (machine.unavailable_reason, machine.election.coordinator)
                    ):
                        logger.log(
                            logging.ERROR if machine.chain.alarm else logging.INFO,
                            "%s; the coordinator is %s",
                            *(state[0] or "this server is available", state[1]),
                        )
                    await self._wait_for_tick()
                raise self._failure
            finally:
                self._is_running = False

    @contextlib.contextmanager
    def update(self) -> Iterator[CommitMachine]:
        """Pass events to the machine inside this block. Its actions are carried out at the end."""
        self._machine.set_time(time.monotonic() - self._started_at)
        yield self._machine
        if self._is_flushing:
            return
        self._is_flushing = True
        try:
            while self._is_running and (pending := self._machine.take_actions()):
                for action in pending:
                    self._perform_action(action)
        except Exception as error:
            # The remaining actions are lost, so `run` must end even if the caller handles this.
            self._failure, self._is_running = error, False
            raise
        finally:
            self._is_flushing = False

    def run_in_order(self, compute: Callable[[], None]) -> None:
        """Run work that grows with the state after that of earlier calls, in a thread if large."""

        async def run_locked() -> None:
            async with self._order_lock:
                await self._run_in_thread(compute)

        if self._is_running and not self._machine.context.is_state_small:
            self._tasks.create_task(run_locked())
        else:
            compute()

    async def read(self, min_version: int = 0) -> Version:
        """Return a version with every commit made before this call. Raises UnavailableError.

        `min_version` comes from a receipt. If the commit log is behind it, the alarm is raised.
        """
        query = AdmissionQuery(next(self._request_ids), min_version=min_version)
        error = UnavailableError("not applied: the commit log did not answer")
        try:
            version = await self._wait_for_answer(
                query.request_id,
                lambda machine: machine.add_request(query),
                self.timeouts.read,
                error,
            )
        except UnavailableError:
            now = time.monotonic()
            self._reads_failing_since = self._reads_failing_since or now
            self.read_failure_seconds = now - self._reads_failing_since
            raise
        self._reads_failing_since, self.read_failure_seconds = None, 0.0
        return version

    async def submit(self, command: Command) -> Version:
        """Commit `command`, and return a version that includes it.

        Raises UnavailableError or OutcomeUnknownError.
        """
        request_id = next(self._request_ids)
        error = OutcomeUnknownError("the outcome is unknown: the commit timed out")
        return await self._wait_for_answer(
            request_id,
            lambda machine: machine.add_command(request_id, command),
            self.timeouts.commit,
            error,
        )

    async def _wait_for_answer(
        self,
        request_id: int,
        start: Callable[[CommitMachine], None],
        timeout: float,
        timeout_error: CutlayerError,
    ) -> Version:
        future = self._futures[request_id] = asyncio.Future[Version]()
        try:
            with self.update() as machine:
                start(machine)
            async with asyncio.timeout(timeout):
                return await future
        except TimeoutError:
            raise timeout_error from None
        finally:
            del self._futures[request_id]

    def receive_message(self, sender: int, message: Message) -> None:
        with self.update() as machine:
            machine.receive(sender, message)

    async def _wait_for_tick(self) -> None:
        due_at, cpu_seconds = time.monotonic() + TICK_SECONDS, time.process_time()
        await asyncio.sleep(TICK_SECONDS)
        now, cpu_seconds = time.monotonic(), time.process_time() - cpu_seconds
        self._stall_meter.add_delay(now - due_at - cpu_seconds, now)
        self._machine.gauges[STALL_GAUGE] = self._stall_meter.get_fraction()

    def _perform_action(self, action: actions.Action) -> None:
        match action:
            case actions.Send():
                self._peers.send(action.recipients, action.message)
            case actions.WriteDelta() | actions.WriteSnapshot():
                # Submitted here, so that it starts before any computation on the event loop.
                written = self._disk_thread.submit(self._store.write, action)
                self._tasks.create_task(self._finish_write(action, written))
            case actions.Swap():
                self._tasks.create_task(self._swap_record(action))
            case actions.RunMerge():
                self._tasks.create_task(self._run_merge(action))
            case actions.ApplyDelta():
                self._tasks.create_task(self._apply_delta(action))
            case actions.RunComputation():
                self._tasks.create_task(self._finish_computation(action))
            case actions.ReportDiscard():
                logger.warning("discarded the unmerged steps: %s", action.reason)
            case actions.Publish():
                self._publish_version(action)
            case _ if action.request_id > 0:
                self.on_answer(action)
            case actions.Refuse():
                self._resolve_request(action.request_id, action.error)
            case _:
                self._resolve_request(action.request_id, action.version)

    def _publish_version(self, publish: actions.Publish) -> None:
        previous, self.version = self.version, publish.version
        self.on_answer(publish)
        for listener in self.version_listeners:
            listener(previous, publish.version)
        for request_id in publish.request_ids:
            self._resolve_request(request_id, publish.version)

    def _resolve_request(self, request_id: int, result: Version | CutlayerError) -> None:
        future = self._futures.get(request_id)
        if future is None or future.done():
            return
        if isinstance(result, CutlayerError):
            future.set_exception(result)
        else:
            future.set_result(result)

    async def _finish_write(self, write: actions.Write, written: Future[None]) -> None:
        with self.stage_times.measure("fsync"):
            await asyncio.wrap_future(written)
        with self.update() as machine:
            machine.finish_write(write)

    async def _swap_record(self, swap: actions.Swap) -> None:
        if swap.new.number > swap.expected.number:
            self.stage_times.seconds["replicate"].append(time.monotonic() - self._proposed_at)
        try:
            with self.stage_times.measure("swap"):
                result = await self._log.compare_and_swap(swap.expected, swap.new)
        except OutcomeUnknownError:
            result = None
        with self.update() as machine:
            machine.finish_swap(swap, result)

    async def _run_merge(self, merge: actions.RunMerge) -> None:
        with self.stage_times.measure("merge"):
            result = await self._run_computation(merge.compute)
        self._proposed_at = time.monotonic()
        with self.update() as machine:
            machine.finish_merge(merge, result)

    async def _apply_delta(self, apply: actions.ApplyDelta) -> None:
        result = await self._run_computation(apply.compute)
        with self.update() as machine:
            machine.finish_apply(result)

    async def _finish_computation(self, computation: actions.RunComputation) -> None:
        result = await self._run_in_thread(computation.compute)
        with self.update():
            computation.on_result(result)

    async def _run_computation(self, compute: Callable[[], ResultT]) -> ResultT:
        """In a thread, a short computation would mostly wait for the GIL."""
        if not self._machine.context.is_state_small:
            return await self._run_in_thread(compute)
        # uvloop writes to sockets between iterations, and the messages queued so far are urgent.
        for _ in range(2):
            await asyncio.sleep(0)
        return compute()

    async def _run_in_thread(self, compute: Callable[[], ResultT]) -> ResultT:
        """Heartbeats go on while the thread hangs, so no peer would notice that it does."""
        future = asyncio.wrap_future(self._merge_threads.submit(compute))
        with self._watchdog.watch_computation():
            await asyncio.wait([future], timeout=HANG_TO_STALL_RATIO * self.timeouts.computation)
        if not future.done():
            logger.error("the merge thread hangs; exiting")
            os._exit(1)  # A normal exit would wait for the thread.
        return future.result()
