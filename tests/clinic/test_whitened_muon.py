import copy
import gc
import pickle

import pytest
import torch
from torch import nn

from cutlayer.clinic import whitened_muon
from cutlayer.clinic.classifier import run_head
from cutlayer.clinic.layer_inputs import sample_inputs
from cutlayer.clinic.whitened_muon import WhitenedMuon
from cutlayer.model.orthogonalization import orthogonalize

LAYERS = {
    "linear": (lambda: nn.Linear(6, 4), (3, 6)),
    "tokens": (lambda: nn.Linear(7, 4), (3, 5, 7)),
    "vector": (lambda: nn.Linear(6, 4), (6,)),
    "1d": (lambda: nn.Conv1d(4, 6, 3, 2, 2, 2, padding_mode="circular"), (3, 4, 11)),
    "groups": (lambda: nn.Conv2d(4, 6, (3, 2), (2, 1), (1, 0), (1, 3), groups=2), (3, 4, 9, 8)),
    "depthwise": (lambda: nn.Conv2d(4, 4, 3, groups=4), (3, 4, 6, 6)),
    "same": (lambda: nn.Conv2d(2, 3, 4, padding="same", padding_mode="reflect"), (3, 2, 7, 7)),
    "unbatched": (lambda: nn.Conv2d(5, 3, 1), (5, 4, 4)),
    "3d": (lambda: nn.Conv3d(2, 4, (1, 2, 3), 2, 1, (1, 2, 1), groups=2), (3, 2, 5, 6, 7)),
}


@pytest.fixture(autouse=True)
def set_seed():
    torch.manual_seed(0)


def build_head():
    return nn.Sequential(
        nn.Conv2d(1, 4, 3), nn.GroupNorm(2, 4), nn.ReLU(), nn.Flatten(), nn.Linear(16, 3)
    )


def train_steps(head, optimizer, seeds, dtype=torch.float32):
    for seed in seeds:
        images = torch.randn(5, 1, 4, 4, generator=torch.Generator().manual_seed(seed))
        optimizer.zero_grad()
        (head(images.to(dtype)) - 1).square().mean().backward()
        optimizer.step()


@pytest.mark.parametrize("name", LAYERS)
def test_samples_times_the_weight_are_the_layers_output(name):
    build_layer, shape = LAYERS[name]
    layer, inputs = build_layer(), torch.randn(shape)
    samples = sample_inputs(layer, inputs)
    products = layer.weight.view(len(samples), -1, samples.shape[2]) @ samples.mT
    channel_axis = -1 if isinstance(layer, nn.Linear) else -1 - len(layer.kernel_size)
    expected = layer(inputs).movedim(channel_axis, 0).reshape(len(layer.weight), -1)
    torch.testing.assert_close(products.flatten(0, 1) + layer.bias[:, None], expected)


