"""Trains the reference heads of the default load in a local cluster, and replaces their file.

python -m experiments.train_load_heads

New heads change the bytes per sample, so figures from before and after are not comparable.
"""

import tempfile
from pathlib import Path

import numpy as np
from safetensors.torch import save_file
from torch import nn

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.process_pool import create_process_pool
from cutlayer.bench.load.head_batches import HEAD_COUNT, HEADS_FILE
from cutlayer.clinic.head_rules import create_head_optimizer, step_head_optimizer
from cutlayer.reference.images import SyntheticClinic
from cutlayer.reference.model import build_head

STEP_COUNT = 1000
BATCH_SIZE = 32


def train_head(index: int, state_directory: Path) -> nn.Module:
    clinic, head = SyntheticClinic(index), build_head(index)
    optimizer = create_head_optimizer(head, "adam")
    with Client(state_directory) as client:
        for indices in np.arange(STEP_COUNT * BATCH_SIZE).reshape(STEP_COUNT, BATCH_SIZE):
            images, labels = clinic.generate_samples(indices)
            activations = head(images)
            result = client.train_step(activations, labels)
            activations.backward(result.gradient)
            step_head_optimizer(optimizer, result.step_id)
        images, labels = clinic.generate_test_samples(500)
        activations = head.requires_grad_(False)(images)
        accuracy = (client.predict(activations).argmax(1) == labels).float().mean()
    print(f"head {index}: accuracy {accuracy:.1%}, zeros {(activations == 0).float().mean():.1%}")
    return head


def main() -> None:
    with (
        tempfile.TemporaryDirectory(prefix="cutlayer-") as directory,
        LocalCluster(Path(directory), 1, worker_count=3) as cluster,
        create_process_pool(HEAD_COUNT) as pool,
    ):
        directories = cluster.join_clients([f"clinic-{index}" for index in range(HEAD_COUNT)])
        heads = nn.ModuleList(pool.map(train_head, range(HEAD_COUNT), directories))
        save_file(heads.half().state_dict(), HEADS_FILE)


if __name__ == "__main__":
    main()
