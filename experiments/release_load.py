"""What releases of a 100 MB tail cost a training client and a worker's memory.

Run `python -m experiments.release_load`. It starts three local servers with one worker each.
"""

import itertools
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch

from cutlayer import Client
from cutlayer.admin.releases import create_release
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.transport.blocking import run_blocking

TAIL_SOURCE = """from torch import nn
def build():
    return nn.Sequential(nn.Linear(4096, 6144), nn.ReLU(), nn.Linear(6144, 10))
"""
TASK = '[task]\ntail = "wide:build"\nactivation_shape = [4096]\nclass_count = 10\n'
NAMES = [f"release-{index}" for index in range(6)]
PHASE_SECONDS = 30


def measure_phase(title, cluster, client, run_background):
    """Train until `run_background` returns."""
    durations, peak_bytes = [], 0
    with ThreadPoolExecutor(1) as thread:
        background = thread.submit(run_background)
        while not background.done():
            started_at = time.monotonic()
            client.train_step(torch.rand(32, 4096), torch.randint(10, (32,)))
            durations.append(time.monotonic() - started_at)
            children = (each for index in range(3) for each in cluster.list_processes(index)[1:])
            memories = [child.memory_info() for child in children]
            peak_bytes = max(peak_bytes, *(each.rss - each.shared for each in memories))
    print(
        f"{title}: {background.result()}; steps take {statistics.median(durations):.2f} s, at most "
        f"{max(durations):.2f} s; the largest worker has {peak_bytes >> 20} MiB of private memory",
        flush=True,
    )


def measure_releases(directory):
    (directory / "task").mkdir()
    (directory / "task/wide.py").write_text(TAIL_SOURCE)
    (directory / "task/task.toml").write_text(TASK)
    with LocalCluster(directory, 3, directory / "task/task.toml") as cluster:
        trainer, predictor = map(Client, cluster.join_clients(["trainer", "predictor"]))

        def create_releases():
            started_at = time.monotonic()
            for name in NAMES:
                run_blocking(create_release(cluster.admin.async_admin, name))
            return f"{(time.monotonic() - started_at) / len(NAMES):.1f} s each"

        def predict_batches(names):
            deadline = time.monotonic() + PHASE_SECONDS
            for count, name in enumerate(itertools.cycle(names)):
                if time.monotonic() > deadline:
                    return f"{count / PHASE_SECONDS:.1f} batches/s"
                predictor.predict(torch.rand(32, 4096), release=name)

        with trainer, predictor:
            measure_phase("Predicting, latest", cluster, trainer, lambda: predict_batches([None]))
            measure_phase("Creating releases", cluster, trainer, create_releases)
            measure_phase("Predicting, releases", cluster, trainer, lambda: predict_batches(NAMES))


if __name__ == "__main__":
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_releases(Path(temporary_directory))
