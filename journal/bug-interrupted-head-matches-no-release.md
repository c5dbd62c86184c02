# A head that was stopped in an outage matched no release

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** With the head at step 50 and the ledger at 39, `predict --release` failed for a release that was created later.

**Cause.** Any lead over the ledger counted as a recovery, but pending steps that never commit leave one too.

**Fix.** The checkpoint stores the recovery number. While that is the session's, a lead of up to the window's 64 steps is accepted.

**Cost.** A recovery by 0.5.0 has no number, so a loss of at most 64 steps in it looks like pending steps.

**Test.** `test_head_ahead_by_its_pending_steps_matches_a_release`.
