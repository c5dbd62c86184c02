# After a killed `train`, `finetune` stored outdated label counts

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** After a SIGKILL between the first two checkpoints, the model of `finetune --epochs 0` was up to 0.33 off `predict`.
A finding that the first batch lacked had a mean probability of 4e-7 instead of 0.25.

**Cause.** For an interrupted run, `finetune` asked the servers for the input gain, but kept the checkpoint's label counts.

**Fix.** It takes the ledger's counts with the gain. If no server has them, and the client's record of its steps is more than 2 ahead
of the checkpoint, it adds the counts of its own rows, as any epoch of `finetune` does. Replacing the counts with those of the rows
was rejected, because a subset would remove a class.

**Cost.** Without a server, `finetune` after an interrupted run waits 5 s longer, and the counts are an estimate.

**Test.** `tests/cli/clinic/test_finetune_counts.py`.
