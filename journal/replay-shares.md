# How much to replay, and when

## The problem

Release 0.4.0 replayed a quarter of the live rows whoever trained, and raised a client's weight only after
50 batches per client without it. On real films, four joiners took eight absent clinics from 86% to 44%
sensitivity. [Finding offsets](finding-offsets.md) cover the other half of the fix.

## Method

`python -m experiments.learning film-forgetting` runs `Trainer` against a real server, one run to a VM of 8
cores. The options were patched into a copy of the source. All tuning used seeds 11 to 14, and the scenarios
`paediatric` and `small-joiners` were left out of it. [The manual](../docs/learning.md) reports other seeds.

Cells give the absent clinics' largest mean loss at any of seven evaluations, as AUROC points / sensitivity
points, with frozen heads unless stated. Each is one run. Sensitivity before the join ranges from 84 to 90
between runs, and a high start counts as a loss, so differences below 3 points are not established.

## The rule

Each client has a fair share of the gradient. The *excess* is the fraction of the latest live rows above their
senders' fair shares, and replay's total weight is `12 × excess³` times that of the live rows, between 1 and 4.
Clients are drawn by how far they are below their shares, so few rows are spent on those that train.

Two other signals were rejected on paper:

- **The time since a client's last batch**, or the sum of the deficits. If 596 of 600 clients stop, each looks
  present for another 600 batches, and the damage takes 100. The excess of the four who remain shows within 64.
- **The number of distinct recent senders.** Pending steps arrive in bursts of one client, and 150 similar
  joiners would look harmless.

The ledger lags a round behind, and a frozen head sends dozens of batches in a round. So a client that the plan
does not know yet gets the full ratio from its worker.

## Each change

These runs replayed up to 1 row per live row, at four times a live row's weight.

| Variant | `source` | `screening` |
|---|---|---|
| No replay, no offsets | 13.4 / 44.9 | 16.8 / 43.5 |
| Release 0.4.0 (seed 1) | 12.0 / 44.4 | 5.3 / 35.4 |
| Shares | 0.3 / 12.3 | 0.7 / 15.7 |
| Shares and offsets | 0.2 / 7.5 | 0.4 / 16.7 |
| Shares and immediate replay | 0.5 / 10.1 | 1.4 / 11.8 |
| **Shares, offsets and immediate replay** | **0.0 / 5.4** | **0.3 / 3.0** |

"Immediate replay" includes the full ratio for unknown clients; the two were not measured apart. The offsets
here are the first of the two kinds in [finding offsets](finding-offsets.md).

### Deferred replay made the tail oscillate

With shares alone, sensitivity over one run was 87, 76, 85, 89, 75, 87, 71, 72. To shorten their latency, live
batches passed a waiting replay pass for 20 times its duration. On three saturated workers that is 60 batches:
a merge held mostly live gradients, a later one mostly replay, and momentum amplified both. A replay pass now
precedes every waiting batch. With offsets too, the same scenario gave 88, 86, 85, 87, 87, 87, 86, 86.

Before that cause was found, these guesses failed. All have shares, offsets and one unmixed view of four.

| Guess | `source` | `screening` |
|---|---|---|
| The tail tells mixed rows from live ones: all views unmixed | 0.2 / 22.6 | 0.4 / 16.5 |
| Distillation is too weak: temperature 8 | 0.4 / 4.3 | 0.7 / 24.7 |
| Clipping caps replay: twice the limit | 0.1 / 11.2 | 0.8 / 31.4, and 44 of specificity |
| The label term is noise: none | 0.3 / 21.6 | 0.6 / 14.7 |
| Too few rows: 512 a clinic | 0.4 / 1.6, and 6 of specificity | 0.8 / 7.0 |
| Too large steps: 0.4 times the rate | 0.0 / 4.0 | 0.3 / 6.1 |

Afterwards an unmixed view still gained nothing (0.7 / 12.1 and 1.3 / 11.2 without offsets), and twice the
clipping limit cost the `source` joiners 8 AUROC points. Neither was kept.

### Rows against weight

The benchmark's few busy clients send half of its paced load, which would have meant 0.4 replayed rows per live
row with everyone present. But the weight matters more than the number of rows: a fixed `ratio = 0.25` with the
rule's weight lost 0.1 / 1.5 and 0.3 / -1.0. So the ratio runs from 0.125 to 0.5, at eight times a live row's weight.

The minimum is set by accuracy, because replay also regularizes. `concurrency fashion-default`, seed 11:

