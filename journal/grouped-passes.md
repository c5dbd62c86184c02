# One pass for several batches

**Result: a saturated worker spends 24% less CPU time on a sample of the reference task, 18% less with the
ResNet-18 example, and 6% less in float32. A new tail learns less from shared passes, so they begin after
320,000 samples.**

Timings are from a busy 32-vCPU Zen 5 machine unless stated, so only figures of one table are comparable.

## The problem and the roofline

The reference tail needs 22 MFLOP a row. At the 320 GFLOP/s of a large bfloat16 product that is 0.07 ms.

| Rows of a step, median CPU ms | 1 | 8 | 32 | 64 | 128 |
|---|---|---|---|---|---|
| Reference | 3.8 | 5.3 | 8.9 | 12.3 | 22.5 |
| Reference, replayed rows | 5.4 | 6.9 | 10.0 | 12.2 | 20.8 |
| ResNet-18 example | 34 | 46 | 101 | 154 | 262 |

So nearly half of a 32-row step is fixed. For the reference tail it has no single cause. Of 7.5 ms, products
took 3.4, patches 0.8, the local step 0.4, the norm 0.2 and the loss 0.2. Over 2 ms were Python and autograd. A
rebase takes 0.25 ms, once a version. For ResNet-18 it is memory traffic: 12 ms of 95 for the local step, and 17
for Winograd's transforms, most of them on weights.

## A separate weight gradient for each batch

Each batch must be clipped by its own norm. A weight gradient is a product summed over rows, so cutting that
sum at the batches' boundaries gives every norm exactly and adds no multiplication. Layers receive a parameter
as a view that repeats it for each batch, and return the stacked gradients. The bfloat16 layers run once and
cut only that product. Any other layer with parameters runs once for each batch, which needs no code for its
type. One compiled loop then adds the clipped gradients to the slot and the weights.

[`vmap` and separate backward passes](tail-compute.md) had lost before. Random projections would only estimate
the norm, and the sum of the rows' norms overestimates it severalfold. Neither was built.

A replay batch is one more segment with its own limit, and row clipping multiplies live rows by exactly 1. A
pass takes one replay batch, and only as many live rows as make the next one due, because
[trailing replay oscillates](replay-shares.md). Any failure repeats the batches separately, so a client whose
batches overflow can double the work for the batches beside its own.

## Which tails

A list of layer types would exclude every tail with its own `forward`. Instead a probe replaces the other
batches with NaN and with huge values, and requires the same bits in a batch's outputs and gradients. It also
rejects tails that read tensor values in Python. It took 0.03 s for the reference tail and 1.6 s for ViT-Base.
All four models pass, but batches of ResNet-50 and ViT-Base take too long to be grouped. DINOv2 fails, since
its layer scales belong to no layer.

**Wrong guess: that probe suffices.** A review got four kinds of tail past it: random mixing, a zero output
layer, a weak dependence on the row index, and frozen layers whose first axis is the sequence. Each has a test
now. A probe remains evidence and no proof.

## What each change gains

`cutlayer bench --servers 1 --workers 1 --clients 7 --processes 2 --replay-ratio 0.2 --warmup 8 --duration 14`,
with sharing from the first sample. The variants of a task ran at the same time, three times. Passes held
about 95 live rows, against 28.

| The worker's CPU ms for a live sample | 1 | 2 | 3 |
|---|---|---|---|
| Reference | 0.402 | 0.391 | 0.431 |
| One batch per pass (`MAX_GROUP_SIZE = 1`) | 0.526 | 0.521 | 0.561 |
| No [direct convolution](direct-convolution.md) | 0.440 | 0.428 | 0.467 |
| No chain of layers in one autograd node | 0.436 | 0.442 | 0.454 |
| Float32 | 0.725 | 0.722 | 0.719 |
| Float32, one batch per pass | 0.772 | 0.786 | 0.764 |
| ResNet-18 | 3.80 | 3.73 | 3.91 |
| ResNet-18, one batch per pass | 4.62 | 4.71 | 4.73 |

**Wrong guess: shared passes make the chain useless.** It saves 5-12% of a worker, so it stays. The hooks of row
clipping split it at first. With the clipping inside it, four batches and a replay batch take 26.1 ms against 29.4
without the chain; before, they took 28.8 against 30.0.

**Wrong guess: float32 gains as much.** Its layers run once for each batch, and its passes cost 0.52-0.53 ms a
row either way. Only the scheduling around them is saved.

**At first ResNet-18 gained nothing in a server**: 1,314 and 1,324 samples/s on a VM of 8 cores, against 1,443
and 1,429. The stacked gradients made the worker trim its heap after most passes, at 200-330 page faults a row.
The trimmer now allows for them. A larger allowance alone took a sample from 5.28 ms to 3.59.

**Recording the whole pass as each step's duration** made a busy server look slow, and the load oscillated. A
step is now charged its rows' share.

On that kind of VM, with 44 clients on another, alternating runs were too noisy to establish a gain: 8,566,
11,698 and 12,912 samples/s before; 11,227, 14,213 and 11,696 with shared passes; and 14,923, 14,649 and 13,298
with direct convolutions and clipping in the chain as well.

The reference passes now take 0.19 ms a row, 2.8 times the roofline, and are 58% of a worker. About half is in
the convolutions. No other part exceeds 6% of a pass. ResNet-18's passes are 60% products and 18% transforms.

## Learning

**Wrong guess: the sum of the clipped gradients is as good a local step as the sequence.** It overshoots. An
emulation in one process had real replicas, 32 heads, no replay, and merges one round late. The table has the
accuracy after 90,000 samples, for two seeds.

| | 2 replicas, 32 batches each a round | 8 replicas, 8 batches each |
|---|---|---|
| Separate steps | 73.9, 74.1 | 67.5, 69.2 |
| The sum of 2 | 72.8, 70.5 | 66.0, 66.3 |
| The sum of 4 | 63.4, 65.3 | 60.8, 61.2 |
| Half the sum of 4 | 73.5, 72.8 | 67.3, 68.4 |

So under the adaptive rules a pass weighs as one batch of its total size, replay included. Scaling only the
local step did not help (61.0, 62.5), but there each rebase repeated the unscaled sum. `sum` is not scaled, and
`mean` shares no passes.

Running servers lose more than the emulation. These had two saturated workers on a VM of 8 cores, and heads
trained by Adam. The first column is `experiments.learning concurrency synthetic-default` with 50 clients after
241,000 samples. The second is 24 clients with the BatchNorm tail after 192,000. Ranges are over four seeds.

| Accuracy | Reference | BatchNorm |
|---|---|---|
| The code before, which had older replay weights | 80.8-86.6 | 91.0-91.5 |
| Plain sums | 68.5-71.9 | 83.3-87.7 |
| Scaled sums | 73.6-74.8 | 85.3-87.3 |
| The same code with one batch per pass | 75.0-81.2 | 88.7, 89.9 |

Part of the first gap is that merges were paced by time, so the faster server put 80 batches into each, against
59. The rest is unexplained; replay is the likeliest cause. The lost samples cancel the saved time. Sharing
therefore begins after 320,000 samples, where the default decay starts to shrink the local steps.

With that rule and whitened heads, the first experiment reached 92.3 and 91.8 after 634,000 samples, against 92.3
and 91.9 with one batch per pass. Both were near their final accuracy before sharing began, and the sizes of the
passes were not recorded. Learning with shared passes was not measured for a pretrained tail.
