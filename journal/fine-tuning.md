# Fine-tuning a pretrained tail

## The problem

On real films, release 0.3.0 ended 0.04 to 0.09 AUROC below AdamW in one process, and 0.14 below with 100
clinics and 9 merges. T14 allows 0.01. docs/pretrained.md has the data, the method and the final figures.

The sections up to [Trained heads](#trained-heads) are of release 0.4.0, with frozen heads, a hand-written
`timm/resnet18.a1_in1k` tail and no augmentation. Its last runs ended at .797 against AdamW's .796 after 4,096
samples. After 12,800, AdamW had .801, 8 clinics .781, 100 clinics .801, and 100 clinics in 5 or 6 merges .782.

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

A later check ran twice as long with another seed, and with both rules
(`python -m experiments.learning weight-norm --seed 2`). The weights are level between 50,000 and 200,000 merges:

| Root mean square at 50,000 and at 200,000 merges | First matrix | Its bias | Gain | Output matrix |
|---|---|---|---|---|
| `muon` | 0.36, 0.36 | 1.86, 1.81 | 0.55, 0.54 | 1.30, 0.55 |
| `adamw` | 0.43, 0.43 | 1.49, 1.51 | 0.46, 0.50 | 0.92, 0.82 |

The exception is the output bias under `adamw`, which went from 0.15 to 0.24. The bound above now covers every parameter that
moves, that bias too, and does not depend on the number of merges.

## Class weights

PyTorch divides a weighted cross-entropy by the batch's sum of weights, which cancels them in a clinic
with one class. The loss divides by the row count instead. The weights shift the logits by their
logarithm, which the clinic subtracts. The key is fixed, because a change would invalidate that correction.

## Trained heads

Release 0.4.0 had never compared a task from `cutlayer split` with AdamW. `python -m experiments.learning fine-tuning`
does, with `Trainer`, augmentation and three real servers on one VM of 8 cores. Its baseline trains the head too, on the
pooled films, which private heads cannot do. All figures in this section are of the tuning folds: 0 and 1 of the 782
films (*small*), and 0 of the 21,165 (*large*). A run on the small set has a standard deviation of about 0.01.

### The baseline

Each cell is the tail's rate, times the head's share of it. The chosen settings are bold.

| Model and set | AUROC |
|---|---|
| ResNet-18, small | 1e-4: .834; **3e-4: .838**; 1e-3: .829; 3e-3: .801; 1e-3 x 0.1: .831; 3e-3 x 0.1: .832; 1e-3 x 0: .828; 3e-3 x 0: .827 |
| DINOv2, small | 1e-5: .822; 3e-5: .819; 1e-4: .725; 1e-4 x 0.1: .816; **3e-4 x 0.1: .829**; 1e-3 x 0.02: .763; 1e-4, 3e-4 and 1e-3 x 0: .816, .806, .812 |
| ResNet-18, large | 1e-4: .9920; **3e-4: .9924**; 1e-3: .9911; 3e-3: .9878; 1e-3 x 0: .9881 |
| DINOv2, large | **2e-5: .9912**; 6e-5: .9878; 3e-4 x 0.1: .9898; 3e-4 x 0: .9860 |

DINOv2's rate on the large set is the lowest that was tried.

### Two faults

The settings of 0.4.0 ended 0.03 (ResNet-18) and 0.06 (DINOv2) below these on the small set, with 8 clinics.

**The head's BatchNorm used batch statistics.** A clinic trained with the statistics of its batches, and predicted with
running averages that had moved only part of the way from ImageNet's. `head.json` now says that they are frozen.

| ResNet-18, fold 0 | Batch statistics | Frozen statistics |
|---|---|---|
| Small, 8 clinics, head scale 1e-4 | .796 | .829 |
| Small, 100 clinics, head scale 1e-4 | .772 | .846 |
| Large, 8 clinics, head scale 8.8e-4 | .9873 | .9880 |
| Large, 100 clinics, head scales 8.8e-4 and 1e-4 | .9786 | .9869 |

The flag is in the description, so it holds in `finetune` and in a user's own loop too. Freezing the statistics of every
described head would have needed no flag, but a joiner of an existing cluster would then meet a tail that was trained on
other activations. A BatchNorm `momentum` of 0 as the marker would have made a 0.4.0 clinic train and predict with different
statistics for ever.

**The heads learned too fast.** The likely cause is that a private head of 18 million parameters memorizes its 78 films,
which leaves the tail little to learn. `split` now writes a tenth of the former scale.

| `head_learning_rate_scale`, 8 clinics | Frozen | About 1e-4 | About 9e-4 | 1e-2 |
|---|---|---|---|---|
| DINOv2, small | .811 | .818 | .771 | |
| ResNet-18, small, frozen statistics, the new classifier rate (2, 4 and 4 runs) | .820 | .817 | .811 | |
| ResNet-18, large, batch statistics | | | .9873 | .9878 |

**Wrong guess: on the large set, faster heads would close the gap to the baseline.** They gained nothing. The gap there
is about what the baseline itself loses with a frozen head.

The lower rate costs a joiner a little at first. Joiners with 128 paediatric films and a new finding reached an AUROC of
.853, .953 and .969 after 1, 2 and 3 epochs, against .904, .961 and .973 at the former rate (`film-forgetting
small-joiners`, one run each).

### What gained little or nothing

ResNet-18 on the small set with 8 clinics, one run on each of two folds:

| Change | AUROC |
|---|---|
| Frozen heads, the merge settings of 0.4.0 | .809 |
| Without finding offsets; also without `balance_labels` | .819; .815 |
| The rule `adamw` at the same rate | .738 |
| **A quarter of the classifier's rate**, which the rows below include | .820 |
| Replay ratio 0.5 | .827 |
| 16 times the local rate | .827 |
| Weight decay 1 at twice the rate | .827 |
| Matrices at 3 times the rate; at 8 times | .806; .816 |
| Trained heads at 1e-4; at 3e-4 | .817; .818 |
| Trained heads, matrices at half the rate; all at half, with replay ratio 0.5 | .821; .820 |
| Trained heads, decay from 1,500 samples to a factor of 0.02 | .820 |
| Trained heads, 9 times the rate of the normalization layers | .811 |

With trained heads and four runs each, the chosen settings gave .817, 20 times the local rate .813, and a cut one stage
earlier .815. So the values of .827 did not repeat where they were tried again. The classifier's lower rate was kept because
it also gained with DINOv2 (.818 against .794, fold 1), and higher ones lost with both models. Each of these differences alone is
within the noise. The classifier's bias now starts at 0 instead of the log odds of 5%, because finding offsets add the
prevalence a second time. That changed no AUROC (.806 and .807).

**On the tuning folds, ResNet-18 with 8 clinics stays 0.02 below the baseline's best.** That best is the maximum of eight
noisy means, and the reported folds show no such gap, but the truth may lie between the two.

### Memory

100 ResNet-18 clinics at once exhausted a VM's 32 GB, and so did eight ResNet-50 clinics with batches of 8, once slow gradients
had turned on `overlap_steps`. The 100 clinics therefore train in successive groups of 20 or 25.

### Few merges

With 8 to 18 batches a merge instead of about 2, ResNet-18 and 100 clinics
ended 0.014 (small) and 0.017 (large) below AdamW on the reported folds. Those counts included versions without
batches. A run that counted only merges of batches had 38, with about 30 batches in each.

A script then ran the real replica and merge rule in one process: frozen heads, three replicas, merges one round late,
one run a cell. The local rate is given as a multiple of `0.1 * s**2` (`--classes`) or `0.4 * s**2` (`--findings`). For ResNet-18 with
`--classes` that was only 8e-5 after the factor for trained statistics, so local steps did almost nothing.

| Local rate, no replay | 1 | 10 to 20 | 100 to 200 | 400 to 1,000 |
|---|---|---|---|---|
| ResNet-18, large, 353 merges | .9868 | | .9871 | |
| 59 merges | .9844 | .9842 | .9855 | .9857 |
| 34 merges | .9785 | | .9851 | .9855 |
| 17 merges | | | .9815 | |
| ResNet-18, small, 25 merges, folds 0 and 1 | .832, .796 | .832, .829 | .836, .829 | |
| DINOv2, large, 34 merges | .9713 | .9807 | | |
| DINOv2, small, 25 merges, folds 0 and 1 | .785, .771 | .807, .798 | .822, .788 | |

| Other changes, ResNet-18, large | AUROC |
|---|---|
| 59 merges, no replay | .9844 |
| All merge rates times 3; only the matrices'; the classifier's times 4 | .9820; .9838; .9844 |
| Momentum 0.6; also with 3 times the rates | .9800; .9776 |
| Merges not late | .9854 |
| 34 merges, four successive groups of clinics, with replay | .9705 |
| Distillation only on rows whose label loss exceeds the teacher's | .9737 |
| 200 times the local rate | .9797 |
| 130 times, and: twice the merge rates; 4 times the classifier's; no warm-up and a later decay | .9804; .9799; .9804 |
| 130 times, that one-sided distillation, and no lower merge rate under heavy replay | .9826 |

- **Wrong guess, again: few merges need longer steps or less momentum.** Only the local rate gained.
- Replay costs another 0.005 to 0.008 when merges are few, probably because its teachers are early versions. The last row
  recovers half of that. It changes what protects absent clinics and was not tested for forgetting, so it was not adopted.
- The rate is now proportional to `s`, which is 11 in the first table. With `--findings`, forgetting sets the limit:
  at 130, absent clinics lost 11.5 points of sensitivity in `film-forgetting screening`.
- With `--classes` and BatchNorm, `split` writes 0.1, which is 130. After the factor for trained statistics that is 0.01,
  as for DINOv2 and `timm/resnet18.a1_in1k`.

On a real cluster, with `merge.max_write_mib_per_second = 2` and 100 frozen heads on the large set:

| Local rate | Fold | Merges of batches | AUROC | AdamW |
|---|---|---|---|---|
| 1 | 0 | 38 | .9765 | .9924 |
| 1, no replay | 0 | 28 | .9760 | .9924 |
| **130** | 2, 3, 4 | 24, 22, 22 | .9830, .9800, .9803 | .9936, .9925, .9920 |

**The target is still missed when merges are few**, by 0.002: the gap is 0.012. About 0.004 of it is the frozen head's, which AdamW
loses too. Trained heads and the small set were not run again with slow merges, and 11 was not run on a cluster. With many merges,
8 trained heads reached .9871 (fold 3).

In `film-forgetting` with four classes and frozen heads, 130 cost absent clinics 2.8, 0.7 and 1.5 points of sensitivity (`source`, seeds 12,
1 and 2) and 3.0 (`screening`, seed 13). At 11 they lost 3.4 and 0.1 (`source`, seeds 1 and 2) and 2.3 (`screening`, seed 13).
AUROC fell by at most 0.1. With trained heads nothing was lost at 130 (`source`, seed 1). `long` was not run at 130.

### Heads with batch statistics

A head that does not come from `split` still trained with batch statistics, and predicted with averages that had moved only
part of the way from the initial ones. These are the relative differences between the activations of training and of
prediction, for ResNet-18's head with ImageNet's statistics, fixed weights and batches of 32 films:

| After steps | 3 | 6 | 12 |
|---|---|---|---|
| Momentum 0.1 | 65% | 61% | 60% |
| **The plain mean of the first 10 batches, then that momentum** | 15% | 13% | 12% |

What remains is probably the sampling error of a batch. The effect on AUROC was not measured. Freezing the statistics of every
pretrained head was rejected: it changes the activations that an existing cluster's tail gets, and it has not been tried at the default
head rate of 0.01.
