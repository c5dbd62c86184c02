import pytest
import safetensors.torch
import torch
from torch import nn

from cutlayer.model.layout import Layout, build_tail
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.reference.model import build_tail as build_reference_tail
from tests.tail import sample_tails
from tests.tail.harness import TASK_DIRECTORY, create_task


def test_state_dict_survives_flattening_and_safetensors_exactly():
    module = sample_tails.IrregularTail()
    layout = Layout(module)
    state_dict = layout.build_state_dict(layout.flatten_state(module.state_dict()), 0)
    restored = safetensors.torch.load(safetensors.torch.save(state_dict))
    torch.testing.assert_close(restored, module.state_dict(), rtol=0, atol=0)


def test_slots_omit_frozen_parameters_and_hold_tied_ones_once():
    module = sample_tails.IrregularTail()
    layout = Layout(module)
    assert layout.parameter_count == sum(p.numel() for p in module.parameters() if p.requires_grad)
    assert layout.size - layout.slot_size > module.frozen.weight.numel()


def test_muon_applies_to_all_matrices_but_the_output_layer():
    matrices = Layout(build_reference_tail()).hidden_matrices
    assert [entry.names for entry in matrices] == [("0.weight",), ("3.weight",), ("7.weight",)]


@pytest.mark.parametrize(
    ("state_dict", "message"),
    [
        ({"weight": torch.ones(2, 2)}, "lack the tail's tensor 'bias'"),
        ({"weight": torch.ones(2, 3), "bias": torch.ones(2)}, r"shape \(2, 3\)"),
        ({"weight": torch.ones(2, 2), "bias": torch.ones(2), "extra": torch.ones(1)}, "extra"),
        ({"weight": torch.ones(2, 2), "bias": torch.full((2,), torch.nan)}, "NaN"),
    ],
)
def test_mismatched_weights_are_refused(state_dict, message):
    with pytest.raises(ConfigurationError, match=message):
        Layout(nn.Linear(2, 2)).flatten_state(state_dict)


def test_float64_parameters_are_refused():
    with pytest.raises(ConfigurationError, match=r"use torch\.float32"):
        Layout(nn.Linear(2, 2).double())


@pytest.mark.parametrize(
    "name", ["missing", "CLASS_COUNT", "compute_linear_loss", "torch.initial_seed"]
)
def test_function_that_builds_no_module_is_refused(name):
    with pytest.raises(ConfigurationError, match=name):
        build_tail(create_task(name), TASK_DIRECTORY)
