# `restore` accepted a backup with steps that a recovery had lost

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `recover` from an older backup, a newer one was refused only until the clinics had reused its step IDs. Then it
was restored, and the batches that they sent again were in the tail twice.

**Cause.** Nothing recorded the recovery, so `restore` inferred it by comparing step IDs.

**Fix.** A recovered version lists its recoveries, each with the range of versions that it lost. `restore` refuses a backup from such
a range, unless it has the same steps as the recovered one. The comparison of step IDs remains for recoveries by earlier releases.

**Cost.** Backups have format 4, which 0.5.0 cannot read.

**Test.** `tests/admin/test_recovery.py::test_backup_with_lost_steps_is_not_restored_once_their_ids_are_reused`.

**Recoveries by earlier releases.** An independent test of the upgrade, run by a model, showed this bug in a cluster that 0.5.0 had recovered.
The jump of its version numbers shows that a recovery happened, but not from which backup. `restore` now accepts a backup from before such a jump only
if the digest of each client's last step in it is in the ledger or in the server's recovery file. That admits the recovered backup and those just
before it. An older one is refused although it may be safe: the recovery file does not say whether another recovery preceded it. `recover` accepts it.
The test is `test_backup_is_refused_if_a_recovery_by_release_0_5_0_lost_its_steps`.
