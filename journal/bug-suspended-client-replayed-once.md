# One replay pass of a suspended client was merged while the cache process hung

**Found by** an independent test of the replay cache, run by a model.

**Symptom.** Weights that only a suspended clinic's rows touch changed once more after `suspend` had returned.

**Cause.** A replay gradient waits for the worker's next step, and only an update from the cache process discarded it.

**Fix.** The node sends the inactive clients before the version that changes them, and the worker discards the waiting gradient when
that set grows.

**Cost.** One replay pass for each worker at each suspension or leave.

**Test.** `test_suspension_discards_the_replay_pass_that_waits_for_a_step` in `tests/server/cache/test_cluster.py`.
