# `train` succeeded without a head, and `predict` said to run `train`

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** In a new state directory, as after `invite --replace-key`, `train` with the earlier `--epochs` trained nothing and exited with 0.

**Cause.** The ledger had those epochs, and the command did not look whether a head resulted.

**Fix.** It fails, and names the `--epochs` that trains one.

**Cost.** None.

**Test.** `test_train_that_leaves_no_head_names_the_epochs_to_pass`.
