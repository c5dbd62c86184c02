# Fine-tuning a pretrained tail

## The problem

On real films, release 0.3.0 ended 0.04 to 0.09 AUROC below AdamW in one process, and 0.14 below with 100
clinics and 9 merges. T14 allows 0.01. docs/learning.md has the data, the method and the final figures.
T14 is met in two of four accuracy cases. Its forgetting part is missed where the control loses 15 points.

## The search

A script ran the real replica and merge rule in one process: three replicas, merges one round late, no
replay. Figures are means of folds 0 and 1 with one seed, so differences under 0.015 are not established.

| AdamW's learning rate | 3e-4 | 1e-3 | 3e-3 | 1e-2 | 3e-2 |
|---|---|---|---|---|---|
| 4,224 samples | | | .811 | .819 | **.822** |
| 12,800 samples | .780 | .800 | .799 | **.816** | |

Both best rates are the highest tried. With frozen statistics AdamW reached .799 (1e-3, long) and .787
(5e-3, short).

| 12,800 samples in 9 merges | Both folds | Fold 0 |
|---|---|---|
| Defaults | .780 | .765 |
| Local rate 0; 0.02 | .694; .761 | .690; .765 |
| Local rate 0.3; the same on 15 replicas | | .777; .763 |
| Rate 4e-3; with momentum 0.5 | | .744; .738 |
| Classifier's rate times 5, and normalization's times 10 | | .747 |
| Local rate 0.3: the replicas' mean weights; that plus the Muon step | | .763; .784 |
| Local rate 0.3, `adamw` at 3e-4, classifier's rate times 10 | | .790 |

| 4,224 samples | Merges | Both folds |
|---|---|---|
| Defaults | 11 | .780 |
| Rate 2e-3, local rate 0.3; 1 and 2, clipped at 0.5 | 9 | .788; .791; .780 |
| Local rate 1, matrices at 4e-3 or 8e-3, the rest at 1e-3 | 9 | .801; .797 |
| The first of these, with statistics measured on the films | 9 | .795 |
| `adamw` at 1e-3; 3e-3, with linear decay | 9 | .766; .729 |
| `adamw` at 1.5e-3, with warm-up and linear decay | 33 | .783 |
| Matrices at 1e-2 or 3e-2, the rest at 2e-3, linear decay | 33 | **.821**; .808 |

- Local steps are worth 0.09 when merges are few. The tenfold shorter local step for trained statistics
  (normalization.md) was found with cross-entropy. A multi-label loss is a mean over findings, so that
  factor is now multiplied by their number, up to 1.
- **Wrong guess: the new classifier needs a higher rate.** Under Muon it needs a lower one than the
  matrices, as do the normalization layers.
- **Wrong guess: few merges need less momentum, or the replicas' own weights.** Neither gained clearly, so
  the local optimizer and the momentum are unchanged.
- The best rate of one merge was 0.015 to 0.03 at both 4 and 15 batches a merge, and 0.06 was worse at
  both. `max_learning_rate` therefore ends the growth with the square root of the batch count.

## On the cluster

The best short setting did not carry over: it reached .780 on a cluster, and .787 without replay (folds 0
and 1, two seeds). A rate of 6e-3 that decays only in the second half gave .798. Three variants with a
warm-up gave .788 to .796, so the warm-up's own gain is not established. The documented short settings lie
between these runs, and were not themselves run on the tuning folds.

**The reported folds were used twice.** The first long runs kept the short run's rate of 8e-3. With seed 1
they reached .775 with 100 clinics, .793 with slow merges, and .762 with 8 clinics (fold 2, which then forgot
3.3 points). That prompted a comparison on the tuning folds, where 4.5e-3 beat 8e-3 by .803 to .787. The
long runs were then repeated with 4.5e-3. The two rates give the rule 0.5 / sqrt(samples).

With seed 1, the defaults reach .779 on `8-short` and .780 on `100-slow-merges`, against .793 and .785 with
the documented settings. So the defaults were already far closer than in 0.3.0, probably through frozen
statistics. The earlier figures used other derived labels and folds, and 0.3.0 was not run again.

Why 8 clinics end 0.02 below 100 at 12,800 samples is not known. Without replay they reached .792 against
.780 (seed 1).

## Forgetting

At a rate of 9e-4, absent clinics lose 4.5 points on held-out films, and 20 without replay. Among 16
clinics, one counts as absent only after 800 batches, so its rows had the low replay weight throughout.
With a threshold of 3 batches a client instead of 50, the loss was 2.5, and 6.3 at worst instead of 8.4.
That was not adopted: it was not tested where slow clients are active, and it still misses T9.

## The weight norm

A merge computes `w -= rate * (u + weight_decay * w)` with a bounded direction `u`, so `|w|` cannot pass
`max |u| / weight_decay`. The squared norm has a time constant of `1 / (2 * rate * weight_decay)` merges.

**Wrong guess: that settles it.** Release 0.3.0 did not decay vectors. In the accelerated run:

| Root mean square after merges | 50,000 | 100,000 | 150,000 | 200,000 |
|---|---|---|---|---|
| First matrix | 0.38 | 0.38 | 0.39 | 0.39 |
| Its bias, before GroupNorm | 5.4 | 8.0 | 9.8 | 11.3 |
| GroupNorm's gain | 1.5 | 2.1 | 2.6 | 3.0 |

The vectors grow as the square root of the merge count. A year at five merges a second extrapolates to a
bias near 100, beside which bfloat16 would lose most of the signal. All parameters now decay, and that
bias stays at 1.7 to 1.8. The training loss rose from 0.557 to about 0.565, in one run each. The film runs
preceded this change, which would have shrunk their vectors by under 1%. The synthetic experiments were
not repeated.

## Class weights

PyTorch divides a weighted cross-entropy by the batch's sum of weights, which cancels them in a clinic
with one class. The loss divides by the row count instead. The weights shift the logits by their
logarithm, which the clinic subtracts. The key is fixed, because a change would invalidate that correction.
