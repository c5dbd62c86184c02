# After a repeated `wait`, a frozen head's next epoch lost batches

**Found by** an independent test of the client's fixes, run by a model. No release had it.

**Symptom.** Without `step_id`, one `wait` timed out and was repeated. In the next epoch, 14 of 40 equal batches were answered as duplicates.

**Cause.** The timeout listed all pending steps as unknown, and only `flush` or a repeated step ended that state. The fix for resends in any order
had stopped a later `wait` from reporting them.

**Fix.** A successful `wait` for a pending step shows that the program continues, so the other listed steps become ambiguous: an equal batch is refused.
So do all listed steps after a repeated step, also those that an earlier timeout had listed. Treating them as reported would train a resend twice.

**Cost.** A program that waits for one step and then resends the others must pass `step_id`.

**Test.** `test_listed_step_is_refused_after_its_program_has_continued`.
