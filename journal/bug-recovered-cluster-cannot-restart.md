# A cluster that was recovered before its first step could not restart after a leave

**Found by** an independent test of the upgrade, run by a model.

**Symptom.** After `backup`, `recover`, some training and one leave, every server exited at each start with "the backup is of the task (X);
this server runs (X)".

**Cause.** A leave puts the current version into the recovery file, and kept its old summary of the task. That text ends with the state's
byte count, which changes when the first merge packs Muon's momentum.

**Fix.** The comparison leaves out the byte count, since the sizes that matter are compared separately. Files that 0.5.0 has rewritten
open too. There is no cost.

**Test.** `tests/admin/test_recovery.py::test_cluster_recovered_before_its_first_step_restarts_after_a_leave`.
