# A step whose outcome was unknown trains, but is not cached (open)

**Found by** an independent check of a recorded history under faults, run by a model.

**Symptom.** After servers were paused, 3 of 80 clinics below their quota had one batch fewer cached than they had sent. Every batch trained once, and no listed row was lost.

**Cause.** The resumed server reports the outcome as unknown, and drops the selected rows. The step commits all the same, and its resend is a duplicate, which is never cached.

**Why it stays.** The resend can reach another server, which cannot know whether the first one cached the rows: a block records only its newest step.
Caching duplicates would list rows twice, and caching before the commit could replay a batch that never trained.
The first worker would have to keep the rows, within its memory bound and subject to erasure, until the ledger shows their digest. That was not built.

**Test.** `tests/server/worker/test_unknown_outcome.py`, a strict expected failure.
