# Wire formats of activations and gradients

[A later entry](bounded-wire-error.md) restricts the 4-bit codes and the masking described here.

## The problem

A float32 step of 32 rows moves 2 MiB each way, which takes 17 s at 2 Mbit/s. On separate machines
those bytes also set the cluster's ceiling.

## Options

The client chooses, and the gradient comes back in the format of its request. All are plain
safetensors, so any language can send them.

| Format | Bytes per sample | Error bound | At 2 Mbit/s, calculated |
|---|---|---|---|
| float32 | 65,536 | none | 16.8 s |
| bfloat16 | 32,768 | 1/256 of the value | 8.4 s |
| int8, one scale per row and channel | 16,640 | 1/254 of the channel's largest magnitude | 4.3 s |

Not built:

- **float16.** Gradients of a mean loss are often below its smallest normal number, 6e-5, and
  activations may exceed its largest, so it would need a scale as int8 does, at twice the bytes.
- **One scale per batch.** Confidently classified rows have far smaller gradients than the rest, and
  would round to zero. One row's rounding would also depend on the others.
- **Unsigned int8 for activations.** It gains a bit after a ReLU, but needs a second codec.

## Accuracy

The simulation of `merge-rule.md`, with both directions rounded:

| Format | Round 50, seeds 0-2 | Round 200, seeds 0-2 | Mean |
|---|---|---|---|
| float32 | 61.9, 66.0, 66.5 | 85.8, 85.8, 85.0 | 85.6 |
| bfloat16 | 62.3, 66.4, 66.2 | 84.6, 85.4, 85.3 | 85.1 |
| int8 | 62.4, 65.3, 66.2 | 84.3, 85.3, 84.9 | 84.8 |

Repeating one seed with different rounding moves its result by up to 0.7, so these runs suggest a
cost of under a point and cannot resolve it further.
float32 stays the default of a bare `Client`, because
only it gives the gradient of exactly the tensor that the caller passed.

## Validation

Limits apply after decoding, so a huge or non-finite scale is refused like a huge or non-finite
value. Quantizing NaN or infinity makes the scale non-finite, so neither can pass as a number. The
header is limited to 4 KiB before it is parsed. The digest covers names, types, shapes and data but
not the header's layout; the same batch in another format is another payload.

## sparse and int4

### The problem

At 5 Mbit/s even int8 allows under 40 samples/s, and T12 asks for 100 within 0.3 points. With upload,
an 80 ms round trip and download in sequence, that needs about 4 KB a sample. T1 leaves a server
about 40 µs a sample for the codec. An earlier offline experiment reached 6.6 KB with 4 bits, one
scale for each row and channel, a masked gradient and Zstandard.

**Both aims were missed.** `int4` takes 4.4 KB on a trained model, and 65 to 85 µs on a loaded machine.
A 3.8 KB variant was on main (`7f452d7`, `1096fae`) until cluster runs showed that it cost too much.
T12 therefore needs the client to overlap the two directions.

### Quantizers

I compared them on four batches of a reference model after 600 steps on synthetic scans; Fashion-MNIST
gave the same picture. Bytes are compressed codes for each sample.

| Activations' scale | Bytes | Standard deviation of the logits' error |
|---|---|---|
| Maximum of the row's channel / 15 | 4,274 | 0.048 |
| The same / 7 | 3,130 | 0.100 |
| The same / 3 | 2,131 | 0.391 |
| Maximum of the batch's channel / 15 | 3,321 | 0.071 |
| At least the channel's standard deviation | 2,594 | 0.150 |
| At least 0.5 pooled standard deviations, mean preserved | 2,692 | 0.080 |
| At least 1 pooled standard deviation, mean preserved | 2,214 | 0.110 |

With entropy coding, equal scales everywhere beat equal numbers of levels. Scales for each batch also
save the 256 bytes a sample of scales for each row (1 KB for the ResNet example). The price is that
rows influence each other's rounding, so predictions are sent as `sparse`.

| Gradient's scale | Rounding | Bytes | Relative error of the gradient of the head's second convolution |
|---|---|---|---|
| Maximum of the row's channel / 7 | independent, stochastic | 1,992 | 0.232 |
| The same | nearest, which is biased | 1,883 | 0.176 |
| The same | remainder carried along the positions | 1,992 | 0.149 |
| The same, but at least 2 mean magnitudes of the batch | carried | 879 | 0.171 |
| 2 mean magnitudes of the batch, any level | carried | 959 and outliers | 0.103 |

- Carrying the remainder from a random start is unbiased, and by itself lowers that error by 36% (56% on
  Fashion-MNIST). It needs one random number for each row and channel, not one for each value.
- One scale for the batch spends the bits on misclassified rows. Their levels exceed 4 bits, so code 8
  escapes to an int16, for 70 to 190 bytes a sample. One byte for each level compressed 20% worse.
- Omitting the masked codes saves 37% against coding them as zeros, but the client then needs its
  request to decode the reply.
- The scale follows the root mean square, not the mean magnitude, since that bounds the relative error
  for every distribution. Rows below 16,384 values get finer scales; that is a precaution, not measured.
- Wrong guesses: pairing spatial neighbours in a byte (2,524 bytes against 2,214), differences between
  image rows (2,768), channel-major order (2,639) and one frame for each channel (2,599) all lost to
  plain channels-last order, where Zstandard can match the channel vectors of similar positions.

### Accuracy decides the scales

