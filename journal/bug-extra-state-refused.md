# `get_extra_state` was documented, and always refused

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** `init` failed with an AttributeError.

**Cause.** Every entry of the `state_dict` was bound as an attribute.

**Fix.** Loading weights passes that entry to `set_extra_state`. There is no cost.

**Test.** `tests/tail/test_comparison.py::test_extra_state_comes_from_the_weights`.
