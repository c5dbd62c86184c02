"""A masked gradient must give the head exactly the gradients that the full one gives."""

import pytest
import torch
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import (
    compute_batch_digest,
    decode_batch,
    decode_gradient,
    encode_batch,
    encode_gradient,
)


class ReluBackward0(torch.autograd.Function):
    """A straight-through ReLU, whose name resembles that of the built-in node."""

    forward = staticmethod(lambda context, values: values.relu())
    backward = staticmethod(lambda context, gradient: gradient)


def follow_relu(modify_activations, pool=lambda values: values):
    def run_ending(values):
        activations = pool(values.relu())
        with torch.no_grad():
            modify_activations(activations)
        return activations

    return run_ending


def register_centering_hook(activations):
    activations.register_hook(lambda gradient: gradient - gradient.mean())


MASKED_ENDINGS = {
    "relu": torch.relu,
    "in_place": lambda values: (values + 0).relu_(),
    "data_rounded_in_place": follow_relu(lambda values: values.data.round_()),
}
UNMASKED_ENDINGS = {
    "views": lambda values: values.relu().permute(0, 2, 3, 1).flatten(1).unsqueeze(2),
    "max_pool": lambda values: functional.max_pool2d(values.relu(), 2),
    "average_pool": lambda values: functional.avg_pool2d(values.relu(), 2),
    "bfloat16": lambda values: values.bfloat16().relu().float(),
    "float8": lambda values: (values / 100).relu().to(torch.float8_e4m3fn).float(),
    "data_replaced": follow_relu(lambda values: setattr(values, "data", values.round())),
    "clamped_without_gradient": follow_relu(
        lambda values: values.sub_(0.5).clamp_(min=0), torch.nn.MaxPool2d(1)
    ),
    "tensor_hook": follow_relu(register_centering_hook),
    "hook_before_copy": lambda values: follow_relu(register_centering_hook)(values).clone(),
    "node_hook": follow_relu(lambda values: values.grad_fn.register_hook(lambda _, given: given)),
    "node_prehook": follow_relu(
        lambda values: values.grad_fn.register_prehook(lambda given: (given[0].flip(0),))
    ),
    "checkpoint": lambda values: checkpoint(torch.relu, values, use_reentrant=False),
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


def test_batch_can_be_encoded_again_after_its_backward_pass():
    activations, labels = torch.randn(4, 8, requires_grad=True).relu(), torch.zeros(4).long()
    expected_digest = compute_batch_digest(encode_batch(activations, labels, "sparse"))
    activations.sum().backward()
    assert compute_batch_digest(encode_batch(activations, labels, "sparse")) == expected_digest
