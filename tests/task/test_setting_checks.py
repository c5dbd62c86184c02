"""Mistyped settings in `init` and `configure`, and changes while a clinic trains."""

import pytest
import torch
from click.testing import CliRunner

from cutlayer import Client, ConfigurationError, InvalidRequestError, Trainer
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.cli.main import main
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import REFERENCE_TASK_FILE
from cutlayer.server.setup import initialize

INVALID_VALUES = [
    ("merge.weight_decay", "1e4"),
    ("merge.learning_rate", "3e4"),
    ("merge.learning_rate", "1e-44"),
    ("merge.max_learning_rate", "1e-33"),
    ("merge.max_gradient_norm", "1e-10"),
    ("clinic.head_learning_rate_scale", "1e-11"),
    ("merge.local_learning_rate", "1e1"),
    ("merge.learning_rate_scales", '{"*" = 100, "*.weight" = 100}'),
    ("merge.max_write_mib_per_second", "0.001"),
    ("replay.max_replication_mib_per_second", "1e-6"),
    ("task.max_activation", "1e-6"),
    ("clinic.head_learning_rate_scale", "1e2"),
    ("clinic.views", '["PA", "APP"]'),
]


def write_task_file(directory, key, value):
    table, name = key.split(".")
    header = "" if table == "task" else f"[{table}]"
    path = directory / "task.toml"
    path.write_text(f"{REFERENCE_TASK_FILE.read_text()}{header}\n{name} = {value}\n")
    return path


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("checks")) as cluster:
        with Client(*cluster.join_clients(["first"])) as client:
            client.train_step(torch.rand(2, 64, 16, 16), torch.arange(2))
        yield cluster


@pytest.mark.parametrize(("key", "value"), INVALID_VALUES)
def test_invalid_value_is_refused_by_init_and_configure(cluster, tmp_path, key, value):
    task_file = write_task_file(tmp_path, key, value)
    with pytest.raises(ConfigurationError, match=key):
        initialize.create_cluster_directory(tmp_path, [ServerAddress("127.0.0.1", 7000)], task_file)
    settings = cluster.admin.get_settings()
    with pytest.raises(InvalidRequestError, match=key):
        cluster.admin.configure({key: value}, confirm=True)
    assert cluster.admin.get_settings() == settings


@pytest.mark.parametrize(
    ("key", "old", "new", "expected_message"),
    [
        ("merge.learning_rate", "0.001", "0.01", "rises from 0.001 to 0.01"),
        ("merge.weight_decay", "0.01", "1.0", "rises from 0.01 to 1"),
        ("merge.max_gradient_norm", "2.0", "20.0", "rises from 2 to 20"),
        ("merge.max_write_mib_per_second", "32.0", "0.32", "falls from 32 to 0.32"),
        ("clinic.batch_size", "32", "322", "rises from 32 to 322"),
        ("clinic.views", "[]", '["AP"]', "no longer selects ['PA']"),
        ("merge.learning_rate_scales", "{}", '{"*.bias" = 20.0}', "rises from 0.001 to 0.02"),
        ("merge.local_learning_rate", "0.1", "2.0", "rises from 0.1 to 2"),
        ("task.max_batch_size", "512", "16", "falls from 512 to 16"),
        ("task.max_activation", "1000000.0", "6.0", "falls from 1e+06 to 6"),
    ],
)
def test_harmful_change_needs_confirmation(cluster, key, old, new, expected_message):
    def run_configure(*arguments):
        admin_option = ["--admin", str(cluster.admin_directory)]
        return CliRunner().invoke(main, ["configure", *arguments, *admin_option])

    result = run_configure(f"{key}={new}")
    assert result.exit_code == 1 and expected_message in result.output
    with pytest.raises(InvalidRequestError, match="confirm=True"):
        cluster.admin.configure({key: new}, allow_eviction=True)
    assert f"{key} = {new}  # was {old}\n" in run_configure(f"{key}={new}", "--yes").output
    assert run_configure(f"{key}={old}").exit_code == 0


@pytest.mark.parametrize(
    ("key", "old"), [("merge.max_learning_rate", 0.02), ("task.max_batch_size", 512)]
)
def test_much_higher_limit_needs_confirmation(cluster, key, old):
    cluster.admin.configure({key: old})
    with pytest.raises(InvalidRequestError, match=f"{key} rises from {old} to 5120"):
        cluster.admin.configure({key: 5120})


def test_changing_finding_offsets_of_a_trained_tail_needs_confirmation(cluster):
    with pytest.raises(InvalidRequestError, match="finding_offsets changes for a trained tail"):
        cluster.admin.configure({"task.finding_offsets": "true"})


def test_stored_invalid_value_opens_and_blocks_no_change(tmp_path, monkeypatch):
    monkeypatch.setattr(initialize, "list_invalid_values", lambda *_: ())
    task_file = write_task_file(tmp_path, "merge.max_write_mib_per_second", "0.0001")
    with (
        LocalCluster(tmp_path, 1, task_file) as cluster,
        Client(*cluster.join_clients(["stayer"])) as stayer,
        Client(*cluster.join_clients(["leaver"])) as leaver,
    ):

        def train_step(client):
            client.train_step(torch.rand(2, 64, 16, 16), torch.arange(2), timeout=60)

        train_step(leaver)
        assert leaver.leave(timeout=60).unrecoverable_at
        cluster.admin.configure({"merge.weight_decay": 0})
        train_step(stayer)
        cluster.admin.configure({"merge.max_write_mib_per_second": 32})
        for _ in range(3):
            train_step(stayer)
        assert stayer.get_session().last_step_id == 4


def test_running_trainer_follows_a_lower_max_batch_size(cluster):
    class ConfiguringDataset(torch.utils.data.TensorDataset):
        read_count = 0

        def __getitem__(self, index):
            self.read_count += 1
            if self.read_count == 100:
                cluster.admin.configure({"task.max_batch_size": 12}, confirm=True)
            return super().__getitem__(index)

    dataset = ConfiguringDataset(torch.randn(192, 1, 64, 64), torch.arange(192) % 10)
    with Client(*cluster.join_clients(["running"])) as client:
        trainer = Trainer(client)
        summary = trainer.train(dataset, 2)
        assert summary.trained_samples == client.get_session().sample_count == 2 * len(dataset)
        trainer.evaluate(dataset)
    cluster.admin.configure({"task.max_batch_size": 512})
