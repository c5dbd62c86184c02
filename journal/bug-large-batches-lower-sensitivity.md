# A joiner's batches of 512 lower an absent clinic's sensitivity (open)

**Found by** an independent test of fitted offsets on public films, run by a model, with one server, frozen heads and a small new tail.

**Symptom.** A joiner of the same population sent 36 correctly labelled batches of up to 512 rows. In five of six runs, the absent clinic's
sensitivity to COVID-19 at a probability of 0.5 fell by 42 to 52 points, and in the sixth by 15. It oscillates, and the AUROC falls by at most about 2.
No warning stood at the end of those runs. It also happens without fitted offsets, and at any prevalence that was tried: 0, 0.3% and 16%.
Batches of 256, 128 and 32 cost at most 13, 3 and 10 points, in one run each.

**Cause.** Not established. The steps probably overshoot: such a batch weighs four times as much as one of 32 rows.

| Attempt, two runs each | Largest loss of a finding's sensitivity |
|---|---|
| `merge.local_learning_rate = 0.005` | 19, 12 |
| `merge.max_learning_rate = 0.001` | 27, 19 |
| `get_round_weight` multiplies both weights, instead of taking the lower one | 12, 26 |

None removed the loss, and their cost to joiners was not measured, so nothing was changed.

**Test.** `tests/server/worker/test_joiner_with_large_batches.py` is expected to fail. It lost 15 points on synthetic rows, and none with batches of 32.
The mark is not strict, because the result depends on the timing of merges.
