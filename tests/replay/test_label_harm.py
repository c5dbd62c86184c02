"""When a conflict counts as harm, on simulated outputs of a tail."""

import numpy as np
import pytest

from cutlayer.replay.label_conflicts import (
    Conflict,
    MissingLabel,
    find_conflicts,
    find_missing_labels,
)
from cutlayer.replay.label_harm import (
    MIN_PERMUTATION_COUNT,
    Harm,
    HarmTracker,
    select_reference_rows,
)
from tests.replay.test_label_conflicts import CLASS_COUNT, draw_rows, list_matches

OUTPUTS, LABELS = draw_rows(256)
THRESHOLD = 2.0
INVERSION, MATCH = Conflict(1, 1, 2.0), Conflict(1, 2, 2.0)
PERMUTATION, RANDOM = MATCH._replace(is_permutation=True), Conflict(1, None, 2.0)
MISSING = RANDOM._replace(missing=MissingLabel(1, 0.15, mean_output=2.0))
LOWER_SENSITIVITY = OUTPUTS - 1.5 * LABELS
LOWER_SPECIFICITY = OUTPUTS + 1.5 * (1 - LABELS)


def list_harms(conflict, reference_outputs, has_public_head=True, threshold=THRESHOLD):
    tracker = HarmTracker(LABELS, is_multilabel=True, has_public_head=has_public_head)
    return [tracker.find_harm(each, each > threshold, [conflict]) for each in reference_outputs]


def count_rows_until_harm(outputs, labels):
    """Check a joiner after every 128 rows, while the others' margins fall by 40% in 1,024 rows."""
    tracker = HarmTracker(LABELS, is_multilabel=True, has_public_head=True)
    for row_count in range(128, len(labels) + 1, 128):
        conflicts = find_conflicts(outputs[:row_count], labels[:row_count], is_multilabel=True)
        reference = max(0.6, 1 - 0.4 * row_count / 1024) * OUTPUTS
        if conflicts and tracker.find_harm(reference, reference > THRESHOLD, conflicts):
            return row_count
    return None


@pytest.mark.parametrize("conflict", [INVERSION, MATCH, RANDOM, MISSING])
def test_a_smaller_margin_is_no_harm_while_the_decisions_are_as_good(conflict):
    outputs = [THRESHOLD + factor * (OUTPUTS - THRESHOLD) for factor in np.linspace(1, 0.3, 10)]
    assert not any(list_harms(conflict, outputs))


@pytest.mark.parametrize(
    ("conflict", "harmed_outputs", "expected_metric"),
    [
        (INVERSION, LOWER_SENSITIVITY, "sensitivity"),
        (INVERSION, LOWER_SPECIFICITY, "specificity"),
        (INVERSION._replace(deviation=0.8), LOWER_SENSITIVITY, None),
        (RANDOM, LOWER_SENSITIVITY, "sensitivity"),
        (RANDOM._replace(is_ambiguous=True), LOWER_SENSITIVITY, None),
        (MISSING, LOWER_SENSITIVITY, "sensitivity"),
        (MISSING, LOWER_SPECIFICITY, None),
        (MATCH, OUTPUTS + 2 * (1 - LABELS) * LABELS[:, [2]], "specificity"),
        (MATCH, OUTPUTS + 2 * (1 - LABELS) * (1 - LABELS[:, [2]]), None),
        (MATCH, LOWER_SENSITIVITY, None),
        (MATCH._replace(is_matched=True), LOWER_SENSITIVITY, "sensitivity"),
    ],
)
def test_only_the_loss_that_a_conflict_explains_is_harm(conflict, harmed_outputs, expected_metric):
    *_, harm = list_harms(conflict, [OUTPUTS, harmed_outputs, harmed_outputs])
    assert (harm and harm.metric) == expected_metric


