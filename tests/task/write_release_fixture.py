"""Writes release_0_3_0/. Run it with the Python of an installation of release 0.3.0."""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster


def main():
    output_directory = Path(__file__).with_name("release_0_3_0")
    task_file = Path(__file__).with_name("small_task") / "task.toml"
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name), 1, task_file) as cluster:
        with Client(cluster.join_clients(["early"])[0]) as client:
            for _ in range(3):
                client.train_step(torch.ones(1, 2), torch.zeros(1))
        arguments = ["backup", output_directory / "backup", "--admin", cluster.admin_directory]
        subprocess.run([sys.executable, "-m", "cutlayer", *arguments], check=True)
        cluster.stop(0)
        ignore = shutil.ignore_patterns("lock", "cache")
        shutil.copytree(cluster.get_data_directory(0), output_directory / "data", ignore=ignore)
        cluster_id = cluster.admin.async_admin.directory.config.cluster_id
        (output_directory / "cluster-id").write_text(cluster_id)


if __name__ == "__main__":
    main()