From those tables I expected 0.75 pooled standard deviations and 0.75 root mean squares to cost under
0.3 points. That was wrong. In one process (multi-label, 4 clients, 200 Muon steps, 3 paired seeds,
noise about 0.15):

| Activations | Gradient | AUROC change | Bytes up | Bytes down |
|---|---|---|---|---|
| 0.75 | exact | -0.36 | 2,100 | |
| 0.75, at most 0.75 of the channel's own deviation | exact | -0.23 | 2,600 | |
| 0.4 | exact | +0.14 | 2,560 | |
| all 15 levels | exact | -0.03 | 3,450 | |
| exact | 0.75 | -0.14 | | 1,610 |
| exact | 0.3 | -0.01 | | 2,680 |
| 0.4 | 0.5 | -0.19 | 2,580 | 1,960 |

Scoring on rounded activations recovered nothing, so the loss is not a mismatch between training and
testing. I chose 0.35 and 0.45. On a running server, at the scale that docs/wire-formats.md states,
for each seed:

| | float32 | 0.75 and 0.75 | 0.35 and 0.45 |
|---|---|---|---|
| Synthetic | 91.38, 91.26, 91.23 | 90.75, 91.10 | 91.29, 91.42, 91.76 |
| Its joiners | 94.11, 94.02, 93.81 | 93.86, 94.16 | 93.74, 94.04, 93.79 |
| Fashion-MNIST | 88.06, 87.99, 87.58 | 88.05, 88.03 | 87.84, 88.01, 88.06 |
| Its joiners | 83.94, 84.52, 85.51 | 82.51, 84.44 | 83.48, 84.72, 85.21 |
| Multi-label | 93.58, 93.27, 92.59 | 92.97, 93.02 | 93.17, 93.94, 93.17 |
| Its joiners | 93.48, 93.42, 93.52 | 92.81, 93.37 | 93.76, 94.22, 93.51 |
| ResNet example | 89.12, 90.29, 90.75 | 88.31 | 89.43, 90.74, 90.51 |

All runs used the server and client of `d07d371` with only the quantizer changed: float32 passes and no
pending steps. The first seed of the middle column, except for ResNet, had a gradient scale of 2 mean
magnitudes. The machine's load changed the size of the merges between runs (5 to 8 batches with the
joiners), and the tail's initial weights are not seeded, so the pairs are noisy.

### CPU time

The loops are Numba; the gradient's carried remainder and its compaction have no cheap NumPy form. I did
not time a NumPy version. Numba costs a process 0.7 s and 120 MiB, and about 5 s on first use. A server
loads it once before it forks its workers, and a client only when it first sends `int4`.

| Server µs for each sample, batches of 32 | Decode | Encode |
|---|---|---|
| `7f452d7`, in a loop over 8 batches | 15 | 22 |
| `7f452d7`, between real passes, idle machine, 3 runs | 29-30 | 44-48 |
| `1096fae`, alternately with it | 26-37 | 42-55 |
| `b3ffdfd`, between real passes, overloaded machine, 3 runs | 34-50 | 47-74 |
| `3a561c4`, alternately with it | 31-36 | 35-42 |

The loop misled me: between two passes every library call runs from cold caches, and a batch of one row
took about 700 µs. Tuning Zstandard (`1096fae`) saved 4% of the upload and no measurable time. Fusing the
gradient's loops and using NumPy views instead of torch ones (`3a561c4`) lowered the encoding time below
the old range; the gain in decoding is within it. Of what remains, Zstandard is about 20 µs, the compiled
loops 19 µs and Python the rest. Leaving the gradient uncompressed would save about 9 µs and add 2 KB.

### Masking and resends

Zeros in the values do not show that their gradient is unused: a zero-initialized layer would never
leave zero. The client therefore reads the autograd graph. A restarted program may resend a saved,
detached tensor, so the mask flag is outside the digest. The kernels use no fast math, and a test pins
one digest; it also passed with code compiled for a generic x86-64 CPU. A new version of Zstandard could
still change the compressed bytes, and with them the digest of a step that is unresolved across the upgrade.

## Accuracy with release 0.4.0

Each cell is `float32` / `int4`, the mean of seeds 1 to 3 on a loopback server with release 0.4.0.
Single pairs
of runs differ by up to 0.8 points in either direction, so a mean difference is uncertain by about 0.2.

| Data | Score | Joiners' score | Absent clients' mean loss | Worst client's loss |
|---|---|---|---|---|
| Synthetic, accuracy | 91.3 / 91.5 | 94.0 / 93.9 | 0.05 / 0.19 | 1.4 / 1.4 |
| Fashion-MNIST, accuracy | 87.9 / 88.0 | 84.7 / 84.5 | -0.09 / -0.19 | 1.7 / 1.7 |
| Synthetic multi-label, AUROC | 93.1 / 93.4 | 93.5 / 93.8 | 0.30 / 0.14 | 0.7 / 0.6 |
| ResNet-18 example on the same, AUROC | 90.1 / 90.2 | | | |

In the first three rows, 24 clients train at once for 200 steps each on 4 replicas, and then 8 joiners
train alone for 200 steps. In the last, 2 clinics train for 100 steps of 32 samples. The formats have
not been compared with hundreds of clients.

```sh
python -m experiments.learning forgetting short-synthetic-replay --seed 1 \
  --set clinic.wire_format '"float32"' --output-directory float32
python -m experiments.learning resnet-example --seed 1 --output-directory int4
```
