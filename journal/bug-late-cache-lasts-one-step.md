# A cache that was first filled after the second step silently lasted for one step

- **Found by:** The work on [scheduled caches](bug-cache-discarded-without-its-counter.md).
- **Symptom:** A pruning mask that a tail first computed in its fourth pass applied to every tenth step only.
- **Cause:** Each pass restores the attributes and keeps the counters, and the probe ran two passes.
- **Fix:** For a tail with counters, each training pass lists the attributes that it changed and the first pass did not. If
  the outputs depend on them, `init` refuses the tail within its 128 passes, and `status` names them after that.
- **Later passes:** Only the counters outlast a pass, so `init` can skip ahead. It sets those that count by 1 to each of up to 64 whole
  numbers from 100 to 1,000,000 in the tail's attributes and source, and checks three passes there. That refuses `count == 50_000`,
  `count % self.period == 0` and a module's constant, also with the count in the `state_dict`. It misses `count / 700 == 40` and a countdown.
  No probe finds every such pass, since the condition can be any program.
- **Not built:** Keeping the cache. It may hold one clinic's batch, each worker counts its own passes, and no export would have it.
  Refusing steps once a worker has seen such a pass would stop a cluster that already runs.
- **Cost:** Such a tail's buffers are checksummed twice in each pass. `init` runs up to 193 more passes. A cache that it misses still lasts
  for one step. Parameters are [checked too](bug-written-parameters-are-lost.md).
- **Test:** The two `test_mask_that_is_*` tests in `tests/tail/test_comparison.py`, and `tests/tail/test_late_caches.py`, whose computed count is expected to fail.
