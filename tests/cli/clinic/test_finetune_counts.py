"""A model does not keep the label counts of a checkpoint that is behind the ledger."""

import pytest
from safetensors.torch import save_file

from cutlayer.bench.cluster.local import wait_until
from cutlayer.clinic.checkpoint import CheckpointStore
from cutlayer.clinic.offline_model import OfflineModel
from cutlayer.clinic.trainer import Trainer
from cutlayer.reference.model import build_tail
from tests.cli.clinic.test_training import run
from tests.scan_files import write_scans


@pytest.mark.parametrize("has_left", [False, True])
def test_model_counts_the_labels_after_the_last_checkpoint(
    tmp_path, state_directory, client, has_left
):
    images, labels = write_scans(tmp_path, 40)
    dataset = ["--state", state_directory, "--images", images, "--labels", labels, "--holdout", 0]
    update_head, save_checkpoint = Trainer._update_head, Trainer._save_checkpoint

    def update_until_step_10(self, step_id):
        if step_id == 10:
            wait_until(lambda: client.get_session().last_step_id >= step_id)
            raise KeyboardInterrupt
        update_head(self, step_id)

    def save_first_checkpoint(self):
        if self.step_id == 1:
            save_checkpoint(self)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Trainer, "_update_head", update_until_step_10)
        patch.setattr(Trainer, "_save_checkpoint", save_first_checkpoint)
        run("train", *dataset, "--batch-size", 2, exit_code=1)
    assert sum(CheckpointStore(state_directory).read_checkpoint().label_counts) == 2
    ledger_counts = client.get_session().label_counts
    if has_left:
        client.leave()
    save_file(build_tail().state_dict(), tail := tmp_path / "tail")
    model = tmp_path / "model"
    run("finetune", *dataset, "--tail-weights", tail, "--epochs", 0, "--output", model)
    counts = OfflineModel.load(model).header.label_counts
    if has_left:
        assert sum(counts) == 2 + 40
    else:
        assert counts == ledger_counts


def test_model_counts_the_labels_of_steps_after_a_complete_run(
    tmp_path, state_directory, client, make_batch
):
    images, labels = write_scans(tmp_path, 40)
    dataset = ["--state", state_directory, "--images", images, "--labels", labels, "--holdout", 0]
    run("train", *dataset, "--epochs", 1)
    client.train_step(*make_batch(30))
    save_file(build_tail().state_dict(), tail := tmp_path / "tail")
    model = tmp_path / "model"
    run("finetune", *dataset, "--tail-weights", tail, "--epochs", 0, "--output", model)
    assert sum(OfflineModel.load(model).header.label_counts) == 40 + 30
