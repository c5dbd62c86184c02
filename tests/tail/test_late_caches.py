"""`init` checks the passes that a tail schedules long after its first ones."""

import pytest

from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.records import ServerAddress
from cutlayer.server.setup.initialize import create_cluster_directory

TASK = '[task]\ntail = "scheduled:Tail"\nactivation_shape = [8]\nclass_count = 3\n'
TAIL = """
import torch

PRUNING_STEP = 7 * 900


class Tail(torch.nn.Linear):
    def __init__(self):
        super().__init__(8, 3)
        self.period, self.scale, self.logged_mean = 30 * 700, 1.0, None
        {counter}

    def forward(self, rows):
        if self.training:
            self.count += 1
            if {condition}:
                {action}
        return super().forward(rows) * self.scale
"""
PRUNING = "self.weight.data.clamp_(min=0)"
ATTRIBUTE_COUNTER = "self.count = 0"
STORED_COUNTER = "self.register_buffer('count', torch.tensor(0))"
UNSTORED_COUNTER = "self.register_buffer('count', torch.zeros(1), persistent=False)"
COMPUTED_COUNT_MARK = pytest.mark.xfail(reason="no number in the tail is that count", strict=True)


def initialize_cluster(directory, condition, action, counter=ATTRIBUTE_COUNTER):
    source = TAIL.format(counter=counter, condition=condition, action=action)
    (directory / "scheduled.py").write_text(source)
    (directory / "task.toml").write_text(TASK)
    addresses = [ServerAddress("127.0.0.1", 7000)]
    create_cluster_directory(directory / "cluster", addresses, directory / "task.toml")


@pytest.mark.parametrize(
    "condition",
    [
        "self.count == 50_000",
        "self.count - 1 == 5e4",
        "(self.count + 1) % self.period == 0",
        "self.count == PRUNING_STEP",
        pytest.param("self.count / 700 == 40", marks=COMPUTED_COUNT_MARK),
    ],
)
def test_late_pruning_is_refused(tmp_path, condition):
    with pytest.raises(ConfigurationError, match=r"sets \['weight'\] in some training passes"):
        initialize_cluster(tmp_path, condition, PRUNING)


@pytest.mark.parametrize("counter", [ATTRIBUTE_COUNTER, STORED_COUNTER, UNSTORED_COUNTER])
def test_late_attribute_is_refused_with_each_kind_of_counter(tmp_path, counter):
    with pytest.raises(ConfigurationError, match=r"sets \['scale'\] in some training passes"):
        initialize_cluster(tmp_path, "self.count == 50_000", "self.scale = 0.5", counter)


@pytest.mark.parametrize("counter", [ATTRIBUTE_COUNTER, STORED_COUNTER, UNSTORED_COUNTER])
@pytest.mark.parametrize(
    ("condition", "action"),
    [
        ("self.count % 1000 == 0", "self.logged_mean = rows.mean().item()"),
        ("self.count >= 1000", "rows = torch.nn.functional.dropout(rows)"),
        ("self.count >= 1000", "self.scale = 1000 / float(self.count)"),
        ("self.count >= 1000", PRUNING),
        ("self.count >= 1_000_000", "raise ValueError('the schedule has ended')"),
    ],
)
def test_schedule_that_needs_no_earlier_pass_is_accepted(tmp_path, condition, action, counter):
    initialize_cluster(tmp_path, condition, action, counter)
    assert (tmp_path / "cluster" / "server-0").is_dir()
