"""A clinic's labelling habits reach its own predictions and model file, and no other clinic's."""

import safetensors.torch
import torch
from msgspec.structs import replace

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.clinic.classifier import Classifier
from cutlayer.clinic.offline_model import ModelHeader, OfflineModel, describe_export
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.model.safetensors_file import read_safetensors

TASK = """
[task]
tail = "offset_tail:build_tail"
loss = "multilabel"
activation_shape = [2]
class_count = 2
[merge]
rule = "sum"
learning_rate = 1
[replay]
ratio = 0
"""


def test_joiner_that_never_labels_a_finding_keeps_that_to_itself(tmp_path):
    (tmp_path / "task.toml").write_text(TASK)
    (tmp_path / "offset_tail.py").write_text(
        "import torch\ndef build_tail():\n    return torch.nn.Linear(2, 2)\n"
    )
    activations = torch.randn(128, 2, generator=torch.Generator().manual_seed(0))
    labels, head, tail = (activations > 0).float(), torch.nn.PReLU(init=1.0), torch.nn.Linear(2, 2)
    with LocalCluster(tmp_path / "run", 1, tmp_path / "task.toml") as cluster:
        directories = cluster.join_clients(["absent", "joiner"])
        clinics = list(zip(directories, [labels, labels * torch.tensor([0, 1])], strict=True))
        for directory, own_labels in clinics:
            with Client(directory) as client:
                for _ in range(100):
                    client.submit_step(activations, own_labels)
        tail.load_state_dict(safetensors.torch.load(cluster.admin.export()))
        for directory, own_labels in clinics:
            with Client(directory) as client:
                session = client.get_session()
                description, counts = (
                    TaskDescription(session.task, session.clinic),
                    session.label_counts,
                )
                online = Classifier(description, head, client.predict, counts).predict(activations)
            assert ((online > 0.5) == own_labels).float().mean() > 0.95
            offsets = session.fitted_offsets
            header = ModelHeader(description, counts, frozenset(), fitted_offsets=offsets)
            model = OfflineModel(header, head, tail)
            torch.testing.assert_close(model.create_classifier().predict(activations), online)
        assert cluster.admin.get_status().learning_rate == 1


def test_export_keeps_its_finding_offsets_after_the_setting_changes(tmp_path, cluster, client):
    session, path = client.get_session(), tmp_path / "tail.safetensors"
    path.write_bytes(cluster.admin.export())
    changed_task = replace(session.task, finding_offsets=not session.task.finding_offsets)
    description, _ = describe_export(
        read_safetensors(path), TaskDescription(changed_task, session.clinic)
    )
    assert description.task == session.task
