"""The bfloat16 layers against PyTorch's float32, and the local step on their packed weights."""

import copy

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional

from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.task import load_task
from cutlayer.reference.model import ACTIVATION_SHAPE, build_tail
from cutlayer.tail.bound_module import uses_bfloat16
from cutlayer.tail.cpu import convolution, winograd
from cutlayer.tail.cpu.layers import Bfloat16Layers
from tests.tail.harness import Harness, create_batch, create_replay_batch, create_task


class ViewingTail(nn.Module):
    """`view` fails on a channels-last tensor."""

    def __init__(self):
        super().__init__()
        self.convolution, self.output = nn.Conv2d(4, 5, 3), nn.Linear(80, 3)

    def forward(self, activations):
        return self.output(input=self.convolution(activations).view(-1, 80))


class WeightReadingTail(ViewingTail):
    """One weight is also used outside its layer, and one layer runs without autocast."""

    def forward(self, activations):
        direct = functional.conv2d(activations.flip(2), self.convolution.weight)
        hidden = self.convolution(activations) + direct
        with torch.autocast("cpu", enabled=False):
            return self.output(hidden.flatten(1).float())


def build_partly_frozen():
    return nn.Sequential(
        nn.Conv2d(4, 6, 3).requires_grad_(False),
        nn.ELU(inplace=True),
        nn.GroupNorm(2, 6),
        nn.ELU(inplace=True),
        nn.Conv2d(6, 6, 3, groups=3, padding="same"),
        nn.Flatten(),
        nn.Linear(96, 3),
    )


def build_normalizing():
    return nn.Sequential(
        *(nn.GroupNorm(2, 4), nn.Conv2d(4, 6, 3), nn.GroupNorm(2, 6), nn.ReLU()),
        *(nn.Flatten(), nn.Linear(96, 3)),
    )


def build_with_weight_hooks():
    tail = build_normalizing()
    for layer in (tail[1], tail[5]):
        layer.weight.register_hook(torch.neg)
    return tail


def build_with_backward_hook():
    tail = build_normalizing()
    tail[3].register_full_backward_hook(lambda layer, gradients, _: (-gradients[0],))
    return tail


def build_with_backward_pre_hook():
    tail = build_normalizing()
    tail[2].register_full_backward_pre_hook(lambda layer, gradients: (-gradients[0],))
    return tail


HOOKED_TAILS = [
    f"{__name__}:build_with_{name}"
    for name in ("weight_hooks", "backward_hook", "backward_pre_hook")
]
TAILS = [
    *(f"{__name__}:{name}" for name in ("ViewingTail", "WeightReadingTail", "build_partly_frozen")),
    *(f"sample_tails:{name}" for name in ("build_plain", "build_spectral_norm", "IrregularTail")),
]


def create_harness(tail, precision="bfloat16", **settings):
    task = create_task(**settings)
    return Harness(replace(task, task=replace(task.task, tail=tail, precision=precision)))


def assert_near(actual, expected, tolerance):
    assert (actual - expected).norm() <= tolerance * expected.norm()


@pytest.mark.parametrize(
    "build_layers",
    [
        lambda: [nn.Conv2d(18, 5, 3, stride=2, padding=1)],
        lambda: [nn.Conv2d(18, 5, 3, padding=1)],
        lambda: [nn.ZeroPad2d((1, 0, 0, 1)), nn.Conv2d(18, 3, 3, padding=1, bias=False)],
        lambda: [nn.Conv2d(18, 1, 1, bias=False)],
        lambda: [nn.Conv2d(18, 7, (2, 3), stride=(3, 1), padding=(0, 4), dilation=(1, 2))],
        lambda: [nn.Conv2d(18, 4, (7, 5))],
        lambda: [nn.GroupNorm(3, 18), nn.Conv2d(18, 4, 1)],
        lambda: [nn.GroupNorm(6, 18, eps=0.5), nn.ReLU(), nn.Conv2d(18, 4, 1)],
        lambda: [nn.Linear(5, 9)],
        lambda: [nn.Conv2d(18, 4, 3), nn.Linear(3, 9)],
        lambda: [nn.Conv2d(18, 4, 3), nn.Flatten(2), nn.Linear(15, 6)],
        lambda: [nn.Conv2d(18, 4, 3), nn.Flatten(), nn.Linear(60, 8), nn.Linear(8, 9, bias=False)],
    ],
)
@pytest.mark.parametrize("row_count", [1, 7])
def test_layers_match_pytorch(build_layers, row_count, monkeypatch):
    monkeypatch.setattr(convolution, "PATCHES_PER_PRODUCT", 30)
    monkeypatch.setattr(winograd, "MIN_CHANNEL_COUNT", 1)
    monkeypatch.setattr(winograd, "MIN_POSITION_COUNT", 100)
    torch.manual_seed(0)
    plain = nn.Sequential(*build_layers())
    for parameter in plain.parameters():
        nn.init.normal_(parameter)
    module = copy.deepcopy(plain)
    layers = Bfloat16Layers(module)
    layers.pack_weights()
    inputs = (2 * torch.randn(row_count, 18, 7, 5) + 1).bfloat16().float().requires_grad_()
    with torch.autocast("cpu"):
        outputs = module(inputs.bfloat16()).float()
    expected_outputs = plain(inputs)
    assert_near(outputs, expected_outputs, 0.01)
    direction = torch.randn_like(expected_outputs) + 0.5
    leaves = [layers.packed_weights.get(each, each) for each in module.parameters()]
    for actual, expected in zip(
        torch.autograd.grad(outputs, [inputs, *leaves], direction),
        torch.autograd.grad(expected_outputs, [inputs, *plain.parameters()], direction),
        strict=True,
    ):
        is_packed = actual.dtype == torch.bfloat16
        assert_near(actual.mT.reshape(expected.shape) if is_packed else actual, expected, 0.01)


