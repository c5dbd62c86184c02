# One row got an unrelated gradient through InstanceNorm or BatchNorm

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** The loss was right, but the gradient and the committed update had a cosine near 0 with the true ones.

**Cause.** PyTorch 2.13's CPU kernel for the backward pass guesses the memory format from the strides, which an axis of
size 1 makes ambiguous. Trying every order of strides showed the same defect for several rows of height or width 1.

**Fix.** Before a backward pass, each such node of the graph gets a hook that hands it a gradient with gaps, which
selects the kernel that reads the strides. This covers functional calls, and the heads and offline tails of clinics.
Making the gradient contiguous was not enough, since the input can be the ambiguous one. It costs a walk over the graph,
and a slower kernel for these shapes and for every InstanceNorm.

**Test.** `tests/tail/test_comparison.py::test_one_row_gets_the_gradient_of_two_copies` and `tests/clinic/test_one_row_gradients.py`.
