# `start_step` kept batches and gradients until a full garbage collection

**Found by** an independent test of the client's fixes, run by a model. No release had it.

**Symptom.** A loop of `start_step` grew by 271 MiB in 4,000 steps.

**Cause.** The returned future and its source referred to each other through a callback, which a `Future` keeps after running it.

**Fix.** The source is now a `LoopCall` ([why](bug-caught-interrupt-deadlocks-clients.md)), which drops each callback that it runs.

**Cost.** None.

**Test.** `test_result_is_freed_without_a_garbage_collection`.
