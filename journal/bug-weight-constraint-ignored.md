# A weight that `forward` assigned or constrained was detached or ignored

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** After `weight.data = ...`, a layer never got another version. In bfloat16, steps ignored a mask that was
applied in place.

**Cause.** Parameters were bound to the flat array once, and their bfloat16 copies were made before `forward`.

**Fix.** Every parameter is bound again after each pass of a tail with custom code, and those that a probe saw change
get their values back. Such a tail's layers renew the bfloat16 copy at each call, because a probe would miss a
constraint that is not yet active. Twelve ViT-Base blocks with a class of their own took 0.80 s instead of 0.55 s for a
batch of 8, in one run on a busy machine.

**Test.** `tests/tail/test_comparison.py::test_steps_predictions_and_releases_equal_the_export`.
