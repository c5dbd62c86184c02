import copy
import math
from concurrent.futures import Future
from types import SimpleNamespace

import pytest
import torch
from torch import nn

from cutlayer import (
    BatchTooLargeError,
    ConfigurationError,
    InvalidBatchError,
    OutcomeUnknownError,
    PendingStep,
    StepConflictError,
    StepExpiredError,
    StepGapError,
)
from cutlayer.clinic.head_rules import step_head_optimizer
from cutlayer.clinic.running_statistics import discard_initial_statistics
from cutlayer.clinic.step_pipeline import StepPipeline
from cutlayer.protocol.task import ClinicSettings

BATCHES = [(torch.arange(8.0).view(4, 2) ** power, torch.zeros(4)) for power in (1, 2, 0.5)]
OVERLAP = ClinicSettings(overlap_steps=True)


class EchoClient:
    """Returns the activations as their gradient. Steps after `last_answered_id` stay in flight."""

    def __init__(self, events, last_answered_id=99, errors=None, latencies=None):
        self.events, self.futures, self.last_answered_id = events, [], last_answered_id
        self.errors, self.latencies = errors or {}, latencies or {}

    def flush(self, timeout):
        pass

    def start_submission(self, activations, labels, step_id, mode, record_digest):
        self.events.append(f"send {step_id}")
        self.futures.append(Future())
        if step_id in self.errors:
            self.futures[-1].set_exception(self.errors[step_id])
        elif step_id <= self.last_answered_id:
            latency = self.latencies.get(step_id, 0.0)
            step = PendingStep(step_id, activations.detach(), 0.0, None, latency)
            self.futures[-1].set_result(step)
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
            if overlap_steps and len(snapshots) == 3:
                for weight, previous in zip(
                    snapshots[2].parameters(), snapshots[1].parameters(), strict=True
                ):
                    weight.data += 0.9 * (weight.data - previous.data)
            yield batch

    pipeline = StepPipeline(EchoClient(events), head, ClinicSettings(overlap_steps=overlap_steps))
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
    client = EchoClient([], errors={2: error_type(), 3: StepGapError()})
    pipeline = StepPipeline(client, nn.Linear(2, 2), OVERLAP)
    assert [step.step_id for *_, step in pipeline.run_steps(2 * BATCHES, 1)] == [1]
    assert pipeline.first_failed_id == 2 and client.events == ["send 1", "send 2", "send 3"]


def create_refused_resend_pipeline(max_batch_size):
    """The gradient of step 1 has arrived, and then the servers refuse its resend."""
    error = OutcomeUnknownError()
    error.unknown_step_ids, error.__cause__ = (1,), BatchTooLargeError()
    client = EchoClient([], errors={2: error, 3: StepGapError()})
    session = SimpleNamespace(task=SimpleNamespace(max_batch_size=max_batch_size))
    client.get_session = lambda timeout: session
    return StepPipeline(client, nn.Linear(2, 2), OVERLAP)


def test_resend_above_a_lowered_batch_limit_ends_the_pipeline():
    pipeline = create_refused_resend_pipeline(max_batch_size=3)
    assert [step.step_id for *_, step in pipeline.run_steps(BATCHES, 1)] == [1]
    assert pipeline.first_failed_id == 1


def test_refused_resend_within_the_batch_limit_is_an_error():
    with pytest.raises(OutcomeUnknownError):
        list(create_refused_resend_pipeline(max_batch_size=4).run_steps(BATCHES, 1))


class CustomLayer(nn.Linear):
    pass


