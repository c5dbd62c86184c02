# A release got a later tail's thresholds, or a restored head

**Found by** an independent test of the clinic's commands, run by a model. The restored head was known before.

**Symptom.** After a plain `evaluate`, a release's `prediction` column changed for good in up to 308 of 1,200 rows. With an
older copy of the state directory, its probabilities were up to 0.30 off.

**Cause.** Thresholds were matched by the step ID alone. A head matched a release if the ledger had no later step, although the
head could lack earlier ones.

**Fix.** `evaluate` keeps the head for every matching release before it replaces the thresholds. Thresholds store the head's
digest, and are not copied for a release that is older than their tail. When the ledger has samples that the state directory
never planned, the releases that exist then are recorded as not matching its head.

**Cost.** A plain `evaluate` can write a copy of the head for each release. A copy that was made within the last trained epoch
looks like a crash, and still matches.

**Tests.** `test_release_keeps_its_thresholds_when_evaluate_fits_a_later_tail` and the three tests after it.
