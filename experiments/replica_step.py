"""Time a replica's step against plain PyTorch in the same precision, on a CPU core or a GPU.

    python -m experiments.replica_step [--task FILE] [--device cuda] [--rows 32]

The variants take turns, so that drift affects all alike. See journal/bfloat16-layers.md.
"""

import itertools
import statistics
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import click
import numpy as np
import torch

from cutlayer.model.layout import build_tail
from cutlayer.model.losses import create_loss
from cutlayer.protocol.task import REFERENCE_TASK_FILE, Task, WireFormat, load_task
from cutlayer.protocol.tensors import Batch, decode_batch, encode_batch
from cutlayer.system.runtime import tune_process
from cutlayer.tail.bound_module import uses_bfloat16
from cutlayer.tail.replica import Replica

# Several inputs, so that none is still in the L2 cache when its turn comes.
INPUT_COUNT = 5


def create_batches(
    task: Task, row_count: int, wire_format: WireFormat, dtype: torch.dtype
) -> Iterator[Batch]:
    settings, batches = task.task, []
    for _ in range(INPUT_COUNT):
        labels = torch.randint(settings.class_count, (row_count,))
        if settings.loss == "multilabel":
            labels = torch.nn.functional.one_hot(labels, settings.class_count).float()
        activations = torch.randn(row_count, *settings.activation_shape).relu()
        body = bytearray(encode_batch(activations, labels, wire_format))
        batches.append(decode_batch(body, settings, labeled=True, dtype=dtype))
    return itertools.cycle(batches)


def create_replica_step(
    task: Task, directory: Path, device: str, row_count: int
) -> Callable[[], object]:
    """Return a worker's step on a decoded batch of the task's wire format, without replay."""
    replica = Replica(task, directory, device)
    batches = create_batches(task, row_count, task.clinic.wire_format, replica.input_dtype)
    slot = np.zeros(replica.layout.slot_size, np.float32)
    replica.train(next(batches), (), slot)
    return lambda: replica.train(next(batches), (), slot, accumulate=True)


def create_plain_step(
    task: Task, directory: Path, device: str, row_count: int
) -> Callable[[], object]:
    """Return an SGD step that takes a batch from the host, and returns its gradient there."""
    tail, loss = build_tail(task, directory).to(device), create_loss(task, directory)
    optimizer = torch.optim.SGD(tail.parameters(), lr=1e-3)
    batches = create_batches(task, row_count, "float32", torch.float32)
    label_counts = torch.tensor(loss.count_labels(next(batches).labels), device=device).float()
    is_bfloat16 = uses_bfloat16(task.task, label_counts.device)

    def take_step() -> None:
        batch = next(batches)
        with torch.autocast(label_counts.device.type, torch.bfloat16, enabled=is_bfloat16):
            outputs = tail(batch.activations.detach().requires_grad_().to(device))
        loss.compute(outputs.float(), batch.labels.to(device), label_counts).backward()
        optimizer.step()
        optimizer.zero_grad()

    return take_step


@click.command()
@click.option("--task", "task_file", type=Path, default=REFERENCE_TASK_FILE)
@click.option("--device", default="cpu", show_default=True)
@click.option("--rows", "row_counts", multiple=True, default=[32], show_default=True)
@click.option("--rounds", "round_count", default=10, show_default=True)
def main(task_file: Path, device: str, row_counts: list[int], round_count: int) -> None:
    tune_process()
    for row_count in row_counts:
        arguments = load_task(task_file), task_file.parent, device, row_count
        steps = {
            "PyTorch": create_plain_step(*arguments),
            "Replica": create_replica_step(*arguments),
        }
        durations: dict[str, list[float]] = {name: [] for name in steps}
        for _, (name, take_step) in itertools.product(range(round_count), steps.items()):
            take_step()
            for _ in range(
                3
            ):  # Each step waits for the device, since it copies a gradient from it.
                started_at = time.perf_counter()
                take_step()
                durations[name].append(1000 * (time.perf_counter() - started_at))
        print(f"{row_count} rows: median ms (10th-90th percentile)")
        for name, values in durations.items():
            deciles = statistics.quantiles(values, n=10)
            print(f"{name:10}{deciles[4]:7.2f} ({deciles[0]:.2f}-{deciles[8]:.2f})")


if __name__ == "__main__":
    main()
