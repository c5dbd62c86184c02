import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

from cutlayer.clinic.offline_model import fit_head
from cutlayer.protocol.task import ClinicSettings
from tests.clinic.test_classifier import describe_task


@pytest.mark.parametrize(("is_frozen", "expected_mean"), [(True, 5), (False, 0.5)])
def test_frozen_steps_do_not_count_as_updates_of_the_statistics(is_frozen, expected_mean):
    def backpropagate(activations, labels):
        activations.sum().backward()
        return 0.0

    clinic = ClinicSettings(freeze_head=is_frozen, head_weights="head.safetensors")
    head, dataset = nn.BatchNorm1d(1), TensorDataset(torch.tensor([[4.0], [6.0]]), torch.zeros(2))
    fit_head(describe_task(clinic), head, dataset, backpropagate, epochs=1, update_count=100)
    assert head.running_mean.item() == pytest.approx(expected_mean)
