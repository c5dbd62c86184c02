import json

import pytest
import torch

from cutlayer.model.graph import OPERATORS, build_graph_module
from cutlayer.protocol.errors import ConfigurationError


def build_module(target="relu.default", **changes):
    operation = {"name": "output", "target": target, "arguments": [{"name": "<input>"}]}
    graph = {"layers": {}, "tensors": {}, "operations": [operation], "format_version": 1}
    return build_graph_module(json.dumps(graph | changes))


def test_format_1_is_readable():
    assert build_module()(torch.tensor([-1.0, 2])).tolist() == [0, 2]


@pytest.mark.parametrize(
    "changes",
    [
        {"target": "cos.default"},
        {"target": "builtins.print"},
        {"target": "eval"},
        {"layers": {"layer": {"type": "LSTM", "options": {}}}},
        {"layers": {"forward": {"type": "Dropout", "options": {}}}},
        {"layers": {"__class__.layer": {"type": "Dropout", "options": {}}}},
        {"format_version": 2},
    ],
)
def test_description_can_name_only_listed_layers_and_operators(changes):
    with pytest.raises(ConfigurationError, match="description is invalid"):
        build_module(**changes)


@pytest.mark.parametrize(
    "options", [{}, {"scale": 0.9}, {"is_causal": True}, {"attn_mask": torch.eye(5, 5).bool()}]
)
def test_attention_in_bfloat16_matches_pytorch_in_float32(options):
    inputs = torch.randn(3, 2, 4, 5, 8, generator=torch.Generator().manual_seed(0))
    expected = torch.nn.functional.scaled_dot_product_attention(*inputs, **options)
    with torch.autocast("cpu"):
        actual = OPERATORS["scaled_dot_product_attention.default"](*inputs, **options)
    assert (actual - expected).norm() < 0.01 * expected.norm()


@pytest.mark.parametrize("output_size", [[1, 1], [2, 1]])
def test_pooling_under_autocast_matches_pytorch(output_size):
    inputs = torch.arange(120.0).view(2, 3, 4, 5)
    with torch.autocast("cpu"):
        actual = OPERATORS["adaptive_avg_pool2d.default"](inputs, output_size)
    assert torch.equal(actual, torch.nn.functional.adaptive_avg_pool2d(inputs, output_size))
