# A release was paired with a head from an abandoned recovery

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A clinic trained its lost epochs again on a recovery that was then abandoned. `predict --release` kept that head for good, and about half of 500 predictions on noise images changed.

**Cause.** The head's step ID did not exceed the ledger's, so it counted as intact. One recovery number cannot tell an ancestor from an abandoned branch.

**Fix.** A session lists all recoveries that the cluster descends from. A head from any other matches no release. Predictions with the latest tail stay allowed, as after a `restore`.

**Cost.** A field in the session. Until the clinic trains again, it has no head for newer releases either, and is told to run `finetune`.

**Test.** `test_head_from_an_abandoned_recovery_matches_no_release`.
