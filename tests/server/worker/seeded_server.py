"""One server's training path in the test's process, with results that depend only on a seed.

On a running server, timing decides which steps share a merge, which version a cached row's outputs
come from and when a replay plan arrives, and the cache's generator has no seed. Here a worker's
real classes run in a fixed order, and `SeededServer` replaces the node and the cache process.
Its `ShareTracker` sees each merge at once, and that of a running server up to 0.1 s later.
"""

import asyncio
import itertools
from collections import defaultdict
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
from msgspec.structs import replace

from cutlayer.model.layout import build_seeded_tail
from cutlayer.protocol.cache_records import CacheCommand
from cutlayer.protocol.records import ClientRecord
from cutlayer.protocol.task import load_task
from cutlayer.protocol.tensors import decode_batch, encode_batch
from cutlayer.replay.block_store import BlockStore, encrypt_block
from cutlayer.replay.key_shares import create_key
from cutlayer.replay.quota import EMPTY_CACHE_ENTRY, QuotaPolicy, get_quota
from cutlayer.replay.sampling import ReadableBlock
from cutlayer.replay.shares import ShareTracker
from cutlayer.server.ipc.cache_messages import CacheUpdate, ClientCache, PlanUpdate
from cutlayer.server.ipc.shared_memory import get_slot_count
from cutlayer.server.ipc.worker_messages import Computed
from cutlayer.server.worker.compute.queue import ComputeQueue
from cutlayer.server.worker.http.batch_service import BatchJob, BatchService
from cutlayer.server.worker.label_monitor import LabelMonitor
from cutlayer.server.worker.replay_cache import WorkerCache
from cutlayer.state import ledger
from cutlayer.state.task_state import SUPPORTED_FEATURE_LEVEL
from cutlayer.state.version import Version
from cutlayer.system.stage_times import StageTimes
from cutlayer.tail.merge import create_merge_rule
from cutlayer.tail.replica import Replica

PLAN_INTERVAL_SECONDS = 0.2


async def call_inline(function, *arguments):
    return function(*arguments)


def read_weights(weights, load):
    load(weights.array)
    return True


class WeightsReference:
    """Compares by identity, like the index of a version in a `WeightsRing`."""

    def __init__(self, array):
        self.array = array


