# A returned class matrix was taken for per-sample outputs

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** Predictions were wider for a batch of `class_count` rows, and with three classes no row was cached.

**Cause.** Each pass chose the per-sample outputs by comparing their first axis with its own row count.

**Fix.** Two passes of different sizes at the start exclude the outputs that do not follow the row count.

**Test.** `tests/tail/test_comparison.py::test_outputs_keep_their_types_and_predictions_have_only_rows`.
