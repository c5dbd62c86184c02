# `configure` committed a precision with which every batch failed

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** For a tail that fails under autocast, `configure task.precision=bfloat16` succeeded. Every batch was then rejected as
invalid, and `status` was healthy.

**Cause.** Only `init` ran the tail, and a worker ignored the failure of its warm-up.

**Fix.** Each worker compares the tail with its export as it starts, and falls back to float32 if the configured precision fails. So the
setting cannot stop training. The cost is that comparison's time.

**Test.** `tests/tail/test_comparison.py::test_tail_that_fails_under_autocast_trains_after_a_change_to_bfloat16`.
