# A server's error reply counted toward the majority that orders a report

**Found by** a review of [the reports' stamps](bug-late-report-replaces-newer-scores.md), run by a model.

**Symptom.** Of three real servers, B could not open its history. A issued the stamp of a report of 0.95. C restarted, the clocks of B and C were set back by 120 s, and A was paused.
A report of 0.55 then got an earlier stamp, and `status` went back to 0.95 when the first one arrived. With B's history intact it stayed at 0.55.

**Cause.** Any error of a peer counted as "knows no later stamp". That was meant for an older release, which lacks the call, but B knew one.

**Fix.** A peer that answers `UnavailableError` is not counted. In the same run, the second report waited until A resumed, and 0.55 stayed.

**Cost.** A report is refused while no majority can read its history. A server of an older release still counts, or reports would stop during an upgrade.

**Test.** `test_peer_that_cannot_read_its_history_is_not_part_of_the_majority`.
