"""Reconstructs held-out images from their activations, and scores the reconstructions."""

import math
import time
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np
import torch
from scipy.ndimage import gaussian_filter
from scipy.stats import binomtest
from torch import Tensor, nn
from torch.nn import functional

from cutlayer.clinic.classifier import run_head
from cutlayer.clinic.leakage.decoders import fit_convolutional_decoder, fit_linear_decoder
from cutlayer.protocol.batch_checks import get_label_format
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.task import TaskSettings, WireFormat
from cutlayer.protocol.tensors import decode_batch, encode_batch

MAX_RESOLUTION = 128
MIN_IMAGE_COUNT = 10
MIN_TEST_COUNT = 20
MIN_NEGATIVE_PAIR_COUNT = 250
"""A decoder that fails with fewer pairs says nothing about the head."""

_SIGNIFICANCE_LEVEL = 1e-3
_DECODER_FITTERS = {"convolutional": fit_convolutional_decoder, "linear": fit_linear_decoder}

Verdict = Literal["reidentified", "not_detected", "too_few_images"]


class ReconstructionScore(msgspec.Struct, frozen=True):
    """`interval` is the 95% interval of `reidentification_rate`. None is a withheld value."""

    reidentification_rate: float | None = None
    interval: tuple[float, float] | None = None
    ssim: float | None = None


class LeakageScores(msgspec.Struct, frozen=True):
    """`baseline` is an attacker without activations, who guesses and draws the mean image."""

    verdict: Verdict
    pair_count: int
    test_count: int
    candidate_count: int
    best_decoder: str
    decoders: dict[str, ReconstructionScore]
    baseline: ReconstructionScore


@dataclass(frozen=True)
class LeakageMeasurement:
    """The tensors have one row for each test image, and are those of `scores.best_decoder`."""

    scores: LeakageScores
    originals: Tensor
    reconstructions: Tensor
    is_reidentified: Tensor
    mean_image: Tensor


@torch.no_grad()
def observe_activations(
    head: nn.Module,
    batches: Iterable[Tensor],
    task: TaskSettings,
    wire_format: WireFormat,
    *,
    max_seconds: float = math.inf,
    max_byte_count: float = math.inf,
) -> tuple[Tensor, Tensor]:
    """Return the activations as a server would decode them, and the images at MAX_RESOLUTION.

    Once a limit is reached and enough rows exist for a rate, later images get no activations.
    """
    dtypes, label_shape, *_ = get_label_format(task)
    activations: list[Tensor] = []
    images: list[Tensor] = []
    seconds, row_count = 0.0, 0
    for batch in batches:
        images.append(functional.adaptive_avg_pool2d(batch, min(batch.shape[-1], MAX_RESOLUTION)))
        is_exhausted = seconds > max_seconds or sum(a.nbytes for a in activations) > max_byte_count
        if is_exhausted and row_count >= 2 * MIN_TEST_COUNT:
            continue
        started_at = time.monotonic()
        outputs = run_head(head.eval(), batch)
        seconds, row_count = seconds + time.monotonic() - started_at, row_count + len(batch)
        # Only a labeled batch is encoded as a training step.
        labels = torch.zeros(len(batch), *label_shape, dtype=dtypes[0])
        body = encode_batch(outputs, labels, wire_format)
        activations.append(decode_batch(bytearray(body), task, labeled=True).activations)
    if row_count < MIN_IMAGE_COUNT:
        raise ConfigurationError(
            f"--images has {row_count} distinct, readable images of different patients in the "
            f"task's views; pictures need {MIN_IMAGE_COUNT}, and a rate needs {2 * MIN_TEST_COUNT}"
        )
    return torch.cat(activations), torch.cat(images)


def find_reidentified(reconstructions: Tensor, candidates: Tensor) -> Tensor:
    """Return whether reconstruction i is more similar to candidate i than to every other one.

    The similarity is the cosine, after each side's mean is subtracted. A tie is a miss.
    """
    queries, keys = (
        functional.normalize((images - images.mean(0)).flatten(1))
        for images in (reconstructions, candidates)
    )
    similarities = queries @ keys.T
    return (similarities >= similarities.diagonal()[:, None]).sum(1) == 1


def compute_ssim(reconstructions: Tensor, originals: Tensor) -> float:
    """Return the mean SSIM in Gaussian 11x11 windows, with each original's range as 0 to 1."""
    x, y = (
        scale_to_range(each, originals).double().numpy() for each in (reconstructions, originals)
    )
    mean_x, mean_y, square_x, square_y, product = (
        gaussian_filter(values, 1.5, radius=5, axes=(2, 3))
        for values in (x, y, x * x, y * y, x * y)
    )
    cross, squares = mean_x * mean_y, mean_x**2 + mean_y**2
    luminance = (2 * cross + 0.01**2) / (squares + 0.01**2)
    structure = (2 * (product - cross) + 0.03**2) / (square_x + square_y - squares + 0.03**2)
    return float(np.mean(luminance * structure))


def scale_to_range(images: Tensor, originals: Tensor) -> Tensor:
    """Map the range of each of `originals` to 0 to 1, and clip `images` to it."""
    low, high = originals.amin((1, 2, 3), keepdim=True), originals.amax((1, 2, 3), keepdim=True)
    return ((images - low) / (high - low).clamp(min=1e-6)).clamp(0, 1)


def measure_leakage(activations: Tensor, images: Tensor) -> LeakageMeasurement:
    """Fit each decoder on the even rows, and test it on the odd ones. No two share a patient.

    `images` may have more rows than `activations`. All of its odd rows are candidates.
    """
    pair_images, candidates = images[: len(activations) : 2], images[1::2]
    originals, mean_image = images[1 : len(activations) : 2], pair_images.mean(0, keepdim=True)
    reconstructions = {
        name: fit_decoder(activations[::2], pair_images)(activations[1::2])
        for name, fit_decoder in _DECODER_FITTERS.items()
    }
    hits = {name: find_reidentified(each, candidates) for name, each in reconstructions.items()}
    ssims = {name: compute_ssim(each, originals) for name, each in reconstructions.items()}
    best = max(hits, key=lambda name: (int(hits[name].sum()), ssims[name]))
    decoders, baseline = dict.fromkeys(hits, ReconstructionScore()), ReconstructionScore()
    verdict: Verdict = "too_few_images"
    if len(originals) >= MIN_TEST_COUNT:
        chance = 1 / len(candidates)
        baseline = ReconstructionScore(chance, None, compute_ssim(mean_image, originals))
        for name, is_hit in hits.items():
            result = binomtest(int(is_hit.sum()), len(is_hit))
            low, high = map(float, result.proportion_ci())
            decoders[name] = ReconstructionScore(float(result.statistic), (low, high), ssims[name])
        test = binomtest(int(hits[best].sum()), len(originals), chance, alternative="greater")
        if test.pvalue < _SIGNIFICANCE_LEVEL:
            verdict = "reidentified"
        elif len(pair_images) >= MIN_NEGATIVE_PAIR_COUNT:
            verdict = "not_detected"
    counts = len(pair_images), len(originals), len(candidates)
    scores = LeakageScores(verdict, *counts, best, decoders, baseline)
    return LeakageMeasurement(scores, originals, reconstructions[best], hits[best], mean_image)