| Minimum ratio | Its total weight | Accuracy |
|---|---|---|
| Release 0.4.0 | 0.5 | 89.6 |
| 0.125, no label term | 0.5 | 88.6 |
| 0.125 | 0.5 | 89.1, 89.2 |
| 0.0625 | 0.5 | 89.3, 89.2 |
| **0.125** | **1** | **89.7, 89.6** |

### The merge's step size

**Wrong guess: enough replay makes the [smaller steps of small networks](small-networks.md) unnecessary.** It
does for clients that stop after 400 steps, but not after 200, when the tail still learns fast.
`forgetting small_batch_norm-synthetic-replay --scale 0.5`, mean points lost at the end:

| Variant | Seeds 11, 12, 13 |
|---|---|
| Release 0.4.0 | -0.8, 0.2, 1.2 |
| Shares, full steps | 1.8, 3.2, 2.2 |
| That with twice the weight | 1.9, 3.2, 3.2 |
| That with 16 views a row | 1.4, 0.8, 1.3 |
| That with fresher rows (the first 4,096 all admitted) | 1.4, 1.2, 2.1 |
| Shares, and 0.4.0's smaller steps | 0.2, 0.4, 1.2 |
| Shares, steps divided by the root of replay's growth | 0.2, 1.7, 0.9 |
| **Final ratios, steps divided by replay's weight** | **-0.5, -0.1, 0.0** |

The step size now follows the same plan as replay, so the ledger scan and its limit of 64 clients are gone. A
worker lowers the weight that it reports for each batch, and a merge's rate grows with the root of that weight.

A planned schedule was exempt at first. On `few-positives`, seeds 11 and 12:

| Rate while joiners train alone | Sensitivity lost | Joiners' AUROC |
|---|---|---|
| 1 | 2.5, 4.7 | 96.8, 97.0 |
| **0.6** | **0.6, 0.0** | **96.9, 97.0** |
| 0.35 | -0.9, -1.0 | 96.5, 96.7 |

## How many rows

Seed 12, before the last two changes above.

| Rows a clinic | `source` | `screening` | `few-positives` |
|---|---|---|---|
| 8 | 0.1 / -0.9, and 3.9 of specificity | 0.5 / 3.6 | |
| 32 | 0.0 / -1.0 | 0.2 / 1.0 | 0.1 / 5.4 |
| 128 | 0.0 / 0.0 | 0.2 / 1.2 | 0.1 / 4.7 |
| 128, compressed | 0.0 / 1.1 | 0.2 / 1.2 | |

The eight absent clinics hold films of one population, so their rows protect each other.

## What remains

- Six of the 30 runs of these settings lost more than 3 points of sensitivity. [Threshold oscillation](threshold-oscillation.md) has the cause.
- Protection slows a joiner that has much to learn. With a small MLP on Gaussian clusters, eight absent clients and one
  joiner from a new distribution, the joiner reached 76% after 32,768 rows, against 84% under 0.4.0. With batches
  of 512 it reached 42% against 63%. Each is one run.
- Eight rows a clinic were too few, and 32 did as well as 128. That was not measured with clinics that differ.

## Stored tasks

Release 0.4.0 committed every default with the task, but also the task file's text. A stored 0.25 that the file
does not set is read as `"auto"`. Tables that this release changes carry a format number, so that a later
`configure replay.ratio=0.25` is kept. The same command under 0.4.0 cannot be told from the default.

## Accuracy with every default of 0.5.0

`python -m experiments.learning concurrency synthetic-default --seed 1` and `fashion-default` were repeated once with
whitened Muon in the heads, the limit on the merge's rate and the late start of shared passes. They gave 92.57 and 89.64,
against 92.5 and 89.9 for the sequential tail. Each ran on 8 to 10 busy cores, with 76 and 71 batches in a merge.

## Fewer rows while most clinics train

With 0.125 rows at eight times a live row's weight, the cache cost 15 to 29% of the throughput with everyone present, and 30 to 35% with
200 of 600 absent. The ratio was proportional to replay's weight. It is now proportional to the square, which keeps the variance of the
replayed gradient constant: 1/32 at weight 1, 1/8 at 2, and still 1/2 at 4. Passes keep their weight and frequency, and have 8 to 32 rows.
Passes of 32 rows a quarter as often would have had four times the local step.

`third_absent` has 24 absent clients, and 48 joiners that all hold the same 3 of the 10 classes. Seed 11, one run each:

