# After an abandoned recovery, `train` repeated completed epochs

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A clinic had added images, and trained on a recovery from an older backup. After a recovery from the newer one, the tail had 1,163 of its samples instead of 617.

**Cause.** The first recovery rewound the schedule and discarded its later changes. The newer ledger's count was then read in the abandoned schedule.

**Fix.** The schedule is archived as `schedule-NUMBER.safetensors` before it follows a recovery. If its recovery is abandoned, the latest ancestor's archive replaces it, and the record of trained images is kept.

**Cost.** One file for each recovery, in the schedule's format. A clinic that met the abandoned recovery with an earlier release has no archive.

**Test.** `test_abandoned_recovery_repeats_no_epoch`.
