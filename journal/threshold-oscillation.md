# Why sensitivity fell when joiners came

## The problem

With [replay's shares](replay-shares.md) and [finding offsets](finding-offsets.md), absent clinics' sensitivity at a
probability of 0.5 still fell by more than 3 points in 6 of 30 runs on real films, and by up to 5.7. Their AUROC did not
fall, and their specificity rose. All six had begun above 88%, where other runs began as low as 84%.

## The cause

A probe client predicted the same held-out films after every merge of `film-forgetting screening`, with ResNet-18 and
frozen heads. **The noise is in the baseline, before any joiner exists.** While the eight clinics trained, a finding's mean logit
oscillated with a period of 4 to 7 merges, a standard deviation of 0.28 to 0.44, and a range of 1.5. With joiners its
deviation was 0.04 to 0.13. One clinic's smoothed sensitivity went 81, 83, 85, 86, 82, 87, 85, 82, 86, 85, 85, 84, 83, 81, 80.

Muon takes a step of full size along the direction that shifts all logits, however small its gradient, and momentum and
the merge's delay turn that into a limit cycle. The cached outputs average over it, so replay returns the tail from wherever
the last merge left it to the middle. The local steps should damp the cycle, but `split` scaled their rate with the square of the
weights' size, which for `microsoft/resnet-18` and DINOv2 left them almost nothing to do.

## Options

Seeds 11 to 14, one run each. `paediatric` was left out of all tuning. Deviations are about a quadratic trend, over the
second half of the early clinics' training. AUROC is theirs at its end.

| Seed 11 | Deviation of two findings' mean logits | AUROC |
|---|---|---|
| Before | 0.30, 0.44; 0.28, 0.36 | 97.76, 97.65 |
| Momentum 0.6 | 0.23, 0.34 | 96.89 |
| A lookahead of 2 steps; of 4 | 0.22, 0.28; 0.13, 0.17 | 97.51; 97.48 |
| Replay's weight at least 3 | 0.10, 0.14 | 97.13 |
| 4 times the local rate | 0.25, 0.27 | 97.85 |
| 16 times the local rate | 0.14, 0.17 | 97.84 |

*Averaging* makes the committed weights an exponential average of the training weights. It needs no new state: the stored step
is smoothed by `k / (k + 1)`, and the lookahead is `k + 1` steps.

| Seed 12 | Deviation of sensitivity | AUROC |
|---|---|---|
| Before | 1.8 | 97.77 |
| A lookahead of 4 | 1.6 | 97.30 |
| Averaging, `k` = 3; 6 | 1.3; 0.7 | 97.65; 97.66 |
| **11 times the local rate**, with other changes to replay (below); 16 times; 40 times | 1.1, 0.6; 0.9; 1.0 | 97.74, 97.78; 97.81; 97.86 |
| Averaging with `k` = 3, and 8 or 11 times the local rate | 0.6, 0.7 | 97.76, 97.82 |

The local rate halves the deviation, costs no accuracy and adds no mechanism. `split` now scales it with the weights' size
instead of its square, which is 11 times as much for those two models, and the same for `timm/resnet18.a1_in1k` and
`microsoft/resnet-50`. More is harmful: joiners then cost 3.1 points with 40 times the rate, and 11.5 with 130 times.

Averaging was not kept. With DINOv2 it still lost 3.3 points, where the local rate lost 2.0. On `concurrency fashion-default` it
reached 89.3 against 89.5, and its gain on top of the local rate was within the noise.

## Wrong guesses

- **The cached outputs are too old.** With every row of a clinic's first 4,096 admitted, sensitivity still fell by 2.1 points.
- **Mixed labels lower the tail's confidence.** Without the label term, the mean sensitivity under joiners was 0.8, 1.1, -0.7, 0.2 and 0.4
  below that before them. In the nearest runs with it, the figures were 1.3, 0.5, -0.8, 0.3 and 1.5. The seed mattered more.

## The result

**The target is still missed as often.** On seeds 1 to 3, 6 of 33 runs lost more than 3 points: 3.2, 3.4, 3.5, 3.6, 3.8 and 5.1. Before, the six of 30 were
3.1, 3.9, 4.6, 4.7, 5.1 and 5.7. Two of the new six are in `paediatric`. Sensitivity before the join now ranges from 83.1 to 89.4 instead of up to 91.3,
partly because seeds have other test films. So a gain at the threshold is not established, although the smaller oscillation is.

The higher rate did not cost fine-tuning. With 8 clinics and seed 1, ResNet-18 reached .794, .804 and .826 on folds 2 to 4 of the 782 films (before, as means of
five seeds: .787, .794, .844), DINOv2 .812 on fold 2 (.801), and ResNet-18 .988 on the 21,165 films (.988). With slow merges it gained nothing (.975 against .976).

## The remaining options, and the ceiling

A script ran the real replica, merge rule and share tracker in one process: frozen heads, three replicas, merges of about 22 batches
(16 with joiners) one round late, and 96 replayed rows a clinic. Each variant starts from the early clinics' training of the same seed, so the
comparisons are paired. Cells give the largest loss of mean sensitivity at the seven evaluations, on seeds 11, 12 and 13. A repeat of one cell gave 4.0 for 3.4.

| Variant | `screening` | `source` | Its cost |
|---|---|---|---|
| Defaults | 1.6, 3.4, 2.4 | 0.6, 1.9, 0.5 | |
| Predictions from an exponential average of the versions, `k` = 3 | 0.9, 2.7, 1.2 | -0.7, 1.3, -0.5 | 0.17 AUROC points at the join, on every seed |
| Cached outputs recomputed when the clinics stop | 2.5, 2.3, 3.9 | 0.9, 0.4, 0.4 | |
| Distillation only where the label loss exceeds the teacher's | 2.6, 3.3, 3.7 | -, 2.2, 0.4 | |
| No label term | 2.0, 2.8, 2.1 | | |
| The merge's rate at 0.35 instead of 0.6 under heavy replay | 0.8, 2.1, 3.3 | | Joiners lose 0.3 to 0.5 AUROC points |
| **No joiner:** the eight clinics train as many more samples | -0.3, 1.9, 0.7 | -, -0.2, -1.0 | |
| **No joiner, pooled:** AdamW in one process, at a constant 3e-4; at 1e-4 | | 4.4, 7.7, 4.2; -, -, 3.0 | |

**A bound of 3 points is within the noise of a fixed threshold.** Pooled AdamW, which has nothing to forget, exceeded it in all three runs at 3e-4, and
reached it at 1e-4, where it lost 3.9 of specificity. The cluster without joiners stayed within it, partly because it was still improving: from one evaluation to
a later one, its sensitivity fell by 1.7, 3.0, 3.0, 3.9 and 1.7. Independent noise with a deviation of 1.2 alone would exceed the bound in about one run in six.

**It is not all noise.** In `screening`, every variant fell by 2 to 6 points from its peak between the joiners' third and seventh epoch, with at most 0.4 of AUROC. Smaller steps only
delayed that. So the joiners do move the operating point, and neither old cached outputs nor mixed labels are the cause.

Only averaging gained in every run, by 0.9 points on average. It was not kept: it trails a tail that still learns, and
[fine-tuning with few merges](fine-tuning.md#few-merges) already misses its target. It would also need a stored setting, because the coordinator's step and the workers'
lookahead must agree. A [release](../docs/releases.md) already gives a clinic a tail that does not move.

The same statistic did not rise with the [higher local rate](fine-tuning.md#few-merges) of `--classes`. On a running server, `source` with seed 1 lost -0.9 points with trained heads
and 2.3 with frozen ones, against 1.1 and 3.4 before. With the four frozen runs that chose the rate (0.7, 1.5, 2.8 and 3.0), none of the six exceeded 3.

## What remains

- The cause of the fall in `screening` is unknown. More cached rows were not tried against it.
- The damping depends on a replica's steps in a round, which were about eight here. A large cluster has fewer, and larger merges.
  Averaging would not depend on that, so it is the first thing to try if sensitivity oscillates there.

## Turning offsets on in an older cluster

Without offsets, frozen heads in `source` lost 5.3 points of sensitivity, and the joiners reached an AUROC of 87.8 instead of 97.0.
So an upgraded cluster should turn them on. That moves a clinic's logit by its log odds plus the log of its former positive
weight. The two cancel for prevalences from 1/21 to 1/2, and leave -2.3 at 0.5%. No way to avoid that was found without new stored state:

- Limiting the offsets to the former weights' range is continuous, but that variant lost 8.9 points in `few-positives`.
- A flag for each clinic that keeps its old loss needs a new ledger format, and the tail still moves for the others.
- Replay could undo the shift if it knew which cached outputs precede the change. No record says when a setting changed.

The change therefore stays explicit, and needs confirmation.
