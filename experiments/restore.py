"""Measures the accuracy of absent clinics after a bad tail is rolled back with `cutlayer restore`.

Four clinics train on five classes. After a backup, a fifth trains the tail on wrong labels while
their cached rows are refreshed. After the restore, only four joiners train, on the other classes.
"""

import itertools
import tempfile
from pathlib import Path
from statistics import fmean

import click
import numpy as np
import torch

from cutlayer import Client
from cutlayer.admin import operations
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.clinic.head_rules import adjust_logits, create_head_optimizer, step_head_optimizer
from cutlayer.reference.images import SyntheticClinic
from cutlayer.reference.model import build_head
from cutlayer.transport.blocking import run_blocking


class RestoreClinic:
    def __init__(self, cluster: LocalCluster, seed: int, classes: range) -> None:
        self.client = Client(*cluster.join_clients([f"clinic-{seed}"]))
        self._scans = SyntheticClinic(seed, classes=classes)
        self._head = build_head(seed)
        self._optimizer = create_head_optimizer(self._head)
        self._offsets = itertools.count(0, 32)

    def create_batch(self) -> tuple[torch.Tensor, torch.Tensor]:
        images, labels = self._scans.generate_samples(next(self._offsets) + np.arange(32))
        return self._head(images), labels

    def train_head(self) -> None:
        activations, labels = self.create_batch()
        result = self.client.train_step(activations, labels)
        activations.backward(result.gradient)
        step_head_optimizer(self._optimizer, result.step_id)

    def measure_accuracy(self) -> float:
        images, labels = self._scans.generate_test_samples(500)
        logits = self.client.predict(self._head(images).detach())
        logits = adjust_logits(logits, self.client.get_session().label_counts, balanced=True)
        return 100 * (logits.argmax(dim=1) == labels).float().mean().item()


def train_clinics(
    active: list[RestoreClinic], measured: list[RestoreClinic], step_count: int
) -> float:
    """Train each of `active` for `step_count` steps, and return the mean accuracy of `measured`."""
    for clinic in active * step_count:
        clinic.train_head()
    return round(fmean(clinic.measure_accuracy() for clinic in measured), 1)


@click.command(help=__doc__)
@click.option("--seed", default=0)
@click.option("--servers", "server_count", default=1)
def main(seed: int, server_count: int) -> None:
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name), server_count) as cluster:
        admin = cluster.admin.async_admin
        early = [RestoreClinic(cluster, 8 * seed + index, range(5)) for index in range(4)]
        print("at the backup:", train_clinics(early, early, 300))
        backup = run_blocking(operations.create_backup(admin))
        with Client(*cluster.join_clients(["mislabeled"])) as mislabeled:
            for clinic in early * 80:
                activations, labels = clinic.create_batch()
                clinic.client.train_step(activations, labels)
                for _ in range(3):
                    mislabeled.train_step(activations, (labels + 1) % 5)
        print("before the restore:", train_clinics([], early, 0))
        run_blocking(operations.set_client_state(admin, "mislabeled", "suspended"))
        run_blocking(operations.restore_backup(admin, backup))
        joiners = [RestoreClinic(cluster, 8 * seed + index, range(5, 10)) for index in range(4, 8)]
        print("after each 400 steps:", [train_clinics(joiners, early, 100) for _ in range(3)])


if __name__ == "__main__":
    main()
