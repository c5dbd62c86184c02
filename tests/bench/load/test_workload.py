import heapq

import pytest
import torch

from cutlayer.bench.counting import tail as counting
from cutlayer.bench.history.events import Phase
from cutlayer.bench.load.pacer import StepPacer
from cutlayer.bench.load.workload import BatchSource, GradientInspector
from cutlayer.protocol.formats.dense import quantize_int8
from cutlayer.protocol.task import load_task

TASK = load_task(counting.COUNTING_TASK_FILE).task


def train_tail(tail, activations, labels):
    activations = activations.clone().requires_grad_()
    tail.zero_grad()
    counting.compute_loss(tail(activations), labels).backward()
    tail.counts.data -= tail.counts.grad
    return activations.grad


def test_counting_tail_counts_batches_and_shows_its_weights():
    tail, source = counting.CountingTail(), BatchSource(TASK, seed=0)
    for row, number in [(3, 0), (3, 65), (5, 2), (5, 2)]:
        batch = source.make_batch(row, number, 8)
        gradient = train_tail(tail, batch.activations, batch.labels)
    assert tail.counts.nonzero().tolist() == [[3, 0], [3, 1], [5, 2]]
    assert tail.counts[5, 2] == 2
    error_text, view = GradientInspector(TASK, 5).inspect_gradient(batch, gradient)
    assert (error_text, view.own_count, view.total_count) == ("", 1, 3)


def test_cached_samples_count_nothing():
    tail, batch = counting.CountingTail(), BatchSource(TASK, seed=0).make_batch(0, 0, 8)
    values, scale = quantize_int8(batch.activations)
    train_tail(tail, values * scale, batch.labels)
    assert not tail.counts.any()


@pytest.mark.parametrize(
    "damage",
    [
        lambda gradient: gradient.flip(0),
        lambda gradient: gradient[1:],
        lambda gradient: gradient * torch.nan,
        lambda gradient: gradient.flatten(1).index_fill(1, torch.tensor(counting.LABEL), 7),
    ],
)
def test_wrong_gradient_is_reported(damage):
    batch = BatchSource(TASK, seed=0).make_batch(0, 0, 8)
    gradient = damage(train_tail(counting.CountingTail(), batch.activations, batch.labels))
    gradient = gradient.reshape(-1, *TASK.activation_shape)
    assert GradientInspector(TASK, 0).inspect_gradient(batch, gradient)[0]


def test_older_weights_are_reported():
    tail, inspector = counting.CountingTail(), GradientInspector(TASK, 0)
    batch = BatchSource(TASK, seed=0).make_batch(1, 0, 8)
    old, new = (train_tail(tail, batch.activations, batch.labels) for _ in range(2))
    views = [inspector.inspect_gradient(batch, gradient)[1] for gradient in (new, old)]
    assert [view.decreased_row_count for view in views] == [0, 1]


@pytest.mark.parametrize(("rate", "busy_rate"), [(200, 100), (4000, 640)])
def test_pacer_meets_the_rate_with_a_busy_client(rate, busy_rate):
    """Every step takes 0.1 s, so without pauses the busy client sends 640 samples/s."""
    pacer = StepPacer([Phase(0, 30, 130, rate)], share=1.0, busy_share=0.5, seed=0)
    ready_clients = [(1.0, index) for index in range(50)]
    totals = {True: 0, False: 0}
    while ready_clients[0][0] < 130:
        now, index = heapq.heappop(ready_clients)
        is_busy = index == 0
        sample_count = 64 if is_busy else 30
        send_at = max(now, pacer.reserve_slot(now, sample_count, is_busy))
        totals[is_busy] += sample_count * (30 <= send_at < 130)
        heapq.heappush(ready_clients, (send_at + 0.1, index))
    assert sum(totals.values()) / 100 == pytest.approx(rate, rel=0.03)
    assert totals[True] / 100 == pytest.approx(busy_rate, rel=0.03)
