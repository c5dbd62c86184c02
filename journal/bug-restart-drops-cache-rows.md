# A graceful restart dropped the rows that were not yet listed

**Found by** an independent test of the replay cache, run by a model.

**Symptom.** After a rolling restart, none of 30 absent clinics had its 128 rows and 5 had none. Nothing warned.

**Cause.** SIGTERM waited only for requests. Rows in a worker, queued blocks and their new keys were in memory alone.

**Fix.** Before it stops voting, a server has its workers seal the rows that quotas lack, and lists its queue without the replication
limit. A listing needs a majority, so a stop that would end the majority makes the remaining servers flush too, and waits for them.
That one rule covers stopping all servers at once and one after another.

**Rejected.** Keeping the queue on the disk needs its keys there, which the erasure forbids.

**Cost.** A stop takes at least 0.6 s longer, and the links carry the queue at full speed. The server gives up with a warning after 10 s
without progress, as when it has no majority, or after 120 s. Rows that would only refresh a full quota are still dropped.

**Test.** `tests/server/cache/test_graceful_stop.py`.
