"""`init` refuses tasks that could not train, and accepts unusual ones that can."""

import re

import pytest
import torch

from cutlayer import ConfigurationError
from cutlayer.model.losses import create_builtin_loss
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.server.setup.initialize import create_cluster_directory
from cutlayer.tail.bound_module import BoundModule

TASK = '[task]\ntail = "checked_tail:build_tail"\nactivation_shape = [5]\nclass_count = 2\n'
MODULE = """
from pathlib import Path

import torch
from torch.utils.checkpoint import checkpoint

class Tail(torch.nn.Linear):
    def forward(self, inputs):
        layer = super().forward
        logits = layer(inputs)
        return {outputs}

def build_tail():
    return {tail}

def compute_row_losses(outputs, labels):
    return outputs.sum(dim=1)

def compute_squeezed_loss(outputs, labels):
    logits = outputs[:, :1].squeeze()
    return torch.nn.functional.binary_cross_entropy_with_logits(logits, labels.float())

def compute_spread_loss(outputs, labels):
    return outputs.std(0).mean()

def compute_float(outputs, labels):
    return outputs.sum().item()

def compute_box_loss(outputs, labels):
    return (outputs[0] - labels[:, 3, :2]).square().mean()
"""


def initialize_cluster(directory, outputs="logits", tail="Tail(5, 2)", loss="cross_entropy"):
    (directory / "checked_tail.py").write_text(MODULE.format(outputs=outputs, tail=tail))
    (directory / "width.txt").write_text("2")
    (directory / "task.toml").write_text(f'{TASK}loss = "{loss}"\n')
    addresses = [ServerAddress("127.0.0.1", 7000)]
    create_cluster_directory(directory / "cluster", addresses, directory / "task.toml")


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"outputs": "(logits, logits) if self.training else logits"}, "tuple .* training mode"),
        ({"outputs": "{'logits': logits}"}, "a dict"),
        ({"outputs": "logits / 0"}, "NaN or infinity"),
        ({"outputs": "logits.long()"}, "torch.int64"),
        ({"outputs": "checkpoint(layer, inputs, use_reentrant=True)"}, "backward .*use_reentrant"),
        ({"outputs": "logits.sigmoid().mul_(2)"}, "backward .*inplace"),
        ({"outputs": "None", "loss": "checked_tail:compute_box_loss"}, "returned NoneType"),
        ({"tail": "torch.jit.script(torch.nn.Linear(5, 2))"}, "TorchScript"),
        ({"tail": "Path(__file__).with_name('width.txt').read_text()"}, "width.txt.*get only"),
        ({"loss": "torch.nn:CrossEntropyLoss"}, "is a class"),
        ({"loss": "checked_tail:build_tail"}, "two arguments"),
        ({"loss": "checked_tail:compute_row_losses"}, r"shape \(3,\)"),
        ({"loss": "checked_tail:compute_float"}, "returns a float"),
    ],
)
@pytest.mark.filterwarnings("ignore:.*torch.jit.script", "ignore:None of the inputs")
def test_task_that_cannot_train_is_refused(tmp_path, options, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        initialize_cluster(tmp_path, **options)
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize(
    "options",
    [
        {"outputs": "checkpoint(layer, inputs, use_reentrant=False)"},
        {"outputs": "logits, logits.mean()", "loss": "checked_tail:compute_box_loss"},
        {"loss": "torch.nn.functional:mse_loss"},
    ],
)
def test_unusual_task_that_can_train_is_accepted(tmp_path, options):
    initialize_cluster(tmp_path, **options)
    assert (tmp_path / "cluster" / "server-0").is_dir()


@pytest.mark.parametrize("loss", ["cross_entropy", "multilabel"])
def test_tail_that_squeezes_is_accepted_and_trains_one_row(tmp_path, loss):
    initialize_cluster(tmp_path, outputs="logits.squeeze()", loss=loss)
    task = Task(TaskSettings("checked_tail:build_tail", (5,), 2, loss))
    model = BoundModule(task, tmp_path, torch.device("cpu"))
    labels = torch.tensor([[1.0, 0.0]] if loss == "multilabel" else [1])
    criterion = create_builtin_loss(task.task)
    counts = torch.tensor(criterion.add_label_counts((), labels)).float()
    for training in (False, True):
        outputs = model.forward(torch.ones(1, 5), training=training)
        assert outputs.shape == (1, 2)
        assert criterion.compute(outputs, labels, counts).isfinite()


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"outputs": "logits.squeeze().log_softmax(1)"}, "batch of one row.*IndexError"),
        ({"loss": "checked_tail:compute_squeezed_loss"}, "batch of one row.*ValueError"),
        ({"loss": "checked_tail:compute_spread_loss"}, "batch of one row.*the result is nan"),
        (
            {"outputs": "logits.squeeze().log_softmax(1)", "loss": "torch.nn.functional:nll_loss"},
            "batch of one row.*IndexError",
        ),
    ],
)
def test_task_that_needs_two_rows_is_accepted_with_a_warning(
    tmp_path, caplog, options, expected_message
):
    initialize_cluster(tmp_path, **options)
    assert (tmp_path / "cluster" / "server-0").is_dir()
    assert re.search(f"will reject each batch of one row.*{expected_message}", caplog.text)
