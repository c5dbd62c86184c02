# Bounding the error of the default wire format

## The problem

`int4` had 15 levels for each index of axis 1, and was tuned on the reference model alone. In a
transformer that axis is the token, so a few large features set every scale. ViT-Base's gradient came
back about 500,000 times too large. Nothing checked the error.

All figures are from a shared 32-core AMD EPYC machine. The films are from the COVID-19 Radiography
Database (Chowdhury, Rahman and others), in four classes. The classifier was fitted on 96 other films.
The logits' error is relative to their spread between films, and a gradient's error to its norm.

## Which number predicts the damage

One batch of 12 films (32 for the convolutional models), with only the activations rounded:

| Model and quantizer | L2 error of the activations | Logits | Tail's weight gradient |
|---|---|---|---|
| Reference, 4-bit codes | 0.127 | 0.019 | 0.07 |
| ResNet-50, 4-bit codes | 0.085 | 0.040 | 0.19 |
| ViT-Base, 4-bit codes | 0.761 | 0.743 | 1.57 |
| ViT-Base, 4-bit codes along the features | 0.108 | 0.300 | 0.59 |
| DINOv2-small, 4-bit codes | 0.205 | 0.409 | 1.04 |
| DINOv2-small, 4-bit codes along the features | 0.125 | 0.091 | 0.14 |
| DINOv2-small, the format `int8` | 0.012 | 0.068 | 0.16 |

- **The L2 error predicts nothing.** ViT-Base with the right axis has a smaller one than the reference
  model, and 16 times its logit error. One feature's deviation is 256, and the median feature's is 3.
- **The right axis is not enough**, and a task key for it would not have helped existing tasks.
- **`int8` is a poor fallback.** It has the same axis, and at 8 bits it was worse for DINOv2 than the
  chosen encoding at 3.8.

I then measured each slice by itself: its mean absolute error over its *spread*, the mean absolute
difference between adjacent rows. Means of absolute values resist outliers, and differences between rows
ignore what all films share. The mean of that ratio over the channels, and over the positions:

| 4-bit codes of | Channels | Positions |
|---|---|---|
| 8 trained reference heads, the worst batch of 1 to 32 rows | 0.23 | 0.34 |
| 2 reference heads at 6 moments of their first 2,000 steps, the worst batch | 0.19 | 0.33 |
| ResNet-18, ResNet-50 | 0.10, 0.15 | 0.09, 0.11 |
| ViT-Base | 0.59 | 0.98 |
| DINOv2-small | 0.23 | 0.26 |

**I expected one threshold to separate them, and it does not.** DINOv2 passes, because its damage is in
one slice of 257, the class token (ratio 3.1), and the tail reads that one directly. The reference model's
worst position reaches 3.3 in a batch of two rows. So 4-bit codes are kept only for the kind of tensor on
which they were validated, non-negative feature maps, and there only within limits of 0.3 and 0.45. None
of 1,400 batches of 1 to 128 rows from the trained reference heads exceeded them.

Also wrong: limiting the activations' shared scale by the median channel's variance. In trained reference
heads the mean variance is 30 to 400 times the median, so the limit would always have applied. The
encoder instead tries again with all 15 levels. For gradients the ratio was at most 1.9, so their scale
does have that limit, at 4.

Not built: letting the server choose the precision from the true gradient. A batch's bytes, and so its
digest, would then depend on more than its values.

## The encoding for everything else

`adaptive` gives each value the smallest of the scales of its row, its index on axis 1 and its position,
so it needs no knowledge of the axes. A level is one byte, entropy coding removes the unused bits, and a
value beyond 127 levels is sent as float32. That escape makes the bound hold for any distribution.

| Scale over spread | Bits, ViT / DINOv2 | Logits | Tail's weight gradient |
|---|---|---|---|
| 2 | 2.0 / 2.1 | 0.152 / 0.273 | 0.35 / 0.45 |
| 1 | 2.7 / 2.8 | 0.069 / 0.084 | 0.09 / 0.20 |
| **0.5** | 3.6 / 3.8 | 0.033 / 0.036 | 0.05 / 0.07 |
| 0.25 | 4.7 / 4.8 | 0.020 / 0.022 | 0.03 / 0.04 |

0.5 matches the logit error that the ResNets have with 4-bit codes. The gradient needed the same change,
since the class token's is 14 times the root mean square. With only the gradient rounded:

| Gradient's scale | Bits, ViT / DINOv2 | Head's weight gradient |
|---|---|---|
| One for the batch, as with 4-bit codes | 1.2 / 1.6 | 0.30 / 0.12 |
| 2 mean magnitudes of the smallest slice | 2.2 / 2.3 | 0.10 / 0.09 |
| **1** | 3.0 / 3.0 | 0.08 / 0.05 |
| 0.5 | 3.9 / 3.9 | 0.05 / 0.02 |

