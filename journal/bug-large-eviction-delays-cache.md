# A large eviction blocked the cache process

**Found by** an independent test of the servers, run by a model, as a lead.

**Symptom.** `strace` delayed each `unlink` by 50 ms, and `configure` evicted 300 blocks. A `remove` then took 15 s, and the node killed the retiring cache process as stalled.
Peers' calls, whose timeout is 3 s, wait in the same queue.

**Cause.** All deletions were queued at once on the one thread that does the cache's disk work.

**Fix.** They are queued one at a time. A second thread was rejected, because it could delete a block after it has been stored again. A write cancels its block's pending eviction.
In the same run the erasure then followed the leave within 1 s instead of 12 s, and no process was killed.

**Cost.** Evictions that are pending when the process is replaced wait for the sweep of unlisted files, about 150 s later. A leaver's files do not.

**Test.** `tests/server/cache/test_eviction_order.py`.
