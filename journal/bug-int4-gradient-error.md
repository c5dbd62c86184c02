# ResNet-50's gradient is about 30% off in `int4` (open)

**Found by** the work on [the wire error](bounded-wire-error.md), and reproduced with the published weights: 0.26 on four synthetic images.

**Cause.** The bound covers the activations' error, and not what the tail makes of it.

**State.** No fix has been tried. The measured cost in AUROC is 0.002.

**Test.** `tests/pretrained/test_int4_gradient.py`, expected to fail.
