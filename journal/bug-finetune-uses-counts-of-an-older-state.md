# `finetune` used the label counts of a complete but outdated checkpoint

**Found by** an independent test of a clinic's year, run by a model.

**Symptom.** After a state directory was restored from an older copy, or after direct steps, `finetune --epochs 0` wrote probabilities that differed from the servers' by 0.90.
A finding that was added since was named in none of 220 cases.

**Cause.** Only the checkpoint of an interrupted run was compared with the ledger.

**Fix.** With a reachable server, a ledger that is ahead of the checkpoint supplies the counts and the offsets.

**Failed attempt.** Taking the gain too. A second test sent four steps from a head with 100 times the scale, and 282 of 400 predictions changed.

**Test.** `test_model_counts_the_labels_of_steps_after_a_complete_run` in `tests/cli/clinic/test_finetune_counts.py`.

**Cost.** One more session request.