class SeededServer:
    """An asynchronous context manager for `directory`'s task.toml. It needs virtual time."""

    def __init__(self, directory, client_names, seed):
        task = self._task = load_task(directory / "task.toml")
        replica = Replica(task, directory)
        layout = replica.layout
        self._rule = create_merge_rule(task, layout)
        weights = layout.flatten_state(build_seeded_tail(task, directory).state_dict())
        self._version = Version(
            0,
            b"",
            self._rule.create_state(weights),
            (),
            clients=dict.fromkeys(client_names, ClientRecord("active", "key", 0.0)),
            feature_level=SUPPORTED_FEATURE_LEVEL,
        )
        self._link = SimpleNamespace(
            inactive_clients=(), stage_times=StageTimes(), send=self._receive_slot
        )
        self._publish_version()
        slot_count = get_slot_count(layout.slot_size, "cpu")
        self._slots = np.zeros((slot_count, layout.slot_size), np.float32)
        runner = SimpleNamespace(
            submit=lambda compute, is_short: asyncio.create_task(call_inline(compute)),
            get_cpu_seconds=float,
        )
        ring = SimpleNamespace(read=read_weights)
        self._queue = ComputeQueue(replica, self._link, ring, self._slots, runner)
        cache_link = SimpleNamespace(rows=SimpleNamespace(append=self._receive_rows))
        cache_link.send = self._store_block
        with mock.patch("numpy.random.default_rng", return_value=np.random.default_rng(seed)):
            self._cache = WorkerCache(task, directory, self._link, self._queue, replica, cache_link)
        self._monitor = LabelMonitor(task, self._link, self._queue, self._cache)
        self._batches = BatchService(task.task, self._link, self._queue, self._cache, self._monitor)
        self._store, self._key = BlockStore(directory / "cache"), create_key(1)
        self._shares = ShareTracker({})
        self._computed_slots, self._block_content = [], b""
        self._thread_patch = mock.patch("asyncio.to_thread", call_inline)

    async def __aenter__(self):
        self._thread_patch.start()
        self._send_cache_update()
        loops = self._cache.run(lambda: False), self._monitor.run()
        self._tasks = list(map(asyncio.create_task, loops))
        return self

    async def __aexit__(self, *exception_info):
        self._thread_patch.stop()
        for task in self._tasks:
            if not task.cancel():
                task.result()

    async def train_batches(self, client, batches, steps_per_merge=1, merges_per_plan=8):
        """Commit the (activations, labels) in `batches`.

        The periodic update follows each `merges_per_plan` merges, and the last one.
        """
        batches = iter(batches)
        while interval := list(itertools.islice(batches, steps_per_merge * merges_per_plan)):
            for start in range(0, len(interval), steps_per_merge):
                await self._run_round(client, interval[start : start + steps_per_merge])
            await self._update_worker()

    async def wait_for_cached_rows(self, client, row_count):
        async with asyncio.timeout(60):
            while self._version.cache.get(client, EMPTY_CACHE_ENTRY).row_count < row_count:
                await self._update_worker()

    async def predict(self, client, activations):
        entry = self._version.ledger[client]
        arguments = activations, entry.input_scaling, entry.label_counts, entry.get_fitted_offsets()
        outputs, _ = await self._queue.run_committed(
            len(activations), lambda replica: replica.predict(*arguments)
        )
        return outputs

    async def _run_round(self, client, batches):
        jobs = []
        for request_id, (activations, labels) in enumerate(batches):
            body = encode_batch(activations, labels, self._task.clinic.wire_format)
            batch = decode_batch(bytearray(body), self._task.task, labeled=True)
            job = self._admit_step(client, request_id)
            await self._batches._train_batch(job, batch, jobs[-1] if jobs else None)
            await asyncio.gather(*self._cache._replay_tasks)
            jobs.append(job)
        self._merge_slots()
        for job in jobs:
            self._link.on_step_end(job.request.request_id)
            if job.cache_rows is not None:
                self._cache.add_committed_step(client, job.step_id, job.cache_rows)

    def _admit_step(self, client, pending_count):
        version, settings = self._version, self._task.task
        entry = version.ledger.get(client, ledger.EMPTY_ENTRY)
        job = BatchJob(
            caller=SimpleNamespace(identity=SimpleNamespace(name=client)),
            step_id=entry.step_id + pending_count + 1,
            body_size=0,
            credit=SimpleNamespace(finish_tag=0.0),
            upload=None,
            request=mock.Mock(request_id=pending_count, error=None),
            entry=entry,
            should_fit_offsets=ledger.can_fit_offsets(entry, version, self._task),
            should_track_shift=True,
        )
        if not entry.input_scaling:
            job.reference_scaling = ledger.find_reference_scaling(version.ledger)
        if job.should_fit_offsets and not settings.is_multilabel:
            job.unshared_classes = ledger.find_unshared_classes(
                version.ledger, settings.class_count
            )
        return job

    def _receive_slot(self, message):
        assert isinstance(message, Computed), f"the worker sent {message}"
        self._computed_slots.append(message)

    def _merge_slots(self):
        version, computed, self._computed_slots = self._version, self._computed_slots, []
        steps = [step for each in computed for step in each.steps.values()]
        update = self._rule.compute_update(
            version.tensors,
            [self._rule.encode_sum(*(self._slots[each.slot_index] for each in computed))],
            batch_count=len(steps),
            replica_count=1,
            merged_sample_count=version.sample_count,
        )
        entries = defaultdict(lambda: ledger.EMPTY_ENTRY, version.ledger)
        for batch_index, step in enumerate(steps, version.batch_count + 1):
            entries[step.client] = ledger.record_step(entries[step.client], step, batch_index)
        self._version = replace(
            version,
            number=version.number + 1,
            tensors=self._rule.apply_update(version.tensors, update),
            batch_count=version.batch_count + len(steps),
            sample_count=version.sample_count + sum(step.row_count for step in steps),
            ledger=dict(entries),
        )
        self._publish_version()
        changed_clients = [step.client for step in steps]
        self._shares.observe_ledger(version.ledger, self._version.ledger, changed_clients)
        if self._shares.is_update_due:
            self._update_plan()

    def _publish_version(self):
        version = self._version
        self._link.version = SimpleNamespace(
            number=version.number,
            batch_count=version.batch_count,
            sample_count=version.sample_count,
            restores=(),
            weights=WeightsReference(self._rule.get_weights(version.tensors)),
            training_weights=WeightsReference(self._rule.get_training_weights(version.tensors)),
        )

    def _receive_rows(self, content):
        self._block_content = content
        return 0

    def _store_block(self, payload):
        report, version = msgspec.msgpack.decode(payload), self._version
        block, ciphertext = encrypt_block(
            self._key, report["step_id"], self._block_content, report["row_count"]
        )
        self._store.write_file(report["client"], block.block_id, ciphertext)
        changes = QuotaPolicy(self._task.replay).update_cache(
            version.cache, version.clients, [CacheCommand(report["client"], block=block)]
        )
        self._version = replace(version, cache=version.cache | changes)

    async def _update_worker(self):
        """Let the worker seal its blocks and check labels, and then send the blocks and a plan."""
        await asyncio.sleep(PLAN_INTERVAL_SECONDS)
        self._send_cache_update()
        self._update_plan()

    def _update_plan(self):
        self._shares.update_plan(self._version.ledger)
        self._cache.handle_instruction(msgspec.msgpack.encode(PlanUpdate(self._shares.plan)))

    def _send_cache_update(self):
        clients = self._version.clients
        descriptions = {client: self._describe_client(client) for client in clients}
        update = CacheUpdate(get_quota(self._task.replay, clients), 0, descriptions)
        self._cache.handle_instruction(msgspec.msgpack.encode(update))

    def _describe_client(self, client):
        cached = self._version.cache.get(client, EMPTY_CACHE_ENTRY)
        entry = self._version.ledger.get(client, ledger.EMPTY_ENTRY)
        return ClientCache(
            readable_blocks=tuple(ReadableBlock(each, self._key.secret) for each in cached.blocks),
            block_count=len(cached.blocks),
            listed_row_count=cached.row_count,
            label_counts=entry.label_counts,
            fitted_offsets=entry.get_fitted_offsets(),
        )
