# Offsets shift probabilities, oversized rows displace replay, and large batches learn less (open)

**Found by** reviews of [replay's shares](replay-shares.md) and [the offsets](threshold-oscillation.md), run by models. Those pages have the
figures and the attempts that failed.

**Causes.** A tail that trained without offsets has learned the prevalences that they add. Extreme rows are found by the lower quartile of
their pass, which one client can own. Replay's weight holds back a joiner with few, large batches.

**State.** Clipping each row's gradient in a final BatchNorm too was not enough: with 5 of 8 rows 80 times too large, or 7 of 8 rows 10,000 times,
the others kept at most 0.8 of their gradient. The attempts for [the offsets](threshold-oscillation.md#turning-offsets-on-in-an-older-cluster) and for [large batches](bug-large-batches-lower-sensitivity.md) cost absent clinics up to about 9 points.

A batch that is over 32 times off its client's input gain is no longer cached. Such batches, as the first two after a change of head, were how one client could own
most of a pass with extreme rows. `test_batch_that_does_not_fit_its_input_gain_is_not_cached` shows it. Older caches and smaller factors remain.

Comparing rows with the smallest of their pass was tried in one process, and not merged. Beside 7 rows that were 10,000 times too large, the eighth kept all of its gradient
instead of 0.17. But one row of zeros then marked all 31 other rows as extreme if their RMS was 140, which is ordinary for a tail that expects that scale.

**Test.** `tests/tail/test_replay_limits.py`, expected to fail.
