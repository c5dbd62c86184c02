import numpy as np
import pytest
from scipy.stats import binomtest

from cutlayer.clinic.scoring import Predictions, estimate_proportion
from cutlayer.clinic.thresholds import Thresholds, complete_thresholds
from experiments.score_intervals import measure_scores, simulate_patients


def score_finding(predictions, threshold=None, is_fitted=True):
    thresholds = [threshold or predictions.fit_thresholds()[0] or 0.5]
    mask = np.broadcast_to(is_fitted, len(predictions.labels))
    return predictions.score_findings(["a"], thresholds, mask).findings["a"]


def create_predictions(probabilities, labels, patients=None):
    patients = np.arange(len(labels)) if patients is None else np.array(patients)
    return Predictions(np.array(probabilities)[:, None], np.array(labels)[:, None], patients)


def test_threshold_lies_between_the_classes_however_low_the_probabilities():
    predictions = create_predictions([0.01] * 30 + [0.03] * 10, [0] * 30 + [1] * 10)
    score = score_finding(predictions)
    assert (score.threshold, score.positives, score.negatives) == (pytest.approx(0.02), 10, 30)
    assert (score.sensitivity.value, score.specificity.value, score.auroc.value) == (1, 1, 1)
    assert score.sensitivity.low == pytest.approx(binomtest(10, 10).proportion_ci().low)
    assert score.auroc.low < 0.85


def test_many_images_of_few_patients_support_no_score():
    predictions = create_predictions(
        np.linspace(0, 1, 90), [0] * 45 + [1] * 45, [*range(45), *np.arange(45) % 9]
    )
    score = score_finding(predictions)
    assert (score.positives, score.positive_patients) == (45, 9)
    assert (score.auroc, score.sensitivity, score.specificity) == (None, None, None)
    assert "10 patients" in score.withheld_reason
    assert predictions.fit_thresholds() == (None,)


def test_copies_of_a_patient_s_image_do_not_narrow_an_interval():
    is_success, patients = np.arange(40) < 30, np.arange(40)
    estimate = estimate_proportion(is_success, patients)
    assert (estimate.low, estimate.high) == pytest.approx(binomtest(30, 40).proportion_ci())
    repeated = estimate_proportion(is_success.repeat(5), patients.repeat(5))
    assert (repeated.low, repeated.high) == pytest.approx((estimate.low, estimate.high))


def test_noise_scores_no_better_than_chance_on_the_images_that_fitted_its_threshold():
    generator, sums = np.random.default_rng(0), {True: [], False: []}
    for _ in range(60):
        predictions = simulate_patients(generator, 12, 40, shift=0, max_image_count=3)
        for is_fitted, values in sums.items():
            score = score_finding(predictions, is_fitted=is_fitted)
            values.append(score.sensitivity.value + score.specificity.value)
    assert np.mean(sums[True]) < 1.04 and np.mean(sums[False]) > 1.06


def test_new_patients_test_the_given_threshold():
    predictions = create_predictions([0.1] * 20 + [0.3] * 20, [0] * 20 + [1] * 20)
    assert score_finding(predictions, 0.4, is_fitted=False).sensitivity.value == 0
    score = score_finding(predictions, 0.4, is_fitted=np.arange(40) > 30)
    assert (score.positives, score.sensitivity.value) == (20, 0)
    score = score_finding(predictions, 0.4, is_fitted=np.arange(40) > 25)
    assert score.auroc and not score.sensitivity and "fitted" in score.withheld_reason


def test_cross_validation_does_not_hide_a_threshold_that_no_longer_fits():
    predictions = create_predictions([0.1] * 20 + [0.3] * 20, [0] * 20 + [1] * 20)
    score = score_finding(predictions, 0.4)
    assert (score.sensitivity.value, score.specificity.value) == (0, 1)


def test_intervals_cover_the_truth():
    coverage, _ = measure_scores(15, 2.0, max_image_count=4, trial_count=80, seed=1)
    assert coverage.min() >= 0.9


def test_unfitted_finding_uses_its_frequency_in_training():
    label_counts = (20, 20, 3, 80, 80, 97)
    assert complete_thresholds((0.7, None, None), label_counts, 3) == [0.7, 0.2, 0.5]
    assert complete_thresholds((), (), 2) == [0.5, 0.5]


def test_single_label_task_scores_each_class_against_the_others():
    labels = np.array([0] * 20 + [1] * 10 + [2])
    probabilities = np.eye(3)[[0] * 25 + [1] * 6]
    evaluation = Predictions(probabilities, labels, np.arange(31)).score_classes("abc")
    a, b, c = evaluation.findings.values()
    assert (a.sensitivity.value, b.sensitivity.value, b.specificity.value) == (1, 0.5, 20 / 21)
    assert (c.positives, c.auroc) == (1, None)
    low, high = evaluation.balanced_accuracy_interval
    assert low < 0.35 and evaluation.balanced_accuracy == 0.5 and high > 0.9
    assert evaluation.accuracy_interval == pytest.approx(binomtest(25, 31).proportion_ci())


def test_earlier_images_count_as_fitted_only_while_a_threshold_of_theirs_is_kept():
    earlier = Thresholds((0.1, 0.2, None), frozenset({1, 2}), "version 1")
    partial = Thresholds((0.3, None, None), frozenset({2}), "version 2")
    complete = Thresholds((0.3, 0.4, None), frozenset({2, 3}), "version 2")
    expected = Thresholds((0.3, 0.2, None), frozenset({1, 2}), "version 2")
    assert partial.fill_missing_values(earlier) == expected
    assert complete.fill_missing_values(earlier) == complete


def test_fitted_images_of_a_sliding_table_do_not_accumulate():
    earlier = Thresholds((0.1, 0.2), frozenset({1, 2}), "version 1")
    later = Thresholds((0.3, None), frozenset({2, 3}), "version 2")
    assert later.fill_missing_values(earlier).image_ids == later.image_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all findings share `image_ids`")
def test_threshold_is_kept_if_images_were_both_added_and_removed():
    earlier = Thresholds((0.1, 0.2), frozenset({1, 2}), "version 1")
    later = Thresholds((0.3, None), frozenset({2, 3}), "version 2")
    assert later.fill_missing_values(earlier).values == (0.3, 0.2)
