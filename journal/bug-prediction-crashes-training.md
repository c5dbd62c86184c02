# A prediction between a forward and a backward pass crashed training

**Found by** an independent test of the client library, run by a model. No release had the bug; the
[fix for adapters](bug-head-loses-adapter-and-thresholds.md) caused it.

**Symptom.** `backward` raised "modified by an inplace operation" after a `predict` in the same loop or in another thread.

**Cause.** Each prediction restored the head with `load_state_dict`, which raises autograd's version of every tensor. It also gave
every layer the mode of the whole head. Only predictions took the lock, so a training pass could run in evaluation mode.

**Fix.** Only the tensors that differ are restored, through `data`, and each layer gets its own mode back. `Trainer` holds the lock for each
forward pass, and for each backward pass with its update. Each head has its own lock, so that trainers in threads still run in parallel.

**Cost.** A prediction waits for a pass of the same head, and for a checkpoint's write. A program's own loop does not take the lock.

**Tests.** `tests/clinic/test_models.py`.
