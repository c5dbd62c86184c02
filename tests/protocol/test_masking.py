"""A masked gradient must give the head exactly the gradients that the full one gives."""

import pytest
import torch
from torch.nn import functional

from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import decode_batch, decode_gradient, encode_batch, encode_gradient


class ReluBackward0(torch.autograd.Function):
    """A straight-through ReLU, whose name resembles that of the built-in node."""

    forward = staticmethod(lambda context, values: values.relu())
    backward = staticmethod(lambda context, gradient: gradient)


MASKED_ENDINGS = {
    "relu": torch.relu,
    "in_place": lambda values: (values + 0).relu_(),
    "views": lambda values: values.relu().permute(0, 2, 3, 1).flatten(1).unsqueeze(2),
    "max_pool": lambda values: functional.max_pool2d(values.relu(), 2),
    "average_pool": lambda values: functional.avg_pool2d(values.relu(), 2),
    "bfloat16": lambda values: values.bfloat16().relu().float(),
}
UNMASKED_ENDINGS = {
    "zero_initialized": lambda values: values - values.detach(),
    "zero_gate_after_relu": lambda values: values.relu() * (values - values.detach()),
    "straight_through": lambda values: values + (values.relu() - values).detach(),
    "custom_function": ReluBackward0.apply,
    "shift_after_relu": lambda values: values.relu().clone().sub_(values.detach().relu()),
    "leaky_relu": lambda values: functional.leaky_relu(values - values.detach()),
    "pool_without_relu": lambda values: functional.max_pool2d(values - values.detach(), 2),
}


@pytest.mark.parametrize("name", [*MASKED_ENDINGS, *UNMASKED_ENDINGS])
def test_gradient_is_masked_only_where_the_head_discards_it(name):
    generator = torch.Generator().manual_seed(0)
    parameter = torch.randn(4, 8, 6, 6, generator=generator, requires_grad=True)
    activations = (MASKED_ENDINGS | UNMASKED_ENDINGS)[name](parameter)
    full_gradient = torch.randn(activations.shape, generator=generator)
    request = encode_batch(activations, torch.zeros(4).long(), "sparse")
    task = TaskSettings("model:build", activations.shape[1:], class_count=2)
    reply = encode_gradient(full_gradient, decode_batch(request, task, labeled=True))
    gradient = decode_gradient(b"".join(reply), request)

    assert (activations == 0).any()
    assert torch.equal(gradient == 0, (activations == 0) & (name in MASKED_ENDINGS))
    [expected] = torch.autograd.grad(activations, parameter, full_gradient, retain_graph=True)
    assert torch.equal(torch.autograd.grad(activations, parameter, gradient)[0], expected)
