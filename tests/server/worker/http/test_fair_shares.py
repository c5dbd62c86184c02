"""Unpaced clients on one worker's flow control and scheduler, in virtual time."""

import asyncio
import random
import time
from collections import Counter

import pytest

from cutlayer.server.worker.compute.scheduler import ReplicaScheduler
from cutlayer.server.worker.http.flow_control import FlowControl
from experiments.overload.clients import BATCH_SIZES
from experiments.overload.figures import compute_fair_shares
from tests.virtual_time import run_in_virtual_time

# The fixed seconds of a pass, its seconds for each row, its most rows, and the window's rows.
TAILS = {
    "reference": (0.004, 0.0003, 256, 384),
    "resnet18": (0.04, 0.002, 128, 384),
    "vit": (0.1, 0.16, 0, 12),
}


def simulate_worker(tail, batch_sizes, pauses):
    """Return the worst client's part of its max-min fair share, and the mean rows of a pass."""
    pass_seconds, row_seconds, max_pass_size, window_size = TAILS[tail]
    flow, scheduler, end_time = FlowControl(lambda: window_size), ReplicaScheduler(), 0.0
    generator, row_counts, pass_sizes = random.Random(0), Counter(), []

    def is_allowed(group):
        max_size = min(max_pass_size, flow.get_max_pass_size())
        return len(group) <= 8 and sum(size for size, _ in group) <= max_size

    async def send_batches(index, size):
        while row_counts.total() < 600 * len(batch_sizes):
            await asyncio.sleep(pauses[index] * generator.uniform(0.5, 1.5))
            credit, is_computed = flow.open_credit(index, size), asyncio.Event()
            await flow.reserve_body(credit, 1)
            await flow.reserve_rows(credit, size)
            await asyncio.sleep(0.0005)  # The node admits the step.
            if await scheduler.acquire(credit.finish_tag, True, (size, is_computed)):
                group = scheduler.take_group((size, is_computed), is_allowed)
                pass_sizes.append(sum(size for size, _ in group))
                await asyncio.sleep(pass_seconds + row_seconds * pass_sizes[-1])
                scheduler.release()
                for _, event in group:
                    event.set()
            await is_computed.wait()
            flow.release_rows(credit, 0)
            flow.mark_answered(credit, 0)
            row_counts[index] += size

    async def run_clients():
        nonlocal end_time
        await asyncio.gather(*(send_batches(*each) for each in enumerate(batch_sizes)))
        end_time = time.monotonic()

    run_in_virtual_time(run_clients())
    step_seconds = [
        pauses[i] + pass_seconds + size * row_seconds for i, size in enumerate(batch_sizes)
    ]
    demands = [size * end_time / each for size, each in zip(batch_sizes, step_seconds, strict=True)]
    shares = compute_fair_shares(demands, row_counts.total())
    min_share = min(row_counts[index] / share for index, share in enumerate(shares))
    return min_share, row_counts.total() / len(pass_sizes)


@pytest.mark.parametrize("tail", TAILS)
@pytest.mark.parametrize("client_count", [4, 6, 20])
@pytest.mark.parametrize("pause_seconds", [0.003, 0.04, 0.3])
def test_each_client_gets_most_of_its_fair_share(tail, client_count, pause_seconds):
    batch_sizes = (BATCH_SIZES * client_count)[:client_count]
    min_share, _ = simulate_worker(tail, batch_sizes, [pause_seconds] * client_count)
    assert min_share > 0.6


def test_equal_batches_share_passes_without_a_limit():
    min_share, mean_pass_size = simulate_worker("reference", [32] * 8, [0.003] * 8)
    assert min_share > 0.9 and mean_pass_size > 3.5 * 32


def test_occasional_small_batches_do_not_shorten_passes():
    min_share, mean_pass_size = simulate_worker("reference", [32] * 8 + [1], [0.003] * 8 + [0.3])
    assert min_share > 0.6 and mean_pass_size > 3.5 * 32
