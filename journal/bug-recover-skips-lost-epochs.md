# After a recovery, `train` and a documented loop skipped the lost batches

**Found by** independent tests of the client library and of the clinic's commands, run by a model.

**Symptom.** A clinic that had added scans since the backup retrained 346 of 1,854 lost samples, and was told that its last
epoch was complete. The first loop of docs/client.md trained nothing more, and ended without an error.

**Cause.** Only the latest schedule was stored, so a ledger behind its start was taken for that start. The loop skipped a batch
on each `StepConflictError`, of which `StepGapError` is a subclass.

**Fix.** A schedule keeps its oldest ancestor and each change of the set since, and replays the changes up to the ledger's
count. Storing every earlier schedule would take up to 3 MB for each change at 80,000 scans. A schedule of 0.5.0 has no
ancestor, so it goes back by enough whole epochs to cover the lost samples. The loop reads the ledger again after a conflict.

**Cost.** A second copy of the IDs in the schedule's file, and the added, removed and first-step IDs of each change.

**Tests.** `test_lost_steps_are_trained_again_after_the_samples_changed`, `test_example_trains_the_batches_that_a_recovery_lost`.
