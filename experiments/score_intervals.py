"""Coverage and bias of the scores that `evaluate` prints, on simulated patients.

Run `python -m experiments.score_intervals`. The truth comes from 200,000 further patients.
"""

import itertools

import numpy as np
from scipy.special import expit
from sklearn.metrics import roc_auc_score

from cutlayer.clinic.scoring import Predictions


def simulate_patients(generator, positive_count, negative_count, shift, max_image_count):
    """A fifth of the positives look healthy, and a patient's images have a correlation of 0.8."""
    has_finding = np.arange(positive_count + negative_count) < positive_count
    is_visible = has_finding & (generator.random(len(has_finding)) > 0.2)
    means = shift * is_visible + 0.8**0.5 * generator.normal(size=len(has_finding))
    image_counts = generator.integers(1, max_image_count + 1, len(means))
    patients = np.repeat(np.arange(len(means)), image_counts)
    logits = means[patients] + 0.2**0.5 * generator.normal(size=len(patients))
    return Predictions(expit(logits)[:, None], has_finding[patients, None].astype(int), patients)


def measure_scores(positive_count, shift, max_image_count, trial_count, seed=0):
    """Return the coverage and the mean error of AUROC, sensitivity and specificity."""
    generator = np.random.default_rng(seed)
    population = simulate_patients(generator, 100_000, 100_000, shift, 1)
    values, labels = population.probabilities[:, 0], population.labels[:, 0] == 1
    auroc, results = roc_auc_score(labels, values), []
    for _ in range(trial_count):
        sample = simulate_patients(generator, positive_count, 200, shift, max_image_count)
        thresholds, is_fitted = sample.fit_thresholds(), np.ones(len(sample.labels), bool)
        score = sample.score_findings(["finding"], thresholds, is_fitted).findings["finding"]
        is_correct = (values >= thresholds[0]) == labels
        truths = (auroc, is_correct[labels].mean(), is_correct[~labels].mean())
        pairs = zip((score.auroc, score.sensitivity, score.specificity), truths, strict=True)
        results.append([(e.low <= truth <= e.high, e.value - truth) for e, truth in pairs])
    return np.mean(results, axis=0).T


if __name__ == "__main__":
    print("positives shift images | coverage, then error: AUROC, sensitivity, specificity")
    for case in itertools.product((10, 30, 100), (1.0, 3.0), (1, 5)):
        coverage, error = measure_scores(*case, trial_count=400)
        print(*case, "|", coverage.round(3), error.round(3), flush=True)
