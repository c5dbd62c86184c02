"""Real chest films, as activations of a frozen, pretrained ResNet-18 head.

`films_directory` holds clones of two repositories. ieee8023/covid-chestxray-dataset is the COVID-19
image data collection of Cohen, Morrison and Dao (arXiv 2003.11597); the 14 labels are derived from
its metadata. muhammedtalo/COVID-19 has 1,000 films of the NIH Clinical Center's ChestX-ray8.
"""

import csv
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from statistics import fmean

import numpy as np
import torch
from safetensors.torch import load_file
from sklearn.metrics import roc_auc_score
from torch import Tensor, nn
from torch.nn import functional

from cutlayer.clinic.scans.dataset import preprocess_pixels
from cutlayer.clinic.scans.images import DecodeFailure, decode_image
from cutlayer.protocol.task import ClinicSettings
from cutlayer.protocol.tensors import UNKNOWN_LABEL
from cutlayer.reference.resnet import build_head
from experiments.learning.film_model import LABEL_COUNT, build_tail

FOLD_COUNT = 5
IMAGE_SIZE = 128
BATCH_SIZE = 32
PARTITION_SIZE = 8

_FINDINGS = ("COVID-19", "Bacterial", "Fungal", "No Finding")
_YES_NO_COLUMNS = ("survival", "intubated", "intubation_present", "went_icu", "in_icu")


@dataclass(frozen=True)
class Films:
    """`patients` holds an index for each film's patient, in an order that is random and fixed."""

    activations: Tensor
    labels: Tensor
    patients: Tensor

    def select_rows(self, selection: Tensor) -> "Films":
        return Films(**{name: column[selection] for name, column in vars(self).items()})

    def split_fold(self, fold: int) -> tuple["Films", "Films"]:
        """Return the training films and the held-out films, which share no patient."""
        is_held_out = self.patients % FOLD_COUNT == fold
        return self.select_rows(~is_held_out), self.select_rows(is_held_out)

    def split_clinics(self, clinic_count: int) -> list[Tensor]:
        """Return each clinic's row indices. Every 8 consecutive clinics partition the patients."""
        partition_size = min(clinic_count, PARTITION_SIZE)
        clinics: list[Tensor] = []
        while len(clinics) < clinic_count:
            owners = torch.randperm(int(self.patients.max()) + 1)[self.patients] % partition_size
            clinics += [(owners == index).nonzero().flatten() for index in range(partition_size)]
        return clinics[:clinic_count]


def draw_batches(indices: Tensor, batch_count: int) -> Tensor:
    """Return (batch_count, BATCH_SIZE) of `indices`, in shuffled epochs."""
    sample_count = batch_count * BATCH_SIZE
    epochs = [indices[torch.randperm(len(indices))] for _ in range(0, sample_count, len(indices))]
    return torch.cat(epochs)[:sample_count].view(batch_count, BATCH_SIZE)


def load_films(films_directory: Path, weights_file: Path) -> Films:
    """Return the collection's 782 frontal films, after the pretrained head in `weights_file`."""
    directory = films_directory / "covid-chestxray-dataset"
    with (directory / "metadata.csv").open(encoding="utf-8") as file:
        rows = [row for row in csv.DictReader(file) if row["view"].startswith(("PA", "AP"))]
    paths = [directory / "images" / row["filename"] for row in rows]
    names, patients = np.unique([row["patientid"] for row in rows], return_inverse=True)
    return Films(
        _compute_activations(paths, weights_file),
        torch.tensor([_derive_labels(row) for row in rows]),
        torch.from_numpy(np.random.default_rng(0).permutation(len(names))[patients]),
    )


def load_joiner_films(films_directory: Path, weights_file: Path) -> Films:
    """Return 1,000 NIH films. "No Finding" follows their directory, and all other labels are 0."""
    directory = films_directory / "COVID-19" / "X-Ray Image DataSet"
    paths = sorted([*(directory / "No_findings").iterdir(), *(directory / "Pneumonia").iterdir()])
    labels = torch.zeros(len(paths), LABEL_COUNT)
    labels[[path.parent.name == "No_findings" for path in paths], _FINDINGS.index("No Finding")] = 1
    patients = torch.tensor([int(path.name.partition("_")[0]) for path in paths])
    return Films(_compute_activations(paths, weights_file), labels, patients)


def load_pretrained_tail(weights_file: Path) -> nn.Module:
    """Return the pretrained last stage with a new, random classifier."""
    weights, tail = load_file(weights_file), build_tail()
    stage = {name: value for name, value in weights.items() if name.startswith("layer4.")}
    tail.load_state_dict(tail.state_dict() | stage)
    for layer in tail.modules():
        if isinstance(layer, nn.Conv2d):
            layer.weight.data = layer.weight.data.contiguous(memory_format=torch.channels_last)
            vars(layer)["forward"] = partial(_convolve, layer)
    return tail


def compute_mean_auroc(tail: nn.Module, films: Films) -> float:
    """Return the mean over the labels of which `films` have both values."""
    with torch.no_grad(), torch.autocast("cpu"):
        logits = tail.eval()(films.activations).float()
    return fmean(
        roc_auc_score(labels[labels >= 0], scores[labels >= 0])
        for labels, scores in zip(films.labels.T, logits.T, strict=True)
        if 0 in labels and 1 in labels
    )


def _convolve(layer: nn.Conv2d, inputs: Tensor) -> Tensor:
    """Compute a square convolution without bias as a matrix product, which is faster at 4x4."""
    size, stride = layer.kernel_size[0], layer.stride[0]
    padded = functional.pad(inputs.permute(0, 2, 3, 1), [0, 0] + [size // 2] * 4)
    spans = [slice(start, start + inputs.shape[-1], stride) for start in range(size)]
    patches = torch.cat([padded[:, rows, columns] for rows in spans for columns in spans], dim=3)
    matrix = layer.weight.permute(0, 2, 3, 1).flatten(1)
    return functional.linear(patches, matrix).permute(0, 3, 1, 2)


def _compute_activations(paths: list[Path], weights_file: Path) -> Tensor:
    images = []
    for path in paths:
        image = decode_image(path, IMAGE_SIZE)
        if isinstance(image, DecodeFailure):
            raise ValueError(f"image {path}: {image.detail}")
        images.append(preprocess_pixels(image.pixels, ClinicSettings()))
    weights, head = load_file(weights_file), build_head().eval()
    weights["conv1.weight"] = weights["conv1.weight"].sum(dim=1, keepdim=True)
    head.load_state_dict({name: weights[name] for name in head.state_dict()})
    with torch.no_grad():
        batches = [head(batch) for batch in torch.stack(images).split(BATCH_SIZE)]
    return torch.cat(batches).contiguous()


def _derive_labels(row: dict[str, str]) -> list[float]:
    finding = "" if row["finding"] in ("todo", "Unknown") else row["finding"]
    age = float(row["age"] or 0)
    sources_and_values = [
        *((finding, name in finding) for name in _FINDINGS),
        *((row[column], row[column] == "Y") for column in _YES_NO_COLUMNS),
        *((row["view"], row["view"] == view) for view in ("PA", "AP Supine")),
        (row["sex"], row["sex"] == "M"),
        (row["age"], age < 40),
        (row["age"], age >= 65),
    ]
    return [float(value if source else UNKNOWN_LABEL) for source, value in sources_and_values]
