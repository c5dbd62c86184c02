"""The private data of the experiments' clients: synthetic scans and Fashion-MNIST."""

import functools
import gzip
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn import functional

from cutlayer.reference.images import Samples, SyntheticClinic
from cutlayer.reference.model import CLASS_COUNT, IMAGE_SIZE

ALL_CLASSES = tuple(range(CLASS_COUNT))
FASHION_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")

Indices = NDArray[np.int64]


class Source(Protocol):
    def generate_samples(self, indices: Indices) -> Samples: ...

    def generate_test_samples(self, count: int) -> Samples: ...


@dataclass(frozen=True)
class ClientData:
    """A client's training set is the samples of `source` at `indices`."""

    source: Source
    indices: Indices


@functools.cache
def load_fashion(split: str) -> Samples:
    """Load the split "train" or "t10k" from Debian's dataset-fashion-mnist, as bytes."""

    def read_array(name: str, header_size: int) -> torch.Tensor:
        content = gzip.decompress((FASHION_DIRECTORY / f"{split}-{name}-ubyte.gz").read_bytes())
        return torch.frombuffer(bytearray(content), dtype=torch.uint8, offset=header_size)

    images = read_array("images-idx3", 16).view(-1, 1, 28, 28)
    return Samples(images, read_array("labels-idx1", 8).long())


@dataclass(frozen=True)
class ResizedFashion:
    """Fashion-MNIST at the reference model's input size, with a balanced test set of `classes`."""

    seed: int
    classes: Sequence[int]

    def generate_samples(self, indices: Indices) -> Samples:
        return self._resize("train", indices)

    def generate_test_samples(self, count: int) -> Samples:
        generator = np.random.default_rng(self.seed)
        indices = [
            generator.permutation(find_class("t10k", label))[: count // len(self.classes)]
            for label in self.classes
        ]
        return self._resize("t10k", np.concatenate(indices))

    def _resize(self, split: str, indices: Indices) -> Samples:
        images, labels = load_fashion(split)
        pixels = (images[indices] / 255 - 0.29) / 0.35
        return Samples(functional.interpolate(pixels, IMAGE_SIZE, mode="bilinear"), labels[indices])


def find_class(split: str, label: int) -> Indices:
    """Return the indices of the Fashion-MNIST images that have `label`."""
    return np.flatnonzero(load_fashion(split).labels == label)


def create_client_data(dataset: str, seed: int, *, is_joiner: bool = False) -> ClientData:
    """Draw one client's size, label mix and samples. A joiner holds 3 classes that look alike.

    Joiners and the other clients draw Fashion-MNIST images from disjoint halves of each class.
    """
    generator = np.random.default_rng([seed, 1])
    relative_size = 16 ** generator.random()
    if dataset != "fashion":
        # Consolidation, mass and nodule; findings are numbered without the class "normal".
        joiner_classes = (3, 5, 6) if dataset == "multilabel" else (4, 6, 7)
        clinic = SyntheticClinic(
            seed,
            multilabel=dataset == "multilabel",
            classes=joiner_classes if is_joiner else ALL_CLASSES,
        )
        return ClientData(clinic, np.arange(round(5000 * relative_size)))
    classes = (2, 4, 6) if is_joiner else ALL_CLASSES  # Pullover, coat and shirt.
    class_mix = generator.dirichlet([3] * len(classes))
    counts = generator.multinomial(int(400 * relative_size), class_mix)
    indices = [
        generator.permutation(find_class("train", label)[int(is_joiner) :: 2])[: count + 1]
        for label, count in zip(classes, counts, strict=True)
    ]
    return ClientData(ResizedFashion(seed, classes), np.concatenate(indices))
