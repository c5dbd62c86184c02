# Learning figures of releases 0.3.0 and 0.4.0

These were in the manual until replay and the multilabel loss [changed](replay-shares.md). The commands are
those of that time, and `real-films` no longer exists. Cells with two numbers give seeds 1 and 2, on one AMD EPYC
virtual machine. Rows with default settings are of release 0.4.0. Their controls, the long run, the paper's
experiments, the small clinics and the demo are of release 0.3.0 or earlier.

## Fine-tuning a pretrained tail

These settings were chosen for the last stage of a ResNet-18, 14 findings and 12,800 samples. A task
[generated from a model's name](../docs/pretrained.md) has them, scaled to its model and sample count.

```toml
[merge]
learning_rate = 4.5e-3
max_learning_rate = 0.025
learning_rate_scales = { "fc.*" = 0.4, "*.bn?.*" = 0.1, "*.downsample.1.*" = 0.1 }
local_learning_rate = 0.4
max_gradient_norm = 0.5
warmup_samples = 1000
decay_start_samples = 6400
decay_end_samples = 12_800
min_decay_factor = 0.02
```

For N samples, set `learning_rate` to 0.5 / sqrt(N), and decay from N / 2 to N. This was measured at
4,096 and 12,800 samples only. With `cross_entropy`, keep the default `local_learning_rate`.

### Accuracy on real films

```sh
git clone https://github.com/ieee8023/covid-chestxray-dataset FILMS/covid-chestxray-dataset
git clone https://github.com/muhammedtalo/COVID-19 FILMS/COVID-19
python -m experiments.learning real-films FILMS model.safetensors   # of timm/resnet18.a1_in1k
```

The 782 frontal films are from the COVID-19 image data collection of Cohen, Morrison and Dao (arXiv
2003.11597), and their licences differ by image. The 14 labels are derived from its metadata: four
findings, five clinical states and outcomes, two views, sex and two age groups. Five folds split the
patients. The settings of both sides were chosen on folds 0 and 1.

Each clinic holds an eighth of the training patients, so 100 clinics overlap. They send pending steps of
32 films in `int4` to three servers with one worker each, on one busy 32-core AMD EPYC machine, with
replay and bfloat16. The baseline pools the films in one process, with batch statistics, a warm-up and a
cosine decay. The table gives the mean held-out AUROC; `results/real-films.jsonl` has every run in it.

| Variant | Samples | Merges | Fold 2 | Fold 3 | Fold 4 | Mean |
|---|---|---|---|---|---|---|
| `adamw-short` | 4,096 | | .798, .780 | .763, .777 | .838, .821 | .796 |
| `8-short`: 8 clinics | 4,096 | 31-67 | .773, .792 | .771, .777 | .835, .835 | **.797** |
| `adamw` | 12,800 | | .800, .780 | .780, .763 | .842, .839 | .801 |
| `8` | 12,800 | 101-127 | .790, .759 | .761, .768 | .788, .820 | **.781** |
| `100` | 12,800 | 96-113 | .799, .794 | .764, .777 | .835, .835 | **.801** |
| `100-slow-merges` | 12,800 | 5-6 | .785, .763 | .778, .765 | .792, .810 | **.782** |

The variants `8` and `100-slow-merges` miss the target of 0.01 below AdamW. A mean has a standard error
of about 0.005. A large cluster at full load is closest to the last row. Trained heads, other models and
more than three replicas were not measured.

### Forgetting on real films

After the variant `8`, its clinics go absent, and eight joiners train for 12,800 samples. They hold films
of the NIH Clinical Center's ChestX-ray8, and label only "No Finding". Their other 13 labels are all 0,
which contradicts the absent clinics. The table gives the AUROC points lost, as the mean of the runs at
the end and the worst value at any evaluation.

| The joiners' learning rate | Replay | Runs | Held-out films: mean, worst | A clinic's own films: mean, worst | Joiners' AUROC |
|---|---|---|---|---|---|
| 9e-5, as above | On | 6 | 0.6, 1.7 | 0.0, 0.0 | .60 |
| | Off | 3 | 0.8, 1.8 | 0.0, 0.1 | .53 |
| 9e-4: `--set merge.min_decay_factor 0.2` | On | 3 | 4.5, 8.4 | 0.1, 2.1 | .90 |
| | Off | 3 | 19.9, 20.9 | 10.5, 17.7 | .92 |

At the low rate the tail changes little: joiners learn slowly, and the loss is still rising at the end. At
the high rate replay protects the films that it has cached, but misses the target of 1 point on others.

## Accuracy with 200 clients at once

`python -m experiments.learning concurrency` (8 minutes a run; 22 for a sequential tail)

200 clients send 1.28 million samples to 24 replicas on three servers. Merges are slowed to about one
a second, so that each holds 80 to 120 batches, as on a busy cluster. The baseline is one tail with the
same loss and an Adam step after every batch. Its learning rate is the best of three or four, and
decays to zero.

| Tail | Synthetic | Fashion-MNIST |
|---|---|---|
| Sequential | 92.5, 92.7 | 89.9, 89.9 |
| **Defaults** | **92.4, 92.5** | **89.6, 89.5** |
| Defaults, `wire_format="bfloat16"` | 92.4, 92.6 | 89.2, 89.6 |
| Defaults, `wire_format="int8"` | 92.4, 92.5 | 89.5, 89.8 |
| No replay | 92.2, 92.3 | 88.8, 88.7 |
| The paper's rule `mean`, no replay, 60-70 batches a merge | 75.8, 74.8 | 85.9, 86.3 |

- `bfloat16` and `int8` cost nothing measurable. [Wire formats](../docs/wire-formats.md#accuracy) compares
  `int4` with `float32`.
- A new tail starts more slowly. On the synthetic images it is 10 points behind after 160,000 samples
  (about 60 merges), and level after 640,000.
- Without replay, Fashion-MNIST ends 1.1 to 1.2 points below the sequential tail.

## Forgetting

`python -m experiments.learning forgetting` (10 to 15 minutes a run)

The early clients train and then all go absent. Joiners that hold 3 of the 10 classes train alone.
Finally the early clients return and train beside the last joiners.

| Load | Early clients | Joiners | Replicas | Batches a merge | Evaluations while absent |
|---|---|---|---|---|---|
| `quiet` | 24, for 400 steps | 4 waves of 8, for 600 steps | 6 | 3 | 83 or more, from 0.3 s apart |
| `peak` | 150, for 200 steps | 150, for 150 steps | 24 | 88-125 | 20 or more, from 1.5 s apart |

Evaluations are densest just after joiners arrive. The table gives the points that the early clients
lost; a negative number is a gain.

| Run | Mean, at the end | Worst client, at the end | Worst client, at any evaluation | Mean, after the return | Mean at the end, no replay | Joiners' score | Joiners' score, no replay |
|---|---|---|---|---|---|---|---|
| Quiet, synthetic | -0.1, 0.1 | 0.4, 0.8 | 0.9, 0.9 | -0.3, -0.1 | 64.0, 63.8 | 94.7, 94.6 | 94.2, 94.5 |
| Quiet, Fashion-MNIST | -0.2, -0.4 | 1.0, 0.4 | 2.1, 1.2 | -0.5, -0.7 | 59.9, 62.0 | 85.1, 85.9 | 83.6, 84.9 |
| Quiet, multi-label | 0.0, 0.0 | 0.2, 0.2 | 0.5, 0.5 | -0.3, -0.4 | 27.2, 31.3 | 95.6, 95.8 | 95.1, 95.4 |
| Peak, synthetic | 0.0, 0.0 | 1.3, 0.7 | 1.3, 1.3 | -0.2, -0.2 | 12.4, 18.8 | 94.4, 94.5 | 94.1, 94.1 |
| Peak, Fashion-MNIST | -0.4, -0.2 | 1.3, 1.5 | 2.3, 2.2 | -0.3, -0.3 | 26.8, 23.3 | 86.1, 86.6 | 84.4, 84.3 |

- Joiners score higher with replay than without it in every run.
- One control (peak, synthetic, seed 1) lost 15.2 points at its worst but 12.4 at the end, so that run
  is a milder test than the others. Multi-label has no peak run: its control lost only 3 points.
- A client has 600 or 1,000 test images, so the worst client's figure includes sampling noise.

### Five clients

The loads `small` and `small_batch_norm` use one replica. Four clients train for 400 steps and go absent,
and one joiner trains for 1,200. The merge then takes [smaller steps](small-networks.md).

| Tail and data | Mean, at the end | Worst client, at the end | Worst client, at any evaluation | Joiner's score |
|---|---|---|---|---|
| GroupNorm, synthetic | -0.1, -0.2 | 0.3, 0.2 | 1.0, 0.7 | 94.2, 94.0 |
| BatchNorm, synthetic | 0.2, 0.2 | 0.4, 0.9 | 0.7, 1.8 | 93.6, 94.5 |
| BatchNorm, Fashion-MNIST | -1.3, -0.5 | -0.9, 0.5 | 0.7, 0.9 | 83.7, 78.7 |
| BatchNorm, synthetic, no replay (seed 1) | 36.0 | 38.8 | 38.8 | 93.2 |

A toy task with two clients ended 1 to 22 points down by the raw argmax, and level when the client chose
among its own classes ([journal](replay-cache.md)).

## A run ten times longer

`python -m experiments.learning forgetting long-synthetic-replay` (1 hour a run)

The 24 early clients stay absent while 17 waves of 32 joiners train on one server with four replicas:
11 million samples in about 100,000 merges. At the end they have lost 0.1, 0.2 points on average. The
worst client's largest loss is 1.3, 1.7. Every wave of joiners reaches 94.6% to 95.1%.

![Weight norm and points lost in the long run](../docs/plots/stability.png)

The weight norm goes from 35 to 58, towards a limit near 65 that `merge.weight_decay` sets. Keep the
default of 0.01. In one shorter run at 0.1, whose early clients left after 100 steps, the norm settled
at 25 but the worst client lost 6.3 points.

### The weight norm over a year

A merge's step is bounded, and it shrinks each weight by its rate times `weight_decay`. The weights
therefore level off, with a time constant of about 14,000 merges at 150 batches a merge and default
settings. That is a few hours at most.

`python -m experiments.learning weight-norm muon --seed 1 --scale 0.5` (5 minutes) covers 22 time
constants with a tiny tail in one process. The table gives root mean squares.

| Merges | 25,000 | 50,000 | 75,000 | 100,000 |
|---|---|---|---|---|
| First matrix | 0.37 | 0.36 | 0.36 | 0.36 |
| Its bias | 1.70 | 1.77 | 1.76 | 1.72 |
| Normalization gain | 0.53 | 0.55 | 0.57 | 0.54 |
| Output matrix | 1.13 | 1.28 | 0.93 | 0.68 |

## The P-SL paper's experiments

`python -m experiments.learning paper` (27 minutes a run; 12 for five classes)

Six clients train the Fashion-MNIST model of Pham et al. (arXiv 2212.00250) on six replicas, without
augmentation or replay. Each head is tested on all 10,000 test images. The paper's figures are its
authors' recorded runs, in the repository phamngocduy/P-SL.

This model has BatchNorm. Its runs used the batch statistics of release 0.3.0, and have not been repeated
with [frozen statistics](../docs/task-file.md#frozen-statistics).

| Client's share of the data | Epochs | 1% | 3% | 9% | 19% | 30% | 38% | Mean |
|---|---|---|---|---|---|---|---|---|
| Paper, alone | 100 | 78.6 | 84.9 | 88.0 | 90.4 | 91.1 | 92.1 | 87.5 |
| Paper, P-SL | 100 | 88.8 | 91.1 | 92.1 | 92.8 | 92.9 | 92.9 | 91.8 |
| cutlayer, seed 1 | 35 | 90.9 | 91.5 | 92.0 | 92.6 | 92.8 | 92.9 | 92.1 |
| cutlayer, seed 2 | 35 | 91.3 | 91.0 | 92.3 | 92.8 | 92.8 | 92.7 | 92.2 |

The gain is the smallest client's; the others match the paper within 0.4 points. Batches here hold
32 to 356 samples, `merge.min_decay_factor` is 0.1, and the heads' learning rate follows a cosine to
zero.

When each client holds five of the ten classes and is tested on all ten, the paper reaches 58.5%.
cutlayer reaches 86.5, 85.9 after 20 epochs, with no head shared. The gain comes from
`task.balance_labels`, which is on by default: one run of 10 epochs without it reached 56.1%. These
scores use the raw logits of `Client.predict`; the clinic's commands predict only classes that the
clinic holds.

![Accuracy against epochs](../docs/plots/paper.png)

## Small clinics

`python -m experiments.learning small-clinics` (5 minutes a run)

| Synthetic scans | Alone, with its own tail | With 15 other clinics |
|---|---|---|
| 500 | 76.5, 63.7 | 91.8, 90.2 |
| 5,000 | 90.0, 88.9 | 92.9, 92.6 |

## The demo

`cutlayer demo` starts a local cluster and one process per client. The clients join during the first
fifth of `--duration` (45 s by default). With three servers or more, the coordinator is killed halfway
and restarted. The command fails if the ledger differs from the steps that were acknowledged.

| Options | Steps | Mean accuracy | Lowest client |
|---|---|---|---|
| None: one server, four clients | 1,184 | 89.4 | 88.2 |
| `--servers 3 --clients 32 --duration 180` | 10,376 | 91.8 | 89.6 |
| `--servers 5 --clients 32 --duration 180` | 18,174 | 92.5 | 90.8 |

Each row is one run on a machine that other work also loaded.
