# A badly connected coordinator kept its role

**Found by** an independent fault test of the core, run by a model, as what remained of [lost proposals](bug-lost-proposals-stop-cluster.md). No batch was lost or repeated.

| Trigger | Cause | Fix | Real servers, before | After |
|---|---|---|---|---|
| The coordinator's path drops large packets, and one of two followers restarts. | The restarted one cannot connect to it, so it is unavailable. The other is the only sender, and was excluded as a suspect. | Voters without a coordinator count as evidence, as senders do. | No step in 60 s | 7.1 s |
| A follower with such a path is far behind, and the coordinator restarts. | It won the election, and could start no round. | A node that has lagged for 3 s behind a voting peer neither leads nor campaigns. That cannot block an election: it could not commit anyway, and the latest voter is behind nobody. | No step in 60 s | 3.4 s |
| A partial partition of five, with a handover later than about 5 s. | The old coordinator's member led etcd, so the successor's peers got no entries and could not confirm its swap. | The successor takes etcd's leadership first. This had been built and removed, because an early handover does not need it. | No leave in 60 s | 4.3 s |
| Such partitions in quick succession. | With that fix alone the leaves took 5, 4, 34, 34 and over 60 s: the backoff grew although each handover helped. | The backoff for link faults ends at 8 s. | No leave in 60 s | 4 to 10 s, five times |

**Cost.** If every coordinator has a link fault, the role moves about every 10 s. No step fails for that.

The same test once saw no leave in 45 s with one follower cut from the coordinator on etcd's ports only, and the other on the peer port only. That had [another cause](bug-leave-waits-for-server-without-etcd.md).

**Tests.** The last three of `tests/commit/test_progress.py`, and `tests/server/node/test_etcd_leadership.py`.
