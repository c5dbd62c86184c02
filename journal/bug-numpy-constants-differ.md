# Constants from NumPy or `random` differed between a tail's instances

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** Steps reached a low loss while `predict` was at chance.

**Cause.** Only PyTorch's generator was seeded while a tail was built.

**Fix.** All three global generators are seeded. A constant from any other source makes two builds differ, so `init`
refuses the tail. There is no cost.

**Test.** `tests/tail/test_comparison.py::test_steps_predictions_and_releases_equal_the_export`.
