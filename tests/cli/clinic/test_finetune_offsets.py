"""An offline `finetune` does not guess `finding_offsets`."""

import importlib.resources

from safetensors.torch import save_file

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.cli.clinic import finetuning, training
from cutlayer.clinic.offline_model import OfflineModel
from cutlayer.clinic.tensor_file import read_tensor_file, write_tensor_file
from cutlayer.model.safetensors_file import read_safetensors
from tests.cli.clinic.test_training import run
from tests.scan_files import write_scans


def test_checkpoint_of_release_0_4_0_needs_an_export_with_the_setting(tmp_path, monkeypatch):
    task_file = importlib.resources.files("cutlayer.reference") / "multilabel_task.toml"
    images, labels = write_scans(tmp_path, 8, ("No Finding", "edema"))
    tail, earlier_tail, model = (tmp_path / name for name in ("tail", "earlier-tail", "model"))
    with LocalCluster(tmp_path / "cluster", 1, task_file) as cluster:
        (state,) = cluster.join_clients(["clinic"])
        dataset = ["--state", state, "--images", images, "--labels", labels]
        run("train", *dataset, "--epochs", 1)
        run("export", tail, "--admin", cluster.admin_directory)
    header, sections = read_tensor_file(path := state / "training/head.safetensors", dict)
    del header["input_scaling"], header["description"]["task"]["finding_offsets"]
    write_tensor_file(path, header, sections)
    export = read_safetensors(tail)
    metadata, weights = export.metadata, export.tensors
    del metadata["finding_offsets"]
    save_file(weights, earlier_tail, metadata)
    for module in (finetuning, training):
        monkeypatch.setattr(module, "OFFLINE_TIMEOUT_SECONDS", 0.1)
    command = ["finetune", *dataset, "--epochs", 0, "--output", model, "--tail-weights"]
    assert "a new export" in run(*command, earlier_tail, exit_code=1).stderr
    run(*command, tail)
    assert OfflineModel.load(model).header.description.task.finding_offsets
