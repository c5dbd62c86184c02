"""Cached images as a PyTorch dataset, preprocessed as the task prescribes."""

from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.utils.data import Dataset

from cutlayer.clinic.scans.augmentation import augment_image
from cutlayer.clinic.scans.image_cache import ImageCache
from cutlayer.clinic.scans.images import WHITE
from cutlayer.clinic.scans.samples import Sample
from cutlayer.protocol.task import ClinicSettings

MIN_DEVIATION = 1e-4


def preprocess_pixels(
    pixels: NDArray[np.uint16], settings: ClinicSettings, *, augment: bool = False
) -> Tensor:
    """Return a head's input for one decoded image: float32 (1, image_size, image_size)."""
    brightness = pixels[None].astype(np.float32) / WHITE
    if augment:
        image, changes_exposure = torch.from_numpy(brightness), settings.normalization != "fixed"
        brightness = augment_image(image, changes_exposure=changes_exposure).numpy()
    mean, deviation = settings.pixel_mean, settings.pixel_std
    if settings.normalization == "per_image":
        mean, deviation = float(brightness.mean()), max(float(brightness.std()), MIN_DEVIATION)
    return torch.from_numpy((brightness - mean) / deviation)


class ScanDataset(Dataset[tuple[Tensor, Tensor]]):
    """(image, label) pairs of `samples`, read from `cache`. With `augment`, each read differs."""

    def __init__(
        self,
        samples: Sequence[Sample],
        cache: ImageCache,
        settings: ClinicSettings,
        *,
        augment: bool = False,
    ) -> None:
        self._samples = samples
        self._cache = cache
        self._settings = settings
        self._augment = augment

    def __len__(self) -> int:
        return len(self._samples)

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        sample = self._samples[index]
        label_type = torch.int64 if isinstance(sample.label, int) else torch.float32
        pixels = self._cache.read_pixels(sample.path)
        image = preprocess_pixels(pixels, self._settings, augment=self._augment)
        return image, torch.tensor(sample.label, dtype=label_type)
