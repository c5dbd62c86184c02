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

## Counting the sent samples was not exact

**Found by** an independent test of the client library, run by a model.

**Symptom.** A `train_step` right after a killed `Trainer` made 16 images train twice. Direct steps after a `recover` made `train` skip
the lost images.

**Cause.** The killed run's pending steps committed after the start was stored, so they counted as direct, and each attempt of the direct step
was counted. The schedule compared itself with the ledger's whole count, which direct steps had raised past the recovery's loss.

**Fix.** One rule replaces the range: the schedule follows the ledger's count minus the direct samples. The file names the direct steps
by their IDs, and the ledger gives their number of samples. The digest of the first step shows whether a late step took its ID. Every step
that does not follow its own predecessor (a resend, a conflict, a restart, a recovery) reads the session and renews the record. The count of sent
samples remains only for a restored copy, whose ledger has steps past those IDs. The recovery number is gone.

**Rejected.** A log of every direct step grows without limit in a program that never uses `Trainer`. A sync of every direct step would slow
those programs too. A directory without a schedule instead stores the boot time, and after a reboot counts every later step as direct.

**Cost.** In a directory that `Trainer` has used, one synced write for each direct step. One session request for each resend. A copy that has direct steps
and no head, and is restored after a reboot, trains its new head from epoch 1.

**Tests.** `test_direct_step_after_late_steps_of_a_trainer_repeats_no_sample`, `test_resent_direct_step_is_counted_once`,
`test_direct_steps_before_a_power_loss_skip_no_sample` (it restores the last synced file; no power was cut) and
`test_direct_steps_do_not_hide_a_recovery_to_an_earlier_set`. `test_direct_steps_before_and_after_a_recovery_skip_no_sample` replaces
`test_direct_steps_in_a_backup_survive_its_recovery`, which tested a removed method.

## Direct steps that were still pending

**Found by** an independent test of the clinic's fixes, run by a model.

**Symptom.** A program submitted three steps and was killed. A `Trainer` that started before they committed skipped 24 of 64 images.

**Cause.** It deleted the file at once, so the late steps counted as its own.

**Fix.** While a direct step can still commit, `Trainer` keeps the rest of the record and plans one step, whose commit rules the others out.
The digest of a direct step in the middle is unknown, so the file gets the digests of the `Trainer`'s attempts under that ID instead.

**Cost.** Two synced writes, one commit without overlap and one session request, only after such a program.

**Tests.** `test_pending_direct_steps_skip_no_sample`. `test_long_run_after_lost_direct_steps_repeats_no_sample` covers why one step is planned: the ledger keeps only 64 digests.
