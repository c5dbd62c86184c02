# Steps of a second process made a running `Trainer` skip samples

**Found by** an independent test of the client library, run by a model.

**Symptom.** While `Trainer` ran, another process of its state directory called `train_step` 60 times. `Trainer` reported 25 epochs, but 19 to 39 of 200 samples had trained 23 or 24 times.

**Cause.** Both read and replaced [`direct-steps.json`](bug-direct-steps-skip-images.md) without a lock. `Trainer` could delete a step that was recorded after it had read the file.

**Fix.** In a directory that `Trainer` has used, both hold `training/direct-steps.lock` from the read to the write. Three runs of the same case then gave every sample 25 times.

**Rejected.** Refusing direct steps while `Trainer` runs. Processes may share a state directory.

**Cost.** One lock for each such step. A process that is stopped while it records a step holds up `Trainer` at its next plan.
In a run, a third process's step then ended at its timeout, `Trainer` finished within 0.4 s of the holder's SIGCONT or SIGKILL, and every sample's count was right. Going on without the lock would restore the bug.

**Test.** `test_direct_step_while_a_trainer_plans_skips_no_sample`.