The product rounds scales down to powers of two from 0.7 and 1.4, which averages those two ratios. A
scale then takes one byte, and bfloat16 holds every level exactly. docs/wire-formats.md has the results.
Swin-Tiny had no part in any choice. ConvNeXt could not be downloaded.

## Training

One clinic ran `cutlayer train --batch-size 16 --holdout 0.4` against one server, on 569 films with a trained
head, and `cutlayer evaluate` on 431 others. Each cell is one run, so about 2 points are noise.

| Accuracy (last epoch's training loss) | `float32` | `int4` now | `int4` of 0.4.0 |
|---|---|---|---|
| ViT-Base, 1 epoch | 79.8 (0.789) | 80.3 (0.798) | 74.0 (0.867) |
| ResNet-50, 2 epochs | 83.5 (0.397) | 84.0 (0.395) | |

ResNet-50 keeps its 4-bit codes, although its head's gradient has an error of 0.30, and once 1.06 with three
synthetic images. That error falls only with the square root of the scale (0.43, 0.31, 0.21 and 0.15 at the cut
for three halvings), probably because ReLUs in the tail switch. More bits buy little, and the run shows no loss.

## Cost for the reference model

`python -m experiments.wire_formats int4`, three runs beside release 0.4.0 on the busy machine:

| For each sample | 0.4.0 | Now |
|---|---|---|
| Bytes up, down | 3,033, 1,372 | 3,033, 1,372 |
| Server µs | 58, 64, 66 | 47, 67, 57 |
| Client's encoding µs | 80, 87, 89 | 83, 119, 102 |

The check costs a client about 25 µs a sample, judging by the unchanged stages of the same runs.

## Clinics of release 0.4.0

Their encoder cannot change, and a server cannot see the error of a batch. A refusal alone would stop
them. So the session of a task with features last names `bfloat16` where they read the format, and the
real setting in a new field that they ignore. That needs no version negotiation. A clinic that still sends
signed 4-bit tokens is refused. With a real 0.4.0 `cutlayer train` and DINOv2-small, the default trained and
`--wire-format int4` ended with the refusal. Their signed feature maps cannot be told from good ones by
the task's shape, and stay unchecked.

## Masking

The client looked through views, conversions and pooling for a ReLU. Zeros can arise behind it without a
trace in the graph (an assignment to `data`, an edit under `no_grad`, an underflow), and a hook can read the
masked values. Two repairs were considered and not built. A probe through the backward pass would run the
user's hooks and fill retained gradients. Calling the nodes directly would miss the hooks of intermediate
tensors. So the list of operations is gone: a gradient is masked only if the tensor is the very one that the
ReLU saved, and neither has a hook. A head that ends in pooling gets masking back by ending in another ReLU.
The check reads private attributes of PyTorch; its tests passed with 2.11 and 2.13.

## An independent check

2,500 random batches went through the wire format and the cache's rows: 13 shapes, 11 distributions, 1 to 8
rows, and scales from 1e-41 to 1e3. Each request was then damaged in one field. No decoder raised anything but
`InvalidBatchError`. Swin-Tiny, and a ConvNeXt with random weights and three channels near 300, passed the
comparison with plain PyTorch on a running server.

**Single rows had no bound.** One row has no differences between rows, so its spreads were its magnitudes. With an
offset that all samples share, the error was 1.4 times the true spread on the wire, and 28 times in the cache. A
single row is now sent without loss, and cached with 8 bits as before. With two or more rows the worst error was 0.3.

**The check of ResNet-50's gradient would have passed a zero gradient.** It limited the relative error of all
parameters as one vector to 1.4. More rows alone did not help enough: with 12, that vector had a cosine of 0.82 and
0.79 of the exact norm. Taken matrix by matrix over 8 rows, the mean cosine is 0.86 and the mean norm 1.01.
The test now limits those two, equally for all models, and finds a zero gradient and a wrong row order.

**Training shows no harm to ResNet-50, within 0.01.** `python -m experiments.learning fine-tuning` ran 8 clinics for two
epochs on every sixth film at 224 pixels. To give the gradient's noise more effect, batches had 8 rows and the heads ten
times their default rate. The format stays as it is.

| AUROC | Fold 0 | Fold 1 | Fold 2 | Mean |
|---|---|---|---|---|
| `float32` | .9772 | .9753 | .9826 | .9784 |
| `int4` | .9729 | .9804 | .9746 | .9760 |

One `int4` run with frozen heads, batches of 16 and the former classifier rate reached .9842 on fold 0. On eight films,
`adaptive` would raise the head gradient's cosine from 0.90 to 0.95, for 50% more bytes.
