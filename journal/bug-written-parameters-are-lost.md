# Scheduled pruning and data-dependent initialization passed `init` and were lost

- **Found by:** Independent tests of the clinic's commands and of the tail's numerics, run by models.
- **Symptom:** Weights that a tail zeroed in its tenth pass were back at the next version. ActNorm initialized itself in every
  step and never in the export: a step's loss was 0.93 and the export's 1.13. Neither `init` nor `status` said so.
- **Cause:** A version holds only the merged gradients. The detector of [late caches](bug-late-cache-lasts-one-step.md) skipped
  parameters, and the comparison with the export undid the plain module's writes too, so both sides agreed.
- **Fix:** The detector also watches parameters. The comparison runs the plain module on two different batches, and reports written
  parameters that differ between them if a third batch's outputs differ too. `init` refuses both, and `status` names them.
  A constraint that every pass repeats, `Embedding(max_norm=...)`, and ActNorm with its flag set in `initial_weights` stay accepted.
- **Not built:** Keeping the writes. Each worker has its own count and its own first batch, so the servers would disagree.
- **Cost:** A tail that counts its passes copies its parameters once and checksums them twice in each pass. An existing
  cluster with an uninitialized ActNorm computes in plain float32.
- **Limit:** A write that [`init` misses](bug-late-cache-lasts-one-step.md) is named only by `status`. A count in the `state_dict` advances only by merges, or never if it is
  an integer, so `init` follows it on a plain module, and `status` does not name what it schedules.
- **Test:** The two `test_parameter_that_*` tests and the case `ActNormTail` in `tests/tail/test_comparison.py`.