def test_a_loss_of_auroc_is_harm_although_no_output_reaches_the_threshold():
    harmed_outputs = OUTPUTS - 3 * LABELS
    *_, harm = list_harms(MATCH, [OUTPUTS, harmed_outputs, harmed_outputs], threshold=100)
    assert harm.metric == "AUROC"


def test_a_single_dip_or_peak_is_no_harm():
    assert not any(list_harms(INVERSION, [OUTPUTS, OUTPUTS, LOWER_SENSITIVITY, OUTPUTS]))
    low = LOWER_SENSITIVITY
    assert not any(list_harms(INVERSION, [low, OUTPUTS, low, low]))
    assert list_harms(INVERSION, [low, OUTPUTS, OUTPUTS, low, low])[-1]


def test_a_class_that_the_other_clients_never_taught_cannot_be_harmed():
    outputs = OUTPUTS - 3.7 * LABELS
    assert not any(list_harms(INVERSION, [outputs, *[outputs - 3 * LABELS] * 3]))
    assert not any(list_harms(PERMUTATION, [outputs] * 2 * MIN_PERMUTATION_COUNT))


@pytest.mark.parametrize(
    ("conflict", "has_public_head", "expected"),
    [
        (PERMUTATION, True, Harm(PERMUTATION)),
        (PERMUTATION, False, None),
        (PERMUTATION._replace(deviation=0.8), True, None),
        (MATCH, True, None),
    ],
)
def test_only_a_lasting_permutation_is_harmful_without_a_loss(conflict, has_public_head, expected):
    *earlier, harm = list_harms(conflict, [OUTPUTS] * MIN_PERMUTATION_COUNT, has_public_head)
    assert not any(earlier)
    assert harm == expected


def test_correcting_a_confounder_is_no_harm_while_the_classes_separate_as_well():
    outputs, labels = draw_rows(512, seed=1)
    labels[:, 1] = 1 - labels[:, 1]
    (conflict,) = find_conflicts(outputs, labels, is_multilabel=True)
    assert not any(list_harms(conflict, [OUTPUTS, *[0.85 * OUTPUTS] * 10]))


@pytest.mark.xfail(reason="they have the outputs of an inverted column", strict=True)
def test_correct_labels_against_a_confounder_are_not_refused_for_a_loss():
    outputs, ages = draw_rows(512, seed=1)
    labels = ages.copy()
    labels[:, 1] = 1 - ages[:, 1]  # Output 1 follows the age, and only the other age is ill.
    (conflict,) = find_conflicts(outputs, labels, is_multilabel=True)
    assert not any(list_harms(conflict, [OUTPUTS, LOWER_SENSITIVITY, LOWER_SENSITIVITY]))


@pytest.mark.parametrize("are_labels_correct", [False, True])
@pytest.mark.parametrize("kept_fraction", [0.0, 0.1])
@pytest.mark.parametrize(
    ("value", "harmed_outputs"), [(1, LOWER_SENSITIVITY), (0, LOWER_SPECIFICITY)]
)
def test_a_label_that_becomes_rare_is_harmful_unless_its_cases_do(
    value, harmed_outputs, kept_fraction, are_labels_correct
):
    """The noise makes the tail find half of the expected labels even in rows that have none."""
    noise, labels = draw_rows(512, margin=0, seed=1)
    frequencies = np.full(CLASS_COUNT, 0.3, np.float32)

    def find_missing(outputs, labels):
        return find_missing_labels(value, outputs, outputs > THRESHOLD, labels, frequencies, True)

    outputs = 4 * labels + 12 * noise
    assert not find_missing(outputs, labels)
    labels[np.arange(512) % 10 >= 10 * kept_fraction, 1] = 1 - value
    if are_labels_correct:
        outputs = 4 * labels + 12 * noise
    outputs[-128:] -= 12 * noise[-128:].mean(axis=0)
    (conflict,) = find_missing(outputs, labels)
    assert not conflict.is_ambiguous
    assert not find_missing(0.01 * outputs, labels)
    harms = list_harms(conflict, [OUTPUTS, OUTPUTS, harmed_outputs])
    assert any(harms) != are_labels_correct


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


