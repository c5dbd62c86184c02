"""The merge's learning rate follows the ratio of active to absent clients."""

import pytest
from msgspec.structs import replace

from cutlayer.commit.participation import get_merge_settings
from cutlayer.protocol.records import LedgerEntry
from cutlayer.protocol.task import MergeSettings, ReplaySettings, load_task

BATCH_COUNT = 5000
ACTIVE = LedgerEntry(batch_index=BATCH_COUNT - 10, sample_count=32)
ABSENT = LedgerEntry(batch_index=1000, sample_count=10_000)


def get_factor(entries, sample_count=50_000, **tables):
    task, ledger = replace(load_task(), **tables), dict(enumerate(entries))
    settings = get_merge_settings(task, ledger, BATCH_COUNT, sample_count)
    return settings.learning_rate / task.merge.learning_rate


@pytest.mark.parametrize(
    ("active_count", "absent_count", "expected"),
    [(0, 0, 1), (5, 0, 1), (2, 2, 1), (2, 4, 0.5), (1, 4, 0.3), (0, 4, 0.3), (1, 64, 1)],
)
def test_absent_majority_lowers_the_learning_rate(active_count, absent_count, expected):
    assert get_factor([ACTIVE] * active_count + [ABSENT] * absent_count) == pytest.approx(expected)


def test_clients_that_left_or_hardly_trained_do_not_count():
    assert (
        get_factor([ACTIVE, *[LedgerEntry(step_id=9), replace(ABSENT, sample_count=32)] * 9]) == 1
    )


@pytest.mark.parametrize(("sample_count", "expected"), [(640_000, 0.6), (2_000_000, 1)])
def test_factor_does_not_compound_with_the_decay(sample_count, expected):
    assert get_factor([ACTIVE] + [ABSENT] * 4, sample_count) == pytest.approx(expected)


@pytest.mark.parametrize(
    "tables",
    [
        {"merge": MergeSettings(rule="sum")},
        {"merge": MergeSettings(decay_end_samples=400_000)},
        {"replay": ReplaySettings(ratio=0)},
    ],
)
def test_exact_rules_linear_decay_and_tasks_without_replay_keep_their_rate(tables):
    assert get_factor([ACTIVE] + [ABSENT] * 4, **tables) == 1
