"""Conflicts between labels and outputs, on simulated outputs of a tail."""

import numpy as np
import pytest

from cutlayer.replay.label_conflicts import find_conflicts, find_sorted_classes

CLASS_COUNT = 14


def draw_rows(row_count=128, prevalence=0.3, margin=4.0, seed=0):
    """Return multilabel outputs, and the labels that they predict."""
    generator = np.random.default_rng(seed)
    labels = (generator.random((row_count, CLASS_COUNT)) < prevalence).astype(np.float32)
    return margin * labels + generator.standard_normal(labels.shape, np.float32), labels


def list_matches(outputs, labels, is_multilabel=True):
    conflicts = find_conflicts(outputs, labels, is_multilabel)
    return {each.class_index: each.matching_index for each in conflicts}


@pytest.mark.parametrize(("row_count", "prevalence"), [(128, 0.3), (2048, 0.02)])
def test_swapped_and_inverted_columns_are_named_among_correct_ones(row_count, prevalence):
    outputs, labels = draw_rows(row_count, prevalence)
    assert list_matches(outputs, labels) == {}
    labels[:, [2, 5]] = labels[:, [5, 2]]
    labels[:, 7] = 1 - labels[:, 7]
    assert list_matches(outputs, labels) == {2: 5, 5: 2, 7: 7}


def test_unknown_labels_and_shifted_outputs_change_no_conflict():
    outputs, labels = draw_rows(512)
    labels[:, [0, 1]] = labels[:, [1, 0]]
    labels[::2, :3] = labels[:, 3] = -1
    assert list_matches(outputs + np.arange(CLASS_COUNT), labels) == {0: 1, 1: 0}


def test_classes_are_compared_among_those_that_the_client_has():
    generator = np.random.default_rng(0)
    labels = np.eye(4, dtype=np.float32)[generator.integers(3, size=128)]
    outputs = 4 * labels + 50 * generator.standard_normal((128, 1), np.float32)
    outputs[:, 3] = 50 * generator.standard_normal(128)
    assert list_matches(outputs, labels, is_multilabel=False) == {}
    assert list_matches(outputs, labels[:, [1, 0, 2, 3]], is_multilabel=False) == {0: 1, 1: 0}


def test_unrelated_labels_conflict_only_if_the_tail_predicts_no_class():
    """One check may take a class for predicted by chance. The next check has new rows."""
    conflict_counts = []
    for seed in range(50):
        outputs, labels = draw_rows(2048, seed=seed)
        shuffled = labels[::-1].copy()
        conflict_counts.append(len(list_matches(outputs, shuffled)))
        shuffled[:, 0] = labels[:, 0]
        assert list_matches(outputs, shuffled) == {}
    assert conflict_counts.count(CLASS_COUNT) >= 40


def test_older_correct_rows_do_not_hide_a_new_label_file():
    outputs, labels = draw_rows(2048)
    labels[-128:, [0, 1]] = labels[-128:, [1, 0]]
    assert list_matches(outputs, labels) == {0: 1, 1: 0}


def test_small_outputs_conflict_only_if_they_match_other_labels():
    outputs, labels = draw_rows(2048)
    assert list_matches(0.2 * outputs, labels[::-1]) == {}
    labels[:, [0, 1]] = labels[:, [1, 0]]
    assert list_matches(0.2 * outputs, labels) == {0: 1, 1: 0}


def test_a_conflict_ends_once_the_latest_rows_are_predicted():
    outputs, labels = draw_rows(2048)
    labels[:-128] = np.roll(labels[:-128], 1, axis=1)
    assert list_matches(outputs, labels) == {}


@pytest.mark.parametrize("own_weight", [0.0, 0.4])
def test_a_swap_is_a_permutation_although_the_tail_has_learned_a_part_of_it(own_weight):
    outputs, labels = draw_rows(512)
    outputs[:, [0, 1]] = outputs[:, [1, 0]] + own_weight * outputs[:, [0, 1]]
    conflicts = find_conflicts(outputs, labels, is_multilabel=True)
    assert [(each.class_index, each.is_permutation) for each in conflicts] == [(0, True), (1, True)]


def test_only_a_cycle_of_matches_is_a_permutation():
    outputs, labels = draw_rows(512)
    labels[:, :6] = labels[:, [1, 2, 0, 4, 5, 5]]
    labels[:, 6] = 1 - labels[:, 6]
    conflicts = find_conflicts(outputs, labels, is_multilabel=True)
    assert [each.class_index for each in conflicts] == [0, 1, 2, 3, 4, 6]
    assert [each.class_index for each in conflicts if each.is_permutation] == [0, 1, 2]
    assert [each.class_index for each in conflicts if not each.is_matched] == [3]


def test_a_swap_conflicts_although_the_client_has_cases_of_only_one_of_the_classes():
    outputs, labels = draw_rows(512)
    outputs[:, 1] -= 4 * labels[:, 1]
    labels[:, 1], labels[:, 0] = labels[:, 0], 0
    assert list_matches(outputs, labels) == {1: 0}


@pytest.mark.xfail(reason="an output that still predicts its labels has no conflict", strict=True)
def test_a_wider_definition_of_a_finding_conflicts():
    outputs, labels = draw_rows(2048)
    labels[:, 0] = labels[:, :2].max(axis=1)
    assert list_matches(outputs, labels)


@pytest.mark.parametrize("batch_size", [1, 2, 32, 512])
def test_shuffled_batches_are_not_sorted(batch_size):
    _, labels = draw_rows(2048)
    assert not find_sorted_classes(labels, [batch_size] * (2048 // batch_size)).any()


def test_rows_sorted_by_one_of_many_findings_are_sorted():
    _, labels = draw_rows(2048)
    is_sorted = find_sorted_classes(labels[labels[:, 3].argsort(kind="stable")], [32] * 64)
    assert np.flatnonzero(is_sorted).tolist() == [3]


@pytest.mark.xfail(reason="sorted batches are not examined", strict=True)
def test_inverted_labels_in_sorted_batches_conflict():
    outputs, labels = (each[:, :1] for each in draw_rows(2048))
    order = labels[:, 0].argsort()
    outputs, labels = outputs[order], 1 - labels[order]
    assert not find_sorted_classes(labels, [32] * 64).any()
    assert find_conflicts(outputs, labels, True)


@pytest.mark.parametrize(("swapped_fraction", "is_permutation"), [(1.0, True), (0.35, False)])
def test_a_confounder_in_a_softmax_is_no_permutation(swapped_fraction, is_permutation):
    """The tail takes all rows of class 0 for class 1, and those of class 1 for several classes."""
    generator = np.random.default_rng(0)
    classes = generator.integers(3, size=512)
    predictions = np.array([1, 0, 2])[classes]
    outputs = 4 * np.eye(4)[predictions] + generator.standard_normal((512, 4))
    outputs[(classes == 1) & (generator.random(512) > swapped_fraction), 3] += 8
    conflicts = find_conflicts(outputs.astype(np.float32), np.eye(4)[classes], is_multilabel=False)
    assert [(each.class_index, each.matching_index) for each in conflicts] == [(0, 1), (1, 0)]
    assert all(each.is_permutation == is_permutation for each in conflicts)
