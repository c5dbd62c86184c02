import torch
from torch.nn.utils import parameters_to_vector

from cutlayer.reference.model import ACTIVATION_SHAPE, CLASS_COUNT, build_head, build_tail


def build_head_weights(seed=None):
    torch.manual_seed(0)
    return parameters_to_vector(build_head(seed).parameters())


def test_shapes_and_parameter_count():
    activations = build_head()(torch.zeros(3, 1, 64, 64))
    tail = build_tail()
    assert activations.shape == (3, *ACTIVATION_SHAPE)
    assert tail(activations).shape == (3, CLASS_COUNT)
    assert len(parameters_to_vector(tail.parameters())) == 242_954


def test_head_is_private_even_when_the_global_seed_is_known():
    assert not torch.equal(build_head_weights(), build_head_weights())


def test_explicit_seed_reproduces_the_head():
    assert torch.equal(build_head_weights(7), build_head_weights(7))
    assert not torch.equal(build_head_weights(7), build_head_weights(8))