@pytest.mark.parametrize("layer_count", range(1, 11))
@pytest.mark.parametrize("frozen_count", [0, 1, 4])
def test_chain_matches_its_separate_layers(layer_count, frozen_count):
    torch.manual_seed(0)
    tail = nn.Sequential(*build_tail()[:layer_count], nn.PReLU().bfloat16())
    tail[: min(frozen_count, layer_count)].requires_grad_(False)
    layers = Bfloat16Layers(tail)
    layers.pack_weights()
    inputs = torch.randn(3, *ACTIVATION_SHAPE, requires_grad=not frozen_count)
    with torch.autocast("cpu"):
        outputs, expected_outputs = tail(inputs), nn.Sequential.forward(tail, inputs)
    assert torch.equal(outputs, expected_outputs)
    leaves = [layers.packed_weights.get(each, each) for each in (inputs, *tail.parameters())]
    leaves, direction = [each for each in leaves if each.requires_grad], torch.randn_like(outputs)
    for actual, expected in zip(
        torch.autograd.grad(outputs, leaves, direction),
        torch.autograd.grad(expected_outputs, leaves, direction),
        strict=True,
    ):
        assert_near(actual, expected, 0.005)


@pytest.mark.parametrize(
    "last_layers", [[nn.Conv2d(8, 2, 1)], [nn.GroupNorm(2, 8)], [nn.Flatten(), nn.Linear(8, 2)]]
)
def test_chain_rejects_mismatched_sizes(last_layers):
    tail = nn.Sequential(nn.Conv2d(2, 4, 1), *last_layers)
    Bfloat16Layers(tail).pack_weights()
    with torch.autocast("cpu"), pytest.raises(RuntimeError):
        tail(torch.ones(2, 2, 2, 2))


@pytest.mark.parametrize("tail", [*TAILS, *HOOKED_TAILS])
def test_local_steps_follow_those_in_float32(tail):
    harness, exact_harness = create_harness(tail), create_harness(tail, "float32")
    batch, replay = create_batch(32), create_replay_batch()
    for _ in range(3):
        output, slot = harness.train(batch, replay)
        expected, expected_slot = exact_harness.train(batch, replay)
        assert output.loss == pytest.approx(expected.loss, rel=0.02)
        assert_near(output.gradient, expected.gradient, 0.2)
        assert_near(torch.from_numpy(slot), torch.from_numpy(expected_slot), 0.2)


@pytest.mark.parametrize("tail", TAILS[:4])
def test_packed_weights_after_local_steps_equal_those_after_a_rebase(tail):
    harness, batch = create_harness(tail), create_batch(seed=9)
    slots = [harness.train(create_batch(32, seed))[1] for seed in range(3)]
    expected, _ = harness.train(batch)
    harness.rebase(slots)
    assert torch.equal(harness.train(batch)[0].gradient, expected.gradient)
    outputs = harness.replica.predict(batch.activations)
    harness.merge(slots)
    assert not torch.equal(harness.replica.predict(batch.activations), outputs)


@pytest.mark.parametrize("tail", TAILS[:4])
def test_auto_precision_predicts_and_recomputes_in_float32(tail, monkeypatch):
    monkeypatch.setattr(torch.cpu, "get_capabilities", lambda: {"avx512_bf16": True})
    replica, exact = (create_harness(tail, name).replica for name in ("auto", "float32"))
    batch = create_batch(32)
    expected = exact.predict(batch.activations)
    assert torch.equal(replica.predict(batch.activations), expected)
    assert torch.equal(replica.recompute(batch, ()).gradient, exact.recompute(batch, ()).gradient)
    teacher_outputs = replica.predict(batch.activations, is_teacher=True)
    assert 0 < (teacher_outputs - expected).norm() < 0.02 * expected.norm()


def test_leading_normalization_gets_unrounded_activations():
    activations = create_batch(32).activations + 1000
    outputs, expected = (
        create_harness(f"{__name__}:build_normalizing", precision).replica.predict(activations)
        for precision in ("bfloat16", "float32")
    )
    assert_near(outputs, expected, 0.02)


def test_only_a_leading_matrix_layer_gets_bfloat16_inputs():
    assert [create_harness(tail).replica.input_dtype for tail in TAILS] == [
        *[torch.float32, torch.float32, torch.bfloat16],
        *[torch.bfloat16, torch.float32, torch.float32],
    ]


@pytest.mark.parametrize("precision", ["float32", "bfloat16"])
@pytest.mark.parametrize("tail", ["build_plain", "build_spectral_norm"])
def test_accumulated_slot_is_the_sum_of_the_accepted_steps(tail, precision):
    harness, separate = (create_harness(f"sample_tails:{tail}", precision) for _ in range(2))
    batches = [create_batch(5 + 30 * seed, seed) for seed in range(3)]
    _, slot = harness.train(batches[0])
    for batch in batches[1:]:
        with pytest.raises(InvalidBatchError, match="not finite"):
            harness.replica.train(create_batch(scale=torch.inf), (), slot, accumulate=True)
        harness.replica.train(batch, (), slot, accumulate=True)
    assert np.array_equal(slot, sum(separate.train(batch)[1] for batch in batches))


@pytest.mark.parametrize("is_native", [False, True])
def test_auto_precision_needs_native_instructions(is_native, monkeypatch):
    monkeypatch.setattr(torch.cpu, "get_capabilities", lambda: {"avx512_bf16": is_native})
    assert uses_bfloat16(load_task().task, torch.device("cpu")) == is_native
    assert not uses_bfloat16(create_task().task, torch.device("cpu"))
