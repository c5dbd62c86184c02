"""Tails that are not a pure function of their `state_dict`, for (4, 6, 6) activations."""

import itertools
import random
from types import SimpleNamespace

import numpy as np
import torch
from torch import nn
from torch.ao import quantization
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.nn import functional


class TwoLayerTail(nn.Module):
    def __init__(self):
        super().__init__()
        self.hidden, self.output = nn.Linear(144, 16), nn.Linear(16, 3)

    def forward(self, activations):
        return self.output(self.compute_features(activations.flatten(1)).tanh())

    def compute_features(self, rows):
        return self.hidden(rows)


class AdapterTail(TwoLayerTail):
    """Like LoRA, it folds a trained product into a frozen weight for evaluation."""

    def __init__(self):
        super().__init__()
        self.hidden.requires_grad_(False)
        self.down, self.up = nn.Parameter(torch.randn(2, 144)), nn.Parameter(torch.zeros(16, 2))
        self.is_folded = False

    def train(self, mode=True):
        if mode == self.is_folded:
            self.hidden.weight.data.addmm_(self.up.data, self.down.data, alpha=-1 if mode else 1)
            self.is_folded = not mode
        return super().train(mode)

    def compute_features(self, rows):
        return self.hidden(rows) + (0 if self.is_folded else rows @ self.down.T @ self.up.T)


class CachingTail(TwoLayerTail):
    def __init__(self):
        super().__init__()
        self.cache = {}

    def compute_features(self, rows):
        weight = 2 * self.hidden.weight
        return rows @ (weight if self.training else self.cache.setdefault("weight", weight)).T


class MaxNormTail(TwoLayerTail):
    def compute_features(self, rows):
        self.hidden.weight.data = self.hidden.weight.data.renorm(2, 0, 0.3)
        return self.hidden(rows)


class MaskedTail(TwoLayerTail):
    def compute_features(self, rows):
        self.hidden.weight.data[:, ::2] = 0
        return self.hidden(rows)


class ShrinkingTail(TwoLayerTail):
    """Each pass would change its weight again."""

    def compute_features(self, rows):
        self.hidden.weight.data *= 0.5
        return self.hidden(rows)


class PermutingTail(TwoLayerTail):
    def __init__(self):
        super().__init__()
        self.orders = np.random.permutation(16).tolist(), random.sample(range(144), 144)

    def compute_features(self, rows):
        return self.hidden(rows[:, self.orders[1]])[:, self.orders[0]]


class LazyMeanTail(TwoLayerTail):
    mean = None

    def compute_features(self, rows):
        features = self.hidden(rows if self.mean is None else rows - self.mean)
        if self.training:
            self.mean = rows.detach().mean(dim=0)
        return features


class LazyBufferTail(TwoLayerTail):
    def __init__(self):
        super().__init__()
        self.register_buffer("mean", None, persistent=False)

    compute_features = LazyMeanTail.compute_features


class InPlaceMeanTail(TwoLayerTail):
    def __init__(self):
        super().__init__()
        self.means = [torch.zeros(144)]

    def compute_features(self, rows):
        features = self.hidden(rows - self.means[0])
        self.means[0] += rows.detach().mean(dim=0)
        return features


class ResizingTail(TwoLayerTail):
    """Like an observer for quantization, it gives its buffer a shape in the first pass."""

    def __init__(self):
        super().__init__()
        self.register_buffer("scales", torch.ones(1))
        self.register_buffer("shifts", torch.zeros(16))

    def compute_features(self, rows):
        self.scales.resize_(16).copy_(self.hidden.weight.detach().norm(dim=1))
        return self.hidden(rows) / self.scales + self.shifts


class SkippingTail(TwoLayerTail):
    """In training it skips a layer at random, by a generator of its own."""

    seeds = itertools.count()

    def __init__(self):
        super().__init__()
        self.generator = random.Random(next(self.seeds))

    def compute_features(self, rows):
        return self.hidden(rows) * (not self.training or self.generator.random() < 0.6)


