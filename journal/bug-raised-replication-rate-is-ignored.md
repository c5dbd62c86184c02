# A raised replication rate was ignored until the current wait ended

**Found by** an independent test of the core, run by a model.

**Symptom.** After `replay.max_replication_mib_per_second` went from 0.01 back to 10, one server listed no block for 48 s.
The setting is documented to apply at once. The delay grows with the block's size and the number of servers.

**Cause.** `Replicator` turned a block's size into seconds once, and slept that long. So did the delay of each copy.

**Fix.** Both waits count down bytes, and read the rate every second. In the same case, the rows are listed before the first check, 2 s after their steps.

**Cost.** One timer a second for each wait that exceeds a second.

**Test.** `test_raised_rate_shortens_the_wait_in_progress` in `tests/server/cache/test_service.py`.
