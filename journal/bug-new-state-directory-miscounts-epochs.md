# A new state directory miscounts the epochs of a changed set

**Found by** an independent test of a clinic's year, run by a model.

**Symptom.** A clinic trained 3 epochs of 180 images and 3 of 300, and joined into a new directory with `--replace-key`. `train --epochs 7 --head-weights ...` then trained 660 samples instead of 300.
With an unchanged set, or after a join into the old directory, it trained exactly one epoch. No batch is applied twice.

**Cause.** The ledger counts samples, and only the schedule in the state directory knows the earlier sets. A new directory divides that count by the size of the present set.
A set that has shrunk therefore counts too many epochs.

**Fix.** `--head-weights` brings the schedule along into a directory that has none. That option also moves a head to another ledger, where the schedule would skip images.
So both `client.json` files must name one clinic and one server CA, and the schedule must be of the present recovery and have planned all of the ledger's samples.

**Measured** on real processes, for a seventh epoch: a set that had grown to 301 images trained 301 samples instead of 664. One that had shrunk to 88 trained 88, where `train` had stopped at a count of 9 epochs.
`evaluate` scored 29 images of the grown set with the fix and without.

**What remains.** The epochs are still counted in the present set if the old directory is lost or outdated, has direct steps, or last trained with 0.5.0 or before a `recover`.

**Tests.** `test_new_state_directory_continues_the_epochs_of_a_grown_set` and `test_schedule_of_another_client_is_not_imported`.
`test_lost_schedule_continues_the_epochs_of_a_grown_set` is a strict expected failure.
