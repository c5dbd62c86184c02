# Running statistics are frozen, and each client has an input scaling

## The problem

In 0.3.0 each batch moved the shared running statistics of BatchNorm by a bounded amount. The bound
compounds: with one of four clients scaling its activations by 1e4, the other three predicted at
chance while their training loss looked normal. No such client is needed for harm. Training
normalizes each batch by itself, so nothing keeps private heads at one scale, and predictions and
replay then use statistics that fit no head.

## Method

One process ran the real replica, merge rule and cache rows: four synthetic clinics with reference
heads, batches of 32, one batch of each in a round, and default settings. Figures are accuracies on 500
images a clinic. Each is one run, and after 200 rounds seeds differ by about 4 points. In a *join*, a
new clinic with three classes trains alone for 400 steps; the figure is the absent clinics' mean change.

- Small tail: the reference tail with BatchNorm for GroupNorm.
- Deep tail: ten convolutions with BatchNorm and no shortcuts.
- Pretrained: the last stage of `timm/resnet18.a1_in1k`, on fixed features with a trainable affine
  head. It ran 50 rounds, and joins of 100 steps.

## Options for the statistics

The small tail after 200 rounds, and the pretrained one:

| Statistics | Equal scales | Scales 0.1, 1, 3, 10 | Join at scale 1, 10, 1e4 | Pretrained, and its join |
|---|---|---|---|---|
| Shared and bounded (0.3.0) | 73.6 | 38.2 | -0.2, -21.3, -63.6 | 72.0, -4.5 |
| Median over clients | 75.6 | 14.3 | -5.1, -2.5, -3.7 (a) | |
| One set for each client | 81.1 | 81.7 | -8.1, -7.4, -5.6 (a) | 75.4, +1.3 (a) |
| Frozen, calibrated to an RMS of 1 | 85.2 | 69.9 (a) | -2.2, -1.8, -4.5 | 72.2, +2.6 (a) |
| Frozen, and large rows scaled down (the first design) | 86.6 | 78.2 (b) | -3.8, -2.9, -3.4 (b) | 70.2, +2.1 (b) |

(a) Each replay pass had one owner, which by itself cost frozen statistics 0.6 to 3.4 points in a join.
(b) Rows below an RMS of 0.25 were still scaled up.

- A robust aggregate protects the majority's scale, and gives every other honest head wrong answers.
- Statistics for each client learn fastest with mixed scales, and led by 3 to 5 points in the short
  pretrained run. But they are 20 KB a client for the ResNet-18 example: 200 MB of state at 10,000
  clients, and 8 MB in a delta of 400. Replay would need statistics for each row, they would have to be
  erased, and no one export would fit all clinics. They were only prototyped.
- Frozen statistics add no state, and training, prediction, replay and export compute one function. The
  number of steps in a round and of rows in a batch no longer matter.

**Wrong guess: freezing is enough.** Frozen layers cancel no scale. One client at 1e4 held the others at
64 to 71, against 88, through its clipped gradients alone. Giving less weight to batches far above the
clipping limit restored 85, but left that client at 38, and did nothing for mixed scales. Scaling large
rows down gave 87.4 for all four.

**Wrong guess: scale small rows up too.** With a lower limit, or with every row at an RMS of 1, a small
head learns sooner. But a plain export then gave that clinic 10 to 69, and a 0.3.0 tail trained at a
scale of 0.02 fell from 71 to 40 on loading. After 600 rounds, on two seeds:

| Scales | Upper limit only | Lower limit of 0.5 too | Statistics for each client |
|---|---|---|---|
| Equal | 92.6, 91.9 | | |
| 0.1, 1, 3, 10 | 91.4, 91.6 | 92.2, 91.4 | 92.0 (second seed) |
| 0.01, 1, 1, 1: the first clinic | 85.8, 81.2 | 91.2, 90.4 | |
| The same: the others | 92.1, 91.9 | 92.1, 91.9 | |

With the upper limit only, a plain export was within 1 point for every clinic, even at 1e4. The limit
of 2 leaves standard normal inputs alone; 1.25 was no better (85.6 against 87.4 at 1e4, and 80.5 against
78.2 with mixed scales). Reference heads grow from an RMS of 0.7 to about that limit. It rises with the
first layer's recorded scale, which needs no new state. That is loose for the pretrained tail, where it
is 106: a client at 1e4 reached only 58, and the others kept 72.

**Calibration at `init`.** A frozen variance of 1 normalizes nothing. The deep tail reached 51.5 in
0.3.0, 54.8 frozen, 61.1 with means and variances of noise, and 70.6 with one mean square for each layer.
The small tail lost by that (88.0 to 85.8), so the target RMS is 0.5 and not 1. With the row limit the
deep tail then reached 61.6, and 64.6 at 0.25.

**Other buffers.** Two different dummy batches show which buffers depend on data. Their modules stay in
evaluation mode. Only a buffer that both batches changed equally is merged, so an update that the probe
misses is still undone.

## Replay

The sum of all replayed rows was clipped as one, so one large row shrank the others' share, and one
overflow skipped them all. One owner for each pass would be exact and free, but the joins above cost 3.4,
5.2 and 5.1 points against 2.2, 1.8 and 4.5. Each row is instead clipped layer by layer inside the one
backward pass. On the reference tail that changes nothing measurable: 81.9, 75.8 and 80.9 with it, and
84.2, 76.7 and 75.7 without; after 600 rounds 92.6 and 92.2, with joins of -0.5 and -0.3.

