# `Trainer` repeated a batch whose deciding digest had left the ledger

**Found by** an independent test of the client library, run by a model.

**Symptom.** After Ctrl-C in the first step for a changed set, and then 70 direct steps, 4 samples trained twice and one was skipped.
After a refused `train_step` within `between_epochs`, and Ctrl-C 80 steps later, 32 samples trained twice.

**Cause.** The ledger keeps 64 digests. Without one, a set's first step always counted as lost, and a direct step always as applied.

**Fix.** That first step is committed if the ledger's count without direct steps ends exactly with it. Direct steps count only if the program went on to a second ID.

**Cost.** Two rarer cases are now off by at most one batch: a crashed run's late step of the same size that took that first step's ID,
and a restored copy of the state directory whose only direct step was applied. Both also need 64 later steps.

**Tests.** `test_many_direct_steps_after_the_first_step_for_a_new_set_repeat_no_sample` and `test_long_run_after_a_refused_direct_step_repeats_no_sample`.
