# `evaluate` overwrote what `train` or `finetune` had stored meanwhile

**Found by** two independent tests of the clinic's commands, run by models.

**Symptom.** After an overlap with `train`, `predict` used default thresholds. After one with `finetune --release`, the fitted head was gone. All commands exited with 0.

**Cause.** `evaluate` wrote the thresholds of the head that it had loaded without looking at the stored one. For a kept head it looked, but held no lock until its write.
Reading the code showed a third case: it kept its outdated head for a release that was created after the later training.

**Fix.** The comparison of the stored weights and the write happen under one lock, which the other writers take too. An outdated `evaluate` prints its scores and stores nothing.

**Cost.** A command that is suspended during that write delays the other writer until it continues or exits.

**Tests.** `test_evaluate_that_overlaps_train_stores_nothing_of_the_earlier_head` and `test_thresholds_do_not_overwrite_a_head_that_is_saved_meanwhile` in `tests/cli/clinic/test_releases.py`.
