# One clinic with wrong labels erased what the others taught

**Found by** [our own measurement](wrong-labels.md), and in a worse form by an independent test of learning, run by a model.

**Symptom.** Six clinics trained a ResNet-18 tail on real films and stopped. A seventh with 5,000 films and two swapped columns then cost them 14.6
points of AUROC and 43.5 of sensitivity in three epochs. `labels_suspect` was never set.

**Cause.** Nothing limited what one clinic does in many batches. `labels_suspect` only warned. It also judged after 4,096 samples, on cached rows
that the tail had already fitted.

**Fix.** [Automatic suspension](../docs/monitoring.md#automatic-suspension). The measure of harm below was [later replaced](bug-honest-joiner-suspended-for-confounder.md). `labels_suspect` stays for a clinic whose share is too small to be examined.

## Choosing the statistic

A scratch copy recorded each joiner's outputs before they trained, and the absent clinics' held-out outputs. These are frozen heads and one seed.

| Joiner | Brier skill, first 128 rows | Effect | Deviation, relative to the others' | Others' Brier loss at 1,000 rows | Others' margin loss at 640 rows |
|---|---|---|---|---|---|
| Swapped columns | -1.2 | -0.9 to -0.7 | 0.9 | 3% | 14 to 18% |
| Shuffled labels | Not recorded | -0.6 to 0.0 | 0.9 to 1.0 | 1 to 3% | 18% |
| `screening` | -1.2 | 0.9 | 0.7 | 3% | 12% |
| `paediatric`, a new finding | -0.1 | -0.4 | Under 0.75 in absolute terms | 0% | 14% |
| Adult pneumonia after paediatric | Not recorded | -0.1 | 0.3 | Not recorded | 4% |
| A new random head, synthetic images | 0.0 | -0.2 to 0.7 | 0.1 to 0.4 | -1% | 2 to 7% |

The Brier skill cannot tell `screening` from a swap, because it punishes a shifted output. The others' Brier score moves late, since the tail fits their
held-out rows with a wide margin; waiting for it had cost an earlier trial 9 points of sensitivity. The margin moves at once, but for correct joiners too. So the
clinic's own effect and deviation decide, and the margin only confirms that the others know the class and are losing it. These joiners included no
hospital with harder films, and [the first rule suspended one](bug-correct-labels-are-suspended.md).

## What failed

- **A loss of margin as a necessary condition.** While six clinics trained beside the wrong one, their margins only grew. The tail memorized its 480 films, and
  it then cost 3.6 points of AUROC and 10.9 of sensitivity alone. Hence the rule for a lasting permutation.
- **Measuring only during a conflict.** One of three founding clinics had swapped columns. Only one of them conflicted, and that ended as the tail learned the swap. Alone, the
  clinic then took the others' AUROC from 94 to 51. A permutation now needs only one missed class, and a repeated match keeps the measurement running. A repeat
  was suspended after about 2,000 samples, but by an ordinary loss of margin, so only unit tests show these two additions at work.
- **The same rule for private heads.** Another test's joiner had correct labels and a fixed head with a permuted code. It was suspended, although the absent clinic's accuracy
  would have stayed at 1.00: its margins shrank by a third in 16,000 samples, and its effects by 2 to 5%. Wrong labels took 10 to 15% of the effect. Tasks without a public head now
  measure the effect. A wrong clinic was then stopped after 13,920 samples, at a cost of 4 points of accuracy.
- **Wrong guess:** that the others' held-out rows prove that they taught something. A tail fits recent rows with random labels too. The node therefore checks their last losses.

## What remains

These errors were not suspended in 10,000 samples of 5,000 films. The figures are the absent clinics' losses in points, of one run each.

| Error | AUROC | Sensitivity | Specificity |
|---|---|---|---|
| COVID-19 films also count as opacity | 1.1 | -3.4 | 4.6 |
| Half of the rows have another film's labels | -0.4 | 6.0 | -2.1 |
| One column is shuffled | 0.1 | 4.3 | -1.4 |

The first two look like a clinic with harder films, and the third like a finding that the tail has only memorized. A rule for them would suspend correct clinics.
`test_a_wider_definition_of_a_finding_conflicts` is expected to fail.

Among these runs, the correct joiner that came nearest to a suspension had adult pneumonia films after a paediatric clinic, with `cross_entropy`. The tail predicted none of its
classes. Its relative deviation was 0.59, against the limit of 0.7, and the others' margin fell by 9% at most, against 20%.

## Cost

`cutlayer bench --servers 1 --workers 2 --clients 8 --duration 20` ran alternately without and with the monitor, on six cores of a busy machine. It gave 4,022, 4,433 and 4,298
samples a second without, and 3,875, 4,262 and 4,284 with it. That is 0.3 to 4% less in each pair, and within the spread between runs. A clinic with a conflict also costs a forward pass
of about 256 rows for every 128 to 512 of its own.

**Tests.** `tests/server/node/test_suspension.py` and `tests/replay/test_label_conflicts.py`.
