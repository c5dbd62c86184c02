# A healthy etcd member was restarted beside a hung one

**Found by** the project's test suite, in one of four full runs.

**Symptom.** With one of three members down and another hung, both remaining members were restarted. The cluster then committed again.

**Cause.** In `EtcdMember._monitor_member`, a member whose probes had failed for too long restarted if a peer could commit.
If the quorum returned between its last probe and that check, it took itself for the stalled one. A node that was paused for 20 s
during a probe had the same race.

**Fix.** `is_own_member_stalled` alternates: the member restarts only if three writes through it fail, each between two commits of its peers.
One write would not do, because etcd drops a forwarded write when the leader changes.

**Cost.** A member that answers but commits nothing is restarted up to 3 s later, after 23 s.

**Tests.** `test_member_is_restarted_only_if_it_fails_after_the_quorum_returned` forces the race.
`test_hung_member_is_restarted_when_the_quorum_needs_it` had been weakened to an expected failure, and asserts again that the healthy process runs.
