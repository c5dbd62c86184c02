"""Synthetic chest-like images, generated on demand from a clinic's seed and a sample index.

An image is a sum of separable blobs, so a batch costs one small matrix product. Every patient has
their own pose and anatomy, every finding its own position and severity, and every clinic its own
label mix and scanner.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import ArrayLike, NDArray
from torch import nn

from cutlayer.reference.model import CLASS_COUNT, IMAGE_SIZE

FINDING_NAMES = (
    "edema",
    "effusion",
    "atelectasis",
    "consolidation",
    "cardiomegaly",
    "mass",
    "nodule",
    "pneumothorax",
    "fibrosis",
    "hernia",
)
"""The columns of multi-label targets."""

"""The classes of single-label targets."""

_PREVALENCES = np.array([0.25, 0.2, 0.15, 0.12, 0.1, 0.08, 0.05, 0.03, 0.02, 0.005])
_UNKNOWN_FRACTION = 0.1
_TEST_PREVALENCE = 0.2
_TEST_INDEX_OFFSET = 1 << 40
# Severity by quantile. The faintest findings are invisible, which limits the accuracy.
_SEVERITY_QUANTILES = (0.0, 0.05, 0.15, 1.0)
_SEVERITIES = (0.0, 0.0, 0.8, 1.5)

Floats = NDArray[np.float32]


class _Blob(NamedTuple):
    """A patch of brightness, in coordinates from -1 to 1. Anatomy has no `finding`."""

    finding: str | None
    x: float
    y: float
    width: float
    height: float
    brightness: float
    position_jitter: float = 0.02
    x_frequency: float = 0.0
    y_frequency: float = 0.0
    either_side: bool = False


_BLOBS = (
    _Blob(None, 0.0, 0.15, 0.95, 1.15, 0.55),  # Torso.
    _Blob(None, -0.42, -0.05, 0.3, 0.66, -0.38),  # Lungs.
    _Blob(None, 0.42, -0.05, 0.3, 0.66, -0.38),
    _Blob(None, -0.45, -0.05, 0.34, 0.66, 0.05, 0.08, 0, 26),  # Ribs.
    _Blob(None, 0.45, -0.05, 0.34, 0.66, 0.05, 0.08, 0, 26),
    _Blob(None, 0.0, 0.0, 0.08, 1.3, 0.12),  # Spine.
    _Blob(None, 0.0, -0.68, 0.7, 0.05, 0.1),  # Clavicles.
    _Blob(None, 0.16, 0.36, 0.22, 0.22, 0.25),  # Heart.
    _Blob(None, -0.2, -0.05, 0.1, 0.18, 0.1, 0.06),  # Hila.
    _Blob(None, 0.2, -0.05, 0.1, 0.18, 0.1, 0.06),
    _Blob(None, 0.4, 0.0, 0.25, 0.25, 0.05, 0.45, either_side=True),  # Overlying soft tissue.
    _Blob(None, 0.4, 0.82, 0.14, 0.09, -0.2, 0.08),  # Gastric bubble.
    _Blob("edema", -0.33, 0.0, 0.2, 0.36, 0.24, 0.04),
    _Blob("edema", 0.33, 0.0, 0.2, 0.36, 0.24, 0.04),
    _Blob("effusion", 0.48, 0.48, 0.3, 0.2, 0.42, 0.04, either_side=True),
    _Blob("atelectasis", 0.44, 0.15, 0.24, 0.04, 0.36, 0.14, either_side=True),
    _Blob("consolidation", 0.44, -0.15, 0.22, 0.26, 0.3, 0.14, either_side=True),
    _Blob("cardiomegaly", 0.12, 0.32, 0.44, 0.26, 0.3),
    _Blob("mass", 0.43, -0.1, 0.12, 0.12, 0.42, 0.16, either_side=True),
    _Blob("nodule", 0.43, -0.1, 0.055, 0.055, 0.6, 0.16, either_side=True),
    _Blob("pneumothorax", 0.6, -0.35, 0.16, 0.36, -0.3, 0.04, either_side=True),
    _Blob("fibrosis", 0.44, 0.1, 0.24, 0.4, 0.24, 0.1, 24, 24, either_side=True),
    _Blob("hernia", -0.05, 0.5, 0.14, 0.12, -0.4, 0.06),
)
_BLOB_TABLE = np.array([blob[1:] for blob in _BLOBS], dtype=np.float32)
_BLOB_FINDINGS = np.array([(None, *FINDING_NAMES).index(blob.finding) for blob in _BLOBS])
_AXIS = np.linspace(-1, 1, IMAGE_SIZE, dtype=np.float32)
_NOISE_WINDOWS = np.lib.stride_tricks.sliding_window_view(
    np.random.default_rng(0).standard_normal(1 << 20, dtype=np.float32), IMAGE_SIZE**2
)


class Samples(NamedTuple):
    """Images (N, 1, 64, 64), each with mean 0 and variance 1, and labels for the task's loss."""

    images: torch.Tensor
    labels: torch.Tensor


