# A leaver's label counts and scores were still served

**Found by** independent tests of partitions and of erasure, run by models.

**Symptom.** A backup that was being encoded during a leave could be resumed afterwards. A server that had missed a leave, and had no
majority, showed the leaver's scores on its cached rows.

**Cause.** The leave discarded the retained replies before that backup was retained. And only the reported scores were hidden without a majority.

**Fix.** A reply is not retained if a leave came while it was made. A status without a majority has no scores.

**Cost.** That one download starts again if it is interrupted, and `status` shows no scores during an outage.

**Tests.** `tests/server/node/test_control_api.py`, and the end of `test_the_warning_names_absent_clients_and_the_cause_until_they_leave`.
