# Workers kept the old `replay.budget_mib`

**Found by** an independent test of the replay cache, run by a model.

**Symptom.** After the budget was lowered, workers did not compress rows. Later joins then left two equal absent clinics with 52
and 128 rows.

**Cause.** A worker read the replay settings once, at its start.

**Fix.** It takes them from each new task, like its other settings. There is no cost.

**Test.** `tests/server/worker/test_settings_changes.py::test_rows_are_compressed_once_the_budget_is_lowered`.
