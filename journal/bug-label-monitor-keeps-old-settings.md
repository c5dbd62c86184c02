# The label monitor ignored a change of `task.finding_offsets`

**Found by** an independent review of the worker's code, run by a model. It was not reproduced on a running server.

**Symptom.** After `cutlayer configure task.finding_offsets=true`, automatic suspension measured the other clinics' rates without their offsets, until the worker restarted.

**Cause.** A worker passed a new task to every part except `LabelMonitor`.

**Fix.** The monitor gets the new settings. It also discards its evidence, since that change shifts the tail's outputs by itself. **Cost.** A clinic's examination starts again then.

**Test.** `test_the_monitor_follows_a_change_of_finding_offsets`.
