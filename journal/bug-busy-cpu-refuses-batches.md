# A worker that was short of CPU refused healthy batches

**Found by** an independent check of release 0.5.0, run by a model.

**Symptom.** When other processes took most of a worker's core, it refused its waiting batches as "unexpectedly slow", and their clients uploaded them again.

**Cause.** A computation was overdue by its wall time.

**Fix.** A late computation is overdue only once its thread's CPU time exceeds the limit too, or it gets under 2% of a core. With three clients
and eleven busy loops on the worker's core, two runs had 2 and 1 overdue computations before, and two had none afterwards.

**Cost.** A slow batch on a busy core is noticed later.

**Test.** `test_computation_that_is_short_of_cpu_is_overdue_only_by_its_cpu_time`.
