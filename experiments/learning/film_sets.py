"""The two film sets of the fine-tuning experiment, as decoded pixels.

covid-chestxray-dataset is the COVID-19 image data collection of Cohen, Morrison and Dao (arXiv
2003.11597). Its 782 frontal films get 14 labels from its metadata. COVID-19_Radiography_Dataset is
the COVID-19 Radiography Database (Chowdhury et al., IEEE Access 8, 2020; Rahman et al., arXiv
2012.02238), which has 21,165 films in four classes and no patient IDs.
"""

import csv
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np
import torch
from torch import Tensor
from torch.utils.data import Dataset

from cutlayer.clinic.scans.dataset import preprocess_pixels
from cutlayer.clinic.scans.images import WHITE, DecodeFailure, decode_image
from cutlayer.protocol.task import ClinicSettings
from cutlayer.protocol.tensors import UNKNOWN_LABEL

MIN_CONTRAST = 0.3

_CLASSES = ("Normal", "Lung_Opacity", "COVID", "Viral Pneumonia")
_FINDINGS = ("COVID-19", "Bacterial", "Fungal", "No Finding")
_YES_NO_COLUMNS = ("survival", "intubated", "intubation_present", "went_icu", "in_icu")


@dataclass
class FilmDataset(Dataset[tuple[Tensor, Tensor]]):
    """`rows` of a film set, preprocessed as by `cutlayer train`.

    With `varies_exposure`, each film has its own fixed, random contrast and brightness.
    """

    films_file: Path
    rows: Tensor
    settings: ClinicSettings
    augment: bool
    varies_exposure: bool
    _films: dict[str, Tensor] | None = None

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        self._films = self._films or torch.load(self.films_file, mmap=True)
        row = int(self.rows[index])
        pixels = self._films["pixels"][row].numpy()
        if self.varies_exposure:
            contrast, shift = np.random.default_rng(row).uniform((MIN_CONTRAST, 0), 1)
            pixels = (contrast * pixels + shift * (1 - contrast) * WHITE).astype(np.uint16)
        image = preprocess_pixels(pixels, self.settings, augment=self.augment)
        return image, self._films["labels"][row]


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


def decode_pixels(path: Path, image_size: int) -> Tensor:
    image = decode_image(path, image_size)
    if isinstance(image, DecodeFailure):
        raise click.ClickException(f"image {path}: {image.detail}")
    return torch.tensor(image.pixels)


@click.command("prepare-film-set")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("films_file", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--image-size", type=click.IntRange(1), default=98, show_default=True)
@click.option("--stride", type=click.IntRange(1), default=1, help="Use every n-th film.")
def command(directory: Path, films_file: Path, image_size: int, stride: int) -> None:
    """Decode one film set of `fine-tuning` from its DIRECTORY to FILMS_FILE."""
    patient_keys: list[str | bytes] = []
    if (directory / "metadata.csv").exists():
        with (directory / "metadata.csv").open(encoding="utf-8") as file:
            rows = [row for row in csv.DictReader(file) if row["view"].startswith(("PA", "AP"))]
        paths = [directory / "images" / row["filename"] for row in rows[::stride]]
        labels = torch.tensor([_derive_labels(row) for row in rows[::stride]])
        patient_keys += [row["patientid"] for row in rows[::stride]]
    else:
        paths = sorted(directory.rglob("*.png"))[::stride]
        labels = torch.tensor([_CLASSES.index(path.stem.rpartition("-")[0]) for path in paths])
    pixels = torch.stack([decode_pixels(path, image_size) for path in paths])
    # Without patient IDs, at least the exact duplicates of a film stay in one fold.
    patient_keys = patient_keys or [image.numpy().tobytes() for image in pixels]
    keys, patients = np.unique(np.array(patient_keys, object), return_inverse=True)
    patients = np.random.default_rng(0).permutation(len(keys))[patients]
    torch.save({"pixels": pixels, "labels": labels, "patients": torch.tensor(patients)}, films_file)
