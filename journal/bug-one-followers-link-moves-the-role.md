# One follower's bad link kept moving the coordinator's role

**Found by** a review of [the handover for lost contributions](bug-lost-proposals-stop-cluster.md), run by a model. All three cases were reproduced on the scripted cluster.

| Symptom | Cause | Fix |
|---|---|---|
| With one busy follower whose large packets are lost, the role moved on and on, `status` blamed each coordinator, and the follower held its clients. | One sender and one idle coordinator cannot tell whose link is at fault. | The first handover is the experiment. A node that reaches a second idle coordinator no better leaves its batches to its peers for 30 s. It forgets that evidence when a contribution of its own commits. |
| After two handovers for slowness, a coordinator that received nothing stayed for 32 s. | Both faults shared one backoff. | Each has its own `_HandoverTimer`. |
| The successor of such a coordinator could be a slow server. | It skipped `_is_eligible`. | Eligible successors come first. In a partition they do not: nodes that see different heartbeats could each wait for another. |

**Cost.** One handover for no gain remains for each such fault.

**Tests.** In `tests/commit/test_progress.py`: `test_follower_that_reaches_neither_of_two_coordinators_releases_its_clients`,
`test_earlier_handovers_of_slow_coordinators_do_not_delay_that_of_an_unreachable_one` and `test_successor_of_an_unreachable_coordinator_is_not_slow`.
