"""Code that runs at the import of a tail's file does not change its random constants."""

import sys

import pytest
import torch

from cutlayer.clinic import models
from cutlayer.clinic.offline_model import ModelHeader, OfflineModel
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.tail.comparison import bind_verified_tail
from cutlayer.tail.replica import Replica

SOURCE = """
import torch
{statement}

class Tail(torch.nn.Linear):
    def __init__(self):
        super().__init__(8, 2)
        self.register_buffer("projection", torch.randn(8, 8), persistent=False)

    def forward(self, inputs):
        return super().forward(inputs @ self.projection)
"""


@pytest.fixture(autouse=True)
def set_other_seed():
    """Each test starts with the seed of `use_fixed_seed`, which would hide an unseeded import."""
    torch.manual_seed(1)


@pytest.mark.parametrize("statement", ["torch.manual_seed(42)", "CONSTANT = torch.randn(4)"])
def test_servers_and_clinics_build_the_same_constants(statement, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", sys.path.copy())
    (tmp_path / "seeded_tail.py").write_text(SOURCE.format(statement=statement))
    task = Task(TaskSettings("seeded_tail:Tail", (8,), 2))
    model, problem = bind_verified_tail(task, tmp_path, torch.device("cpu"), None)
    del sys.modules["seeded_tail"]
    description = TaskDescription(task.task, task.clinic)
    clinic_tail = models.build_tail(description, f"{tmp_path / 'seeded_tail.py'}:Tail")
    del sys.modules["seeded_tail"]
    assert torch.equal(clinic_tail.projection, model.module.projection)
    assert not (problem or model.is_plain)


SHARED_SOURCE = """
import torch
CONSTANT = torch.randn(4)
build_head = lambda: torch.nn.Sequential(torch.nn.Flatten(), torch.nn.Linear(64 * 64, 8))
build_tail = lambda: torch.nn.Linear(8, 2)
compute_loss = torch.nn.functional.cross_entropy
"""


@pytest.mark.parametrize("importer", ["loss", "head"])
def test_file_that_the_tail_shares_is_imported_with_the_seed(importer, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", sys.path.copy())
    (path := tmp_path / "shared_tail.py").write_text(SHARED_SOURCE)
    task = Task(TaskSettings("shared_tail:build_tail", (8,), 2, "shared_tail:compute_loss"))
    if importer == "loss":
        Replica(task, tmp_path)
    else:
        head = torch.nn.Sequential(torch.nn.Flatten(), torch.nn.Linear(64 * 64, 8))
        tail = torch.nn.Linear(8, 2)
        description = TaskDescription(task.task, task.clinic)
        header = ModelHeader(description, (), frozenset(), models.list_layer_types(head))
        OfflineModel(header, head, tail).save(tmp_path / "model")
        OfflineModel.load(tmp_path / "model", f"{path}:build_head", f"{path}:build_tail")
    expected = torch.randn(4, generator=torch.Generator().manual_seed(0))
    assert torch.equal(sys.modules.pop("shared_tail").CONSTANT, expected)
