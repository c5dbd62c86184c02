# After a full disk, a program's own steps counted as epochs

**Found by** an independent test of the client library, run by a model.

**Symptom.** The state directory's disk was full during one of 20 calls of `train_step`. `Trainer` then reported three epochs, and every sample had trained once.

**Cause.** One failed write of [`direct-steps.json`](bug-direct-steps-skip-images.md) turned the recording off for the client's life, with a warning.

**Fix.** In a directory that `Trainer` has used, such a step raises `ConfigurationError` before it is sent, as it does if `steps` cannot be written. The next step tries again.

**Cost.** Such a program stops while the disk is full. One that has never used `Trainer` continues with the warning, and a later `Trainer` starts after its unrecorded steps.

**Test.** `test_direct_step_that_cannot_be_recorded_is_refused_if_there_is_a_schedule`.
