# A server trained with replay off while its peers could replay

**Found by** an independent test of partial partitions, run by a model.

**Symptom.** A follower that reached its peers but no etcd quorum acknowledged 500 steps of a joiner without replay. An absent
clinic's accuracy fell from 1.00 to 0.12. `status` calls that this server answered said "Cannot commit" while the cluster committed.

**Cause.** A step needs only heartbeats and a coordinator. The cache needs a read of the commit log, and drops its keys after 45 s
without one. Nothing connected the two. A server with a wiped disk or a failed cache process also took batches without replay.

**Fix.** Each server publishes the gauge `ready_for_batches`. It is 0 after two failed reads in a row, while the cache process has failed,
and while an active client has no readable block there. Such a server refuses batches and fails `/v1/health`, but only while a serving
peer has the gauge at 1. So the rule never stops a cluster. The server still votes.

**Rejected.** Proving the version with an empty command would keep the keys, but predictions and duplicates there would still wait
for a read, and it covers neither of the other two triggers.

**Cost.** A restarted server takes batches only once it has rebuilt its keys, and one with a new disk once it has a block of every
client. If no server can replay, training goes on without it, and `status` warns.

**Test.** `tests/server/cache/test_replay_availability.py`.