class ExtraStateTail(TwoLayerTail):
    temperature = 2.0

    def get_extra_state(self):
        return torch.tensor(self.temperature)

    def set_extra_state(self, state):
        self.temperature = float(state)

    def compute_features(self, rows):
        return self.hidden(rows) / self.temperature


def build_scripted_layer():
    return nn.Sequential(nn.Flatten(), torch.jit.script(nn.Linear(144, 8)), nn.Linear(8, 3))


class RunningScale(nn.Module):
    """One buffer changes in place and one by assignment, in either mode."""

    def __init__(self):
        super().__init__()
        self.register_buffer("scale", torch.ones(1))
        self.register_buffer("shift", torch.zeros(1))

    def forward(self, rows):
        self.scale.add_(rows.detach().abs().mean())
        self.shift = self.shift + rows.detach().std()
        return rows / self.scale.clone() + self.shift


def build_scripted_buffers():
    return nn.Sequential(nn.Flatten(), torch.jit.script(RunningScale()), nn.Linear(144, 3))


class ScheduledMaskTail(TwoLayerTail):
    """Its counter decides when it computes the mask."""

    def __init__(self):
        super().__init__()
        self.step_count, self.mask = 0, None

    def compute_features(self, rows):
        if not self.training or self.step_count % 10 == 0:
            self.mask = self.hidden.weight > 0
        self.step_count += self.training
        return rows @ (self.hidden.weight * self.mask).T


class InitialMaskTail(ScheduledMaskTail):
    def __init__(self):
        super().__init__()
        self.mask = torch.ones(16, 144)


class LateMaskTail(InitialMaskTail):
    """It first computes its mask in the fourth training pass."""

    def __init__(self):
        super().__init__()
        self.step_count = 7


class LazyProjectionTail(TwoLayerTail):
    """Its first pass draws a constant from each kind of generator."""

    def __init__(self):
        super().__init__()
        self.torch_generator, self.generator = torch.Generator().manual_seed(1), random.Random(1)
        self.numpy_generator, self.numpy_state = np.random.default_rng(1), np.random.RandomState(1)
        self.factors = None

    def compute_features(self, rows):
        if self.factors is None:
            self.factors = torch.rand(144, generator=self.torch_generator) + self.generator.random()
            self.factors *= self.numpy_generator.random() + self.numpy_state.rand()
        return self.hidden(rows * self.factors)


class FusingTail(TwoLayerTail):
    """Unlike an adapter, it cannot be evaluated without its `train`."""

    def __init__(self):
        super().__init__()
        self.fused = nn.Parameter(torch.zeros(16, 144), requires_grad=False)

    def train(self, mode=True):
        if not mode:
            self.fused.data.copy_(self.hidden.weight.data)
        return super().train(mode)

    def compute_features(self, rows):
        return rows @ (self.hidden.weight if self.training else self.fused).T


class AveragingTail(TwoLayerTail):
    def __init__(self):
        super().__init__()
        self.register_buffer("average", torch.zeros(16, 144))

    def compute_features(self, rows):
        if self.training:
            self.average.data = (self.average + self.hidden.weight.data) / 2
        return rows @ (self.hidden.weight if self.training else self.average).T


class ClampingTail(TwoLayerTail):
    """Its initial weights are far inside the range."""

    def compute_features(self, rows):
        if self.training:
            self.hidden.weight.data.clamp_(-0.5, 0.5)
        return self.hidden(rows)


class UnchainedTail(nn.Sequential):
    """Its `train` returns None."""

    def __init__(self):
        super().__init__(nn.Flatten(), nn.LazyLinear(8), nn.BatchNorm1d(8), nn.Linear(8, 3))

    def train(self, mode=True):
        super().train(mode)


def build_checkpoint_wrapper():
    return nn.Sequential(nn.Flatten(), checkpoint_wrapper(nn.Linear(144, 8)), nn.Linear(8, 3))


