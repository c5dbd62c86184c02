# Learning defaults on the real cluster

## The problem

The merge rule and the replay policy were chosen in a simulation with fixed batches of 32, merges
exactly one round late and a cache that filled at once. The real system differs: mixed batch sizes,
int8 contributions, replay on every fourth batch, and a rate limit on cache admission. Multi-label
tasks, BatchNorm and long runs were never simulated. learning-before-0.5.0.md has the final tables; this
entry has what led to them. Pairs of numbers are seeds 1 and 2.

**Decision: every default stays.** The decay's two constants became settings, because the paper's
model wanted another floor.

## Making a small machine behave like the peak

Eight cores train about 100 batches a second, a sixth of the peak. Left alone, merges then hold a
few batches each, and T8 would be passed without testing staleness. The experiments lower
`merge.max_write_mib_per_second` instead of adding a switch for it.

| Write limit, MiB/s | Batches a merge | Synthetic, after 160,000 samples | At the end |
|---|---|---|---|
| Sequential Adam | 1 | 78.9 | 92.5 |
| 1.5, with replay | 22 | 78.3 | 92.7 |
| 1.5, no replay, updates twice as large | 54 | 73.8 | 92.4 |
| 0.5, with replay (reported) | 93 | 69.4 | 92.4 |

The first two counts include merges without batches, so they are too low. The limit of 1.5 stopped
being enough when updates were halved in size, which only the printed count revealed. The prototype
used 150 batches a merge and 60 replicas; 200 clients with one step in flight gave at most 110 here.
Large merges cost early progress and nothing at the end. The first 60 merges are not improved.

## T8

| Adam's rate for the sequential tail | 1e-4 | 3e-4 | 1e-3 | 2e-3 |
|---|---|---|---|---|
| Fashion-MNIST | 89.4, 89.4 | 89.9, 89.9 | 89.1, 89.3 | 88.7 |
| Synthetic | | 92.6, 92.6 | 92.5, 92.7 | 92.5, 92.5 |

The first grid began at 3e-4, which won on Fashion-MNIST, so 1e-4 was added. The synthetic images
hardly separate good methods, since all reach the plateau. Fashion-MNIST is the real test.

| Change, by itself | Fashion-MNIST | Synthetic |
|---|---|---|
| Defaults | 89.5, 89.2 | 92.4, 92.5 |
| No replay | 88.8, 88.7 | 92.2, 92.3 |
| Decay from 100,000 samples to a floor of 0.1 | 89.5 | |
| bfloat16 on the wire | 89.2, 89.6 | 92.4, 92.6 |
| int8 on the wire | 89.5, 89.8 | 92.4, 92.5 |
| `mean`, local rate 0.1, no replay, 60-70 batches a merge | 85.9, 86.3 | 75.8, 74.8 |
| `mean`, local rate 0.3, no replay, 102 batches a merge | 87.1 | 71.6 |

Wrong guess: the first run, without replay, ended at 88.5, and the baseline preferred a low rate, so an
earlier and deeper decay looked like the fix. It changed nothing. Replay closed the gap, worth 0.6
points. Fashion-MNIST clients repeat their samples many times, so CutMix probably acts as a
regularizer; that explanation was not tested. `mean` at the higher rate is unsteady: it fell from 80.3
to 76.5 midway on one dataset, and from 74.5 to 71.6 at the end on the other.

## T9

The prototype's policy passed at the first attempt, with replay on every fourth batch, so replay on
every batch was not run.

- **The multi-label control was too easy at peak.** It lost 3.0 points of AUROC, against 27 at quiet
  load, so a pass would show nothing and the variant was dropped. The peak control on synthetic
  classes is marginal too: 12.4 and 18.8, and 16.2 in an earlier run. Per sample, large merges forget
  more slowly, since a step grows with the square root of the batch count.
- **Multi-label joiners never have the other seven findings**, and label them negative. The first
  design marked them unknown, which would have sent no gradient against them. It was not run.
- **Rare positives are oversampled in the cache and also weighted up in the loss.** No harm showed in
  mean AUROC. After the cache's threshold for rare findings rose to 1 in 16, a third seed lost 0.1 on
  average and 0.6 at worst. Calibration was not measured.
