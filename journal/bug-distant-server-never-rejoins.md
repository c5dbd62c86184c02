# A distant server never rejoined, and was reported as down

**Found by** an independent fault test of the core, run by a model. No data was lost.

| Symptom | Cause | Fix | Real servers, after |
|---|---|---|---|
| With a round trip of 0.25 s, a wiped server said for good that the others had no quorum. | Its barrier had 1 s for TCP, TLS, the request and the commit. The timeout closed the connection, so no retry was faster. | 3 s. | Healthy in 23 s at 0.3 s, and in 33 s at 0.55 s. |
| With 0.55 s and a failure timeout of 3 s, `release` failed, `releases` counted one copy, and `status` called both peers down. | Peers had a fixed 0.5 s for their reports. | `CommitTimeouts.report` grows with the failure timeout, up to 1 s. | All three are right. |

**Rejected.** A longer barrier for the peers alone also lets the server rejoin. But `is_own_member_stalled` compares the two, so
it would restart a member that is only as slow as its peers. A report timeout without a cap would let one silent peer use up the 5 s of `status`.

**Cost.** A barrier that is lost in an election, or sent to a hung member, is noticed 2 s later. The default report timeout is unchanged.

**Limit.** A swap still has 1.5 s, and takes a follower two round trips. Nothing above 0.55 s was run.

**Tests.** `tests/etcd/test_cluster.py` and `tests/server/node/test_distant_peers.py`.

A second independent test found that at 0.4 s and the default failure timeout, no step committed for 60 s after etcd's leader was killed. With `--failure-timeout 3`,
a failover at 0.48 s took 9 s, so the manual now asks for that.
