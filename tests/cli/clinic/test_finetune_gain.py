"""`finetune` finds the input gain with which the servers trained the clinic."""

from unittest import mock

import pytest
from msgspec.structs import replace
from safetensors.torch import load_file

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.clinic import trainer
from cutlayer.clinic.checkpoint import CheckpointStore
from tests.examples.test_released_example import run
from tests.pretrained.test_one_function import create_scaled_case
from tests.scan_files import write_scans


def test_gain_is_found_after_an_interrupted_first_epoch_and_after_a_leave(tmp_path):
    case, export, model = create_scaled_case(tmp_path), tmp_path / "export", tmp_path / "model"
    images, labels = write_scans(tmp_path, 12)
    with LocalCluster(tmp_path / "cluster", task_file=case.task_file) as cluster:
        (state,) = cluster.join_clients(["clinic"])
        dataset = ["--state", state, "--images", images, "--labels", labels, "--holdout", 0]
        train = ["train", *dataset, "--epochs", 1, "--batch-size", 2, *case.train_options]
        run("export", export, "--admin", cluster.admin_directory)

        def read_offline_gain():
            options = ["--tail-weights", export, "--output", model, *case.offline_options]
            run("finetune", *dataset, *options, "--epochs", 0)
            return load_file(model)["tail/cutlayer_input_gain"].item()

        with (
            mock.patch.object(trainer, "step_head_optimizer", side_effect=[None, RuntimeError]),
            pytest.raises(RuntimeError),
        ):
            run(*train)
        assert CheckpointStore(state).read_checkpoint().input_scaling is None
        assert read_offline_gain() == 1 / 4

        run(*train)
        with Client(state) as client:
            # Later steps of another head have changed the ledger's gain.
            later = replace(client.get_session(), last_step_id=99, input_gain=1 / 256)
            with mock.patch.object(Client, "get_session", return_value=later):
                assert read_offline_gain() == 1 / 4
            client.leave()
        assert read_offline_gain() == 1 / 4