- **Replay also helps the joiners**, by 0.2 to 2.3 points.
- Absence was a fixed 2,000 batches in these runs. It now starts sooner below 40 clients, which
  touches the first wave of the quiet runs. They were not repeated.

Absent heads do not change, so the harness exports the tail during training and scores the exports
afterwards. Evaluation then takes no time from training, and can be dense.

## Weight decay

| Million samples | 0.3 | 2.8 | 5.1 | 7.7 | 10.8 |
|---|---|---|---|---|---|
| Weight norm, seed 1 | 35.2 | 48.2 | 52.0 | 54.9 | 57.7 |
| Growth of its square per million samples | | | 161 | 121 | 101 |

Muon's steps have a fixed size, so they add a constant to the squared norm, and decay removes
`2 * rate * weight_decay` of it per merge: 10% per million samples here. The slopes above fall by 9%
of the squared norm's increase, which agrees, and they reach zero near a norm of 65. That is an
extrapolation: the run covers one time constant. The limit grows with the fourth root of the batches
per merge, to about 170 at 150.

To see the bound itself, one run used `--scale 0.25 --set merge.weight_decay 0.1`. Its norm peaked at
29.6 and settled near 24.8 within 2.7 million samples, and joiners still reached 94.6. Its absent
clients missed T9: 1.0 points on average, and the worst 4.8 at the end and 6.3 at one evaluation. Two
causes are mixed there. A smaller norm makes each step relatively larger, and the early clients left
after only 100 steps, at 83.5%, with a young tail. The run at 0.01 met T9, so 0.01 stays. Clients that
leave a young tail, at the default decay, are the next thing to measure.

## The paper's experiments

Speed was the obstacle. The largest client takes 712 steps an epoch at the paper's batch of 32, one
at a time, and orthogonalizing the 512x2304 kernel and the others took 236 ms a merge. Batches
proportional to each client's data cut an epoch to 64 steps and about 45 s. The smallest clients keep
32 and pause between steps, so that they stay interleaved and are not oversampled.

| Mean accuracy after epoch | 5 | 10 | 15 | 20 | 30 | 35 | 100 |
|---|---|---|---|---|---|---|---|
| The paper's recorded run | 85.6 | 88.0 | 89.3 | 89.9 | 90.7 | | 91.8 |
| Default schedules, seed 2 (stopped) | 88.8 | 90.1 | 91.3 | 91.4 | | | |
| Those with mirroring and 1-pixel shifts (stopped) | 87.6, 87.9 | 89.0, 88.7 | 90.1, 89.8 | | | | |
| Heads on a cosine, tail's floor 0.1 (reported) | 89.1, 88.7 | 90.5, 90.8 | 91.3, 91.1 | 91.6, 91.4 | 92.0, 92.0 | 92.1, 92.2 | |

Augmentation was meant to beat the paper. With dropout in every layer the model underfits at this
length, and augmentation cost more than a point, so it was removed. The run with default schedules
was stopped to free its machine, so the gain from the two decays is not established: at 20 epochs
there is none. Runs of 50 epochs were started and abandoned for lack of time.

For five classes per client, the plan was to try tricks that align the heads. None was needed.

| After 10 epochs, seed 1 | Accuracy on all ten classes |
|---|---|
| Plain cross-entropy (`task.balance_labels = false`) | 56.1 |
| With the offset by the client's log label frequencies | 85.5 |

Plain cross-entropy reproduces the paper's failure (58.5). The likely reason is that it rewards the
tail for recognizing the head and excluding the classes which that client lacks. The offset explains
those absences already, so nothing pushes the heads apart.

## After the change of the round's schedule

The coordinator's own steps now merge a round sooner (commit-schedule.md), which the lookahead does
not know. Three Fashion-MNIST runs with seed 1 were repeated on `1aabbd0`, on a saturated machine, so
their merges held about 140 batches instead of 75-90 at peak.

| Run | Before | On `1aabbd0` |
|---|---|---|
| T8: accuracy, against 89.9 sequential | 89.5 | 89.5 |
| Peak forgetting: mean at the end, worst at any time, joiners | -0.2, 1.8, 86.4 | -0.3, 1.7, 86.5 |
| Quiet forgetting: the same | -0.7, 1.6, 85.9 | -0.5, 1.9, 85.3 |
