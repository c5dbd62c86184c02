"""Under a custom loss, a later client can teach a class that an absent one never had."""

import pytest
import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.admin.harness import get_client_status

TASK = """
merge = {rule = "sum", learning_rate = 0.1, local_learning_rate = 0.1}
[task]
tail = "linear:build_tail"
loss = "torch.nn.functional:binary_cross_entropy_with_logits"
activation_shape = [8]
class_count = 1
"""
TAIL = """
import torch

def build_tail():
    tail = torch.nn.Linear(8, 1)
    tail.weight.data.zero_()
    tail.bias.data.fill_(-9)
    return tail
"""


@pytest.mark.xfail(reason="replay holds a class whose labels are all negative", strict=False)
def test_joiner_teaches_a_class_that_an_absent_client_lacks(tmp_path):
    (tmp_path / "task.toml").write_text(TASK)
    (tmp_path / "linear.py").write_text(TAIL)
    generator = torch.Generator().manual_seed(0)

    def draw_batch(row_count, has_positives):
        labels = (torch.arange(row_count)[:, None] % 2 * has_positives).float()
        return torch.randn(row_count, 8, generator=generator) + 0.8 * labels, labels

    with LocalCluster(tmp_path, 1, tmp_path / "task.toml") as cluster:
        directories = cluster.join_clients(["absent", "joiner"])
        with Client(directories[0]) as absent, Client(directories[1]) as joiner:
            for _ in range(32):
                absent.train_step(*draw_batch(32, has_positives=False))
            wait_until(lambda: get_client_status(cluster, "absent").cached_samples == 384)
            for _ in range(300):
                joiner.train_step(*draw_batch(32, has_positives=True))
            activations, labels = draw_batch(512, has_positives=True)
            assert ((joiner.predict(activations) > 0) == labels).float().mean() > 0.75
            assert joiner.get_session().label_counts == ()