def build_symmetric_quantization():
    tail = nn.Sequential(nn.Flatten(), nn.Linear(144, 8), nn.ReLU(), nn.Linear(8, 3))
    tail.qconfig = quantization.default_symmetric_qnnpack_qat_qconfig
    return quantization.prepare_qat(tail)


def build_expanded_parameter():
    tail = TwoLayerTail()
    tail.hidden.bias = nn.Parameter(torch.ones(1).expand(16))
    return tail


class ChannelsLastNormTail(nn.Module):
    """`view` needs the output of GroupNorm to be channels-last, as its input is."""

    def __init__(self):
        super().__init__()
        self.norm, self.output = nn.GroupNorm(2, 6), nn.Linear(144, 3)

    def forward(self, activations):
        images = self.norm(activations.permute(0, 3, 1, 2))
        return self.output(images.permute(0, 2, 3, 1).view(-1, 144))


class CheckpointedNormTail(ChannelsLastNormTail):
    def __init__(self):
        super().__init__()
        self.norm = checkpoint_wrapper(FunctionalNorm())


class FunctionalNorm(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight, self.bias = nn.Parameter(torch.ones(6)), nn.Parameter(torch.zeros(6))

    def forward(self, images):
        return functional.group_norm(images, 2, self.weight, self.bias)


class ScriptedNormTail(ChannelsLastNormTail):
    def __init__(self):
        super().__init__()
        self.norm = torch.jit.script(self.norm)


def build_pooled_norm():
    layers = nn.AdaptiveAvgPool2d(1), nn.GroupNorm(1, 4), nn.Conv2d(4, 8, 1), nn.Dropout(0.1)
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(8, 3))


class WarmUpTail(TwoLayerTail):
    def __init__(self):
        super().__init__()
        self.step_count = 0

    def compute_features(self, rows):
        self.step_count += self.training
        return self.hidden(rows) * (self.step_count if self.training else 1)


class LoggingTail(WarmUpTail):
    """No output depends on the attribute that it sets in every fifth pass."""

    def compute_features(self, rows):
        if self.step_count % 5 == 4:
            self.input_norm = rows.norm()
        return super().compute_features(rows)


class VeryLateMaskTail(WarmUpTail):
    pruning_step = 150

    def __init__(self):
        super().__init__()
        self.register_buffer("mask", torch.ones(16, 144))

    def compute_features(self, rows):
        self.step_count += self.training
        if self.step_count == self.pruning_step:
            self.mask.copy_(self.hidden.weight > 0)
        return rows @ (self.hidden.weight * self.mask).T


class PruningTail(WarmUpTail):
    """One scheduled pass zeroes the negative weights in place."""

    pruning_step = 10

    def compute_features(self, rows):
        self.step_count += self.training
        if self.training and self.step_count == self.pruning_step:
            self.hidden.weight.data.clamp_(min=0)
        return self.hidden(rows)


class VeryLatePruningTail(PruningTail):
    pruning_step = 150


def store_count(tail, count):
    """Move the count of passes into the `state_dict`."""
    del tail.step_count
    tail.register_buffer("step_count", torch.tensor(count))
    return tail


def build_integer_count_pruning():
    return store_count(PruningTail(), 0)


def build_float_count_pruning():
    return store_count(PruningTail(), 0.0)


def build_stored_count_constraint():
    return store_count(LateConstraintTail(), 0.0)


class LateConstraintTail(WarmUpTail):
    """Every pass after the fifth applies the constraint again."""

    def compute_features(self, rows):
        self.step_count += self.training
        if self.step_count > 5:
            self.hidden.weight.data.clamp_(min=0)
        return self.hidden(rows)


class ActNormTail(TwoLayerTail):
    """Its first training batch initializes a parameter."""

    def __init__(self):
        super().__init__()
        self.shift = nn.Parameter(torch.zeros(144))
        self.register_buffer("is_initialized", torch.tensor(0, dtype=torch.uint8))

    def compute_features(self, rows):
        if self.training and not self.is_initialized:
            self.shift.data.copy_(-rows.mean(0))
            self.is_initialized.fill_(1)
        return self.hidden(rows + self.shift)


