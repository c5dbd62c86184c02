# Late steps of one row skipped samples of the next epoch

**Found by** reading the limits in [resuming](resume.md), and reproduced by a model against an in-memory ledger.

**Symptom.** A run with a batch size of 1 crashed with steps pending. The next run had fewer samples, of which one was left in the epoch.
Two steps of the crashed run then committed, and the next epoch trained 3 of its 5 samples.

**Cause.** The first step for a changed set must differ from the crashed run's step, so that its commit rules out the later ones.
With one sample left it could be equal, and the schedule changed although those steps could still commit.

**Fix.** Such a step is an ordinary step of the old schedule. The first step of the next epoch changes the schedule.

**Cost.** None.

**Test.** `test_late_steps_of_one_row_skip_no_sample_of_the_next_epoch`.
