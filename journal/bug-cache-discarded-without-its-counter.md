# A cache was discarded, and its counter or generator kept

- **Found by:** An independent test of the tail's computation, run by a model.
- **Symptom:** A tail that computes a mask in every tenth step rejected every batch. One that draws a projection in its
  first pass drew another in each.
- **Cause:** A pass's attributes were restored, but counters and random generators advanced.
- **Fix:** A probe compares a second pass with that of a new module which has only the advanced counts. If the cache is
  missed, the counters are restored too, so each pass fills it. A generator that only the first pass advances is
  restored. Restoring all generators was rejected, because it would make a layer's noise constant.
- **Cost:** Such a cache is computed in every pass, and the tail's other counters stay at their initial values. A cache
  that is first filled after the second pass is [refused or reported](bug-late-cache-lasts-one-step.md).
- **Test:** `test_steps_predictions_and_releases_equal_the_export[ScheduledMaskTail, InitialMaskTail,
  LazyProjectionTail]` in `tests/tail/test_comparison.py`.
