# Weights that were tied by shared memory were trained apart

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** `predict` scored 0.99, and the export about 0.55, because loading it wrote two matrices into one memory.

**Cause.** The layout recognizes a tie only by the identity of the `Parameter`.

**Fix.** `init` refuses a tail in which `load_state_dict` does not keep a value, and names the tensor and the remedy.
Honouring the tie would change the stored layout, so an existing cluster keeps running, and `status` warns.

**Test.** `tests/tail/test_comparison.py::test_tail_that_differs_from_its_export_is_refused_but_still_starts` and `tests/server/worker/test_tail_problem.py`.
