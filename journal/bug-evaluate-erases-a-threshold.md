# `evaluate` erased the threshold of a finding that it could not fit

**Found by** an independent test of a clinic's year, run by a model.

**Symptom.** After `evaluate --alias Hernia=`, `predict` named that finding in 0 of 500 films instead of 44. Its fitted threshold of 1.7e-9 had become the default, 0.5.

**Cause.** A fit replaced all stored thresholds, also those of findings for which its table had too few patients.

**Fix.** Such a finding keeps its threshold, which belongs to the same head. The images of both fits then count as fitted, so none is scored as a test of it.
In a rerun, `predict` named the finding in 42 films before and after.

**Rejected.** Fitting nothing in that case would keep the other findings' thresholds from following the tail.

**Cost.** The file has one tail name, so `predict` names that of the latest fit for a kept threshold too.

**Tests.** `test_evaluate_keeps_the_threshold_of_a_finding_that_it_cannot_fit` and `test_earlier_images_count_as_fitted_only_while_a_threshold_of_theirs_is_kept`.

**Failed attempt.** Keeping the value for any overlap. In a second test, the fitted images of a sliding table grew until `evaluate` fitted nothing.
One set must now contain the other; `test_fitted_images_of_a_sliding_table_do_not_accumulate` checks it.
For other sets the threshold is still lost, as an expected failure shows. Keeping it needs each finding's own images, which is a new stored field.