@pytest.mark.parametrize("block_size", [192, 4])
@pytest.mark.parametrize("name", LAYERS)
def test_first_step_follows_the_formula(name, block_size, monkeypatch):
    monkeypatch.setattr(whitened_muon, "MAX_BLOCK_SIZE", block_size)
    build_layer, shape = LAYERS[name]
    layer, inputs = build_layer(), torch.randn(shape).cumsum(-1) + 1
    optimizer, initial = WhitenedMuon(layer, lr=0.5, damping=0.1), copy.deepcopy(layer)
    layer(input=inputs).sin().sum().backward()
    optimizer.step()
    whitenings = []
    for samples in sample_inputs(layer, inputs):
        blocks = samples.chunk(-(-samples.shape[1] // block_size), dim=1)
        moment = torch.block_diag(*(block.T @ block for block in blocks))
        damped = moment / moment.diagonal().mean() + 0.1 * torch.eye(len(moment))
        whitenings.append(torch.linalg.cholesky(damped).inverse())
    whitening = torch.stack(whitenings)
    whitened = layer.weight.grad.view(len(whitening), -1, whitening.shape[2]) @ whitening.mT
    step = orthogonalize(whitened.flatten(0, 1), 1).reshape(whitened.shape) @ whitening
    expected = 0.1 * step.view(layer.weight.shape) / step.square().mean().sqrt()
    torch.testing.assert_close(initial.weight - layer.weight, expected, atol=2e-3, rtol=0)


def test_other_parameters_follow_adam():
    module = nn.Sequential(
        nn.ConvTranspose2d(1, 2, 2), nn.utils.parametrizations.weight_norm(nn.Conv2d(2, 2, 2))
    )
    expected = copy.deepcopy(module)
    train_steps(module, WhitenedMuon(module, lr=0.1), range(5))
    train_steps(expected, torch.optim.Adam(expected.parameters(), 0.01, (0.7, 0.95)), range(5))
    torch.testing.assert_close(module.state_dict(), expected.state_dict())


def test_whitening_solves_an_ill_conditioned_regression():
    inputs, teacher, losses = torch.randn(256, 16) + 5, nn.Linear(16, 2, bias=False), []
    for has_hooks in (True, False):
        layer = nn.Linear(16, 2, bias=False)
        optimizer = WhitenedMuon(layer, lr=0.3, damping=0.01)
        scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, 20)
        if not has_hooks:
            optimizer.remove_hooks()
        for _ in range(20):
            optimizer.zero_grad()
            (layer(inputs) - teacher(inputs)).square().mean().backward()
            optimizer.step()
            scheduler.step()
        losses.append((layer.weight - teacher.weight).norm())
    assert losses[0] < losses[1] / 5


@pytest.mark.parametrize("step_count", [2, 9, 10])
@pytest.mark.parametrize("method", ["state_dict", "pickle"])
def test_restored_optimizer_continues_exactly(method, step_count):
    head = build_head()
    optimizer = WhitenedMuon(head)
    train_steps(head, optimizer, range(step_count))
    if method == "pickle":
        restored_head, restored = pickle.loads(pickle.dumps((head, optimizer)))
    else:
        restored = WhitenedMuon(restored_head := build_head())
        restored_head.load_state_dict(head.state_dict())
        restored.load_state_dict(copy.deepcopy(optimizer.state_dict()))
    train_steps(head, optimizer, range(20, 25))
    train_steps(restored_head, restored, range(20, 25))
    torch.testing.assert_close(restored_head.state_dict(), head.state_dict(), atol=0, rtol=0)


def test_evaluation_and_copies_of_the_head_change_no_statistics():
    head = build_head()
    expected, optimizer = copy.deepcopy(head), WhitenedMuon(head)
    with torch.no_grad():
        head(torch.rand(5, 1, 4, 4))
    copy.deepcopy(head)(torch.rand(5, 1, 4, 4))
    train_steps(head, optimizer, range(2))
    train_steps(expected, WhitenedMuon(expected), range(2))
    torch.testing.assert_close(head.state_dict(), expected.state_dict(), atol=0, rtol=0)


def test_pickled_head_contains_no_pixels():
    layer, images = nn.Linear(4, 2), torch.rand(1, 4)
    optimizer = WhitenedMuon(layer)
    layer(images)
    assert images.numpy().tobytes() not in pickle.dumps((layer, optimizer))


def test_pass_with_substituted_weights_is_sampled():
    layer = nn.Linear(4, 2)
    optimizer = WhitenedMuon(layer)
    run_head(layer, torch.rand(3, 4), {"weight": layer.weight + 1}).sum().backward()
    optimizer.step()
    assert "whitening" in optimizer.state[layer.weight]


@pytest.mark.parametrize("value", [0.0, 1.0, 1e-25, 1e25])
def test_constant_inputs_and_zero_gradients_change_nothing(value):
    layer = nn.Conv2d(20, 2, 3)
    optimizer, expected = WhitenedMuon(layer, damping=1e-3), copy.deepcopy(layer.state_dict())
    layer(torch.full((2, 20, 5, 5), value)).backward(torch.zeros(2, 2, 3, 3))
    optimizer.step()
    torch.testing.assert_close(layer.state_dict(), expected, atol=0, rtol=0)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float64])
def test_only_trainable_parameters_change_in_any_type(dtype):
    head = build_head().to(dtype, memory_format=torch.channels_last)
    head[4].requires_grad_(False)
    initial = copy.deepcopy(head)
    train_steps(head, WhitenedMuon(head, lr=0.3), range(3), dtype)
    for parameter, before in zip(head.parameters(), initial.parameters(), strict=True):
        assert parameter.isfinite().all() and parameter.equal(before) != parameter.requires_grad


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
def test_discarded_optimizer_leaves_the_head_scriptable():
    head = build_head()
    train_steps(head, WhitenedMuon(head), range(1))
    gc.collect()
    scripted, initial = torch.jit.script(head), head[0].weight.clone()
    train_steps(scripted, WhitenedMuon(scripted), range(1))
    assert not head[0].weight.equal(initial)


def test_invalid_arguments_are_named():
    with pytest.raises(TypeError, match="not its parameters"):
        WhitenedMuon(build_head().parameters())
    for name, value in {"lr": -1, "momentum": 1, "damping": 0}.items():
        with pytest.raises(ValueError, match=f"{name} is {value}"):
            WhitenedMuon(build_head(), **{name: value})
