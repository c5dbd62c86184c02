# A shared pass mixed one clinic's rows into another's gradient

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** Tails that mix rows only in large batches, after a warm-up or on rare draws passed the probe. Up to 718 of
900 gradients depended on another client.

**Cause.** A probe of four rows and ten seeds was taken as proof about arbitrary code.

**Fix.** Only network descriptions and tails of unmodified `torch.nn` classes share a pass. Their operations are fixed,
so the probe only has to find a configuration that mixes rows. More rows or seeds would have moved the gap, and tracing
records only the branch that ran. The reference tail and ResNet-18 from `cutlayer split` still share passes. A ResNet-18
stage with a block class of its own took 293 ms instead of 220 ms for three batches of 32, in one run on a busy machine.

**Test.** `tests/tail/test_grouping.py::test_unsuitable_tail_computes_one_batch_per_pass`.
