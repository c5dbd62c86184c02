# A leave waited for a server that could not read the commit log

**Found by** an independent fault test of the core, run by a model.

**Symptom.** Of three servers, the coordinator lost etcd's ports to one peer and the peer port to the other. Steps committed and the
leaver's shares were deleted, but `leave` failed for as long as the cut lasted.

**Cause.** The first peer's etcd member was stale and the coordinator's was out of its reach, so no majority confirmed its reads. It
reads before it replaces its escrow key, and replaces that key before it confirms an erasure. The second peer reached no coordinator.

**Fix.** If that read fails, the server commits its current escrow key again. That changes nothing, and confirms its version as a read does.
On real servers, two leaves took 4.7 s and 2.3 s.

**Rejected.** Reporting failed reads as a lost majority would start a handover. But a slow etcd fails the followers' reads under every
coordinator, so the role would keep moving.

**Cost.** One more commit for each such rotation. It shifted the cache's simulated schedules: seed 14 instead of 23 now shows the
planted bug `rotate-without-opening-shares`. The unmodified code runs both.

**Test.** `test_server_that_commits_but_cannot_read_confirms_an_erasure` in `tests/server/cache/test_service.py`.
