# A healthy etcd member was restarted beside a hung one

**Found by** the project's test suite, in one of four full runs. It is open.

**Symptom.** With one of three members down and another hung, both remaining members were restarted. The cluster then committed again.

**Likely cause, by reading.** In `EtcdMember._monitor_member`, a member whose probes have failed for too long restarts if a peer can commit.
If the quorum returns between its last probe and that check, it takes itself for the stalled one.

**Fix, not tried.** Probe the own member once more after a peer has committed, and restart only if that fails too.

**Test.** `test_hung_member_is_restarted_when_the_quorum_needs_it` ends as an expected failure when this happens. Its other assertions still apply.
