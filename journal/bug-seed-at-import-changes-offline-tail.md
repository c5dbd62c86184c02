# A seed in the tail's file gave offline models other constants

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** The file began with `torch.manual_seed(42)`, and the tail had a random buffer with `persistent=False`. The probabilities of `predict --model`
were 0.66 to 0.79 off those of `predict --release`. Each worker also reported a false mismatch, and computed in float32.

**Cause.** The [fixed seed](bug-numpy-constants-differ.md) covered the import and the call together. Only a process's first build runs the import, so
it alone had the file's seed. Workers built the tail again after the mismatch, and the clinic's commands build it once.

**Fix.** The import and the call are seeded separately. This gives the constants that the servers already used. There is no cost.

**A second case,** found by an independent test of this fix. A constant that the file draws at its top level was unseeded if the file was first imported for
the custom loss or for `--head`. After a server's restart, accuracy fell from 0.99 to 0.52. Workers and offline models now import the tail first.

**Test.** `tests/tail/test_seed_at_import.py`.
