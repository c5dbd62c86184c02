# An abandoned recovery discarded the schedule of an earlier recovery

**Found by** an independent test of the fixes for recoveries, run by a model.

**Symptom.** In a cluster that had been recovered once, a clinic trained on an abandoned recovery from a backup before that one. The tail then had 1,163 of its samples instead of 617.

**Cause.** `train` archived the schedule that it returned to, which was already an archive, and overwrote the stored one.

**Fix.** The stored schedule is archived whenever the recovery number changes. The nearest ancestor's schedule is used, even if the stored one is of a more distant ancestor.

**Cost.** One file for each abandoned recovery too.

**Test.** `test_schedule_of_a_recovery_survives_training_on_another_branch`.
