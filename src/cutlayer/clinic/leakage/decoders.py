"""The attacker's models: each is fitted on (activations, image) pairs and reconstructs images."""

import math
from collections.abc import Callable

import torch
from torch import Tensor, nn
from torch.nn import functional

Decoder = Callable[[Tensor], Tensor]
"""Maps activations of any shape to images, as (N, 1, size, size)."""

STEP_COUNT = 300
_BATCH_SIZE = 16
_WIDTH = 96
_MAX_GRID_SIZE = 16
_LEARNING_RATE = 1e-2
_RIDGE_PENALTIES = torch.logspace(-4, 2, 13).tolist()


def arrange_as_grid(activations: Tensor) -> Tensor:
    """Return (N, channels, height, width). Activations with no spatial layout become one cell."""
    match activations.shape[1:]:
        case (height, width, channel_count) if height == width != channel_count:
            return activations.permute(0, 3, 1, 2)
        case (_, _, _):
            return activations
        case (token_count, _):  # A transformer's class and register tokens precede its patches.
            size = math.isqrt(token_count)
            return activations[:, -size * size :].mT.reshape(len(activations), -1, size, size)
    return activations.reshape(len(activations), -1, 1, 1)


def fit_linear_decoder(activations: Tensor, images: Tensor) -> Decoder:
    """Fit a ridge regression from all values to all pixels. It assumes no spatial layout."""
    standardize, mean_image = _fit_standardization(activations), images.mean(0)
    features, targets = standardize(activations).flatten(1), (images - mean_image).flatten(1)
    eigenvalues, eigenvectors = torch.linalg.eigh(features @ features.T / features.shape[1])
    # Centering leaves the constant vector in the null space, where it would hide the errors below.
    centering = torch.eye(len(images)) - 1 / len(images)

    def invert_kernel(penalty: float) -> Tensor:
        inverse: Tensor = (eigenvectors / (eigenvalues.clamp(min=0) + penalty)) @ eigenvectors.T
        return centering @ inverse @ centering

    def compute_leave_one_out_error(inverse: Tensor) -> float:
        return float((inverse @ targets / inverse.diagonal()[:, None]).square().mean())

    weights = min(map(invert_kernel, _RIDGE_PENALTIES), key=compute_leave_one_out_error) @ targets

    def decode(batch: Tensor) -> Tensor:
        kernel: Tensor = standardize(batch).flatten(1) @ features.T / features.shape[1]
        return mean_image + (kernel @ weights).reshape(-1, *mean_image.shape)

    return decode


class _DecoderNetwork(nn.Module):
    """Each cell of a grid of at most _MAX_GRID_SIZE squared predicts its patch of the image."""

    def __init__(self, grid_shape: torch.Size, image_size: int) -> None:
        super().__init__()
        channel_count, height, width = grid_shape
        stride = (math.ceil(height / _MAX_GRID_SIZE), math.ceil(width / _MAX_GRID_SIZE))
        self._padding = (0, -width % stride[1], 0, -height % stride[0])
        self._covered_size = (
            height / (height + self._padding[3]),
            width / (width + self._padding[1]),
        )
        self._patch_size = math.ceil(image_size * stride[0] / max(height, width))
        self._image_size = image_size
        self.stem = nn.Conv2d(channel_count, _WIDTH, stride, stride)
        self.blocks = nn.ModuleList(nn.Conv2d(_WIDTH, _WIDTH, 3, padding=1) for _ in range(2))
        self.output = nn.Conv2d(_WIDTH, self._patch_size**2, 1)
        nn.init.zeros_(self.output.weight)

    def forward(self, grid: Tensor) -> Tensor:
        cells = self.stem(functional.pad(grid, self._padding) if any(self._padding) else grid)
        for block in self.blocks:
            cells = cells + block(functional.gelu(cells))
        image = functional.pixel_shuffle(self.output(cells), self._patch_size)
        size = [round(self._image_size / fraction) for fraction in self._covered_size]
        image = functional.interpolate(image, size, mode="bilinear")
        return image[..., : self._image_size, : self._image_size]


def fit_convolutional_decoder(activations: Tensor, images: Tensor) -> Decoder:
    """Train a small network for STEP_COUNT steps, from a fixed seed."""
    standardize, mean_image = _fit_standardization(activations), images.mean(0)
    with torch.random.fork_rng(devices=[]), torch.enable_grad():
        torch.default_generator.manual_seed(0)
        network = _DecoderNetwork(arrange_as_grid(activations).shape[1:], images.shape[-1])
        optimizer = torch.optim.AdamW(network.parameters(), betas=(0.9, 0.95), fused=True)
        scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, _LEARNING_RATE, STEP_COUNT)
        for rows in torch.randint(len(images), (STEP_COUNT, _BATCH_SIZE)):
            outputs = network(arrange_as_grid(standardize(activations[rows])))
            optimizer.zero_grad()
            torch.autograd.backward(functional.l1_loss(outputs, images[rows] - mean_image))
            optimizer.step()
            scheduler.step()
    network.requires_grad_(False)
    return lambda batch: mean_image + network(arrange_as_grid(standardize(batch)))


def _fit_standardization(activations: Tensor) -> Callable[[Tensor], Tensor]:
    """Center each value and scale it, so that no offset or gain of a head hides an image."""
    deviation, mean = torch.std_mean(activations, 0)
    # The floor and the clipping keep rare values and a transformer's outliers from dominating.
    floor = deviation[deviation > 0].median().nan_to_num(1.0)
    return lambda batch: ((batch - mean) / (deviation + floor)).clamp(-2, 2)
