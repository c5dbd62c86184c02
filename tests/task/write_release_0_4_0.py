"""Writes release_0_4_0/. Run it with the Python of an installation of release 0.4.0."""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import safetensors.torch
import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until

FIXTURE_DIRECTORY = Path(__file__).with_name("release_0_4_0")
TASK_FILE = Path(__file__).with_name("normalized_task") / "task.toml"
STEP_COUNT = 4
BATCH_SIZE = 16
# The servers scale these not at all, by a gain, by a gain, and channel by channel.
GAINS_AND_OFFSETS = {"plain": (1, 0), "large": (64, 0), "small": (1 / 64, 0), "offset": (1, 50)}


def create_batch(name, seed):
    generator = torch.Generator().manual_seed(seed)
    gain, offset = GAINS_AND_OFFSETS[name]
    values = torch.randn(BATCH_SIZE, 4, 2, 2, generator=generator)
    return values * gain + offset, (values.mean(dim=(2, 3))[:, :3] > 0.2).float()


def train_steps(clients, seeds):
    for seed in seeds:
        for name, client in clients.items():
            client.train_step(*create_batch(name, seed))


def count_cached_samples(cluster):
    return sum(client.cached_samples for client in cluster.admin.get_status().clients)


def main(fixture_directory=FIXTURE_DIRECTORY, add_state=lambda cluster, clients: None, **options):
    with tempfile.TemporaryDirectory() as path, LocalCluster(Path(path), 1, TASK_FILE) as cluster:
        clients = {name: Client(*cluster.join_clients([name])) for name in GAINS_AND_OFFSETS}
        cluster.admin.configure({"merge.learning_rate": 0.02}, **options)
        train_steps(clients, range(2))
        # A leave writes a snapshot, so the snapshot and the deltas both hold steps and settings.
        with Client(*cluster.join_clients(["leaver"])) as leaver:
            leaver.train_step(*create_batch("plain", 0))
            leaver.leave()
        cluster.admin.configure({"replay.ratio": 1.0}, **options)
        train_steps(clients, range(2, STEP_COUNT))
        wait_until(lambda: count_cached_samples(cluster) == len(clients) * STEP_COUNT * BATCH_SIZE)
        add_state(cluster, clients)
        tensors = {}
        for name, client in clients.items():
            activations, _ = create_batch(name, STEP_COUNT)
            tensors[f"{name}.activations"] = activations
            tensors[f"{name}.outputs"] = client.predict(activations).clone()
            client.close()
        arguments = ["backup", fixture_directory / "backup", "--admin", cluster.admin_directory]
        fixture_directory.mkdir()
        subprocess.run([sys.executable, "-m", "cutlayer", *arguments], check=True)
        (fixture_directory / "export.safetensors").write_bytes(cluster.admin.export())
        safetensors.torch.save_file(tensors, fixture_directory / "predictions.safetensors")
        cluster.stop(0)
        ignore = shutil.ignore_patterns("lock", "__pycache__", "code")
        shutil.copytree(cluster.get_data_directory(0), fixture_directory / "data", ignore=ignore)
        cluster_id = cluster.admin.async_admin.directory.config.cluster_id
        (fixture_directory / "cluster-id").write_text(cluster_id)


if __name__ == "__main__":
    main()
