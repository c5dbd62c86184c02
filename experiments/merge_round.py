"""Time the arithmetic of one round, for any task. See journal/merge-path.md.

    OPENBLAS_NUM_THREADS=1 python -m experiments.merge_round [--task examples/resnet18/task.toml]

The stages take turns, so that each finds the CPU's cache filled by the others, as in a server.
"""

import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np

from cutlayer.model.layout import Layout, build_tail
from cutlayer.protocol.task import REFERENCE_TASK_FILE, load_task
from cutlayer.system.runtime import tune_process
from cutlayer.tail.merge import create_merge_rule

CONTRIBUTION_COUNT = 9


@click.command()
@click.option("--task", "task_file", type=Path, default=REFERENCE_TASK_FILE)
@click.option("--rounds", "round_count", default=15, show_default=True)
def main(task_file: Path, round_count: int) -> None:
    tune_process()
    task = load_task(task_file)
    tail = build_tail(task, task_file.parent)
    layout = Layout(tail)
    rule = create_merge_rule(task, layout)
    state = rule.create_state(layout.flatten_state(tail.state_dict()))
    slot = np.random.default_rng(0).standard_normal(layout.slot_size, np.float32)
    slot[layout.parameter_count :] = 1
    counts = {"batch_count": 150, "replica_count": 60, "merged_sample_count": 0}
    durations = defaultdict(list)

    def measure_stage(name: str, function: Callable[[], Any]) -> Any:
        started_at = np.array([time.perf_counter(), time.process_time()])
        result = function()
        durations[name].append(1000 * ([time.perf_counter(), time.process_time()] - started_at))
        return result

    for _ in range(round_count):
        payload = measure_stage("encode_sum", partial(rule.encode_sum, slot))
        sums = [bytes(bytearray(payload)) for _ in range(CONTRIBUTION_COUNT)]
        compute_update = partial(rule.compute_update, state, sums, **counts)
        update = measure_stage("compute_update", compute_update)
        state = measure_stage("apply_update", partial(rule.apply_update, state, update))
        measure_stage("get_training_weights", partial(rule.get_training_weights, state))
    for name, values in durations.items():
        elapsed, cpu = map(statistics.median, zip(*values, strict=True))
        print(f"{name:21}{elapsed:8.2f} ms, {cpu:8.2f} ms of CPU")


if __name__ == "__main__":
    main()
