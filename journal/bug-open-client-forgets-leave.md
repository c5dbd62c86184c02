# An open client erased its directory's record of a leave

**Found by** an independent test with network faults, run by a model.

**Symptom.** Another process left, the cluster was recovered from an older backup, and the open client trained and was cached again.

**Cause.** A client read `client.json` once, and later wrote its own copy back.

**Fix.** It reads `has_left` before each batch and each write, and never clears it.

**Cost.** One read of a small file for each check, of which a step has one or two.

**Test.** `test_open_client_repeats_a_leave_of_another_process`.