@pytest.mark.parametrize(
    ("layer_type", "threshold", "expected_ids"),
    [(nn.Linear, 0.2, [21, 22, 23, 27, 28]), (nn.Linear, math.inf, []), (CustomLayer, 0.2, [])],
)
def test_overlap_lasts_while_gradients_are_slow(layer_type, threshold, expected_ids):
    client = EchoClient([], latencies=dict.fromkeys([*range(1, 23), 24, 25, 26, 27], 0.3))
    settings = ClinicSettings(overlap_above_seconds=threshold)
    steps = StepPipeline(client, layer_type(2, 2), settings).run_steps(11 * BATCHES, 1)
    late_ids = [step.step_id for *_, step in steps if len(client.futures) > step.step_id]
    assert late_ids == expected_ids


def train_head(head, batches, settings=OVERLAP, client=None):
    """Yield after each update, where Trainer can save a checkpoint."""
    optimizer = torch.optim.Adam(head.parameters())
    pipeline = StepPipeline(client or EchoClient([]), head, settings)
    for activations, _, step in pipeline.run_steps(batches, 1):
        activations.backward(step.gradient)
        step_head_optimizer(optimizer, step.step_id)
        yield


@pytest.mark.parametrize("shared_part", ["layer", "weight"])
def test_overlap_trains_every_parameter_of_a_head_with_shared_parts(shared_part):
    torch.manual_seed(0)
    head = nn.Sequential(nn.Linear(2, 2), nn.Tanh(), nn.Linear(2, 2))
    if shared_part == "layer":
        head[2] = head[0]
    else:
        head[2].weight = head[0].weight
    parameters = list(head.parameters())
    previous_head = copy.deepcopy(head)
    for _ in train_head(head, 2 * BATCHES):
        assert list(map(id, head.parameters())) == list(map(id, parameters))
        assert not any(map(torch.equal, parameters, previous_head.parameters()))
        previous_head = copy.deepcopy(head)


@pytest.mark.parametrize("overlap_steps", [False, True])
@pytest.mark.parametrize("value", [math.nan, 1e6, 1e30])
def test_rejected_batch_leaves_no_trace_in_the_running_statistics(overlap_steps, value):
    head = nn.Sequential(nn.BatchNorm1d(2), nn.Linear(2, 2))
    expected_layer = copy.deepcopy(head[0])
    expected_layer(BATCHES[0][0])
    batches = [BATCHES[0], (value * BATCHES[1][0], BATCHES[1][1]), BATCHES[2]]
    client = EchoClient([], errors={2: InvalidBatchError()})
    with pytest.raises(InvalidBatchError):
        for _ in train_head(head, batches, ClinicSettings(overlap_steps=overlap_steps), client):
            assert all(buffer.isfinite().all() for buffer in head.buffers())
    torch.testing.assert_close(list(head.buffers()), list(expected_layer.buffers()))


def test_accepted_batch_with_a_nonfinite_gradient_changes_no_weight():
    head = nn.Sequential(nn.Linear(1, 2), nn.Tanh())
    expected_weights = copy.deepcopy(head.state_dict())
    with pytest.raises(ConfigurationError, match="update 1 has NaN"):
        list(train_head(head, [(torch.tensor([[math.inf]]), torch.zeros(1))]))
    torch.testing.assert_close(head.state_dict(), expected_weights)


def test_training_replaces_stored_statistics_that_are_not_finite():
    head, images = nn.BatchNorm1d(2), BATCHES[0][0]
    head.running_mean[0] = math.nan
    with discard_initial_statistics(head, update_count=100):
        head(images)
    torch.testing.assert_close(head.running_mean, images.mean(0))


def test_closing_cancels_the_step_in_flight():
    client = EchoClient([], last_answered_id=1)
    steps = StepPipeline(client, nn.Linear(2, 2), OVERLAP).run_steps(BATCHES, 1)
    next(steps)
    steps.close()
    assert client.futures[1].cancelled()


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
def test_torchscript_head_trains_although_the_task_asks_for_overlap():
    pipeline = StepPipeline(EchoClient([]), torch.jit.script(nn.Linear(2, 2)), OVERLAP)
    assert [step.step_id for *_, step in pipeline.run_steps(BATCHES, 1)] == [1, 2, 3]
