"""The node's side of a batch: it connects the workers to the commit state machine."""

import time
from collections import defaultdict
from functools import partial

import numpy as np
from msgspec.structs import replace

from cutlayer.commit import actions
from cutlayer.commit.admission import AdmissionQuery
from cutlayer.protocol.errors import CutlayerError, ErrorReply, UnavailableError
from cutlayer.protocol.records import Restore
from cutlayer.server.ipc.worker_messages import (
    Abandoned,
    AdmissionRequest,
    Admitted,
    Computed,
    Failed,
    NewVersion,
    NodeStatus,
    WeightsRef,
)
from cutlayer.server.node.replication.commit_driver import Answer, CommitDriver
from cutlayer.server.node.steps.compute_speed import ComputeSpeed
from cutlayer.server.node.steps.queue_balancer import QueueBalancer
from cutlayer.server.node.steps.receipts import create_receipt, read_receipt
from cutlayer.server.node.steps.routing import Gauges, LoadBalancer
from cutlayer.server.node.steps.statistics import StepStatistics
from cutlayer.server.node.supervision.worker_pool import WorkerHandle, WorkerPool
from cutlayer.state.ledger import (
    EMPTY_ENTRY,
    RECENT_COUNTS_FEATURE_LEVEL,
    can_fit_offsets,
    find_reference_scaling,
    find_unshared_classes,
)
from cutlayer.state.version import Tensors, Version
from cutlayer.tail.merge import MergeRule

_STOPPING_REASON = "this server is stopping"
_READY_GAUGE = "ready_for_batches"


