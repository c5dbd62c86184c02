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

**Still open.** A coordinator whose majority includes a server that reaches nobody else keeps its role, although three others of five
are fully connected. Steps commit, but no leave ends and no new row is cached. Resigning may not be enough, since etcd's leader is in the
same position; that was not tried.

**Test.** `tests/commit/test_progress.py`.

**An independent test of the fix,** run by a model, found two things. The limit on proposals doubled with each incident and never fell, so
the fifth lasted 41 s; two versions in quick succession now reset it (`test_each_incident_of_lost_proposals_ends_as_soon_as_the_first`). And
a coordinator whose link drops large *incoming* packets receives no contribution, has no round to stall, and is not replaced. That is open,
and no fix has been tried (`test_coordinator_that_receives_no_contribution_is_replaced`, expected to fail).