| Rows at weight 1 | `third_absent-synthetic`: mean and worst loss at any time | `third_absent-fashion` | `concurrency fashion-default` (batches a merge) |
|---|---|---|---|
| 1/8 | 0.2, 0.7 | | 89.9 (52, on a slow machine) |
| 1/16 | | | 89.4 (83) |
| **1/32** | 0.3, 0.9 | 0.2, 1.8 | 89.5 (81) |

The first accuracy is not comparable, because it had more merges. On seed 1, 1/32 reached 89.64 with 102 batches a merge, and 1/8 had reached 89.64
with 71. Fewer than 1/32 were not tried: a pass has at least 8 rows, and its fixed cost remains.

Two more changes came with it:

- **Replay outweighed large batches.** A batch of 512 rows weighs as much as 4 of 32, but caused the replay of 16. It now counts as
  `sqrt(32 × N)` rows. That is one cause of the slow joiner with batches of 512 above.
- **A new network's minimum weight is lower**, in proportion to its clients' samples up to 1,024, because its first rows hold an untrained tail's
  outputs. In an emulation of 400 new heads, a weight of 0.3 instead of 1 shortened the time to 91% from 7.0 to 6.1 s.

Unpaced samples/s of one server on three cores, with the command of [the manual](../docs/replay.md#cost-in-throughput). Old and new alternated three times, but the
first old run exceeded its timeout while filling the cache. The figures cover all three changes together.

| Clients present | Before | Now | Without a cache, in all six runs |
|---|---|---|---|
| 89 of 90 | 3,771, 4,134 | 4,709, 4,891, 4,710 | |
| 60 of 90 | 3,875, 4,260 | 4,550, 4,873, 4,696 | 4,838 to 5,502 |
| 4 of 90 | 1,732, 1,957 | 1,949, 1,907, 2,398 | 2,363 to 2,942 |

In `foreign`, a joiner from a new distribution with batches of 32 reached 82.9 and 76.3 (seeds 11 and 1), against 83.8 and 75.5 without replay. With 64 batches of 512 it
reached 68.8 against 76.1, so the corrected weight is not enough. The merge's smaller steps are the likely remainder. One sequential Adam tail gave the joiners of
`few_steps` 85.9 and 77.4 at a rate of 1e-3, and 88.4 and 81.6 at 3e-4, against 93.8 and 93.0 on the cluster.

## A large batch was discounted twice

A row of a batch of 512 weighs a quarter of one of a batch of 32, and heavy replay then lowered its weight in the round to a sixteenth of that. Now only the
lower of the two applies (`get_round_weight`). `foreign_large_batch-synthetic`, seed 11, one run each:

| The batch's weight in its round | Joiner's accuracy | Absent clients' mean and worst loss |
|---|---|---|
| 0.25, as before | 68.5 | 0.1, 0.4 |
| **1, as for 16 batches of 32** | **77.5** | **0.1, 0.5** |
| 4, without any reduction | 79.6 | 0.1, 0.7 |
| No replay | 83.7 | 10.1, 12.5 |

The third was not chosen: in a saturated round, large batches would take twice the step of small ones, and that case was not measured.
On seeds 1 and 2 the joiner reached 75.3 (before: 68.8) and 71.0, against 76.1 and 78.5 without replay. **The target of 1 point is still missed on two seeds of three.**

## Three faults that a review found

- **One row could use up a pass of 8 rows.** A row's gradient limit grew with its weight, to twice the limit of the whole pass. With one row 30 times too large,
  the other seven kept 0.47 of their gradient in a BatchNorm tail, and with five such rows the rest kept 0.29. A row's limit is now at most half of the pass's, as it was with 32 rows,
  and they keep 0.91 and 0.90. `find_extreme_rows` uses the lower quartile, since one client often owns most rows of such a pass. Removing it was tried: row clipping replaces it unless a
  normalization layer follows the last matrix layer. There, rows up to 100 times too large, or 7 extreme rows of 8, still displace the others, within the pass's limit.
- **Many joiners made a trained network look new.** With 600 joiners of 128 samples beside 8 trained clinics, the minimum weight was 0.2, and their excess was small too.
  The mean is now weighted by all samples, which changes nothing until a client has 1,024.
- **A fixed `ratio` still outweighed large batches.** Its weight now follows the batch's too.

With all these changes, `third_absent-synthetic` lost 0.3 and 1.1 points as before, and `three_batch_norm` 0.5 and 0.7. `concurrency fashion-default` reached 89.3 and 89.6
on seeds 1 and 2, with 93 and 164 batches a merge. Without them seed 1 reached 89.6 with 70. Earlier runs ranged from 89.4 to 89.7, so a cost of a few tenths is not excluded.
