"""The P-SL paper's comparison of shared and private heads, on real films and a running cluster.

FILMS_FILE is written by `python -m experiments.learning prepare-film-set`, at the task's image
size. Four clinics train. The attacker then fits a decoder on the first clinic's head, or on the
task's public head if it has one, and applies it to held-out films that pass through each head.
"""

import json
import tempfile
from functools import partial
from pathlib import Path

import click
import torch
from torch import Tensor, nn
from torch.utils.data import DataLoader

from cutlayer import Client, Trainer
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.process_pool import create_process_pool
from cutlayer.clinic.leakage.decoders import fit_convolutional_decoder
from cutlayer.clinic.leakage.measurement import compute_ssim, find_reidentified, observe_activations
from cutlayer.protocol.task import REFERENCE_TASK_FILE, load_task
from experiments.learning.film_sets import FilmDataset
from experiments.learning.fine_tuning import (
    FineTuningClinic,
    score_clinic,
    split_patients,
    train_clinic,
)

CLINIC_COUNT = 4
PAIR_COUNT = TEST_COUNT = 500

_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


def load_head(state_directory: Path) -> nn.Module:
    with Client(state_directory) as client:
        return Trainer(client).head


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("films_file", type=_EXISTING_FILE)
@click.option("--task", "task_file", type=_EXISTING_FILE, default=REFERENCE_TASK_FILE)
@click.option("--shared", "is_shared", is_flag=True, help="Train one head on all clinics' films.")
@click.option("--films", "film_count", default=2000, help="The training films of each clinic.")
@click.option("--epochs", "epoch_count", default=3)
@click.option("--seed", default=1, help="Selects the films. Heads have private seeds.")
def main(
    films_file: Path, task_file: Path, is_shared: bool, film_count: int, epoch_count: int, seed: int
) -> None:
    torch.manual_seed(seed)
    task, patients = load_task(task_file), torch.load(films_file, mmap=True)["patients"]
    # One film of each patient, in random order.
    rows = torch.tensor(list({int(p): row for row, p in enumerate(patients)}.values()))
    test_rows, pair_rows, training_rows = rows[torch.randperm(len(rows))].tensor_split(
        [TEST_COUNT, TEST_COUNT + PAIR_COUNT]
    )
    create_dataset = partial(FilmDataset, films_file, settings=task.clinic, varies_exposure=False)
    test_set, pair_set = (create_dataset(part, augment=False) for part in (test_rows, pair_rows))
    parts = split_patients(
        training_rows[: CLINIC_COUNT * film_count], patients, 1 if is_shared else CLINIC_COUNT
    )
    with (
        tempfile.TemporaryDirectory(prefix="cutlayer-leakage-") as directory,
        LocalCluster(Path(directory), 1, task_file) as cluster,
        create_process_pool(len(parts)) as pool,
    ):
        *states, untrained_state = cluster.join_clients(map(str, range(len(parts) + 1)))
        datasets = [create_dataset(part, augment=task.clinic.augment) for part in parts]
        clinics = map(FineTuningClinic, states, datasets)
        list(pool.map(partial(train_clinic, epoch_count=epoch_count), clinics))
        aurocs = [score_clinic(FineTuningClinic(state, test_set)) for state in states]
        heads = {f"clinic_{index}": load_head(state) for index, state in enumerate(states, 1)}
        if task.clinic.head_weights:
            heads["public"] = load_head(untrained_state)

    def observe_head(head: nn.Module, dataset: FilmDataset) -> tuple[Tensor, Tensor]:
        batches = (images for images, _ in DataLoader(dataset, task.clinic.batch_size))
        return observe_activations(head, batches, task.task, task.clinic.wire_format)

    observations = {name: observe_head(head, test_set) for name, head in heads.items()}
    originals = observations["clinic_1"][1]
    result: dict[str, object] = {"auroc": round(sum(aurocs) / len(aurocs), 3)}
    for attacker in sorted(heads.keys() & {"clinic_1", "public"}):
        activations, images = observe_head(heads[attacker], pair_set)
        decode = fit_convolutional_decoder(activations, images)
        result["baseline_ssim"] = round(compute_ssim(images.mean(0, keepdim=True), originals), 3)
        reconstructions = {name: decode(each) for name, (each, _) in observations.items()}
        result[f"decoder_of_{attacker}"] = {
            name: {
                "ssim": round(compute_ssim(each, originals), 3),
                "reidentified": int(find_reidentified(each, originals).sum()) / TEST_COUNT,
            }
            for name, each in reconstructions.items()
        }
    click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