class StepService:
    """`replay_problem` says why this server's steps would lack replay, and is otherwise empty.

    A server with this problem, or whose contributions are lost, refuses batches while a peer has
    neither. If there is no such peer, training goes on.
    """

    def __init__(
        self,
        driver: CommitDriver,
        pool: WorkerPool,
        rule: MergeRule,
        receipt_key: bytes,
        statistics: StepStatistics,
    ) -> None:
        self.router = LoadBalancer(driver.index)
        self._compute_speed = ComputeSpeed()
        self._balancer = QueueBalancer(driver.index)
        self._serving_peers: dict[int, Gauges] = {}
        self.is_draining = False
        self.replay_problem = self._problem = "its cache is starting"
        self._driver = driver
        self._pool = pool
        self._rule = rule
        self._receipt_key = receipt_key
        self._statistics = statistics
        self._waiting: dict[int, AdmissionRequest] = {}
        self._shared_tensors: Tensors | None = None
        self._shared_clients = driver.version.clients
        self._latest: NewVersion
        self._share_version(driver.version)
        driver.on_answer = self._handle_answer

    def get_refusal_reason(self) -> str:
        """Return why this server refuses batches that the commit protocol may accept."""
        if self.is_draining:
            return _STOPPING_REASON
        peers = self._serving_peers.values()
        if self._problem and any(gauges.get(_READY_GAUGE) for gauges in peers):
            return f"this server leaves the batches to its peers, because {self._problem}"
        return ""

    def record_stages(self, worker: WorkerHandle, stage_seconds: dict[str, list[float]]) -> None:
        waits = [*stage_seconds.get("credit", ()), *stage_seconds.get("queue", ())]
        self.router.record_stages(worker.index, stage_seconds | {"queue": waits})
        self._compute_speed.record_computations(stage_seconds.get("compute", ()))
        if not worker.is_retiring:
            self._balancer.record_load(worker.index, worker.load)

    def choose_worker(self) -> int:
        workers = self._pool.responsive
        is_saturated = any(map(self._balancer.is_saturated, workers))
        return (self._balancer if is_saturated else self.router).choose_worker(workers)

    def update_gauges(self, elapsed_seconds: float) -> Gauges:
        """Read the peers' loads for the router, and return this server's."""
        status, index = self._driver.get_status(), self._driver.index
        self._problem = status.contribution_problem or self.replay_problem
        self._serving_peers = {
            peer: heartbeat.gauges
            for peer in status.connected_peers
            if (heartbeat := status.heartbeats[peer]).available and heartbeat.gauges.get("workers")
        }
        self._update_workers()
        link_delay = status.slow_servers[index].link_delay if index in status.slow_servers else 0.0
        workers, is_coordinator = self._pool.responsive, status.coordinator == index
        return {
            **self.router.update_gauges(elapsed_seconds, workers, is_coordinator, link_delay),
            **self._compute_speed.get_gauges(time.monotonic()),
            **self._balancer.update_gauges(elapsed_seconds, workers, self._serving_peers),
            "workers": 0 if self.get_refusal_reason() else len(workers),
            _READY_GAUGE: float(not self._problem),
        }

    def send_version(self, worker: WorkerHandle) -> None:
        worker.channel.send(self._latest)

    def handle_message(
        self, worker: WorkerHandle, message: AdmissionRequest | Computed | Abandoned
    ) -> None:
        if isinstance(message, Computed):
            self._add_steps(worker, message)
            return
        request_id = message.request_id
        worker.uncomputed_request_ids.discard(request_id)
        with self._driver.update() as machine:
            if isinstance(message, Abandoned):
                self._abandon_step(request_id)
            elif reason := self.get_refusal_reason():
                reason = machine.unavailable_reason or reason
                _send_failure(worker, request_id, UnavailableError(f"not applied: {reason}"))
            else:
                self._waiting[request_id] = message
                self._statistics.start_request(request_id, message.waited_seconds)
                min_version = read_receipt(self._receipt_key, message.receipt)
                machine.add_request(
                    AdmissionQuery(
                        request_id,
                        message.identity,
                        message.step_id,
                        message.digest,
                        min_version,
                        message.was_acknowledged,
                        message.previous_request_id,
                    )
                )

    def withdraw_steps(self, worker: WorkerHandle) -> None:
        """Free the clients of a stuck or dead worker to resend their steps elsewhere.

        All are withdrawn at once, since each may have been computed on the local step before it.
        """
        request_ids, worker.uncomputed_request_ids = worker.uncomputed_request_ids, set()
        with self._driver.update() as machine:
            for request_id in request_ids:
                self._statistics.forget_request(request_id)
                machine.abandon_step(request_id)
                _send_failure(
                    worker, request_id, UnavailableError("not applied: the worker stalled")
                )

    def _update_workers(self) -> None:
        """Prove that this node runs, and replace each worker that got a batch after a leave."""
        reason = self._driver.get_status().unavailable_reason or self.get_refusal_reason()
        records = self._shared_clients = self._driver.version.clients
        inactive = frozenset(name for name, record in records.items() if record.state != "active")
        for worker in self._pool.workers.values():
            worker.channel.send(NodeStatus(reason, inactive))
            clients, worker.unchecked_clients = worker.unchecked_clients, set()
            if any(client in records and records[client].state == "left" for client in clients):
                self._pool.replace_workers([worker])

    def _add_steps(self, worker: WorkerHandle, computed: Computed) -> None:
        slot = worker.slots[computed.slot_index]
        worker.uncomputed_request_ids.difference_update(computed.steps)
        for request_id in computed.steps:
            self._statistics.record_slot(request_id, worker.serial, slot)
        with self._driver.update() as machine:
            machine.add_steps(computed.steps, slot, worker.serial)

    def _abandon_step(self, request_id: int) -> None:
        self._statistics.forget_request(request_id)
        with self._driver.update() as machine:
            machine.abandon_step(request_id)

    def _handle_answer(self, answer: Answer) -> None:
        if isinstance(answer, actions.Publish):
            self._publish_version(answer)
            return
        request_id = answer.request_id
        request = self._waiting.pop(request_id, None)
        worker = self._pool.find_worker(request_id)
        if not isinstance(answer, actions.AllowTraining):
            self._statistics.forget_request(request_id)
        if isinstance(answer, actions.Refuse):
            self._statistics.refusal_count += 1
            if worker:
                worker.uncomputed_request_ids.discard(request_id)
                _send_failure(worker, request_id, answer.error)
        elif request and worker and worker.index in self._pool.responsive:
            self._admit_request(worker, request, answer)
        else:
            self._abandon_step(request_id)
            if worker:
                _send_failure(
                    worker, request_id, UnavailableError("not applied: the worker stalled")
                )

    def _admit_request(
        self,
        worker: WorkerHandle,
        request: AdmissionRequest,
        answer: actions.AllowTraining | actions.AllowRead,
    ) -> None:
        client = request.identity.name
        is_new = isinstance(answer, actions.AllowTraining)
        if is_new:
            worker.uncomputed_request_ids.add(request.request_id)
            self._compute_speed.record_admission(request.row_count, time.monotonic())
        self.router.record_batch(client, worker.index, request.row_count, is_new)
        move_to: int | None
        if worker.is_retiring:
            move_to = self._driver.index
        elif self._balancer.is_saturated(worker.index):
            move_to = self._balancer.choose_move(client, worker.index)
        else:
            workers = self._pool.responsive
            move_to = self.router.choose_move(client, worker.index, workers, self._serving_peers)
        entry = answer.version.ledger.get(client, EMPTY_ENTRY)
        reference = None if entry.input_scaling else find_reference_scaling(answer.version.ledger)
        feature_level, task = answer.version.feature_level, self._pool.task
        can_store_offsets = can_fit_offsets(entry, answer.version, task)
        unshared_classes: tuple[int, ...] = ()
        if can_store_offsets and not task.task.is_multilabel:
            unshared_classes = find_unshared_classes(answer.version.ledger, task.task.class_count)
        worker.channel.send(
            Admitted(
                request.request_id,
                is_new,
                entry,
                move_to,
                reference,
                can_store_offsets=can_store_offsets,
                unshared_classes=unshared_classes,
                can_store_recent_counts=feature_level >= RECENT_COUNTS_FEATURE_LEVEL,
            )
        )

    def _publish_version(self, publish: actions.Publish) -> None:
        self._statistics.record_commit(publish.request_ids, publish.version)
        self._share_version(publish.version)
        if publish.version.clients is not self._shared_clients:
            # No step on this version may carry the replay of a client that is no longer active.
            self._update_workers()
        request_ids = defaultdict(list)
        for request_id in publish.request_ids:
            if worker := self._pool.find_worker(request_id):
                request_ids[worker.serial].append(request_id)
        for serial, worker in self._pool.workers.items():
            worker.channel.send(replace(self._latest, request_ids=tuple(request_ids[serial])))

    def _write_weights(self, state: Tensors, training: WeightsRef, committed: WeightsRef) -> None:
        ring, rule = self._pool.weights, self._rule
        ring.write(training, partial(rule.write_training_weights, state))
        ring.write(committed, lambda array: np.copyto(array, rule.get_weights(state)))

    def _share_version(self, version: Version) -> None:
        if version.tensors is self._shared_tensors:
            weights, training_weights = self._latest.weights, self._latest.training_weights
        else:
            self._shared_tensors = version.tensors
            ring = self._pool.weights
            training_weights, weights = ring.reserve_array(), ring.reserve_array()
            write = partial(self._write_weights, version.tensors, training_weights, weights)
            self._driver.run_in_order(write)
        self._latest = NewVersion(
            number=version.number,
            receipt=create_receipt(self._receipt_key, version.number),
            servers_revision=version.servers_revision,
            batch_count=version.batch_count,
            sample_count=version.sample_count,
            weights=weights,
            training_weights=training_weights,
            # Release 0.3.0 recorded only the number of its last restore.
            restores=version.restores or (Restore(0, version.restored_number),),
        )


def _send_failure(worker: WorkerHandle, request_id: int, error: CutlayerError) -> None:
    worker.channel.send(Failed(request_id, ErrorReply.from_error(error)))
