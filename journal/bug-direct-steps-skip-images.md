# A program's own steps made `train` skip images

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** After a test of the link with 96 random rows, `train --epochs 1` trained 104 of 200 images and reported a complete epoch.

**Cause.** The position is the ledger's sample count, whichever program sent the samples.

**Fix.** Before its first step outside `Trainer`, a client stores that count in `direct-steps.json`. The next `Trainer` continues
at that position, and deletes the file. The ledger alone cannot decide it: unplanned samples can also be the training of a newer
copy of the state directory, which must not be repeated.

**Cost.** One synced write, and at most one session request, before the first such step, and one `stat` for each later one. Steps from
0.5.0, from another copy of the directory, from a full disk or over plain HTTP leave no such file, and still advance the position.

**Tests.** `test_direct_steps_do_not_advance_the_epochs_of_a_trainer`, `test_direct_steps_within_an_epoch_skip_no_sample`.