def count_rows_until_harm_without_loss(outputs, labels, scale=1.0):
    """Check a joiner after every 128 rows, while the others' outputs stay at `scale * OUTPUTS`."""
    tracker = HarmTracker(LABELS, is_multilabel=True, has_public_head=True)
    for row_count in range(128, len(labels) + 1, 128):
        conflicts = find_conflicts(outputs[:row_count], labels[:row_count], is_multilabel=True)
        if tracker.find_harm(scale * OUTPUTS, OUTPUTS > THRESHOLD, conflicts):
            return row_count
    return None


@pytest.mark.xfail(reason="a confounder inverts correlated findings together", strict=True)
@pytest.mark.parametrize(
    ("known_count", "present_count", "inverted_count"), [(14, 14, 14), (14, 14, 2), (3, 1, 3)]
)
def test_several_inverted_columns_are_harmful_without_a_loss(
    known_count, present_count, inverted_count
):
    noise, labels = draw_rows(1024, margin=0, seed=1)
    labels[:, present_count:] = 0
    outputs = 4 * labels + noise
    labels[:, :inverted_count], labels[:, known_count:] = 1 - labels[:, :inverted_count], -1
    assert count_rows_until_harm_without_loss(outputs, labels)


@pytest.mark.xfail(reason="a confounder gives correct labels the same outputs", strict=True)
def test_one_inverted_column_is_harmful_without_a_loss():
    outputs, labels = draw_rows(1024, seed=1)
    labels[:, 0] = 1 - labels[:, 0]
    assert count_rows_until_harm_without_loss(outputs, labels)


@pytest.mark.parametrize("prevalence", [0.3, 0.8])
def test_a_confounder_of_several_findings_is_no_harm_without_a_loss(prevalence):
    """Three outputs are high for children, and only the adults have those findings."""
    noise, labels = draw_rows(1024, prevalence, margin=0, seed=1)
    labels[:, :3], labels[:, 3:] = labels[:, [0]], -1
    outputs = 4 * (labels == 0) + noise * (np.arange(CLASS_COUNT) >= 3)
    assert list_matches(outputs, labels) == {0: 0, 1: 1, 2: 2}
    assert count_rows_until_harm_without_loss(outputs, labels) is None


def test_a_confounder_beside_common_predicted_findings_is_no_harm_without_a_loss():
    outputs, labels = draw_rows(1024, prevalence=0.7, seed=1)
    outputs[:, 0] *= -1
    assert list_matches(outputs, labels) == {0: 0}
    assert count_rows_until_harm_without_loss(outputs, labels) is None


@pytest.mark.parametrize("known_count", [2, 3, CLASS_COUNT])
def test_a_confounder_of_nested_findings_is_no_harm_without_a_loss(known_count):
    """Two outputs are high for healthy children. All adults have finding 0, and some have 1 too."""
    outputs, labels = draw_rows(1024, seed=1)
    is_child = np.arange(len(labels))[:, None] % 5 < 2
    outputs[:, :2] += 4 * (is_child - labels[:, :2])
    labels[:, 0], labels[:, known_count:] = 1, -1
    labels[:, :2] *= ~is_child
    assert list_matches(outputs, labels) == {0: 0, 1: 1}
    assert count_rows_until_harm_without_loss(outputs, labels) is None


def test_confounders_of_uncorrelated_findings_are_no_harm_without_a_loss():
    """Most films have each finding. One output follows age, and the other the projection."""
    noise, labels = draw_rows(1024, margin=0, seed=1)
    has_confounder = np.random.default_rng(2).random(labels.shape) < 0.5
    labels = np.where(has_confounder, labels, 1)
    labels[:, 2:] = -1
    outputs = 4 * has_confounder + noise
    assert list_matches(outputs, labels) == {0: 0, 1: 1}
    assert count_rows_until_harm_without_loss(outputs, labels) is None


