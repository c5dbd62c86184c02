"""The keys for fine-tuning, from the task file and `cutlayer configure` to a running server."""

import math

import pytest
import torch
from click.testing import CliRunner

from cutlayer import Client, ConfigurationError
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.cli.main import main
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import REFERENCE_TASK_FILE
from cutlayer.server.setup.initialize import create_cluster_directory
from tests.task.task_harness import TASK_FILE, read_weight


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"merge": {"learning_rate_scales": {"fx.*": 2}}}, r"'fx\.\*', which matches no"),
        ({"merge": {"learning_rate_scales": {"*": -1}}}, "learning_rate_scales"),
        ({"merge": {"decay_end_samples": 5}}, "decay_end_samples is 5"),
        ({"merge": {"rule": "sum", "warmup_samples": 5}}, "warmup_samples is set"),
        ({"task": {"class_weights": [1, 2]}}, "class_weights has 2 values; class_count is 10"),
        ({"task": {"class_weights": [0] * 10}}, "class_weights"),
        ({"task": {"class_weights": [1] * 10, "loss": "a:b"}}, "class_weights is set"),
    ],
)
def test_init_refuses_invalid_settings(tmp_path, changes, expected_message):
    task_file = write_task_variant(REFERENCE_TASK_FILE, tmp_path / "task", changes)
    with pytest.raises(ConfigurationError, match=expected_message):
        create_cluster_directory(
            tmp_path / "cluster", [ServerAddress("127.0.0.1", 7000)], task_file
        )


def test_adamw_cluster_uses_class_weights_and_configured_scales(tmp_path):
    changes = {
        "task": {"loss": "cross_entropy", "balance_labels": False, "class_weights": [3, 1]},
        "merge": {"rule": "adamw", "learning_rate": 1e-4, "learning_rate_scales": {"w*": 2}},
    }
    task_file = write_task_variant(TASK_FILE, tmp_path / "task", changes)
    batch = torch.ones(32, 2), torch.zeros(32, dtype=torch.int64)
    with (
        LocalCluster(tmp_path, 1, task_file) as cluster,
        Client(*cluster.join_clients(["a"])) as client,
    ):

        def run_configure(assignment):
            arguments = ["configure", assignment, "--admin", str(cluster.admin_directory)]
            return CliRunner().invoke(main, arguments).output

        assert client.get_session().task.class_weights == (3, 1)
        assert client.train_step(*batch).loss == pytest.approx(3 * math.log(2))
        assert read_weight(cluster) == pytest.approx(2e-4, rel=0.02)
        assert "matches no" in run_configure('merge.learning_rate_scales={"fc.*" = 5}')
        assert '= {"*t" = 5.0}' in run_configure('merge.learning_rate_scales={"*t" = 5}')
        client.train_step(*batch)
        assert read_weight(cluster) == pytest.approx(7e-4, rel=0.02)
