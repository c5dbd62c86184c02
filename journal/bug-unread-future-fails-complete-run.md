# A complete run exited with status 120

**Found by** an independent test of the client's fixes, run by a model. No release had it.

**Symptom.** Two started steps with IDs failed in an outage. The program read one error, continued from the ledger and trained every batch, but the exit reported abandoned steps.

**Cause.** An unread failure was kept until the exit, whatever followed it.

**Fix.** It is dropped once a later call has sent the same batch or step ID, or `get_session` has shown the program that its ID is used.
A later step alone does not count, or a program that never reads its futures would not learn of conflicts.

**Cost.** Without `step_id`, an equal batch of a later epoch counts as the resend.

**Test.** `test_unread_failure_is_reported_unless_the_program_resolves_it`.