@pytest.mark.xfail(reason="correct labels of a new source give the same outputs", strict=True)
@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("known_count", [3, CLASS_COUNT])
def test_shuffled_labels_of_several_classes_are_harmful_without_a_loss(known_count, seed):
    outputs, labels = draw_rows(4096, seed=seed)
    labels[:, known_count:] = -1
    assert count_rows_until_harm_without_loss(outputs, labels[::-1]) in range(2048, 4097)


@pytest.mark.parametrize("known_count", [2, 3, CLASS_COUNT])
@pytest.mark.parametrize("is_nested", [False, True])
def test_a_source_on_which_the_tail_has_no_skill_is_no_harm_without_a_loss(known_count, is_nested):
    """The outputs vary with age, and both ages have each finding equally often."""
    noise, labels = draw_rows(4096, prevalence=0.1, margin=0, seed=1)
    is_child = np.arange(len(labels))[:, None] % 2
    if is_nested:
        labels = np.maximum.accumulate(labels, axis=1)
    labels[:, known_count:] = -1
    outputs = 4 * is_child + noise
    assert set(list_matches(outputs, labels).values()) == {None}
    assert count_rows_until_harm_without_loss(outputs, labels) is None


@pytest.mark.parametrize(
    ("effects", "reference_scale"),
    [([0], 1), ([0.25, 0.25], 1), ([0.35] + [0] * 13, 1), ([0.2, -0.2], 1), ([0] * 14, 1.35)],
    ids=["one-class", "hard-films", "one-learned-class", "confounder", "memorized-reference"],
)
def test_weakly_predicted_labels_are_no_harm_without_a_loss(effects, reference_scale):
    noise, labels = draw_rows(4096, margin=0, seed=1)
    outputs = 2 * (noise + labels * np.pad(effects, (0, CLASS_COUNT - len(effects))))
    labels[:, len(effects) :] = -1
    assert count_rows_until_harm_without_loss(outputs, labels, scale=reference_scale) is None


@pytest.mark.xfail(reason="memorized labels have the effect of harder films", strict=True)
def test_shuffled_labels_of_a_small_client_are_harmful():
    outputs, labels = draw_rows(512)
    outputs, labels = np.tile(outputs, (8, 1)), np.tile(labels[::-1], (8, 1))
    epoch_indices = np.arange(len(labels))[:, None] // 512
    assert count_rows_until_harm(outputs + 0.4 * epoch_indices * labels, labels)


@pytest.mark.xfail(reason="memorized rows stay correct while unseen ones are lost", strict=True)
def test_missing_labels_are_harmful_although_the_reference_rows_are_memorized():
    memorized = OUTPUTS + 3 * LABELS
    assert any(list_harms(MISSING._replace(deviation=4.0), [memorized, *[OUTPUTS] * 3]))


@pytest.mark.xfail(reason="a lower sensitivity alone does not show a swap", strict=True)
def test_swap_at_a_client_that_lacks_one_of_the_classes_is_harmful():
    """It gives one match and no cycle, as correct labels of unusual films can."""
    assert any(list_harms(MATCH, [OUTPUTS, LOWER_SENSITIVITY, LOWER_SENSITIVITY]))


@pytest.mark.xfail(reason="the tracker does not know whose steps caused a loss", strict=True)
def test_loss_that_another_client_causes_is_no_harm():
    """The loss begins at the same rate before this client's labels conflict with the tail."""
    tracker = HarmTracker(LABELS, is_multilabel=True, has_public_head=True)
    for index in range(8):
        outputs = OUTPUTS - 0.25 * index * LABELS
        assert not tracker.find_harm(outputs, outputs > THRESHOLD, [INVERSION] * (index >= 4))


def test_reference_rows_include_every_positive_of_a_rare_class():
    labels = np.zeros((96, 2), np.float32)
    labels[:40, 0] = labels[-6:, 1] = 1
    assert labels[select_reference_rows(labels, 32)].sum(axis=0).tolist() == [13, 6]
