"""Time `cutlayer train` on generated PNG files, or on hard links to one real film.

Each figure is the wall time of a whole command, start-up included, against one local server.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import numpy as np
from PIL import Image

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.protocol.task import REFERENCE_TASK_FILE, load_task
from cutlayer.reference.images import SyntheticClinic

_CHUNK_SIZE = 1000
_EXISTING_FILE = click.Path(exists=True, path_type=Path)


def write_dataset(
    directory: Path, count: int, film: Path | None, class_names: tuple[str, ...]
) -> list[str]:
    """Write the images and the label file, and return the options that name them."""
    images = directory / "images"
    images.mkdir()
    source = shutil.copy(film, directory / "film") if film else None
    lines = ["image,label,patient"]
    for start in range(0, count, _CHUNK_SIZE):
        indices = range(start, min(start + _CHUNK_SIZE, count))
        scans, labels = SyntheticClinic(0).generate_samples(indices)
        for index, scan, label in zip(indices, scans.numpy(), labels.tolist(), strict=True):
            if source:
                os.link(source, images / str(index))
            else:
                pixels = np.clip(scan[0] * 40 + 128, 0, 255).astype(np.uint8)
                Image.fromarray(pixels).save(images / str(index), "PNG")
            lines.append(f"{index},{class_names[label] if class_names else label},{index // 3}")
    (directory / "labels.csv").write_text("\n".join(lines))
    return ["--images", str(images), "--labels", str(directory / "labels.csv")]


@click.command(help=__doc__)
@click.option("--count", default=80_000, show_default=True, help="Number of files.")
@click.option("--film", type=_EXISTING_FILE, help="An image to repeat.")
@click.option("--task", type=_EXISTING_FILE, default=REFERENCE_TASK_FILE, help="The task file.")
@click.option("--batch-size", help="Default: the task's.")
@click.option("--cpus", required=True, help="The clinic's cores, such as 0-3.")
@click.option("--device", default="cpu", show_default=True, help="The server's torch device.")
def measure_clinic(
    count: int, film: Path | None, task: Path, batch_size: str | None, cpus: str, device: str
) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), task_file=task, device=device) as cluster,
    ):
        (state,) = cluster.join_clients(["clinic"])
        dataset = write_dataset(Path(directory), count, film, load_task(task).task.class_names)
        train = ["train", "--batch-size", batch_size] if batch_size else ["train"]
        for title, arguments, count_key in (
            ("first check", ["train", "--check"], "usable_samples"),
            ("second check", ["train", "--check"], "usable_samples"),
            ("epoch from the cache", [*train, "--epochs", "1"], "trained_samples"),
            ("evaluate", ["evaluate", "--all"] if film else ["evaluate"], "sample_count"),
        ):
            command = ["taskset", "-c", cpus, sys.executable, "-m", "cutlayer", *arguments]
            started_at = time.monotonic()
            output = subprocess.check_output([*command, "--state", state, *dataset, "--json"])
            seconds, report = time.monotonic() - started_at, json.loads(output)
            click.echo(f"{title}: {seconds:.1f} s, {report[count_key] / seconds:.1f} samples/s")
        cache_size = sum(path.stat().st_size for path in (state / "image-cache").iterdir())
        click.echo(f"image cache: {cache_size / 1e6:.0f} MB; {report}")


if __name__ == "__main__":
    measure_clinic()
