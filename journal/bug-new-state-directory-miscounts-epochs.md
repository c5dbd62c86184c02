# A new state directory miscounts the epochs of a changed set

**Found by** an independent test of a clinic's year, run by a model. It is open.

**Symptom.** A clinic trained 3 epochs of 180 images and 3 of 300, and joined into a new directory with `--replace-key`. `train --epochs 7 --head-weights ...` then trained 660 samples instead of 300.
With an unchanged set, or after a join into the old directory, it trained exactly one epoch. No batch is applied twice.

**Cause.** The ledger counts samples, and only the schedule in the state directory knows the earlier sets. A new directory divides that count by the size of the present set.
A set that has shrunk therefore counts too many epochs.

**Why it stays.** `--head-weights` could bring the schedule along, but a schedule does not name its clinic or cluster, and that option also moves a head to another ledger.
There it would skip images. Telling the two apart needs a new stored field or another guess, so no fix was tried.

**Test.** `test_new_state_directory_continues_the_epochs_of_a_grown_set`, a strict expected failure.
