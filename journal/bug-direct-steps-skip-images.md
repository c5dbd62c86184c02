# A program's own steps made `train` skip images

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** After a test of the link with 96 random rows, `train --epochs 1` trained 104 of 200 images and reported a complete epoch.

**Cause.** The position is the ledger's sample count, whichever program sent the samples.

**Fix.** Before its first step outside `Trainer`, a client stores that count in `direct-steps.json`. The next `Trainer` continues
at that position, and deletes the file. The ledger alone cannot decide it: unplanned samples can also be the training of a newer
copy of the state directory, which must not be repeated.

**Cost.** One synced write, and at most one session request, before the first such step. Steps from
0.5.0, from another copy of the directory, from a full disk or over plain HTTP leave no such file, and still advance the position.

**Tests.** `test_direct_steps_do_not_advance_the_epochs_of_a_trainer`, `test_direct_steps_within_an_epoch_skip_no_sample`.

## The first fix stored only where the steps start

**Found by** an independent test of the stored files, run by a model.

**Symptom.** A restored copy of the directory with that file sent two completed epochs again. Direct steps before and after a
`recover` to a lower count still made `train` skip images.

**Cause.** Every later sample counted as direct, and the start was never renewed.

**Fix.** The file also has the number of samples sent, which bounds the range, and the recovery number. The first direct step after
a recovery cuts the range to the ledger's count.

**Cost.** One read and one unsynced write of 256 bytes for each direct step. The bound is not exact. A resent or refused batch raises
it, so a restored copy can repeat that many samples. A power loss, or two processes that update it at the same instant, can lower it,
and the uncounted samples then advance the position.

**Tests.** `test_older_copy_with_direct_steps_repeats_no_epoch`, `test_direct_steps_that_a_recovery_lost_skip_no_sample` (from a
prepared file), `test_direct_steps_in_a_backup_survive_its_recovery`.
