# After a restore, `status` advised suspending an honest clinic (partly open)

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A clinic taught four classes after the backup. After `restore`, its `label_skill` fell from 0.49 to 0.04, and `status` said to check its labels and suspend it.
Only its own training clears that, which the suspension prevents.

**Cause.** The 4,096 samples after which a clinic is judged included those that the restore had rolled back.

**Fix.** Each node notes the sample counts when it sees a restore, and counts from there.
A first version omitted suspended clinics, and let a wiped server take an old restore for a new one.

**Still open.** A node that restarts loses those counts. No stored record can replace them: a restore holds two version numbers, the ledger holds none,
and the rows of the clinic are sealed again with the restored tail's version. A full fix needs a field in the restore's record, and so a new feature level.

**Test.** `test_samples_before_a_restore_make_no_labels_suspect` in `tests/server/node/test_forgetting.py`. Its case with a restart is expected to fail.

**Cost.** After a restore, this warning returns for wrong labels only after 4,096 further samples. Automatic suspension does not use it.