class SyntheticClinic:
    """An unlimited, reproducible set of scans with one scanner and one label mix.

    `classes` are the only classes, or with `multilabel` the only findings, that occur there.
    A tenth of the multi-label training labels are unknown (-1).
    """

    def __init__(
        self, seed: int, *, multilabel: bool = False, classes: Sequence[int] = range(CLASS_COUNT)
    ) -> None:
        if not classes or not set(classes) <= set(range(CLASS_COUNT)):
            raise ValueError(f"classes is {classes}; expected indices from 0 to {CLASS_COUNT - 1}")
        generator = np.random.default_rng(seed)
        self._key = generator.integers(1 << 63, dtype=np.uint64)
        self._multilabel = multilabel
        self._classes = np.unique(classes)
        self._class_mix = generator.dirichlet(np.full(len(self._classes), 3.0))
        self._prevalences = _PREVALENCES * generator.uniform(0.5, 1.5, CLASS_COUNT)
        self._gain, self._gamma, self._noise_level, self._zoom = map(
            float, generator.uniform((0.75, 0.75, 0.02, 0.95), (1.15, 1.3, 0.05, 1.05))
        )
        tilt = generator.uniform(-0.05, 0.05, 2).astype(np.float32)
        self._background = 0.08 + tilt[0] * _AXIS + tilt[1] * _AXIS[:, None]

    def generate_samples(self, indices: ArrayLike) -> Samples:
        """Generate the training samples at `indices`, with the clinic's own label mix."""
        sample_indices = np.asarray(indices, dtype=np.uint64)
        draws = self._draw_uniform(sample_indices, 0, 2 * CLASS_COUNT)
        if not self._multilabel:
            positions = np.searchsorted(np.cumsum(self._class_mix)[:-1], draws[:, 0])
            return self._render_classes(sample_indices, self._classes[positions])
        findings = draws[:, :CLASS_COUNT] < self._prevalences
        return self._render_findings(
            sample_indices, findings, draws[:, CLASS_COUNT:] >= _UNKNOWN_FRACTION
        )

    def generate_test_samples(self, count: int) -> Samples:
        """Generate held-out samples with the clinic's classes or findings equally common."""
        sample_indices = np.arange(count, dtype=np.uint64) + np.uint64(_TEST_INDEX_OFFSET)
        if not self._multilabel:
            return self._render_classes(sample_indices, np.resize(self._classes, count))
        findings = self._draw_uniform(sample_indices, 0, CLASS_COUNT) < _TEST_PREVALENCE
        return self._render_findings(sample_indices, findings, np.ones_like(findings))

    def _render_classes(self, indices: NDArray[np.uint64], labels: NDArray[np.int64]) -> Samples:
        findings = labels[:, None] == np.arange(1, CLASS_COUNT + 1)
        return Samples(self._render_images(indices, findings), torch.from_numpy(labels))

    def _render_findings(
        self, indices: NDArray[np.uint64], findings: NDArray[np.bool_], known: NDArray[np.bool_]
    ) -> Samples:
        findings = findings & np.isin(np.arange(CLASS_COUNT), self._classes)
        labels = np.where(known, findings, -1).astype(np.float32)
        return Samples(self._render_images(indices, findings), torch.from_numpy(labels))

    def _render_images(
        self, indices: NDArray[np.uint64], findings: NDArray[np.bool_]
    ) -> torch.Tensor:
        x, y, width, height, brightness, jitter, x_frequency, y_frequency, sided = _BLOB_TABLE.T
        draws = self._draw_uniform(indices, 1, 6 * len(_BLOBS)).reshape(-1, 6, len(_BLOBS))
        x_shift, y_shift, width_change, height_change, strength, side = 2 * draws.swapaxes(0, 1) - 1
        pose = 2 * self._draw_uniform(indices, 2, 4).T[:, :, None] - 1

        is_present = np.insert(findings, 0, True, axis=1)[:, _BLOB_FINDINGS]
        severities = np.interp((strength + 1) / 2, _SEVERITY_QUANTILES, _SEVERITIES)
        factors = np.where(_BLOB_FINDINGS == 0, 1 + 0.1 * strength, severities)
        amplitudes = (is_present * brightness * factors).astype(np.float32)
        scale = self._zoom * (1 + 0.08 * pose[2])
        columns = _compute_profiles(
            np.where(sided * side < 0, -x, x) + np.minimum(jitter, 0.1) * x_shift,
            width * (1 + 0.12 * width_change),
            x_frequency,
            (_AXIS + 0.08 * pose[0]) * scale,
        )
        rows = _compute_profiles(
            y + 2 * jitter * y_shift,
            height * (1 + 0.12 * height_change),
            y_frequency,
            (_AXIS + 0.08 * pose[1]) * scale,
        )
        images = (rows * torch.from_numpy(amplitudes)[:, :, None]).mT @ columns
        pixels = images.numpy()
        pixels += self._background
        np.power(pixels.clip(1e-3, out=pixels), self._gamma, out=pixels)
        pixels *= self._gain
        noise_offsets = ((pose[3, :, 0] + 1) / 2 * (len(_NOISE_WINDOWS) - 1)).astype(np.int64)
        pixels += self._noise_level * _NOISE_WINDOWS[noise_offsets].reshape(pixels.shape)
        return nn.functional.layer_norm(images.clamp_(0, 1), images.shape[1:])[:, None]

    def _draw_uniform(self, indices: NDArray[np.uint64], stream: int, count: int) -> Floats:
        """Hash (clinic, index, stream, column) to [0, 1) with the SplitMix64 finalizer."""
        counters = (indices[:, None] << 12) + (stream << 10) + np.arange(count, dtype=np.uint64)
        bits = counters * 0x9E3779B97F4A7C15 + self._key
        bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9
        bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB
        return (bits >> 40).astype(np.float32) / np.float32(1 << 24)


def _compute_profiles(
    centers: Floats, radii: Floats, frequencies: Floats, coordinates: Floats
) -> torch.Tensor:
    """Compute flat-topped, optionally striped profiles of shape (sample, blob, pixel)."""
    distances = coordinates[:, None, :] - centers[:, :, None]
    falloff = np.square(np.square(distances / radii[:, :, None])).clip(max=20)
    return torch.from_numpy(np.exp(-falloff) * np.cos(distances * frequencies[:, None]))
