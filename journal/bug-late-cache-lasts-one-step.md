# A cache that was first filled after the second step silently lasted for one step

- **Found by:** The work on [scheduled caches](bug-cache-discarded-without-its-counter.md).
- **Symptom:** A pruning mask that a tail first computed in its fourth pass applied to every tenth step only.
- **Cause:** Each pass restores the attributes and keeps the counters, and the probe ran two passes.
- **Fix:** For a tail with counters, each training pass lists the attributes that it changed and the first pass did not. If
  the outputs depend on them, `init` refuses the tail within its 128 passes, and `status` names them after that.
- **Not built:** Keeping the cache. It may hold one clinic's batch, each worker counts its own passes, and no export would have it.
- **Cost:** Such a tail's buffers are checksummed twice in each pass. A cache that is filled after pass 128 still lasts
  for one step. Parameters are [checked too](bug-written-parameters-are-lost.md).
- **Test:** The two `test_mask_that_is_*` tests in `tests/tail/test_comparison.py`.
