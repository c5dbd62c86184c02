# Thresholds outlived the retraining after a recovery

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `train --no-validate` reached the same step ID a second time, and `predict` applied the earlier head's thresholds.

**Cause.** Thresholds were matched by step ID, which a recovery reuses.

**Fix.** Training deletes them when it finds that the head's steps were lost. The head's digest alone misses a frozen head and
the files of 0.5.0.

**Cost.** None.

**Test.** `test_thresholds_do_not_survive_the_retraining_of_lost_steps`.
