"""The ResNet-18 example, trained through Trainer on enlarged synthetic scans."""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from statistics import fmean

from torch.nn import functional
from torch.utils.data import TensorDataset

from cutlayer import Client, Trainer
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.protocol.task import load_task
from cutlayer.protocol.tensors import UNKNOWN_LABEL
from cutlayer.reference.images import Samples, SyntheticClinic
from experiments.learning.harness import Overrides
from experiments.learning.results import Result, create_command

TASK_FILE = Path(__file__).parents[2] / "examples" / "resnet18" / "task.toml"
CLINIC_COUNT = 2
SAMPLE_COUNT = 3200
TEST_COUNT = 1000


def run_experiment(variant: str, seed: int, scale: float, settings: Overrides) -> Result:
    """Train 2 clinics for 100 steps each. First write the task, as the example's README says."""
    clinics = [
        SyntheticClinic(100 * seed + index, multilabel=True) for index in range(CLINIC_COUNT)
    ]

    def train_clinic(trainer: Trainer, clinic: SyntheticClinic) -> None:
        samples = clinic.generate_samples(range(round(SAMPLE_COUNT * scale)))
        trainer.train(_create_dataset(samples), epochs=1, batch_size=32)

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(LocalCluster(directory, task_file=TASK_FILE))
        if settings:
            cluster.admin.configure(settings, confirm=True)
        trainers = [
            Trainer(stack.enter_context(Client(state_directory)))
            for state_directory in cluster.join_clients(map(str, range(CLINIC_COUNT)))
        ]
        with ThreadPoolExecutor() as executor:
            list(executor.map(train_clinic, trainers, clinics))
        scores = [
            trainer.evaluate(_create_dataset(clinic.generate_test_samples(TEST_COUNT))).mean_auroc
            for trainer, clinic in zip(trainers, clinics, strict=True)
        ]
    return {"summary": {"auroc": 100 * fmean(scores)}}


def _create_dataset(samples: Samples) -> TensorDataset:
    task, (images, labels) = load_task(TASK_FILE), samples
    padding = (0, task.task.class_count - labels.shape[1])
    return TensorDataset(
        functional.interpolate(images, task.clinic.image_size, mode="bilinear"),
        functional.pad(labels, padding, value=UNKNOWN_LABEL),
    )


command = create_command("resnet-example", ["synthetic"], run_experiment)
