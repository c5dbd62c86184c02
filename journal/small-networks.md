# Forgetting in a small network

Release 0.5.0 replaced this rule with [replay shares](replay-shares.md#the-merges-step-size).

## The problem

T9 held with 24 clients or more. But when four clients left after 200 steps each, and one joiner with
three classes trained alone, they lost 2 to 4 points, with BatchNorm or GroupNorm.

## Options

One process ran the real replica, merge rule and cache rows on the reference tail with BatchNorm. The
joiner took 400 steps. Each figure is one run, so differences below about 1 point are noise.

| Change | Mean loss | The same with fresher rows (a) |
|---|---|---|
| None | 2.0 | 2.4 |
| Teacher outputs recomputed at the departure | 2.8 | |
| Absence detected ten times sooner | 2.8 | 1.4 |
| No label term | 4.0 | 1.9 |
| Three times the clipping limit of replay | 3.9 | 3.1 (b) |
| Four times the replayed rows | 1.4 | 1.3 (b) |
| 512 rows a client | | 1.4 |
| 16 views a row | | 1.8 |
| 16 views, and **0.3 times the merge's learning rate** | | **-0.6** |

(a) The first 4,096 samples of a client were all admitted, instead of 512. (b) With sooner detection.

**Wrong guess: the cache is too small or too stale.** No change to it removed the loss. The step size
did, and the joiner scored 97.4 against 97.2. Muon's steps keep their size when little but the noise of
replay drives them, and absent heads cannot follow. The larger experiments had reached
`decay_start_samples` by the time that their clients left. Five clients need 2,000 steps each for that.

## Decision

The merge's learning rate is multiplied by the ratio of active to absent clients, down to the floor that
the decay would reach anyway. It costs no worker any time, and changes nothing while half of the clients
train, above 64 clients, or after the decay. Starting the decay earlier would slow every small network.
The cost is that a young network whose clients train one after another takes smaller steps; that was
not measured.

## Results

`python -m experiments.learning forgetting small_batch_norm-synthetic-replay` on a running server, with
seeds 1 and 2. `--scale 0.5` gives the shorter runs. Cells give the points lost at the end.

| Steps before the departure | Mean, before | Mean, after | Worst client, before | Worst client, after |
|---|---|---|---|---|
| 400 | 0.8, 1.0 | -0.3, 0.0 | 1.7, 1.8 | 0.0, 0.8 |
| 200 | 2.7 (seed 1) | 0.4, -0.8 | 4.2 (seed 1) | 1.1, 0.3 |

The other variants are in [the earlier figures](learning-before-0.5.0.md#five-clients). In the stored BatchNorm
results, `norm` wrongly includes the batch counters.
