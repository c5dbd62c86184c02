"""Conflicts between labels and outputs, on simulated outputs of a tail."""

import numpy as np
import pytest

from cutlayer.replay.label_conflicts import (
    MIN_PERMUTATION_COUNT,
    Conflict,
    MarginTracker,
    are_batches_sorted,
    find_conflicts,
)

CLASS_COUNT = 14


def draw_rows(row_count=128, prevalence=0.3, margin=4.0, seed=0):
    """Return multilabel outputs, and the labels that they predict."""
    generator = np.random.default_rng(seed)
    labels = (generator.random((row_count, CLASS_COUNT)) < prevalence).astype(np.float32)
    return margin * labels + generator.standard_normal(labels.shape, np.float32), labels


def create_tracker(labels, has_public_head=True):
    return MarginTracker(labels, is_multilabel=True, has_public_head=has_public_head)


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


def test_the_small_outputs_of_a_new_head_do_not_conflict():
    outputs, labels = draw_rows(2048)
    assert list_matches(0.2 * outputs, np.roll(labels, 1, axis=1)) == {}


def test_a_conflict_ends_once_the_latest_rows_are_predicted():
    outputs, labels = draw_rows(2048)
    labels[:-128] = np.roll(labels[:-128], 1, axis=1)
    assert list_matches(outputs, labels) == {}


@pytest.mark.parametrize(
    ("conflict", "factor", "expected_loss"),
    [
        (Conflict(1, 2, deviation=2.0), 0.95, None),
        (Conflict(1, 2, deviation=2.0), 0.85, 0.15),
        (Conflict(1, 2, deviation=0.8), 0.85, None),
        (Conflict(1, None, deviation=2.0), 0.85, None),
        (Conflict(1, None, deviation=2.0), 0.75, 0.25),
    ],
)
def test_harm_is_a_loss_from_the_largest_margin(conflict, factor, expected_loss):
    outputs, labels = draw_rows()
    tracker = create_tracker(labels)
    assert tracker.find_harm(0.5 * outputs, [conflict]) is None
    assert tracker.find_harm(outputs, [conflict]) is None
    harm = tracker.find_harm(factor * outputs, [conflict])
    assert harm == (expected_loss and (conflict, pytest.approx(expected_loss, abs=1e-4)))


def count_rows_until_harm(outputs, labels, is_multilabel=True):
    """Check a joiner after every 128 rows, while the others' margins fall by 40% in 1,024 rows."""
    reference_outputs, reference_labels = draw_rows(256)
    tracker = create_tracker(reference_labels)
    for row_count in range(128, len(labels) + 1, 128):
        conflicts = find_conflicts(outputs[:row_count], labels[:row_count], is_multilabel)
        factor = max(0.6, 1 - 0.4 * row_count / 1024)
        if conflicts and tracker.find_harm(factor * reference_outputs, conflicts):
            return row_count
    return None


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize(("known_count", "hard_count"), [(1, 1), (CLASS_COUNT, 2)])
def test_correct_labels_of_hard_films_are_not_harmful(known_count, hard_count, seed):
    """`hard_count` classes have an AUROC of 0.57, and the tail predicts no other known class."""
    noise, labels = draw_rows(4096, margin=0, seed=seed)
    outputs = 2 * (noise + 0.25 * labels * (np.arange(CLASS_COUNT) < hard_count))
    labels[:, known_count:] = -1
    assert any(list_matches(outputs[:end], labels[:end]) for end in (1024, 2048, 4096))
    assert count_rows_until_harm(outputs, labels) is None


@pytest.mark.parametrize("seed", range(10))
def test_shuffled_labels_are_harmful_once_the_longest_window_is_full(seed):
    outputs, labels = draw_rows(4096, seed=seed)
    assert count_rows_until_harm(outputs, labels[::-1]) in range(2048, 4097)


def test_a_class_that_the_other_clients_never_taught_cannot_be_harmed():
    outputs, labels = draw_rows(margin=0.3)
    tracker, conflicts = create_tracker(labels), [Conflict(1, 2, 2.0)]
    assert tracker.find_harm(outputs, conflicts) is None
    assert tracker.find_harm(-outputs, conflicts) is None


