# A link that passed only heartbeats stopped the cluster, or held a server's clients

**Found by** two independent tests of the core, run by models.

**Symptom.** One server's path dropped packets over 1,500 bytes. If it was the coordinator, nothing committed for as long as the fault
lasted. If it was a follower, each of its clients waited 15 s again and again. `status` showed three healthy servers.

**Cause.** Only heartbeats decided who leads and who takes batches. Proposals and contributions were resent without a limit.

**Fix.** A coordinator that has proposed a round 10 times without a majority of fsyncs resigns, and does not campaign for 3 s. Its limit
then doubles, so a cluster whose every round is that slow still commits. A node that has resent a contribution 5 times, each time after
the same coordinator committed without it, answers its requests and leaves the batches to its peers for 30 s. Both limits count resends
and not seconds, so a paused process is not mistaken for a bad link.

**Cost.** The coordinator's fault stops commits for about 11 s, and its own clients for up to 15 s. A follower with a lasting fault tries
again after every 30 s, which delays some steps by about 6 s.

**Test.** `tests/commit/test_progress.py`.

**An independent test of the fix,** run by a model, found two things. The limit on proposals doubled with each incident and never fell, so
the fifth lasted 41 s; two versions in quick succession now reset it (`test_each_incident_of_lost_proposals_ends_as_soon_as_the_first`). And
a coordinator whose link drops large *incoming* packets receives no contribution, has no round to stall, and is not replaced. The next section fixes that.

## Lost contributions, and a partial partition

**Symptom.** With the coordinator's incoming packets over 1,500 bytes dropped, no step committed in 60 s, and `status` showed three healthy
servers. In a partition of five, the coordinator's majority included a server that reached nobody else. Steps committed, but a leave failed
after 60 s and no row was cached. An independent test with network faults, run by a model, found the second.

**Cause.** No node could see either fault alone. A coordinator without contributions looks idle, and a sender cannot tell a lost contribution
from a slow round. A coordinator did not know whether its peers had a majority.

**Fix.** Heartbeats carry five flags among their gauges (`commit/connectivity.py`), so no format changes. From them every node classifies
the coordinator as slow. `status` then names it, and the existing handover replaces it. On real processes the step took 7.3 s, and the next
20 at most 0.3 s each. The leave, begun 5 s into the partition, took 0.3 to 0.5 s in three runs, and all 256 new rows were cached.

**Options that lost.** Resigning was not built: the lowest node would take the role, and it may be the sender whose own link is at fault.
Moving etcd's leadership before the handover was built on the guess that the successor could not swap otherwise. The leave took 0.4 s with
it too, so it was removed. That was [a mistake](bug-badly-connected-coordinator-keeps-role.md).

**Cost.** If only one server has work and its own link is at fault, the role moves between the others for no gain, and `status` names the
coordinator along with the sender. If a majority's outgoing links are at fault, the role goes to one of them, whose proposals are lost. A
contribution that takes over seven resend intervals to arrive counts as lost. These handovers share the backoff of slow servers, so one
that directly follows another waits 8 s or more instead of 2. [A later fix](bug-one-followers-link-moves-the-role.md) removed the first and the last of these costs.

**Test.** `test_step_that_does_not_reach_the_coordinator_is_reported_and_commits_once` and `test_role_moves_once_in_a_partial_partition`.
