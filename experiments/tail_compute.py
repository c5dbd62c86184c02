"""Time the reference tail on one core against that core's peak. See journal/tail-compute.md.

    python -m experiments.tail_compute [--rows 32] [--compile]

The variants take turns, a few calls each, so that drift affects all alike.
"""

import itertools
import statistics
import time
from collections.abc import Callable
from functools import partial

import click
import numpy as np
import torch
from torch import nn
from torch.nn import functional

from cutlayer.protocol.task import REFERENCE_TASK_FILE, load_task
from cutlayer.protocol.tensors import decode_batch, encode_batch, encode_tensor
from cutlayer.reference.model import ACTIVATION_SHAPE, CLASS_COUNT, build_tail
from cutlayer.system.runtime import tune_process
from cutlayer.tail.merge import create_merge_rule
from cutlayer.tail.replica import Replica

# Three passes, each of two operations per weight and output position.
FLOPS_PER_SAMPLE = 6 * (64 * 64 * 9 * 64 + 128 * 64 * 9 * 16 + 2048 * 64 + 64 * 10)
# Several inputs, so that none is still in the L2 cache when its turn comes.
INPUT_COUNT = 7
POOLED_BATCH_COUNT = 4


def create_pass(tail: nn.Module, row_count: int, bfloat16: bool = False) -> Callable[[], object]:
    """Return a function that runs forward and backward, and returns a contiguous gradient."""
    shape = (row_count, *ACTIVATION_SHAPE)
    inputs = itertools.cycle([torch.rand(shape, requires_grad=True) for _ in range(INPUT_COUNT)])
    labels, parameters = torch.randint(CLASS_COUNT, (row_count,)), list(tail.parameters())

    def run_pass() -> torch.Tensor:
        activations = next(inputs)
        with torch.autocast("cpu", enabled=bfloat16):
            loss = functional.cross_entropy(tail(activations), labels)
        return torch.autograd.grad(loss, [activations, *parameters])[0].contiguous()

    return run_pass


def create_pooled_passes(row_count: int) -> dict[str, Callable[[], object]]:
    """Return ways to get the gradients of POOLED_BATCH_COUNT batches that total `row_count` rows.

    Clipping needs each batch's own weight gradient, which the plain pass over all rows lacks.
    """
    tail, shape = build_tail(), (POOLED_BATCH_COUNT, row_count // POOLED_BATCH_COUNT)
    activations = torch.rand(*shape, *ACTIVATION_SHAPE, requires_grad=True)
    labels, parameters = torch.randint(CLASS_COUNT, shape), dict(tail.named_parameters())
    run_small_pass = create_pass(tail, shape[1])

    def compute_loss(weights: dict, rows: torch.Tensor, row_labels: torch.Tensor) -> torch.Tensor:
        return functional.cross_entropy(torch.func.functional_call(tail, weights, rows), row_labels)

    def run_shared_forward() -> None:
        outputs = tail(activations.flatten(0, 1)).unflatten(0, shape)
        for loss in map(functional.cross_entropy, outputs, labels):
            torch.autograd.grad(loss, [activations, *parameters.values()], retain_graph=True)

    differentiate_each = torch.vmap(torch.func.grad(compute_loss, (0, 1)), (None, 0, 0))
    weights = {name: parameter.detach() for name, parameter in parameters.items()}
    return {
        "batches in turn": lambda: [run_small_pass() for _ in range(POOLED_BATCH_COUNT)],
        "batches by vmap": partial(differentiate_each, weights, activations.detach(), labels),
        "batches, one forward": run_shared_forward,
    }


def create_server_stages(row_count: int) -> dict[str, Callable[[], object]]:
    task = load_task()
    replica = Replica(task, REFERENCE_TASK_FILE.parent)
    rule = create_merge_rule(task, replica.layout)
    state = rule.create_state(replica.layout.flatten_state(build_tail().state_dict()))
    activations = torch.rand(row_count, *ACTIVATION_SHAPE)
    body = bytearray(encode_batch(activations, torch.randint(CLASS_COUNT, (row_count,)), "float32"))
    decode = partial(decode_batch, body, task.task, labeled=True)
    slot = np.empty(replica.layout.slot_size, np.float32)
    train = partial(replica.train, decode(), (), slot)
    train()
    counts = {"batch_count": 9, "replica_count": 9, "merged_sample_count": 0}
    compute_update = partial(rule.compute_update, state, [rule.encode_sum(slot)] * 9, **counts)
    return {
        "decode_batch": decode,
        "Replica.train": train,
        "encode_tensor": partial(encode_tensor, "gradient", activations, "float32"),
        "encode_sum": partial(rule.encode_sum, slot),
        "compute_update, 9 sums": compute_update,
        "apply_update": partial(rule.apply_update, state, compute_update()),
    }


@click.command()
@click.option("--rows", "row_count", default=32, show_default=True)
@click.option("--rounds", "round_count", default=30, show_default=True)
@click.option("--compile", "with_compile", is_flag=True, help="Add torch.compile; needs g++.")
def main(row_count: int, round_count: int, with_compile: bool) -> None:
    tune_process()
    # The same number of operations as oneDNN matrix products whose operands fit in the L2 cache.
    matrix = torch.rand(192, 192)
    multiply = partial(torch.ops.mkldnn._linear_pointwise, matrix, matrix, None, "none", [], "")
    product_count = round(row_count * FLOPS_PER_SAMPLE / (2 * 192**3))
    variants = {
        "roofline": lambda: [multiply().shape for _ in range(product_count)],
        "PyTorch": create_pass(build_tail(), row_count),
        "channels-last": create_pass(build_tail().to(memory_format=torch.channels_last), row_count),
        "bfloat16 autocast": create_pass(build_tail(), row_count, bfloat16=True),
    }
    if with_compile:
        variants["torch.compile"] = create_pass(torch.compile(build_tail()), row_count)
    variants |= create_pooled_passes(row_count) | create_server_stages(row_count)
    durations: dict[str, list[float]] = {name: [] for name in variants}
    for _, (name, function) in itertools.product(range(round_count), variants.items()):
        function()
        for _ in range(3):
            started_at = time.thread_time()
            function()
            durations[name].append(1000 * (time.thread_time() - started_at))
    print(f"{row_count} rows: median ms (10th-90th percentile)")
    for name, values in durations.items():
        deciles = statistics.quantiles(values, n=10)
        print(f"{name:23}{deciles[4]:6.2f} ({deciles[0]:.2f}-{deciles[8]:.2f})")


if __name__ == "__main__":
    main()
