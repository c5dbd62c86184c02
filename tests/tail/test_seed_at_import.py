"""Code that runs at the import of a tail's file does not change its random constants."""

import sys

import pytest
import torch

from cutlayer.clinic import models
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.tail.comparison import bind_verified_tail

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
