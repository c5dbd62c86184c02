"""Building a head, and predictions that leave its training undisturbed."""

import copy
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import torch
from torch import nn

from cutlayer import Trainer
from cutlayer.clinic.classifier import Classifier
from cutlayer.clinic.models import build_head
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.task import ClinicSettings, TaskSettings
from tests.cli.clinic.test_releases import AdapterHead
from tests.clinic.test_trainer import LedgerClient, train

DESCRIPTION = TaskDescription(TaskSettings("unused:tail", (2,), 2), ClinicSettings())


def predict(head, images):
    return Classifier(DESCRIPTION, head, lambda rows: rows.flatten(1)[:, :2], ()).predict(images)


@pytest.mark.parametrize("has_adapter", [False, True])
def test_prediction_between_forward_and_backward_keeps_the_gradients(has_adapter):
    torch.manual_seed(0)
    first_layer = AdapterHead(is_merging=True) if has_adapter else nn.Conv2d(1, 64, 1)
    head = nn.Sequential(first_layer, nn.BatchNorm2d(64), nn.Conv2d(64, 2, 1), nn.BatchNorm2d(2))
    head[3].eval()
    expected_head, images = copy.deepcopy(head), torch.rand(4, 1, 16, 16)
    expected_head(images).square().sum().backward()
    loss = head(images).square().sum()
    predict(head, images)
    loss.backward()
    gradients, expected = (
        [parameter.grad for parameter in each.parameters()] for each in (head, expected_head)
    )
    torch.testing.assert_close(gradients, expected, rtol=0, atol=0)
    torch.testing.assert_close(head.state_dict(), expected_head.state_dict(), rtol=0, atol=0)
    assert [layer.training for layer in head] == [True, True, True, False]


@pytest.mark.parametrize("overlap_steps", [False, True])
@pytest.mark.parametrize("is_in_backward_pass", [False, True])
def test_prediction_in_another_thread_waits_for_a_training_pass(
    tmp_path, overlap_steps, is_in_backward_pass
):
    torch.manual_seed(0)
    head = nn.Sequential(nn.Linear(1, 2), nn.BatchNorm1d(2), nn.Linear(2, 2))
    expected_head, futures, early_futures = copy.deepcopy(head), [], []

    def start_prediction(*_):
        futures.append(executor.submit(predict, head, torch.ones(2, 1)))
        early_futures.extend(wait(futures[-1:], timeout=0.02).done)

    def intercept_pass(layer, inputs, outputs):
        if threading.current_thread() is training_thread:
            outputs.register_hook(start_prediction) if is_in_backward_pass else start_prediction()

    training_thread = threading.current_thread()
    head[0].register_forward_hook(intercept_pass)
    with ThreadPoolExecutor(1) as executor:
        for index, each in enumerate((head, expected_head)):
            (state_directory := tmp_path / str(index)).mkdir()
            train(None, trainer=Trainer(LedgerClient(state_directory, overlap_steps), each))
    assert [future.result().shape for future in futures] == [(2, 2)] * 16
    assert not early_futures
    torch.testing.assert_close(head.state_dict(), expected_head.state_dict(), rtol=0, atol=0)


def test_head_file_with_a_second_dot_gets_a_name_to_use(tmp_path):
    with pytest.raises(ConfigurationError, match=r"rename it to head_v2\.py"):
        build_head(DESCRIPTION, f"{tmp_path}/head.v2.py:build_head")
