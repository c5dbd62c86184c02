from collections import OrderedDict

import pytest
import torch
import transformers
from torch import nn

from cutlayer.pretrained.cutting import split_model
from cutlayer.pretrained.hub import HubModel
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.tail.cpu.layers import Bfloat16Layers

VIT_SIZES = {"hidden_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2, "patch_size": 8}
CNN_SIZES = {"hidden_sizes": [8, 16], "depths": [1, 1]}


class Function(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.forward = function


def create_model(function=torch.relu):
    torch.manual_seed(0)
    layers = OrderedDict(
        padding=nn.ZeroPad2d(1),
        first=nn.Conv2d(3, 4, 3),
        function=Function(function),
        second=nn.Conv2d(4, 4, 3),
        norm=nn.GroupNorm(2, 4),
        dropout=nn.Dropout(0.5),
    )
    return nn.Sequential(layers)


@pytest.mark.parametrize(
    ("config", "layer"),
    [
        (transformers.ResNetConfig(embedding_size=8, **CNN_SIZES), "encoder.stages.1"),
        (transformers.ConvNextConfig(num_stages=2, **CNN_SIZES), "encoder.stages.1"),
        (transformers.Dinov2Config(image_size=64, **VIT_SIZES), "encoder.layer.1"),
    ],
)
def test_parts_have_the_models_outputs_and_gradients(tmp_path, config, layer):
    torch.manual_seed(0)
    transformers.AutoModel.from_config(config).save_pretrained(tmp_path)
    original = HubModel(str(tmp_path), class_count=3)
    model = split_model(original, layer, (3, 32, 32), original.prefixes)
    head, tail = model.head.build_module().train(), model.tail.build_module()
    for row_count in (1, 5):
        images = torch.randn(row_count, 1, 32, 32, requires_grad=True)
        actual, expected = tail(head(images)), original(images.expand(-1, 3, -1, -1))
        torch.testing.assert_close(actual, expected)
        gradients = [torch.autograd.grad(each.sum(), images) for each in (actual, expected)]
        torch.testing.assert_close(*gradients)
    assert next(iter(model.tail.graph.layers)).startswith(layer)
    assert not any(name.startswith(layer) for name in head.state_dict())
    assert len(Bfloat16Layers(tail).packed_weights) >= 4


def test_backbone_under_another_name_is_refused(tmp_path):
    config = transformers.ResNetConfig(embedding_size=8, **CNN_SIZES)
    model = transformers.ResNetPreTrainedModel(config)
    model.backbone = transformers.ResNetModel(config)
    model.save_pretrained(tmp_path)
    with pytest.raises(ConfigurationError, match=r"resnet\.embedder.*would be random"):
        HubModel(str(tmp_path), class_count=3)


def test_only_the_classifier_may_have_another_shape(tmp_path):
    config = transformers.ResNetConfig(embedding_size=8, num_labels=5, **CNN_SIZES)
    transformers.ResNetForImageClassification(config).save_pretrained(tmp_path)
    assert HubModel(str(tmp_path), class_count=3)(torch.zeros(1, 3, 32, 32)).shape == (1, 3)
    config.num_channels = 1
    config.save_pretrained(tmp_path)
    with pytest.raises(ConfigurationError, match="for 1 tensors"):
        HubModel(str(tmp_path), class_count=3)


def test_backbone_may_lack_the_final_layer_norm(tmp_path):
    config = transformers.ConvNextConfig(num_stages=2, **CNN_SIZES)
    backbone = transformers.ConvNextBackbone(config)
    backbone.save_pretrained(tmp_path)
    weights = HubModel(str(tmp_path), class_count=3).model.base_model.encoder.state_dict()
    saved_encoder = next(m for name, m in backbone.named_modules() if name.endswith("encoder"))
    torch.testing.assert_close(weights, saved_encoder.state_dict())


def test_head_repeats_an_input_that_no_convolution_reads_and_tail_keeps_dropout():
    original, images = create_model(), torch.randn(2, 1, 8, 8)
    model = split_model(original, "second", (3, 8, 8))
    tail, activations = model.tail.build_module(), model.head.build_module()(images)
    torch.testing.assert_close(tail(activations), original(images.repeat(1, 3, 1, 1)))
    assert (tail.train()(activations) == 0).any()


@pytest.mark.parametrize("layer", [None, "third", "first"])
def test_invalid_layer_lists_the_valid_ones(layer):
    with pytest.raises(ConfigurationError, match=r"start with:\n  second\n  norm"):
        split_model(create_model(), layer, (3, 8, 8))


def test_unsupported_operator_is_named():
    with pytest.raises(ConfigurationError, match=r"cos\.default"):
        split_model(create_model(torch.cos), "second", (3, 8, 8))


def test_description_that_computes_other_outputs_is_refused():
    def change_through_view(values):
        values[:, 0].add_(5)
        return values

    with pytest.raises(ConfigurationError, match="differ from the original's"):
        split_model(create_model(change_through_view), "second", (3, 8, 8))


def create_scaled_model(factor):
    return create_model().append(Function(lambda values: values * factor))


def test_model_with_very_small_outputs_is_split():
    original, images = create_scaled_model(1e-30), torch.randn(2, 1, 8, 8)
    model = split_model(original, "second", (3, 8, 8))
    actual = model.tail.build_module()(model.head.build_module()(images))
    torch.testing.assert_close(1e30 * actual, 1e30 * original(images.repeat(1, 3, 1, 1)))


@pytest.mark.parametrize("factor", [0.0, float("inf")])
def test_model_without_usable_outputs_is_refused_with_the_cause(factor):
    with pytest.raises(ConfigurationError, match="all zero or not finite"):
        split_model(create_scaled_model(factor), "second", (3, 8, 8))
