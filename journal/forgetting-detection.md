# Detecting forgetting

## The problem

A clinic fell from 89% to 30% while `status` showed nothing. The documented sign of a harmful clinic, the clipping
rate, points at honest ones: in 200 steps an honest clinic was clipped 199 times, and one with shuffled labels 7 times.

## Options

All but the chosen ones were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| What is held out | Every fourth row, marked by being its own partner. No format changes, and any prefix of a block works. | One view of each row: replay memorizes the row through the other three. Whole blocks, or a block's last 8 rows: slow clinics with small blocks get none. |
| The baseline | The teacher's outputs in the row, which are already durable, replicated and erased. | A best score in the version: a new table, and a maximum of noise. |
| The test | Empirical Bayes on lost and gained labels. | A test for each client: 10 points is 1.5 standard errors at 32 rows, and 3 at 128, against 600 tests. A test of the mean: it names nobody, and present clients dilute it. |
| The blame | Who sent rows while labels were lost, times `1 - label_skill`. | Gradient alignment with the held-out loss. It could separate simultaneous clients, but needs backward passes. |
| The cost | A fraction of each worker's time, weight loading included. | A fixed period, whose cost grows with the tail. |

## Wrong guesses

Seed 11 was for tuning. The last two changes followed the runs in [the manual](../docs/monitoring.md#measurements).

- **Signed blame cancels out.** It did not: a refreshed block turns a gain into zero, which counted as a loss. Only
  net losses count now, and a recovery scales the blame down.
- **The last duration predicts the next.** One slow first pass stopped a worker's scoring for 48 s. The median of three does not.
- **Any client can be judged.** One with 160 samples was flagged on guesses, and one with 1,168 for a second, probably
  because its head had changed. A new client must now have learned and stopped.
- **A score is as old as the status.** An evaluation of a joiner's first rows made its labels suspect for 9 s, once it
  had passed 4,096 samples. An evaluation now carries its own sample count.
- **Twenty seconds are short.** Clients that had stopped just before got 30% and 50% of the blame in `three_batch_norm`, and 2 to
  13% in longer runs. Forgotten clients now get none. An absent client that is not yet flagged still can.

## T9 with 96 replayed rows instead of 128

The absent clients' largest mean loss at any evaluation, in points. Each value is one run on a busy machine.

| Run | 128 rows | 96 rows |
|---|---|---|
| `three_batch_norm`, seeds 2 and 3, side by side | 0.8, 0.7 | 0.6, 0.9 |
| The same, seeds 1, 2 and 11 | 0.6, 0.7 in the manual | 0.6, **1.1**, 0.8 |
| `small_batch_norm` | 0.1, 0.1 in the manual | 0.1 |
| `few_steps` | 0.0, 0.1 in the manual | 0.1 |
| Films, `screening`, sensitivity | 1.5, 1.4, 5.7 in the manual | -0.1 |
| Films, `paediatric`, sensitivity | 2.2, 1.6, 0.1 in the manual | 1.7 (seed 11) |

Seed 2 gave both 1.1 and 0.6, so these runs cannot exclude a cost of a few tenths of a point with three clients.
In the run with 1.1, the loss at the end was 0.4.

## What remains

- A 10-point loss of one clinic alone is below what 32 rows can show.
- On films the estimate is above the truth in some runs: 24 against 18 points, and 2.8 against 0.1 with replay. The baseline
  is on training samples, where sensitivity was 97%.
- The cost was timed inside the workers. A comparison of throughput with 600 clients hit its timeout for both builds, and gave
  no figure. A status request takes 23 ms more of a node's CPU with 600 clients.

## Alerts

A fixed latency limit cannot suit every tail, so `CutlayerSlowSteps` compares with the last week's median. It therefore says
nothing about a cluster that was always slow. Prometheus 2.42 scraped each of three servers every 3 s: `CutlayerForgetting` fired 2.7 s after a
harmful client began, and `CutlayerCannotCommit` fired with two servers killed but not with one.
