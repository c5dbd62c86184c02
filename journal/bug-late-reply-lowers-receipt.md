# A late reply lowered the stored receipt

**Found by** an independent reading of the client library by a model, and reproduced against mock servers.

**Symptom.** With two processes on one state directory, the next one to start could accept a version that is lower than one that the directory had seen.

**Cause.** Each process overwrote `receipt` with its own highest version.

**Fix.** It compares with the file first. There is no lock, so two writes within microseconds can still race, until the next reply.

**Cost.** One small read for each new version.

**Test.** `test_late_reply_does_not_lower_the_stored_receipt`.
