"""Tails and losses with the features that users' models have, for (4, 6, 6) activations."""

import torch
from torch import nn

CLASS_COUNT = 3
ACTIVATION_SHAPE = (4, 6, 6)


def build_plain():
    return nn.Sequential(
        nn.Conv2d(4, 8, 3, stride=2, padding=1),
        nn.GroupNorm(2, 8),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(72, 16),
        nn.ReLU(),
        nn.Linear(16, CLASS_COUNT),
    )


def build_batch_norm():
    return nn.Sequential(
        nn.BatchNorm2d(4),
        nn.Flatten(),
        nn.Linear(144, 16),
        nn.BatchNorm1d(16),
        nn.ReLU(),
        nn.Linear(16, CLASS_COUNT),
    )


def build_final_batch_norm():
    return nn.Sequential(nn.Flatten(), nn.Linear(144, CLASS_COUNT), nn.BatchNorm1d(CLASS_COUNT))


def build_instance_norm():
    return nn.Sequential(nn.InstanceNorm2d(4, track_running_stats=True), *build_lazy())


def build_batch_norm_without_buffers():
    return nn.Sequential(nn.BatchNorm2d(4, track_running_stats=False), *build_lazy())


def build_spectral_norm():
    return nn.Sequential(nn.Flatten(), nn.utils.spectral_norm(nn.Linear(144, CLASS_COUNT)))


class RunningScale(nn.Module):
    """A user's own normalization layer."""

    def __init__(self, dtype, persistent):
        super().__init__()
        self.register_buffer("scale", torch.ones((), dtype=dtype), persistent)

    def forward(self, activations):
        if not self.training:
            return activations / self.scale
        self.scale = 0.9 * self.scale + 0.1 * activations.detach().std()
        return activations / activations.std()


def build_running_scale(dtype=torch.float32, persistent=True):
    return nn.Sequential(RunningScale(dtype, persistent), *build_lazy())


def build_float64_scale():
    return build_running_scale(dtype=torch.float64)


def build_unsaved_scale():
    return build_running_scale(persistent=False)


class RunningMaximumTail(nn.Linear):
    """Only extreme batches update its buffer, in evaluation mode too."""

    def __init__(self):
        super().__init__(144, CLASS_COUNT)
        self.register_buffer("maximum", torch.tensor(1e3))

    def forward(self, activations):
        self.maximum.clamp_(min=activations.detach().max())
        return super().forward(activations.flatten(1) * 1e3 / self.maximum)


class StructuredTail(nn.Linear):
    def __init__(self):
        super().__init__(144, CLASS_COUNT)

    def forward(self, activations):
        logits = super().forward(activations.flatten(1))
        return {"logits": logits, "auxiliary": (logits.sum(dim=1), logits.mean(), None)}


def compute_structured_loss(outputs, labels):
    return nn.functional.cross_entropy(outputs["logits"], labels)


class OversizedTail(nn.Linear):
    """Allocates more than any address space holds."""

    def __init__(self):
        super().__init__(1, 1)

    def forward(self, activations):
        return activations.new_empty(1 << 58)


def build_dropout():
    return nn.Sequential(nn.Flatten(), nn.Dropout(0.5), nn.Linear(144, CLASS_COUNT))


def build_in_place():
    return nn.Sequential(nn.LeakyReLU(0.3, inplace=True), build_plain())


def build_lazy():
    return nn.Sequential(nn.Flatten(), nn.LazyLinear(CLASS_COUNT))


def build_reused_layers():
    layer, norm = nn.Conv2d(4, 4, 3, padding=1), nn.BatchNorm2d(4)
    return nn.Sequential(layer, norm, nn.Tanh(), layer, norm, *build_lazy())


class RandomProjectionTail(nn.Linear):
    """Its random matrix is outside the `state_dict`."""

    def __init__(self):
        super().__init__(8, CLASS_COUNT)
        self.register_buffer("projection", torch.randn(144, 8), persistent=False)

    def forward(self, activations):
        return super().forward(activations.flatten(1) @ self.projection)


def build_without_parameters():
    return nn.Sequential(nn.Flatten(), nn.AdaptiveAvgPool1d(CLASS_COUNT))


class IrregularTail(nn.Module):
    """Tied, frozen, unused and scalar parameters, and buffers of every kind."""

    def __init__(self):
        super().__init__()
        self.frozen = nn.Linear(144, 8).requires_grad_(False)
        self.first = nn.Linear(8, 8)
        self.second = nn.Linear(8, 8)
        self.second.weight = self.first.weight
        self.unused = nn.Linear(5, 5)
        self.embedding = nn.Embedding(4, 8, sparse=True)
        self.gain = nn.Parameter(torch.tensor(1.5))
        self.output = nn.Linear(8, CLASS_COUNT)
        self.register_buffer("permutation", torch.randperm(8))
        self.register_buffer("large_integer", torch.tensor(2**62 + 1))
        self.register_buffer("is_kept", torch.rand(8) < 0.9)
        self.register_buffer("lower_bound", torch.tensor([0.1] + [-torch.inf] * 7))
        self.register_buffer("last_mean", torch.zeros(8))

    def forward(self, activations):
        hidden = self.frozen(activations.view(len(activations), -1))[:, self.permutation]
        if self.training:
            self.last_mean = hidden.mean(dim=0).detach()
        hidden = self.second(self.first(hidden * self.is_kept).tanh())
        hidden = torch.maximum(hidden, self.lower_bound) + self.embedding(self.permutation[:1] % 4)
        return self.gain * self.output(hidden)


class ConstantTail(nn.Module):
    """No gradient reaches its parameter or its input."""

    def __init__(self):
        super().__init__()
        self.unused = nn.Parameter(torch.ones(2))

    def forward(self, activations):
        return activations.new_zeros(len(activations), CLASS_COUNT)


class WeightedSumTail(nn.Module):
    def __init__(self):
        super().__init__()
        self.counts = nn.Parameter(torch.zeros(144))

    def forward(self, activations):
        return activations.flatten(1) * self.counts


def compute_linear_loss(outputs, labels):
    return -outputs.sum()


def compute_squared_error(outputs, labels):
    return (outputs - labels).square().sum()
