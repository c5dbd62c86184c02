# A retried `restore` hid the releases that it had left out

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** When the first reply was lost, `restore` reported plain success, although a release of the backup had not been restored.

**Cause.** A retry skips the releases, so that it cannot bring back one that was deleted since, and it skipped their warnings too.

**Fix.** A retry names each release of the backup that the cluster lacks. There is no cost.

**Test.** `tests/admin/test_late_requests.py::test_a_repeated_restore_names_the_releases_that_it_left_out`.
