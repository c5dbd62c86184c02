# A multilabel cluster of 0.3.0 used finding offsets until its task was committed

**Found by** an independent test of the operator's tools, run by a model, by reading. It was not seen on a running cluster.

**Cause.** Release 0.3.0 committed no task. Until the coordinator did, servers used their task file, in which offsets now default to on.
Only the proposal turned them off, so predictions in between would have been shifted.

**Fix.** One function selects the task for both the proposal and the workers. There is no cost.

**Test.** `test_trained_tail_has_no_finding_offsets_before_its_task_is_committed`.
