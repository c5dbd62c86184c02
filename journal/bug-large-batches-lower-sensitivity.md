# A joiner's batches of 512 lower an absent clinic's sensitivity

**Found by** an independent test of fitted offsets on public films, run by a model, with one server, frozen heads and a small new tail.

**Symptom.** A joiner of the same population sent 36 correctly labelled batches of up to 512 rows. In five of six runs, the absent clinic's
sensitivity to COVID-19 at a probability of 0.5 fell by 42 to 52 points, and in the sixth by 15. It oscillates, and the AUROC falls by at most about 2.
No warning stood at the end of those runs. It also happens without fitted offsets, and at any prevalence that was tried: 0, 0.3% and 16%.
Batches of 256, 128 and 32 cost at most 13, 3 and 10 points, in one run each.

**Causes.** A trace of every pass showed two.

1. **The local step overshot.** A batch of 512 weighs 4, and its replay up to 16, in the local step as in the merge. One such step moved a finding's mean logit from 0.3 to 4.3, and
   the next batch's loss from 0.14 to 0.85. That batch's gradient corrected the replica's error, and was merged into weights that did not have it.
2. **The absent clinic did not count as absent.** Its former share was divided by the mean size of all batches, including the joiner's later ones, and its absence was counted in batches of any size.
   Replay weighed 1.5 instead of 4, nothing was damped, and the rates fell to 0.67 instead of 0.3.

Each factor was changed alone on one server. An absent clinic had trained 4 epochs on 2,048 adult films, as pooled features of a frozen ResNet-18, in a tail of two convolutions. The joiner trained 9 epochs on 2,048 others.
The loss is the largest of any finding after any epoch, on 1,536 held-out films.

| Change | Loss of sensitivity, seeds 1 to 4 |
|---|---|
| None | 16, 23, 49, 17 |
| Four times the replayed rows, at the same total weight | 43, 23, 28, 11 |
| A quarter of the merge's rate, through the round's weight | 22, 29, 15, 27 |
| No fit of the joiner's offsets | 29, 21, 28, 19 |
| A quarter of the local rate | 4, 0, 5, 3 |
| Shares and absence that allow for the batch size | 8, 3, 1, 5 |
| The batch and its replay weigh as for 32 rows, in the merge's sum too | 15, 1, 5, 6 |
| The last two together | 1, 2, 3, 2 |

Momentum was not varied. Earlier attempts, on the first test's data, lost 19 and 12 points with `merge.local_learning_rate = 0.005`, 27 and 19 with `merge.max_learning_rate = 0.001`, and
12 and 26 when `get_round_weight` multiplied both weights.

**Fix.** `LocalRateLimiter` shortens the local steps of a batch of over 32 rows, and of its replay, to those of 32 rows. The weight in the merge stays, since lowering it would cut such a clinic's
part of a shared round to a quarter. The replay plan estimates the mean batch size before and after each client's last step from the ledger's totals. No format changed, and nothing changes if all batches have 32 rows.

These runs used seeds that no tuning did, and 8 epochs of the absent clinic. Batches of 128 and 256 lost at most 0.9 and 1.9 points of sensitivity.

| Joiner, and batch size | Loss of sensitivity | Of specificity | Joiner's AUROC |
|---|---|---|---|
| Same population, 512, before | 36.1, 18.0, 13.7 | 5.9, 6.1, 3.3 | 96.7, 97.1, 96.8 |
| **512** | **0.9, 4.1, 0.5** | 4.6, 10.2, 3.6 | 97.1, 97.3, 97.2 |
| 32 | 0.0, -0.5, 0.8 | 3.3, 2.6, 6.8 | 97.6, 97.6, 97.4 |
| Other sources, 512, before | 26.4 | 8.0 | 94.0 |
| 512 | 4.3, 0.7 | 3.0, 2.6 | 95.2, 93.0 |
| 32 | 3.9, 0.7 | 1.5, 8.4 | 96.9, 96.0 |
| Children, 512, before | 11.6 | 4.9 | 99.0 |
| 512 | 0.5, 0.5 | 4.0, 2.3 | 98.8, 98.9 |
| 32 | 2.0, 1.0 | 4.6, 3.9 | 99.7, 99.7 |
| `cross_entropy`, 512 | 1.3, 3.9 | 1.4, 1.3 | 97.3, 97.3 |
| 32 | 3.5, 4.9 | 2.3, 1.2 | 97.6, 97.4 |
| ResNet tail, 3 and 6 epochs, 512, before | 0.2 | 8.7 | 94.7 |
| 512 | 0.0 | 8.3 | 94.8 |
| 32 | 0.9 | 6.7 | 95.8 |

The run that lost 10.2 points of specificity gained 12 of sensitivity to COVID-19. Three servers, and three workers, lost -1.9 and 2.4 points of sensitivity.

**Cost.** Such a joiner now causes full replay and damping, as one with small batches does. In `foreign_large_batch-synthetic` it reached 74.4 and 74.6, against 75.8 and 74.7 before.
The size estimate is too low while a client with many small batches trains beside the joiner.

**Still open: the joiner learns less.** Alone, it causes a sixteenth of the merges for the same samples. Without replay's reduction of its weight in the round, it gained at most 1.2 points of AUROC, and the
absent clinic lost 4.6 points of sensitivity on average in nine runs, and up to 9.3. That was not kept.

**Tests.** `tests/tail/test_local_rates.py`, `test_absence_does_not_depend_on_a_joiners_batch_size` and `tests/server/worker/test_joiner_with_large_batches.py`.
`test_joiner_with_batches_of_512_learns_as_much_under_heavy_replay` is expected to fail.

The server test first took one evaluation as its baseline. After the fix, it still failed once in 19 runs: the absent client had stopped at a [peak](threshold-oscillation.md) of 90%, and settled at the usual 80%.
The baseline is now the mean of that client's last 8 evaluations, with the same rows and limit. The loss was then at most 4.6 points in 16 runs, and 5.9, 13.2, 14.1, 14.2 and 18.6 without the fix.
It [failed once more](bug-first-merges-of-a-joiner-are-unprotected.md), and now runs in one process.
