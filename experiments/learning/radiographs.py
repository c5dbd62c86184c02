"""The films of the forgetting experiment, grouped by source and finding.

`films_directory` holds COVID-19_Radiography_Dataset, which is the COVID-19 Radiography Database
(Chowdhury et al., IEEE Access 8, 2020; Rahman et al., arXiv 2012.02238), and a clone of
muhammedtalo/COVID-19, which has 1,000 films of the NIH Clinical Center's ChestX-ray8.
"""

from pathlib import Path
from typing import TypedDict

import click
import numpy as np
import torch
from torch import Tensor

from cutlayer.clinic.scans.dataset import preprocess_pixels
from cutlayer.protocol.task import ClinicSettings
from experiments.learning.film_sets import decode_pixels

IMAGE_SIZE = 96
FINDINGS = ("opacity", "covid", "pneumonia")


class Radiographs(TypedDict):
    """`labels` has a column for each of FINDINGS. `groups` maps "SOURCE-FINDING" to row indices."""

    images: Tensor
    labels: Tensor
    groups: dict[str, Tensor]


def load_radiographs(films_file: Path) -> Radiographs:
    radiographs: Radiographs = torch.load(films_file, mmap=True)
    return radiographs


def _get_group(path: Path) -> str:
    """The database's metadata misnumbers its paediatric normal films; a model found their range."""
    if path.parent.name in ("No_findings", "Pneumonia"):
        return "nih-pneumonia" if path.parent.name == "Pneumonia" else "nih-normal"
    finding, _, number = path.stem.rpartition("-")
    if finding == "Normal":
        return "kermany-normal" if int(number) in range(63, 1404) else "rsna-normal"
    if finding == "COVID":
        return "bimcv-covid" if int(number) > 1142 else "other-covid"
    return "rsna-opacity" if finding == "Lung_Opacity" else "kermany-pneumonia"


@click.command("prepare-films")
@click.argument("films_directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("films_file", type=click.Path(dir_okay=False, path_type=Path))
def command(films_directory: Path, films_file: Path) -> None:
    """Decode the films of `film-forgetting` to FILMS_FILE, without exact duplicates."""
    patterns = (
        "COVID-19_Radiography_Dataset/**/*.png",
        "COVID-19/X-Ray Image DataSet/No_findings/*",
        "COVID-19/X-Ray Image DataSet/Pneumonia/*",
    )
    images: dict[tuple[str, bytes], Tensor] = {}
    for path in (path for pattern in patterns for path in sorted(films_directory.glob(pattern))):
        pixels = decode_pixels(path, IMAGE_SIZE).numpy()
        key = _get_group(path), pixels.tobytes()
        images[key] = preprocess_pixels(pixels, ClinicSettings()).half()
    groups = [group for group, _ in images]
    radiographs = Radiographs(
        images=torch.stack(list(images.values())),
        labels=torch.tensor([[name in group for name in FINDINGS] for group in groups]).float(),
        groups={
            name: torch.from_numpy(np.flatnonzero(np.array(groups) == name))
            for name in sorted(set(groups))
        },
    )
    torch.save(radiographs, films_file)