class CodebookTail(TwoLayerTail):
    """`max_norm` rescales the entries that a batch selects, before it reads them."""

    def __init__(self):
        super().__init__()
        self.codebook = nn.Embedding(144, 16, max_norm=1.0)

    def compute_features(self, rows):
        return self.hidden(rows) + self.codebook(rows.argmax(1))


class LazySubmoduleTail(TwoLayerTail):
    """Its first pass creates a submodule, whose buffer has the shape of a tensor without data."""

    def __init__(self):
        super().__init__()
        self.template = torch.empty(144, device="meta")

    def compute_features(self, rows):
        if not hasattr(self, "constants"):
            self.constants = nn.Module()
            self.constants.register_buffer("scales", torch.full(self.template.shape, 2.0))
        return self.hidden(rows * self.constants.scales)


class LazyParameterTail(TwoLayerTail):
    def compute_features(self, rows):
        if not hasattr(self, "activation"):
            self.activation = nn.PReLU()
        return self.activation(self.hidden(rows))


class UnloadingTail(TwoLayerTail):
    """Loading deletes one of its parameters."""

    def __init__(self):
        super().__init__()
        self.unused = nn.Parameter(torch.ones(1))
        self.register_load_state_dict_post_hook(lambda module, _: delattr(module, "unused"))


class CenterTail(TwoLayerTail):
    """Its outputs have a matrix with one row for each class, and integers."""

    def forward(self, activations):
        logits = super().forward(activations)
        return logits, self.output.weight, logits.argmax(dim=1)


def compute_center_loss(outputs, labels):
    logits, centers, classes = outputs
    return functional.cross_entropy(logits, labels) + centers[classes].square().mean()


class RareViewTail(nn.Conv2d):
    """`view` fails on a channels-last tensor, and only large batches reach it."""

    max_flattened_row_count = 16

    def __init__(self):
        super().__init__(4, 4, 1)
        self.convolution, self.output = nn.Conv2d(4, 4, 1), nn.Linear(144, 3)

    def forward(self, activations):
        images = self.convolution(activations)
        is_large = len(images) > self.max_flattened_row_count
        return self.output(images.view(len(images), -1) if is_large else images.flatten(1))


class Float32OnlyTail(TwoLayerTail):
    """`index_add` refuses the bfloat16 values that autocast gives it."""

    def compute_features(self, rows):
        return torch.zeros(len(rows), 16).index_add(1, torch.arange(16), self.hidden(rows))


def build_channels_last():
    """The dropout may work in place only because `Flatten` copies a channels-last tensor."""
    layers = nn.Conv2d(4, 4, 3), nn.ReLU(), nn.Flatten(), nn.Dropout(0.1, inplace=True)
    tail = nn.Sequential(nn.Identity(), *layers, nn.Linear(64, 3))
    return tail.to(memory_format=torch.channels_last)


def build_shared_memory():
    encoder, decoder = nn.Linear(144, 8), nn.Linear(8, 144)
    decoder.weight = nn.Parameter(encoder.weight.t())
    return nn.Sequential(nn.Flatten(), encoder, decoder, nn.Linear(144, 3))


class UnseededSigns(nn.Module):
    def __init__(self):
        super().__init__()
        self.signs = torch.tensor(np.random.default_rng().choice([-1, 1], (4, 6, 6)))

    def forward(self, activations):
        return activations * self.signs


def build_unseeded():
    return nn.Sequential(nn.Tanh(), UnseededSigns(), TwoLayerTail())


class HiddenPeak(nn.Module):
    """Its state is in an object that no module knows."""

    def __init__(self):
        super().__init__()
        self.state = SimpleNamespace(peak=10.0)

    def forward(self, activations):
        self.state.peak = max(self.state.peak, activations.max().item())
        return activations / self.state.peak


def build_hidden_state():
    return nn.Sequential(HiddenPeak(), TwoLayerTail())
