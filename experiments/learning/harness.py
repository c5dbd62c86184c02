"""Runs learners through the client library against a local cluster, many to a process."""

import asyncio
import json
import os
import pickle
import shutil
import tempfile
import time
import tomllib
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor, wait
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import safetensors.torch
from torch import nn

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.process_pool import create_process_pool
from cutlayer.client.async_client import AsyncClient
from cutlayer.protocol.task import REFERENCE_TASK_FILE, Task, import_function, load_task
from cutlayer.protocol.tensors import WireFormat
from experiments.learning.detection import DetectionLog
from experiments.learning.learner import Learner

Overrides = Mapping[str, object]
"""Changes to the reference task, such as {"replay.ratio": 0}."""

PEAK_MERGE_RATE: Overrides = {"merge.max_write_mib_per_second": 0.5}
"""Slows the merges of a small machine until each holds as many batches as at the peak load."""

_MODEL_DIRECTORY = Path(__file__).parent
_SNAPSHOT_GROWTH = 0.2


@dataclass(frozen=True)
class Snapshot:
    """The exported tail after `batch_count` batches in `version` merges."""

    version: int
    batch_count: int
    sample_count: int
    content: bytes
    taken_at: float


class LearningHarness:
    """Trains and scores learners. Each keeps one identity in the cluster, named by its seed."""

    def __init__(self, cluster: LocalCluster, pool: ProcessPoolExecutor, task: Task) -> None:
        self._cluster = cluster
        self._pool = pool
        self._task = task
        self._state_directories: dict[int, Path] = {}
        self.detection = DetectionLog(cluster.admin)
        self.batches_per_merge = 0.0
        """The mean during the last call of `train`."""

    def train(
        self, learners: Sequence[Learner], step_count: int, *, min_interval: float = 1e6
    ) -> list[Snapshot]:
        """Train all `learners` at once, in place. Those that are new join first.

        Returns snapshots of the tail, the last taken after the last step. They start
        `min_interval` seconds apart, since forgetting is fastest just after a change of clients.
        """
        new_seeds = [each.seed for each in learners if each.seed not in self._state_directories]
        if new_seeds:
            directories = self._cluster.join_clients(map(str, new_seeds))
            self._state_directories.update(zip(new_seeds, directories, strict=True))
        start = self._take_snapshot()
        groups = _split_learners(learners)
        # Plain pickles, because the pool's own pickler opens a descriptor for every tensor.
        futures = [
            self._pool.submit(
                _train_group,
                pickle.dumps(group),
                self._state_directories,
                step_count,
                self._task.clinic.wire_format,
            )
            for group in groups
        ]
        snapshots: list[Snapshot] = []
        start_time = time.monotonic()
        is_training = True
        while is_training:
            interval = max(min_interval, _SNAPSHOT_GROWTH * (time.monotonic() - start_time))
            is_training = bool(wait(futures, interval).not_done)
            snapshot = self._take_snapshot()
            if not snapshots or snapshot.content != snapshots[-1].content:
                snapshots.append(snapshot)
        batch_count = snapshot.batch_count - start.batch_count
        self.batches_per_merge = batch_count / max(1, snapshot.version - start.version)
        for group, future in zip(groups, futures, strict=True):
            for learner, trained in zip(group, pickle.loads(future.result()), strict=True):
                vars(learner).update(vars(trained))
        return snapshots

    def score(
        self, learners: Sequence[Learner], snapshots: Sequence[Snapshot], test_count: int
    ) -> list[list[float]]:
        """Return, for each snapshot, the score of each learner's current head."""
        groups = _split_learners(learners)
        futures = [
            self._pool.submit(_score_group, pickle.dumps(group), self._task, snapshots, test_count)
            for group in groups
        ]
        scores = {seed: row for future in futures for seed, row in future.result().items()}
        return [[scores[each.seed][index] for each in learners] for index in range(len(snapshots))]

    def _take_snapshot(self) -> Snapshot:
        status = self._cluster.admin.get_status()
        content = self._cluster.admin.export()
        return Snapshot(
            status.version, status.batch_count, status.sample_count, content, time.monotonic()
        )


@contextmanager
def start_harness(
    overrides: Overrides,
    *,
    server_count: int,
    worker_count: int,
) -> Iterator[LearningHarness]:
    """Start a cluster on the reference task with `overrides`, and one client process per core."""
    with tempfile.TemporaryDirectory(prefix="cutlayer-learning-") as directory:
        tables = tomllib.loads(REFERENCE_TASK_FILE.read_text())
        settings = {f"task.{key}": value for key, value in tables["task"].items()} | {**overrides}
        task_file = Path(directory) / "task.toml"
        task_file.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
        for model_file in _MODEL_DIRECTORY.glob("*_model.py"):
            shutil.copy(model_file, directory)
        with (
            LocalCluster(Path(directory), server_count, task_file, worker_count) as cluster,
            create_process_pool(_count_cores()) as pool,
        ):
            yield LearningHarness(cluster, pool, load_task(task_file))


def _count_cores() -> int:
    return len(os.sched_getaffinity(0))


def _split_learners(learners: Sequence[Learner]) -> list[list[Learner]]:
    """Split `learners` into one group per core, each with about the same number of rows a step."""
    ordered = sorted(learners, key=lambda learner: learner.batch_size)
    return [ordered[start :: _count_cores()] for start in range(min(len(ordered), _count_cores()))]


def _train_group(
    content: bytes, state_directories: Mapping[int, Path], step_count: int, wire_format: WireFormat
) -> bytes:
    learners: list[Learner] = pickle.loads(content)

    async def train_learner(learner: Learner) -> None:
        async with AsyncClient(state_directories[learner.seed], wire_format=wire_format) as client:
            await learner.train(client, step_count)

    async def train_all() -> None:
        await asyncio.gather(*map(train_learner, learners))

    asyncio.run(train_all())
    return pickle.dumps(learners)


def _score_group(
    content: bytes, task: Task, snapshots: Sequence[Snapshot], test_count: int
) -> dict[int, list[float]]:
    build_tail = import_function("tail", task.task.tail, _MODEL_DIRECTORY)
    tails: list[nn.Module] = [build_tail() for _ in snapshots]
    for tail, snapshot in zip(tails, snapshots, strict=True):
        tail.load_state_dict(safetensors.torch.load(snapshot.content))
    return {each.seed: each.score_tails(tails, test_count) for each in pickle.loads(content)}
