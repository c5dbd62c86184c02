import copy
from concurrent.futures import Future

import pytest
import torch
from torch import nn

from cutlayer import StepConflictError, StepExpiredError, StepResult
from cutlayer.client.step_pipeline import StepPipeline

BATCHES = [(torch.arange(8.0).view(4, 2) ** power, torch.zeros(4)) for power in (1, 2, 0.5)]


class EchoClient:
    """Returns the activations as their gradient. Steps after `last_answered_id` stay in flight."""

    def __init__(self, events, last_answered_id=3):
        self.events, self.futures, self.last_answered_id = events, [], last_answered_id

    def start_step(self, activations, labels, step_id, timeout):
        assert all(future.done() for future in self.futures)
        self.events.append(f"send {step_id}")
        self.futures.append(Future())
        if step_id <= self.last_answered_id:
            self.futures[-1].set_result(StepResult(step_id, 0, activations.detach(), 0.0, False))
        return self.futures[-1]


@pytest.mark.parametrize(
    ("overlap_steps", "expected_events"),
    [
        (False, "head, send 1, update 1, head, send 2, update 2, head, send 3, update 3"),
        (True, "head, send 1, head, send 2, update 1, head, send 3, update 2, update 3"),
    ],
)
def test_each_gradient_uses_the_weights_of_its_forward_pass(overlap_steps, expected_events):
    torch.manual_seed(0)
    head = nn.Sequential(nn.Linear(2, 3), nn.BatchNorm1d(3), nn.Tanh(), nn.Linear(3, 2))
    events, snapshots = [], []

    def load_batches():
        for batch in BATCHES:
            events.append("head")
            snapshots.append(copy.deepcopy(head))
            yield batch

    pipeline = StepPipeline(EchoClient(events), head, overlap_steps)
    for index, (activations, _, result) in enumerate(pipeline.run_steps(load_batches(), 1)):
        events.append(f"update {result.step_id}")
        activations.backward(result.gradient)
        snapshots[index](BATCHES[index][0]).backward(result.gradient)
        for parameter, expected in zip(
            head.parameters(), snapshots[index].parameters(), strict=True
        ):
            torch.testing.assert_close(parameter.grad, expected.grad)
            with torch.no_grad():
                parameter -= parameter.grad
        head.zero_grad()
    assert ", ".join(events) == expected_events
    assert head[1].num_batches_tracked == 3 and head[1].running_mean.any()


@pytest.mark.parametrize("error_type", [StepConflictError, StepExpiredError])
def test_step_id_that_is_already_used_ends_the_pipeline(error_type):
    client = EchoClient([], last_answered_id=1)
    steps = StepPipeline(client, nn.Linear(2, 2), True).run_steps(BATCHES, 1)
    next(steps)
    client.futures[1].set_exception(error_type())
    assert list(steps) == [] and client.events == ["send 1", "send 2"]


def test_closing_cancels_the_step_in_flight():
    client = EchoClient([], last_answered_id=1)
    steps = StepPipeline(client, nn.Linear(2, 2), True).run_steps(BATCHES, 1)
    next(steps)
    steps.close()
    assert client.futures[1].cancelled()
