"""Bytes and CPU time for each sample in every wire format, with a briefly trained reference model.

Run `python -m experiments.wire_formats [FORMAT]...`.
"""

import statistics
import time
from collections.abc import Callable
from functools import partial
from typing import Any, get_args

import click
import torch
from torch.nn import functional

from cutlayer.protocol import tensors
from cutlayer.protocol.task import WireFormat, load_task
from cutlayer.system.runtime import tune_process
from experiments.learning.learner import create_learners
from experiments.learning.sequential import SequentialTail

TRAINING_STEP_COUNT = 300
BATCH_COUNT = 60


@click.command(help=__doc__)
@click.argument("wire_formats", nargs=-1, type=click.Choice(get_args(WireFormat)))
@click.option("--batch-size", type=click.IntRange(1, 512), default=32, show_default=True)
def measure_formats(wire_formats: tuple[WireFormat, ...], batch_size: int) -> None:
    tune_process()
    [learner] = create_learners("synthetic", 1, range(1))
    tail = SequentialTail(1, 1e-3, 2 * TRAINING_STEP_COUNT)
    tail.train([learner], TRAINING_STEP_COUNT)
    samples = learner.data.source.generate_test_samples(BATCH_COUNT * batch_size)
    decode_batch = partial(tensors.decode_batch, labeled=True, dtype=torch.bfloat16)
    task = load_task().task
    figures: dict[str, list[float]] = {}

    def time_call(name: str, function: Callable[..., Any], *arguments: object) -> Any:
        start_time = time.perf_counter()
        result = function(*arguments)
        figures.setdefault(f"{name}_us", []).append(1e6 * (time.perf_counter() - start_time))
        return result

    for wire_format in wire_formats or get_args(WireFormat):
        figures = {"bytes_up": [], "bytes_down": []}
        for images, labels in zip(*(each.split(batch_size) for each in samples), strict=True):
            activations = learner.head(images)
            request = time_call("encode", tensors.encode_batch, activations, labels, wire_format)
            batch = time_call("server_decode", decode_batch, bytearray(request), task)
            inputs = batch.activations.requires_grad_()
            loss = functional.cross_entropy(tail.module(inputs.float()), labels)
            [gradient] = torch.autograd.grad(loss, inputs)
            parts = time_call("server_encode", tensors.encode_gradient, gradient, batch)
            reply = bytearray().join(parts)
            time_call("decode", tensors.decode_gradient, reply, request)
            figures["bytes_up"].append(len(request))
            figures["bytes_down"].append(len(reply))
        medians = {name: statistics.median(values) / batch_size for name, values in figures.items()}
        print(wire_format, *(f"{name}={median:.1f}" for name, median in medians.items()))


if __name__ == "__main__":
    measure_formats()