CPU ms for a step, with replay in every fourth, alternating on a busy machine: the reference tail took
19.4, 15.6 and 13.0 against 22.5, 20.0 and 15.7 in 0.3.0. The ResNet stage took 491, 316 and 364 against
348, 282 and 314. It was slower in each pair, and has not been profiled.

## Results of the first design

After 600 rounds, joins at scales 1 and 1e4 cost the absent clinics 0.1 to 0.6 points in six runs, and
the worst clinic 1.8 at any check. A join of 4,000 steps at 1e4 cost 1.3, and the worst 3.0. Clinics that
leave after 200 rounds lose 3 to 4, and 2 to 3 with GroupNorm.

On a running server, with one of four clinics at a scale of 1e-4, 1, 10 and 1e4, the worst of the others
reached 87.4, 88.2, 88.2 and 86.4 after 200 steps. The clinic at 1e-4 did not learn.

A 0.3.0 server gave 90.4, 90.0, 89.0 and 84.0 before and after its upgrade, and at least 90.0 after 50
more steps. One clinic then trained alone. 600 steps at 1e4 cost the others 0.4 to 1.8 points, and 400
more with an offset of 1e4 brought that to 2.0 to 3.4.

Two upgrades go less well:

- Statistics that were already ruined stay so. The other clinics were still at chance 100 rounds later.
- A tail trained at a scale of 0.02 loads unchanged at 71, then passes through 41 after 5 rounds and 57
  after 25, and reaches 89 after 100. A convolution's bias had no gradient under batch statistics, and
  now has one divided by a tiny deviation. Zeroing it gave 66, 87 and 91, but the rule `sum` would no
  longer apply the exact gradient. Tails trained at scales of 1 and 100 were better after 5 rounds.

## An input scaling for each client

**Wrong guess: a limit for each row is enough.** An independent check found that 0.3.0 did better in
several ordinary cases. The limit came from statistics after the first convolution, so a tail trained to
88 at a scale of 10 predicted 70 after its upgrade. Small activations learned slowly or not at all, and a
search for similar cases added offsets and uneven channels. A row alone cannot show whether it is small
because of its head or because of its image, so the scale has to be state of the client.

The ledger now holds it: four fields, and two floats a channel only for a client that is standardized.
The tail is still one function, rows are cached after scaling, and replay needs nothing for each owner.
One client trained a new tail on fixed features for 300 steps, one run each:

| Tail starts with | Activations | 0.3.0 | Row limit | Input scaling |
|---|---|---|---|---|
| Convolution | x | 84 | 86 | 86 |
| | 0.05 x | 84 | 75 | 86 |
| | 0.003 x | 64 | 49 | 86 |
| | x + 30 | 71 | 68 | 68 |
| Linear layer | 0.003 x | 82 | 24 | 87 |
| | x + 3 | 85 | 83 | 82 |
| | x + 30 | 80 | 67 | 84 |
| BatchNorm | 0.003 x | 86 | 24 | 85 |
| | x + 30 | 86 | 64 | 85 |
| | Channels from 0.01 to 100 | 85 | 56 | 85 |
| Identity shortcut | 0.003 x | 74 | | 81 |

Offsets that are too small for standardization, or that precede a padded convolution, still cost 3 points.

- **The expected scale is measured, not derived.** A client's first batch runs to the first statistics, and
  the gain that reproduces them gives the expected RMS: 1.94 to 2.04 for the pretrained tail, whose inputs
  have about 2.1. Weights drift, so a later client takes the median of the earlier ones' values.
- **A scaling changes rarely.** One blank image in a last batch must not change a client's predictions.
- **Exports fold the median scaling,** because a plain export of 0.3.0 worked for a network of any one
  scale. Each process verifies the folding numerically when it starts. At first a tail that failed this
  was not scaled, which left a client at chance behind a GELU. Its export now has an extra tensor.
- **Biases before frozen statistics get no gradient** after all, as under batch statistics.

Not built: batch statistics in training with statistics for each client, for the reasons above. No
client's predictions would equal the export's.

On a running server, tails that 0.3.0 had trained at scales of 10 and 0.02 gave identical logits after the
upgrade. They scored 88 and 86, and at least 85 and 84 after 1, 5, 25 and 100 more steps. On three servers,
clients at 0.003, 1, 1.5 and 1e4 scored 88.2 to 89.6, also after 600 steps of the last alone and after a
failover. The export equalled the servers' outputs for the two ordinary clients, and for the first while
it was the only client.

Tails without running statistics are not scaled. With one of four reference heads at 1e4, the other three
reached 85.2 with GroupNorm and 86.2 with no normalization, against 85.2 and 85.7 at equal scales. The
large head itself reached 86.1 with GroupNorm, and stayed at chance with no normalization.

## Local steps with trained statistics

Frozen statistics first seemed to cost the pretrained tail 2 points. More seeds showed that it can be
13. The cause is the replica's SGD step, which batch statistics no longer damp. After 50 rounds:

| | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| 0.3.0 | 73.2 | 71.7 | 74.8 |
| Frozen, local learning rate 0.1 | 60.2 | 71.4 | 73.4 |
| **Frozen, local learning rate 0.01** | 75.9 | 76.4 | 79.2 |

Adaptive rules therefore use a tenth of the rate when the statistics come from data. No other factor
was tried, and rounds held four batches.
