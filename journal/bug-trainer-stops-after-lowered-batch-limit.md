# Trainer stopped when the batch limit was lowered with a step in progress

**Found by** an independent test of the client library, run by a model.

**Symptom.** The operator lowered `task.max_batch_size` while a clinic's link was down. When the link returned, `train` raised
`OutcomeUnknownError` in the middle of the epoch. A `configure` also makes clients resend their steps in progress, so no outage is needed.

**Cause.** The client reports the refusal of a resent step as an unknown outcome, since the first attempt may have committed.
The pipeline continued only after a plain `BatchTooLargeError`.

**Fix.** It also continues if that error is the cause. The ledger then tells which samples have trained.

**Cost.** None.

**Test.** `test_resend_above_a_lowered_batch_limit_ends_the_pipeline`.
