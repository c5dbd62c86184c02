# An open `AsyncClient` made the next run train nothing

**Found by** an independent test of the client's fixes, run by a model.

**Symptom.** A program flushed 20 steps and exited with status 0 without `close`. Its second run, with equal batches, got 20 duplicates.

**Cause.** Only `Client` stored its end at the exit, so the records looked like those of a killed process.

**Fix.** The exit check of an `AsyncClient` stays registered until its close, and stores the end by the same rule.

**Cost.** An `AsyncClient` that has sent a step and is never closed stays in memory until the exit.

**Test.** `test_open_async_client_is_a_failure_only_after_a_crash`.
