# An overloaded worker dropped a cache block

**Found by** a review of [the fix of a worker's livelock](bug-prediction-livelocks-slow-worker.md), run by a model.

**Symptom.** After five overwritten loads of the weights, or a lack of device memory, the worker logged `skipped a cache block`. If those were a clinic's
last rows, they were never cached. It was reproduced with a queue that fails, not on a starved machine.

**Cause.** A temporary `UnavailableError` was handled like rows that the tail rejects.

**Fix.** The worker keeps the rows and tries again each second, until the client leaves. A block that never fitted the device was then retried forever,
so each retry now halves the rows of a pass, down to two.

**Cost.** Its other blocks wait meanwhile, and so does a graceful stop, up to its timeout.

**Tests.** `test_block_waits_for_a_worker_whose_loads_fail` and `test_block_that_exceeds_the_devices_memory_is_computed_in_parts`.
