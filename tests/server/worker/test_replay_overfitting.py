"""Long replay of a rare, weakly separable finding leaves an absent client's sensitivity to it."""

import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.admin.harness import get_client_status
from tests.server.worker.test_joiner_with_other_cases import FEATURE_COUNT, MULTILABEL, TAIL, TASK


def draw_rows(generator, row_count, is_joiner=False):
    """The joiner's rows share no feature with the absent client's, so only replay changes those."""
    labels = (torch.randperm(row_count, generator=generator) % 8 == 0).float()
    activations = torch.randn(row_count, FEATURE_COUNT, generator=generator)
    activations[:, 0] = 4 * (torch.randn(row_count, generator=generator) + 2 * labels - 1)
    activations *= not is_joiner
    activations[:, 1] = 4 * (2 * labels - 1) * is_joiner
    return activations, labels[:, None]


def test_absent_client_keeps_its_sensitivity_to_a_rare_finding(tmp_path):
    generator = torch.Generator().manual_seed(0)
    (tmp_path / "task.toml").write_text(TASK + MULTILABEL)
    (tmp_path / "linear.py").write_text(TAIL)
    activations, labels = draw_rows(generator, 8192)
    positives = activations[labels[:, 0] == 1]

    def measure_sensitivity(client):
        logits = torch.cat([client.predict(batch) for batch in positives.split(128)])
        return (logits > 0).float().mean()

    with LocalCluster(tmp_path, 1, tmp_path / "task.toml") as cluster:
        directories = cluster.join_clients(["absent", "joiner"])
        with Client(directories[0]) as absent, Client(directories[1]) as joiner:
            for _ in range(32):
                absent.train_step(*draw_rows(generator, 32))
            wait_until(lambda: get_client_status(cluster, "absent").cached_samples == 384)
            initial_sensitivity = measure_sensitivity(absent)
            for _ in range(900):
                joiner.train_step(*draw_rows(generator, 32, is_joiner=True))
            assert measure_sensitivity(absent) > initial_sensitivity - 0.05