@pytest.mark.parametrize(
    ("conflicts", "is_harmful"),
    [
        ([Conflict(1, 2, 2.0, is_permutation=True)], True),
        ([Conflict(1, 2, 2.0)], False),
        ([Conflict(1, 2, 0.8, is_permutation=True)], False),
    ],
)
def test_only_a_lasting_permutation_is_harmful_without_a_loss(conflicts, is_harmful):
    outputs, labels = draw_rows()
    tracker = create_tracker(labels)
    harms = [tracker.find_harm(outputs, conflicts) for _ in range(MIN_PERMUTATION_COUNT)]
    assert not any(harms[:-1])
    assert harms[-1] == ((conflicts[0], 0) if is_harmful else None)


@pytest.mark.parametrize(("own_weight", "is_permutation"), [(0.6, True), (2.0, False)])
def test_a_swap_is_a_permutation_although_the_tail_has_learned_half_of_it(
    own_weight, is_permutation
):
    outputs, labels = draw_rows(512)
    outputs[:, [0, 1]] = outputs[:, [1, 0]] + outputs[:, [0, 1]] * np.float32([0, own_weight])
    (conflict,) = find_conflicts(outputs, labels, is_multilabel=True)
    assert (conflict.class_index, conflict.is_permutation) == (0, is_permutation)


@pytest.mark.parametrize(
    ("matching_index", "evaluation_count", "is_harmful"),
    [(2, 2, True), (2, 1, False), (None, 2, False)],
)
def test_a_loss_counts_after_the_tail_has_adopted_swapped_labels(
    matching_index, evaluation_count, is_harmful
):
    outputs, labels = draw_rows()
    tracker, conflict = create_tracker(labels), Conflict(1, matching_index, 2.0)
    for _ in range(evaluation_count):
        assert tracker.find_harm(outputs, [conflict]) is None
    assert tracker.find_harm(0.85 * outputs, []) is None
    assert bool(tracker.find_harm(0.75 * outputs, [])) == is_harmful


def test_a_private_head_is_harmful_only_if_the_classes_separate_less():
    outputs, labels = draw_rows()
    tracker = create_tracker(labels, has_public_head=False)
    conflicts = [Conflict(1, 2, 2.0, is_permutation=True)]
    for factor in np.linspace(1, 0.5, 2 * MIN_PERMUTATION_COUNT):
        assert tracker.find_harm(factor * outputs, conflicts) is None
    assert tracker.find_harm(outputs - 2 * labels, conflicts)


@pytest.mark.xfail(reason="an output that still predicts its labels has no conflict", strict=True)
def test_a_wider_definition_of_a_finding_conflicts():
    outputs, labels = draw_rows(2048)
    labels[:, 0] = labels[:, :2].max(axis=1)
    assert list_matches(outputs, labels)


@pytest.mark.xfail(reason="memorized labels have the effect of harder films", strict=True)
def test_shuffled_labels_of_a_small_client_are_harmful():
    outputs, labels = draw_rows(512)
    outputs, labels = np.tile(outputs, (8, 1)), np.tile(labels[::-1], (8, 1))
    epoch_indices = np.arange(len(labels))[:, None] // 512
    assert count_rows_until_harm(outputs + 0.4 * epoch_indices * labels, labels)


@pytest.mark.parametrize("batch_size", [1, 2, 32, 512])
def test_shuffled_batches_are_not_sorted(batch_size):
    _, labels = draw_rows(2048)
    assert not are_batches_sorted(labels, [batch_size] * (2048 // batch_size))


@pytest.mark.xfail(reason="sorted batches are not examined", strict=True)
def test_inverted_labels_in_sorted_batches_conflict():
    outputs, labels = (each[:, :1] for each in draw_rows(2048))
    order = labels[:, 0].argsort()
    outputs, labels = outputs[order], 1 - labels[order]
    assert not are_batches_sorted(labels, [32] * 64)
    assert find_conflicts(outputs, labels, True)


@pytest.mark.xfail(reason="a tenth less margin counts as harm at the same AUROC", strict=True)
def test_correcting_a_confounder_is_no_harm_while_the_classes_separate_as_well():
    outputs, labels = draw_rows()
    tracker, inverted = create_tracker(labels), [Conflict(1, 1, 2.0)]
    tracker.find_harm(outputs, inverted)
    assert tracker.find_harm(0.85 * outputs, inverted) is None
