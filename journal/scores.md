# Scores and thresholds

## Problem

`predict` named a finding from probability 0.5. Probabilities are calibrated to the clinic's own frequencies, so a
briefly trained model rarely reaches 0.5, and half of the abnormal films were written as "No Finding".
`evaluate` printed an AUROC of 0.9135 from two positives, with no count and no interval.

## Thresholds

Reference multilabel task, one epoch on 2,708 real films (COVID-19 Radiography, three findings), 292 held out, and
scored on 2,000 further films. One run.

| Threshold | Abnormal films written as "No Finding" | Normal films written as "No Finding" |
|---|---|---|
| 0.5 | 41% | 91% |
| The frequency in training | 6% | 37% |
| Fitted on the 292 | 11% | 50% |

The frequency needs no held-out film, so it is the default until `evaluate` has run. Fitting at the end of
`train` was not built: predictions travel as float32, so a holdout of a tenth costs a slow link as much as 2.5 epochs.
The fitted point is the one closest to the ROC curve's corner. Youden's index was not measured.

## Intervals

A patient bootstrap was not built: it has width 0 at a sensitivity of 1, which is common with ten positives. The
variance of the per-patient sums of residuals gives an effective number of trials for a Clopper-Pearson interval
instead. It is deterministic, and one function serves all four statistics.

The first version took the interval of the cross-validated decisions alone. That was a wrong guess: the
folds' thresholds differ from the one that is deployed, and with many negatives that difference exceeds the binomial
error. The interval now spans both the cross-validated and the direct result; the value is the
[worse of the two](independent-check-of-0.5.0.md#releases-and-scores).

Coverage in 400 trials with 200 negative patients (`python -m experiments.score_intervals`):

| Positive patients | Shift | Images, at most | AUROC | Sensitivity, first | Now | Specificity, first | Now |
|---|---|---|---|---|---|---|---|
| 10 | 1.0 | 1 | 0.99 | 0.98 | 1.00 | 0.83 | 0.97 |
| 10 | 1.0 | 5 | 0.99 | 0.93 | 0.95 | 0.84 | 0.96 |
| 10 | 3.0 | 1 | 0.99 | 0.98 | 0.99 | 0.91 | 0.98 |
| 10 | 3.0 | 5 | 0.98 | 0.93 | 0.95 | 0.86 | 0.95 |
| 30 | 1.0 | 1 | 0.98 | 0.94 | 0.98 | 0.86 | 0.96 |
| 30 | 1.0 | 5 | 0.99 | 0.96 | 0.98 | 0.87 | 0.96 |
| 30 | 3.0 | 1 | 0.97 | 0.97 | 0.99 | 0.87 | 0.96 |
| 30 | 3.0 | 5 | 0.97 | 0.98 | 0.99 | 0.89 | 0.96 |
| 100 | 1.0 | 1 | 0.96 | 0.94 | 0.96 | 0.91 | 0.98 |
| 100 | 1.0 | 5 | 0.97 | 0.94 | 0.96 | 0.91 | 0.96 |
| 100 | 3.0 | 1 | 0.97 | 0.96 | 0.98 | 0.90 | 0.98 |
| 100 | 3.0 | 5 | 0.95 | 0.96 | 0.97 | 0.92 | 0.96 |

On pure noise with 12 positive and 40 negative patients, sensitivity plus specificity is 1.09 on the images that fitted
the threshold, and 0.99 by cross-validation (`tests/clinic/test_scoring.py`).
