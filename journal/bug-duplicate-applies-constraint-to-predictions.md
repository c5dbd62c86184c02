# A duplicate applied a weight constraint to later predictions

- **Found by:** An independent test of the tail's computation, run by a model.
- **Symptom:** With a `clamp_` in training mode, `predict` was 19% off the export after one resent step.
- **Cause:** Only parameters that the probe saw change were restored, and the initial weights were inside the limit.
- **Fix:** A duplicate restores all parameters of a tail with custom code.
- **Cost:** One copy of the parameters during such a duplicate.
- **Test:** `test_duplicate_does_not_apply_a_constraint_to_later_predictions` in `tests/tail/test_comparison.py`.
